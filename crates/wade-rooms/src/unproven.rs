//! Old events that are stored although their signatures could not be checked.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, Pdu};

/// A room's unproven events.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unproven {
    pub(crate) all: BTreeSet<EventIndex>,
    /// Those that the state at our latest join has not been seen to rest on.
    pub(crate) unlisted: BTreeSet<EventIndex>,
}

impl Unproven {
    pub fn contains(&self, event: EventIndex) -> bool {
        self.all.contains(&event)
    }

    pub fn unlisted(&self) -> &BTreeSet<EventIndex> {
        &self.unlisted
    }
}

/// Whether `event` needs no power over anybody else. Only for these is a second-hand key enough (ruling 32).
pub fn is_own_membership_or_message(event: &Pdu) -> bool {
    match event.state_key() {
        Some(_) => event.target() == Some(event.sender()),
        None => !event.is_redaction(),
    }
}
