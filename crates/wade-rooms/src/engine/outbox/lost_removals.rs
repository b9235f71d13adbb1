//! Redactions, exits and state whose events were lost with a disk, and of which the ledger knows.

use ruma::UserId;
use wade_graph::{AuthEvents, Draft, Event, Graph, Membership, Slot, State, Unauthorized};
use wade_store::LostExit;

use super::Dispatch;
use crate::{Outside, Result, redactions::is_by_same_server};

impl Dispatch<'_> {
    /// Notes it in the ledger if `event`, which we have just signed, redacts another.
    pub(crate) fn note_if_redaction(&mut self, event: &Event) -> Result<()> {
        if let Some(id) = event.redacts(self.base.version)
            && let Some(target) = self.base.buffer.find(&id)?
            && (is_by_same_server(event, &*self.base.buffer.event(target)?)
                || self.may_redact(event)?)
        {
            self.base.buffer.batch.note_redaction(event.room_id(), id, event.sender());
        }
        Ok(())
    }

    /// Notes it in the ledger if `event` is by one of our users, and fills a slot that `before` may lack.
    pub(crate) fn note_if_new_slot(&mut self, event: &Event, before: State) -> Result<()> {
        if let Some((slot, state_key)) = event.slot().zip(event.state_key())
            && event.sender().server_name() == self.base.identity.server_name
            && before.get(&self.base.buffer, slot)?.is_none()
        {
            self.base.buffer.batch.note_new_slot(event.room_id(), event.type_name(), state_key);
        }
        Ok(())
    }

    fn may_redact(&self, event: &Event) -> Result<bool> {
        Ok(AuthEvents::load(&self.base.buffer, &event.auth)?
            .may_redact(self.base.version, event.sender()))
    }

    /// Notes it in the ledger if `exit` ends the invite or the knock that `user` is shown. After a restore
    /// we may not be in the room to hear of that again.
    pub(super) fn note_if_end_of_invite(
        &mut self,
        user: &UserId,
        membership: Membership,
        exit: &Event,
    ) -> Result<()> {
        if let Some(record) = self.base.cache().store.membership(user, exit.room_id())?
            && matches!(record.membership, Membership::Invite | Membership::Knock)
            && record.event_id.is_some_and(|id| exit.auth_events().contains(&id))
            && self.is_shared()
        {
            let outside = Outside {
                pdu: self.base.cache().redacted_copy(exit).json().to_owned(),
                stripped_state: Vec::new(),
                declined_at: (exit.sender() == user).then(|| exit.origin_server_ts()),
                via: Vec::new(),
            };
            self.base.buffer.batch.note_outside(
                user,
                exit.room_id(),
                membership,
                exit.id(),
                &outside,
            );
        }
        Ok(())
    }

    /// See [`crate::Room::record_lost_exits`].
    pub(crate) fn record_lost_exits(&mut self, exits: &[LostExit]) {
        if self.is_shared() && exits.len() == self.audience.announced.local_members() as usize {
            for (user, time) in exits {
                self.record_departure(user, *time);
                let (end, room) = (Some(self.base.mark(self.present)), &self.base.buffer.cache.id);
                self.base.buffer.batch.set_membership(user, room, Membership::Leave, None, end);
            }
        }
    }

    /// A user whom the state counts in only for lack of their exit need not wait to be refused.
    pub(super) fn refuse_if_exit_is_lost(&self, draft: &Draft) -> Result<()> {
        let member =
            self.present.current.state().event(&self.base.buffer, Slot::member(&draft.sender))?;
        if let Some(join) = member.filter(|it| it.membership() == Some(Membership::Join))
            && draft.stated_membership().is_none()
            && self.own.departures.has_ended(&self.base.buffer, &join)?
        {
            return Err(Unauthorized("the user has left the room".to_owned()).into());
        }
        Ok(())
    }

    fn is_shared(&self) -> bool {
        self.audience.outbox.destinations().servers().next().is_some()
    }
}
