//! Whether an event is shown. That is decided here, and nothing else withdraws or reinstates one.
//!
//! Several things are found out about an event, in any order and any number of times. Whoever finds
//! one [reconciles](Timeline::reconcile) the event, whether or not it is news. The best evidence
//! counts: a verdict under full state, then the exact state before an event of the past, and only then
//! a provisional verdict, an estimate or the current state.

use wade_graph::{Event, Graph};
use wade_store::rooms::{Display, EventMeta, LogIndex, LogRow, Verdict};

use super::Timeline;
use crate::{Result, is_dummy};

/// What has just been found out about an event, beside what its record says.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Finding {
    /// Its auth events, or they and the state before it, have given a verdict.
    Verdict { verdict: Verdict, earlier: Option<Verdict> },
    /// It is history, and was checked against the state before it.
    Exact { is_allowed: bool },
    /// It is history, and was checked against what was probably in force.
    Estimate { is_allowed: bool },
    /// It was checked against a current state, as for a soft failure.
    CurrentState { is_allowed: bool },
    /// The state at its arrival was partial or wrong, and the corrected one soft-fails it.
    Evasion,
}

impl Timeline<'_> {
    /// Whether clients are to be shown `event`, by the best that is known of it.
    pub(crate) fn is_to_be_shown(&mut self, event: &Event, finding: Finding) -> Result<bool> {
        let (meta, row) = (self.base.buffer.meta(event.index)?, self.base.row_of(event.index)?);
        let is_shown = row.is_some_and(|row| row.display != Display::Hidden);
        let full_verdict = meta.under_full_state.map(|it| it.verdict);
        let is_allowed = match (full_verdict, finding) {
            (Some(Verdict::Rejected), _) | (_, Finding::Evasion) => false,
            // That has looked at its auth events anew, which may have been cleared since it failed them.
            (None, Finding::Exact { is_allowed }) => is_allowed,
            _ if meta.fails_auth_events => false,
            (Some(Verdict::Accepted), _) if is_shown => true,
            // The estimate is for a row that it had in an earlier participation.
            (_, Finding::Estimate { .. }) if is_shown && row.is_some_and(has_exact_state) => true,
            (
                _,
                Finding::Exact { is_allowed }
                | Finding::Estimate { is_allowed }
                | Finding::CurrentState { is_allowed },
            ) => is_allowed,
            // One partial state does not overrule another, but it does overrule the current state.
            (_, Finding::Verdict { verdict: Verdict::Rejected, .. }) => {
                is_shown && self.base.early_row(event.index)?.is_none()
            }
            (_, Finding::Verdict { earlier, .. })
                if is_shown || earlier == Some(Verdict::Rejected) =>
            {
                true
            }
            // Nothing soft-fails under partial state, so such a row was hidden on weaker evidence.
            (_, Finding::Verdict { .. }) => {
                full_verdict.is_some()
                    && row.is_some_and(|row| row.state.is_partial())
                    && !self.is_left_to_backfill(event, &meta)?
                    && !self.judge().has_expired(event)?
            }
        };
        if matches!(finding, Finding::Exact { is_allowed: false }) {
            self.forget_held_back(event)?;
        }
        let is_void =
            !self.base.join.is_partial() && self.redacts_state_beside_its_senders_removal(event)?;
        Ok(is_allowed && !is_void && !self.holds_back(event)?)
    }

    /// Withdraws or reinstates `event`, if it has a row that says otherwise than it should.
    pub(crate) fn reconcile(&mut self, event: &Event, finding: Finding) -> Result<()> {
        self.base.review_if_levels_are_redacted_by(event)?;
        let Some(row) = self.base.row_of(event.index)? else { return Ok(()) };
        match (row.display != Display::Hidden, self.is_to_be_shown(event, finding)?) {
            (true, false) => self.withdraw(event, row),
            (false, true) if !is_dummy(event) && !self.is_refused_by_policy(event.id())? => {
                self.reinstate(event, row)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether it came with a join's answer, or is a parent of that join.
    fn is_left_to_backfill(&self, event: &Event, meta: &EventMeta) -> Result<bool> {
        let Some(join) = meta.provisional.map(|it| it.join) else { return Ok(false) };
        let is_parent =
            self.base.buffer.event(join)?.prev_events().iter().any(|id| id == event.id());
        Ok(is_parent || event.index < join && (event.state_key().is_some() || meta.below_join))
    }

    /// Hides an event that clients were shown, and sends them a notice.
    fn withdraw(&mut self, event: &Event, row: LogRow) {
        self.base.buffer.set_display(row, Display::Hidden);
        self.base.buffer.batch.add_withdrawal(self.base.buffer.cache.number, event.id());
        self.base.log.count_withdrawal();
    }

    /// For an event whose verdict has gone against it. If it was withdrawn while it
    /// [awaited that](crate::View::awaits_its_verdict), bridges have yet to delete it.
    pub(crate) fn repeat_withdrawal(&mut self, event: &Event) -> Result<()> {
        let room = self.base.buffer.cache.number;
        if self.base.buffer.cache.store.was_withdrawn(room, event.id())? {
            self.base.buffer.batch.add_withdrawal(room, event.id());
            self.base.log.count_withdrawal();
        }
        Ok(())
    }

    /// Shows a hidden event after all. Its successors have been shown, so it goes into no timeline.
    fn reinstate(&mut self, event: &Event, row: LogRow) -> Result<()> {
        let is_history = row.log_index < LogIndex::start_of(row.log_index.participation())
            || row.log_index >= self.base.log.start() && self.base.is_boundary_event(event);
        let display = if is_history { Display::Quiet } else { Display::Late };
        self.base.buffer.set_display(row, display);
        self.base.buffer.batch.add_reinstatement(self.base.buffer.cache.number, row.log_index);
        self.base.log.count_correction();
        self.base.agenda.gap_notices.owe(row.log_index);
        let withdrawn = self.base.buffer.meta(event.index)?.shown_early;
        self.order_new_row(event, withdrawn)
    }
}

/// Whether backfill has added `row`, and knew the state before its event.
fn has_exact_state(row: LogRow) -> bool {
    row.log_index < LogIndex::start_of(row.log_index.participation()) && !row.state.is_partial()
}
