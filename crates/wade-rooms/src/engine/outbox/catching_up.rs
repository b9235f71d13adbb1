//! Not signing while we know that we have lost events.
//!
//! A new event must descend from its sender's earlier ones. After a restore from a backup, or once a
//! peer has shown us an event of ours that we do not have, that cannot be ensured until we have
//! caught up with the room. However long that takes, only the operator can overrule it.

use std::time::Duration;

use ruma::{ServerName, events::StateEventType};
use wade_graph::{Draft, Graph, Membership, PartialState, Pdu, RoomState, State, Verified};

use super::Dispatch;
use crate::{
    CatchingUp, CaughtUp, Error, NeededAs, Result,
    engine::base::{Arrival, WriteBuffer},
};

/// By then a resident that lagged has nearly always had what we sent before the restore.
const LATELY: Duration = Duration::from_hours(1);

impl Dispatch<'_> {
    pub(crate) fn record_lost_event(&mut self, event: &Pdu) {
        let WriteBuffer { cache, batch, .. } = &mut self.base.buffer;
        if self.base.participation.catching_up.is_none() {
            let room = event.room_id();
            tracing::warn!(%room, "we have lost events, and sign none until we have caught up");
            cache.store.note_lost_event(event.origin_server_ts(), batch);
        }
        cache.store.suspect_loss();
        let catching_up = self.base.participation.catching_up.get_or_insert_default();
        catching_up.own_events_found += 1;
        catching_up.latest_found =
            catching_up.latest_found.max(Some((event.depth(), event.hash())));
    }

    /// See [`crate::Room::recover_own_event`].
    pub(crate) fn recover_own_event(&mut self, event: Verified, origin: &ServerName) -> Result<()> {
        let Some(CatchingUp { latest_found, .. }) = *self.base.participation.catching_up else {
            return Ok(());
        };
        let meta = self.base.buffer.find_meta(event.id())?;
        if latest_found < Some((event.depth(), event.hash()))
            && meta.is_none_or(|(_, meta)| meta.state_before().is_none())
            && !self.judge().has_expired(&event)?
        {
            self.record_lost_event(&event);
            self.base.pending.add(event, origin, NeededAs::Parent, Arrival::Pushed);
        }
        Ok(())
    }

    /// Notices if `state`, which is from before our join, counts users of ours in. They are owed what
    /// came while we thought them out. At a first join, we have lost our record of the room.
    pub(crate) fn check_for_lost_room(&mut self, state: State) -> Result<()> {
        let known = RoomState::Partial(PartialState::new(state));
        if known.known_on(&self.base.buffer, &self.base.identity.server_name)?.joined > 0 {
            if self.base.log.participation() == 1 {
                self.base.cache().store.suspect_loss();
                self.check_for_lost_disk(state)?;
            }
            self.base.request_recent_history()?;
        }
        Ok(())
    }

    /// A join that our key signed before the database began shows that there was another database.
    /// For a key that is wrongly marked as unused, nothing else does.
    fn check_for_lost_disk(&mut self, state: State) -> Result<()> {
        let store = self.base.cache().store.clone();
        if store.time_since_restore()?.is_some() {
            return Ok(());
        }
        let mut was_lost = false;
        for member in state.entries(&self.base.buffer, self.base.local_prefix()) {
            let event = self.base.buffer.event(member?.event)?;
            was_lost |= event.author() == Some(&self.base.identity.server_name)
                && !self.base.evidence.unproven.contains(event.index)
                && store.is_younger_than(event.origin_server_ts());
        }
        if was_lost {
            tracing::warn!("our key is older than the database, so rooms may have been lost");
            store.note_restore(&mut self.base.buffer.batch);
            self.base.participation.catching_up.get_or_insert_default();
        }
        Ok(())
    }

    /// A template for another server's user is not our event, and is made all the same. So is the leave
    /// that ends a join which the room does not count: no peer lets us catch up from outside.
    pub(crate) fn ensure_may_sign(&self, draft: &Draft) -> Result<()> {
        let is_ours = draft.sender.server_name() == self.base.identity.server_name;
        let gives_up = self.base.participation.confirmation.is_refuted()
            && draft.stated_membership() == Some(Membership::Leave)
            && draft.state_key.as_deref() == Some(draft.sender.as_str());
        if is_ours && !gives_up && self.base.participation.catching_up.is_some() {
            self.refuse_if_exit_is_lost(draft)?;
            Err(Error::CatchingUp)
        } else {
            self.ensure_unrestricted(draft)
        }
    }

    /// A room that has no other server is included, since one may have joined in the lost time.
    pub(crate) fn begin_catching_up(&mut self) -> Result<()> {
        let create =
            self.base.state(self.present).event(&self.base.buffer, StateEventType::RoomCreate)?;
        let content = create.and_then(|it| it.content_as::<serde_json::Value>());
        let may_federate = content.is_none_or(|content| content["m.federate"] != false);
        if self.audience.announced.local_members() > 0 && may_federate {
            self.base.participation.catching_up.get_or_insert_default();
        }
        Ok(())
    }

    /// After a join. We may have been in the room in the lost time, and the resident need not know that.
    pub(crate) fn catch_up_if_lately_restored(&mut self) -> Result<()> {
        let is_lately = self.base.cache().store.time_since_restore()?.is_some_and(|it| it < LATELY);
        if is_lately { self.begin_catching_up() } else { Ok(()) }
    }

    /// Does nothing if more of our events have come back since the status was `as_of`.
    pub(crate) fn end_catching_up(&mut self, as_of: CatchingUp) -> Result<()> {
        if self.base.participation.catching_up.take_if(|now| *now == as_of).is_some() {
            // This wakes the syncs from which the room was held back.
            self.base.log.count_correction();
            let (room, caught_up) =
                (self.base.cache().number, CaughtUp::at(self.base.mark(self.present)));
            self.base.buffer.batch.set_room_field(room, CaughtUp::FIELD, &caught_up);
            if let Some((_, found)) = as_of.latest_found
                && let Some(found) = self.base.buffer.find_hash(found)?
            {
                self.follow_if_below_join(found)?;
            }
        }
        Ok(())
    }
}
