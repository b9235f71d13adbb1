//! Receiving and sending in a room that has a [policy server](crate::engine::timeline::policy).

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId};
use wade_graph::{Draft, Verified};
use wade_store::rooms::ClientTransaction;

use crate::{
    Result,
    engine::{Engine, timeline::unsent_field},
};

impl Engine {
    /// Runs `receive` on some events, of which the policy server has not signed those that are `refused`.
    pub(crate) fn receive_screened(
        &mut self,
        refused: Vec<OwnedEventId>,
        receive: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.timeline.policy.refused.extend(refused.iter().cloned());
        let outcome = receive(self);
        // Otherwise anybody could fill the disk with notes on events that we do not keep.
        for event in refused {
            if self.base.pending.get(&event).is_none()
                && self.base.buffer.find_meta(&event)?.is_none()
            {
                self.timeline.policy.refused.remove(&event);
            }
        }
        outcome
    }

    /// Builds an event of ours for the policy server to sign. That may refuse it, keep it, and push it
    /// back at any time, so a note stays until it is sent.
    pub(crate) fn build_for_policy_server(
        &mut self,
        draft: &Draft,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<Verified> {
        let (event, room) = (self.build(draft, now)?, self.base.cache().number);
        self.base.buffer.batch.set_room_field(room, &unsent_field(event.id()), &true);
        Ok(event)
    }

    /// For an event that came of [`Self::build_for_policy_server`].
    pub(crate) fn send_screened(
        &mut self,
        event: Verified,
        transaction: Option<ClientTransaction>,
    ) -> Result<OwnedEventId> {
        let id = self.send_built(event, transaction)?;
        self.base.buffer.batch.remove_room_field(self.base.buffer.cache.number, &unsent_field(&id));
        Ok(id)
    }
}
