//! Hiding the events that the room's policy server has not recommended.
//!
//! Like any soft failure, that keeps an event out of timelines and changes no state (ruling 3).

use std::collections::HashSet;

use ruma::{EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, events::StateEventType};
use wade_graph::{Draft, Graph, Slot, Verified};
use wade_store::{Batch, rooms::ClientTransaction};

use crate::{
    JoinBoundary, Result,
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

fn unsent_field(event: &EventId) -> String {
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

    /// Those of the stored events `ids` that the policy server has yet to be asked about. What is older than
    /// the room's policy was never meant for it to see.
    pub(crate) fn history_to_screen(&mut self, ids: &[OwnedEventId]) -> Result<Vec<Verified>> {
        let (slot, mut events) = (Slot::of(StateEventType::RoomPolicy), Vec::new());
        let Some(policy) = self.current.state().event(&self.buffer, slot)? else {
            return Ok(events);
        };
        for id in ids {
            if let Some(index) = self.buffer.find(id)?
                && !JoinBoundary::at(&policy).is_after(&*self.buffer.event(index)?)
                && !self.is_refused_by_policy(id)?
            {
                events.extend(self.stored_as_received(index)?);
            }
        }
        Ok(events)
    }

    /// Builds an event of ours for the policy server to sign. That may refuse it, keep it, and push it
    /// back at any time, so a note stays until it is sent.
    pub(crate) fn build_for_policy_server(
        &mut self,
        draft: &Draft,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<Verified> {
        let (event, room) = (self.build(draft, now)?, self.cache().number);
        self.buffer.batch.set_room_field(room, &unsent_field(event.id()), &true);
        Ok(event)
    }

    /// For an event that came of [`Self::build_for_policy_server`].
    pub(crate) fn send_screened(
        &mut self,
        event: Verified,
        transaction: Option<ClientTransaction>,
    ) -> Result<OwnedEventId> {
        let id = self.send_built(event, transaction)?;
        self.buffer.batch.remove_room_field(self.buffer.cache.number, &unsent_field(&id));
        Ok(id)
    }

    /// Whether we signed `event` and showed it only to a policy server.
    pub(crate) fn is_unsent(&self, event: &EventId) -> Result<bool> {
        let ReadCache { store, number, .. } = self.cache();
        Ok(store.room_field(*number, &unsent_field(event))? == Some(true))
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
