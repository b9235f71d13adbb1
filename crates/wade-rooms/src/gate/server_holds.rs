//! The servers that the [gate](super) keeps out for a removal or an ACL that is pending.

use std::{collections::BTreeMap, sync::Arc};

use ruma::{OwnedServerName, ServerName};
use serde::{Deserialize, Serialize};
use wade_graph::EventIndex;

/// Such a server gets no event that we have stored since, though the state before that has it in. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ServerHolds {
    /// The first event that each is not given.
    since: Arc<BTreeMap<OwnedServerName, EventIndex>>,
    /// How many have ever ended.
    ended: u64,
}

impl ServerHolds {
    pub(crate) fn is_empty(&self) -> bool {
        self.since.is_empty()
    }

    pub(crate) fn since(&self, server: &ServerName) -> Option<EventIndex> {
        self.since.get(server).copied()
    }

    pub(crate) fn servers(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.since.keys()
    }

    pub(crate) fn ended(&self) -> u64 {
        self.ended
    }

    pub(crate) fn begin(&mut self, server: OwnedServerName, since: EventIndex) {
        Arc::make_mut(&mut self.since).insert(server, since);
    }

    pub(crate) fn end(&mut self, server: &ServerName) {
        self.ended += u64::from(Arc::make_mut(&mut self.since).remove(server).is_some());
    }
}
