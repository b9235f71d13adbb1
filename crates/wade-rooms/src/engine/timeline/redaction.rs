//! Whether the sender of a redaction still had the power when it came.
//!
//! A demoted moderator can choose old parents and old auth events, so neither says. What counts is
//! the newest levels that do not descend from the redaction. A server that is there asks its current
//! state, and [asks again](super::crossed_redactions) when that changes. One that comes later works
//! out what that state was.

use ruma::events::TimelineEventType;
use wade_graph::{AuthEvents, Event};

use super::Timeline;
use crate::{
    Result,
    engine::base::{Levels, cited_levels},
    redactions::too_late_field,
};

impl Timeline<'_> {
    /// Whether it is a redaction that the levels which it cites allow against anyone's events.
    pub(crate) fn claims_power_to_redact(&self, event: &Event) -> Result<bool> {
        Ok(*event.kind() == TimelineEventType::RoomRedaction
            && AuthEvents::load(&self.base.buffer, &event.auth)?
                .may_redact(self.base.version, event.sender()))
    }

    /// Checks a redaction that [claims power](Self::claims_power_to_redact) against the levels in
    /// force. A message's that was in time under full state stays so, since no client can undo it (ruling 25).
    pub(crate) fn weigh_redaction(&mut self, redaction: &Event, in_force: Levels) -> Result<()> {
        let is_too_late = self.is_too_late(redaction, in_force)?;
        self.record_lateness(redaction, is_too_late)
    }

    fn record_lateness(&mut self, redaction: &Event, is_too_late: bool) -> Result<()> {
        let (room, field) = (self.base.cache().number, too_late_field(redaction.index));
        let (was, row) =
            (self.base.cache().store.room_field(room, &field)?, self.base.row_of(redaction.index)?);
        let target = self.base.state_redacted_by(redaction)?;
        let stays =
            was == Some(false) && target.is_none() && self.base.is_shown_under_full_state(row);
        let is_too_late = !stays && is_too_late;
        if let Some(row) = row.filter(|_| was == Some(!is_too_late)) {
            // A client can neither undo a redaction nor apply one that it was not given.
            self.base.agenda.gap_notices.owe(row.log_index);
        }
        if let Some(target) = target.filter(|_| was == Some(!is_too_late)) {
            self.base.buffer.batch.add_content_change(room, target.hash());
            self.base.log.count_correction();
            if is_too_late && target.lacks_content() {
                self.judge().note_stripped(&target)?;
            }
        }
        self.base.buffer.batch.set_room_field(room, &field, &is_too_late);
        self.base.review_if_levels_are_redacted_by(redaction)
    }

    /// The same for a re-authorization, whose levels lack those that came later and crossed the redaction. It
    /// must not strip a state event again on its way to those. If they lose, that brings the redaction into force.
    pub(crate) fn weigh_redaction_again(&mut self, redaction: &Event, then: Levels) -> Result<()> {
        let (room, field) = (self.base.cache().number, too_late_field(redaction.index));
        if !self.base.join.is_partial()
            && self.base.cache().store.room_field(room, &field)? == Some(true)
            && self.base.state_redacted_by(redaction)?.is_some()
        {
            return Ok(());
        }
        self.weigh_redaction(redaction, then)
    }

    fn is_too_late(&self, redaction: &Event, in_force: Levels) -> Result<bool> {
        let cited = cited_levels(&self.base.buffer, redaction)?;
        let others = redaction.auth.iter().copied().filter(|&index| Some(index) != cited);
        let actual = AuthEvents::load(&self.base.buffer, &Vec::from_iter(others.chain(in_force)))?;
        Ok(!actual.may_redact(self.base.version, redaction.sender()))
    }
}
