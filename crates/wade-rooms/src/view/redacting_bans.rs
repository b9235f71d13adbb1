//! A kick or a ban that takes its user's messages with it (MSC4293).
//!
//! Like a redaction, it is applied when a message is read. So it costs the same however much the user
//! has said, it covers what arrives later, and it ends if it is withdrawn.

use std::sync::Arc;

use wade_graph::{AuthEvents, Event, Graph, Slot};

use crate::{Result, View};

/// How far back a user's member events are followed.
const MOST_TRACED: usize = 64;

impl View {
    /// False for nearly every event, at the price of hashing its sender.
    pub(super) fn may_go_with_a_ban(&self, event: &Event) -> bool {
        // State is what the room rests on, and a redaction that lost its target would be undone.
        event.state_key().is_none()
            && !event.is_redaction()
            && self.store().may_have_redacting_bans(event.sender())
    }

    pub(super) fn ban_that_redacts(&self, message: &Event) -> Result<Option<Arc<Event>>> {
        if !self.may_go_with_a_ban(message) {
            return Ok(None);
        }
        for index in self.store().redacting_bans(self.number(), message.sender())? {
            let ban = self.event(index)?;
            if ban.target() == Some(message.sender())
                && self.covers(&ban, message)?
                && self.may_redact_by(&ban)?
            {
                return Ok(Some(ban));
            }
        }
        Ok(None)
    }

    /// Whether `ban` has counted, and `message` is not from after its user's return.
    fn covers(&self, ban: &Event, message: &Event) -> Result<bool> {
        let slot = Slot::member(message.sender());
        let line_of = |member: Option<Arc<Event>>| {
            member.map_or(Ok(Vec::new()), |member| self.member_line(member, MOST_TRACED))
        };
        let has_ban = |line: &[Arc<Event>]| line.iter().any(|it| it.index == ban.index);
        let present = self.status.state.known().event(self, slot)?;
        if present.as_ref().is_some_and(|it| it.index == ban.index) {
            return Ok(true);
        } else if self.log_entry(ban.index)?.is_none() && !has_ban(&line_of(present)?) {
            return Ok(false);
        }
        let cited = line_of(self.find_in_slot(message.auth_events(), slot)?)?;
        Ok(cited.len() < MOST_TRACED && !has_ban(&cited))
    }

    fn may_redact_by(&self, ban: &Event) -> Result<bool> {
        Ok(AuthEvents::load(self, &ban.auth)?.may_send_redactions(self.version(), ban.sender())
            && self.cache.has_power_to_redact(ban)?)
    }
}
