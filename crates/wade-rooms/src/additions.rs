//! The entries that other peers have added to peer-supplied states, and who has told each.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{OwnedServerName, ServerName};
use serde::{Deserialize, Serialize};
use wade_graph::{Entry, EventIndex};

/// By the event before which the state was supplied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Additions(Arc<BTreeMap<EventIndex, Vec<Addition>>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Addition {
    pub(crate) entry: Entry,
    pub(crate) replaced: Option<Entry>,
    pub(crate) told_by: BTreeSet<OwnedServerName>,
}

impl Additions {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_any_at(&self, event: EventIndex) -> bool {
        self.0.contains_key(&event)
    }

    /// Whether the state before `event` has an entry that its source lacked and that `server` has told.
    pub fn rests_on(&self, event: EventIndex, server: &ServerName) -> bool {
        self.0.get(&event).into_iter().flatten().any(|it| it.told_by.contains(server))
    }

    pub(crate) fn edit(&mut self) -> &mut BTreeMap<EventIndex, Vec<Addition>> {
        Arc::make_mut(&mut self.0)
    }
}
