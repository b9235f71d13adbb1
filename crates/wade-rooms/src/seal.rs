//! What we held before a rejoin, until the new state is known to be that of the same room (ruling 9).
//!
//! Whoever knows a room's create event can make up a state for it, and let one of our users join that.
//! Those whom such a state has as members must not be given what the true room has left with us.

use std::{collections::BTreeSet, sync::Arc};

use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, State};
use wade_store::rooms::LogIndex;

/// Keeps the events that we held when a participation ended from all who were not in the room then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seal {
    /// The join that followed. The seal covers the events before it that no earlier seal covers.
    pub(crate) until: EventIndex,
    /// The room as it was: its state, its servers, the end of its log and the depth of its heads.
    pub(crate) state: State,
    pub(crate) servers: BTreeSet<OwnedServerName>,
    pub(crate) log_end: LogIndex,
    pub(crate) depth: u64,
}

/// The oldest first. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seals(pub(crate) Arc<Vec<Seal>>);

impl Seals {
    pub(crate) fn on(&self, event: EventIndex) -> Option<&Seal> {
        self.0.iter().find(|seal| event < seal.until)
    }
}
