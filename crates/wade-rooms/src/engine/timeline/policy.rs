//! Hiding the events that the room's policy server has not recommended.
//!
//! Like any soft failure, that keeps an event out of timelines and changes no state (ruling 3).

use std::collections::HashSet;

use ruma::{EventId, OwnedEventId, events::StateEventType};
use wade_graph::{Graph, Slot, Verified};
use wade_store::Batch;

use super::Timeline;
use crate::{JoinBoundary, Result, cache::ReadCache, engine::base::Part};

#[derive(Default)]
pub(crate) struct Policy {
    is_set: bool,
    /// Those that were refused since the last commit. Each earlier one has a field of the room.
    pub(crate) refused: HashSet<OwnedEventId>,
}

fn refused_field(event: &EventId) -> String {
    format!("refused by policy {event}")
}

pub(crate) fn unsent_field(event: &EventId) -> String {
    format!("unsent {event}")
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

impl Timeline<'_> {
    pub(crate) fn refresh_policy(&mut self) -> Result<()> {
        let slot = Slot::of(StateEventType::RoomPolicy);
        self.own.policy.is_set =
            self.present.current.state().get(&self.base.buffer, slot)?.is_some();
        Ok(())
    }

    /// Those of the stored events `ids` that the policy server has yet to be asked about. What is older than
    /// the room's policy was never meant for it to see.
    pub(crate) fn history_to_screen(&mut self, ids: &[OwnedEventId]) -> Result<Vec<Verified>> {
        let (slot, mut events) = (Slot::of(StateEventType::RoomPolicy), Vec::new());
        let Some(policy) = self.present.current.state().event(&self.base.buffer, slot)? else {
            return Ok(events);
        };
        for id in ids {
            if let Some(index) = self.base.buffer.find(id)?
                && !JoinBoundary::at(&policy).is_after(&*self.base.buffer.event(index)?)
                && !self.is_refused_by_policy(id)?
            {
                events.extend(self.base.stored_as_received(index)?);
            }
        }
        Ok(events)
    }

    /// Whether we signed `event` and showed it only to a policy server.
    pub(crate) fn is_unsent(&self, event: &EventId) -> Result<bool> {
        let ReadCache { store, number, .. } = self.base.cache();
        Ok(store.room_field(*number, &unsent_field(event))? == Some(true))
    }

    /// `event` has expired.
    pub(crate) fn forget_refusal(&mut self, event: &EventId) -> Result<()> {
        if self.is_refused_by_policy(event)? {
            self.base
                .buffer
                .batch
                .remove_room_field(self.base.buffer.cache.number, &refused_field(event));
        }
        Ok(())
    }

    pub(crate) fn is_refused_by_policy(&self, event: &EventId) -> Result<bool> {
        let ReadCache { store, number, .. } = self.base.cache();
        Ok(self.own.policy.is_set
            && (self.own.policy.refused.contains(event)
                || store.room_field(*number, &refused_field(event))? == Some(true)))
    }
}
