//! Our users' memberships, as their clients are told them.

use ruma::{OwnedEventId, OwnedUserId, serde::Raw};
use wade_graph::{Change, Event, Graph, Membership, RoomState};
use wade_store::rooms::MembershipRecord;

use super::Dispatch;
use crate::{Outside, Result};

impl Dispatch<'_> {
    /// If `event` is an invite that our user was shown from outside the graph, and that has not entered the
    /// state, no change of the state would ever end it. `fits` is whether the current state allows it.
    pub(crate) fn withdraw_if_losing_invite(&mut self, event: &Event, fits: bool) -> Result<()> {
        let state = self.base.state(self.present);
        if let Some((user, invite)) = event.target().zip(event.entry())
            && invite.membership == Some(Membership::Invite)
            && user.server_name() == self.base.identity.server_name
            && self.audience.announced.local_members > 0
            && !state.is_partial()
            && !(fits && self.present.current.is_interim())
            && let present = state.known().get(&self.base.buffer, invite.slot)?
            && present != Some(invite)
            && let Some(record) = self.base.cache().store.membership(user, event.room_id())?
            && record.event_id.as_deref() == Some(event.id())
        {
            // It is recorded as the room's first, or it would stay open and take the place of the leave that it cites.
            for (old, new) in [(None, Some(invite)), (Some(invite), present)] {
                self.record_membership(Change { slot: invite.slot, old, new }, state)?;
            }
        }
        Ok(())
    }

    /// Whether the target of `event` has been shown a later leave of their own from outside the graph.
    fn has_declined_since(&self, event: &Event) -> Result<bool> {
        let Some(user) = event.target().filter(|_| event.membership() != Some(Membership::Join))
        else {
            return Ok(false);
        };
        let record = self.base.cache().store.membership(user, event.room_id())?;
        let outside =
            record.filter(|it| it.membership == Membership::Leave).and_then(|it| it.outside);
        let Some(Outside { pdu, declined_at: Some(declined_at), .. }) = outside else {
            return Ok(false);
        };
        let leave = Raw::<()>::from_json(pdu);
        let sender: Option<OwnedUserId> = leave.get_field("sender").ok().flatten();
        let [cited, parents]: [Vec<OwnedEventId>; 2] = ["auth_events", "prev_events"]
            .map(|field| leave.get_field(field).ok().flatten().unwrap_or_default());
        Ok(if event.membership() == Some(Membership::Leave) {
            event.sender() == user && declined_at > event.origin_server_ts()
        } else {
            // One without parents is only our own record that the invite had failed or lost.
            sender.as_deref() == Some(user)
                && !parents.is_empty()
                && cited.iter().any(|id| id == event.id())
        })
    }

    /// Whether we are out of the room, and have been shown a kick or a ban of the target of `event` that
    /// this cannot follow. That one may never enter our graph.
    fn precedes_a_removal_from_outside(&mut self, event: &Event) -> Result<bool> {
        let Some(user) = event.target().filter(|_| self.audience.announced.local_members == 0)
        else {
            return Ok(false);
        };
        let is_removal = |record: &MembershipRecord| {
            matches!(record.membership, Membership::Leave | Membership::Ban)
                && record.outside.as_ref().is_some_and(|outside| {
                    let sender = Raw::<()>::from_json(outside.pdu.clone()).get_field("sender");
                    sender.ok().flatten().is_some_and(|it: OwnedUserId| it != user)
                })
        };
        let record = self.base.cache().store.membership(user, event.room_id())?;
        let removal = record.filter(is_removal).and_then(|it| it.event_id);
        let Some(removal) = removal.filter(|id| id != event.id()) else { return Ok(false) };
        match self.base.buffer.find(&removal)? {
            Some(removal) => self.is_or_replaces(self.base.buffer.event(removal)?, event.index),
            // An event is stored only after its whole auth chain.
            None => Ok(true),
        }
    }

    /// Whether we are out of the room, and the target of `event` stands outside it with an invite or a knock
    /// that seems to follow this. If this has crossed that and won, we learn so by asking the room's servers.
    fn precedes_a_return_from_outside(&self, event: &Event) -> Result<bool> {
        let Some(user) = event.target().filter(|_| self.audience.announced.local_members == 0)
        else {
            return Ok(false);
        };
        let Some(MembershipRecord {
            membership: Membership::Invite | Membership::Knock,
            event_id: Some(standing),
            outside: Some(outside),
            ..
        }) = self.base.cache().store.membership(user, event.room_id())?
        else {
            return Ok(false);
        };
        let depth = Raw::<()>::from_json(outside.pdu).get_field("depth").ok().flatten();
        Ok(Some(event.depth()) < depth && !event.auth_events().contains(&standing))
    }

    pub(crate) fn record_membership(&mut self, change: Change, state: RoomState) -> Result<()> {
        let was_joined = change.old.is_some_and(|old| old.membership == Some(Membership::Join));
        let is_merely_omitted = change.new.is_none() && state.is_partial() && !was_joined;
        let Some(entry) = change.new.or(change.old).filter(|_| !is_merely_omitted) else {
            return Ok(());
        };
        let event = self.base.buffer.event(entry.event)?;
        let Some(user) = event.target() else { return Ok(()) };
        let membership = change.new.and_then(|new| new.membership).unwrap_or(Membership::Leave);
        if membership == Membership::Join {
            // We may have signed it with a key that we have lost, or a resident may have made it up.
            if self.base.may_not_be_ours(&event) {
                return Ok(());
            }
            self.own.departures.check(user);
            if self.own.departures.has_ended(&self.base.buffer, &event)? {
                return Ok(());
            }
        }
        if change.new.is_some()
            && !was_joined
            && (self.has_declined_since(&event)?
                || self.precedes_a_removal_from_outside(&event)?
                || self.precedes_a_return_from_outside(&event)?)
        {
            return Ok(());
        }
        let departure = (was_joined && membership != Membership::Join).then(|| {
            self.audience.announced.doubted_end.unwrap_or_else(|| self.base.mark(self.present))
        });
        let departure = departure.map(|now| self.departure_of(user, change, now)).transpose()?;
        let (room, id) = (&self.base.buffer.cache.id, change.new.map(|_| event.id()));
        self.base.buffer.batch.set_membership(user, room, membership, id, departure);
        if let Some(exit) = id.filter(|_| matches!(membership, Membership::Leave | Membership::Ban))
        {
            // We may now be out, and never hear of the unban that an invite cites.
            let depth = (was_joined && event.sender() != user).then(|| event.depth());
            self.base.buffer.batch.prefer_early_invite(user, room, exit, depth);
            if !was_joined {
                self.note_if_end_of_invite(user, membership, &event)?;
            }
        }
        Ok(())
    }
}
