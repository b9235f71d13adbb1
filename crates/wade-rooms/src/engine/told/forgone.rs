//! Events that a witness lists as state, and that nobody serves in a usable form (ruling 20).
//!
//! Old rooms have them, and Synapse does without them too. Their slots are unknown, so they are simply
//! left out of every peer's list. If one turns up, the witnesses' lists put it back.

use std::sync::Arc;

use wade_graph::EventHash;

use super::Corrections;
use crate::Result;

/// How many of them a warning names.
const NAMED: usize = 10;

impl Corrections<'_> {
    /// See [`crate::Room::forgo`].
    pub(crate) fn forgo(&mut self, events: Vec<EventHash>) {
        let some = Vec::from_iter(events.iter().take(NAMED).map(EventHash::event_id));
        tracing::warn!(
            room = %self.base.cache().id, count = events.len(), ?some,
            "no server has a usable copy of some events of the room's state, so it does without them until one does"
        );
        Arc::make_mut(&mut self.base.supplied.forgone).extend(events);
    }

    /// See [`crate::Room::review_forgone`].
    pub(crate) fn review_forgone(&mut self) -> Result<bool> {
        let before = Arc::clone(&self.base.supplied.forgone);
        for event in &*before {
            if self.base.buffer.find_meta_of(*event)?.is_some() {
                Arc::make_mut(&mut self.base.supplied.forgone).remove(event);
            }
        }
        let has_found = self.base.supplied.forgone.len() < before.len();
        if has_found {
            for event in self.base.supplied.at().clone() {
                self.base.supplied.check(event, &self.base.identity.server_name);
            }
        }
        Ok(has_found)
    }
}
