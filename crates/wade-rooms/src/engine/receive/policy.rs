//! Hiding the events that the room's policy server has not recommended.
//!
//! Like any soft failure, that keeps an event out of timelines and changes no state (ruling 3).

use std::collections::HashSet;

use ruma::{EventId, OwnedEventId, events::StateEventType};
use wade_graph::Slot;
use wade_store::Batch;

use crate::{
    Result,
    cache::ReadCache,
    engine::{Engine, saved::Part},
};

#[derive(Default)]
pub(crate) struct Policy {
    is_set: bool,
    /// Those that were refused since the last commit. Each earlier one has a field of the room.
    refused: HashSet<OwnedEventId>,
}

fn refused_field(event: &EventId) -> String {
    format!("refused by policy {event}")
}

impl Policy {
    pub(crate) fn is_set(&self) -> bool {
        self.is_set
    }
}

impl Part for Policy {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        for event in self.refused.drain() {
            batch.set_room_field(cache.number, &refused_field(&event), &true);
        }
    }
}

impl Engine {
    pub(crate) fn refresh_policy(&mut self) -> Result<()> {
        let slot = Slot::of(StateEventType::RoomPolicy);
        self.policy.is_set = self.current.state().get(&self.buffer, slot)?.is_some();
        Ok(())
    }

    /// Runs `receive` on some events, of which the policy server has not signed those that are `refused`.
    pub(crate) fn receive_screened(
        &mut self,
        refused: Vec<OwnedEventId>,
        receive: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.policy.refused.extend(refused.iter().cloned());
        let outcome = receive(self);
        // Otherwise anybody could fill the disk with notes on events that we do not keep.
        for event in refused {
            if self.pending.get(&event).is_none() && self.buffer.find_meta(&event)?.is_none() {
                self.policy.refused.remove(&event);
            }
        }
        outcome
    }

    /// `event` has expired.
    pub(crate) fn forget_refusal(&mut self, event: &EventId) -> Result<()> {
        if self.is_refused_by_policy(event)? {
            self.buffer.batch.remove_room_field(self.buffer.cache.number, &refused_field(event));
        }
        Ok(())
    }

    pub(crate) fn is_refused_by_policy(&self, event: &EventId) -> Result<bool> {
        let ReadCache { store, number, .. } = self.cache();
        Ok(self.policy.is_set
            && (self.policy.refused.contains(event)
                || store.room_field(*number, &refused_field(event))? == Some(true)))
    }
}
