//! Whether an event that was shown has evaded a [soft failure](crate::engine::judge::soft_failure).

use wade_graph::{Event, Slot, State};
use wade_store::rooms::LogRow;

use super::Timeline;
use crate::{
    Result,
    ancestry::{Descent, plausibly_descends},
    engine::judge::is_removal,
};

impl Timeline<'_> {
    /// Whether the `event` in `row` has escaped the test, by coming under partial state or by being
    /// rejected. What seems older than our join is [held back](crate::engine::history) instead.
    pub(crate) fn is_untested(&mut self, event: &Event, row: LogRow) -> Result<bool> {
        let meta = self.base.buffer.meta(event.index)?;
        Ok((row.state.is_partial() || meta.is_rejected())
            && meta.log_index == Some(row.log_index)
            && event.sender().server_name() != self.base.identity.server_name
            && !(meta.below_join && self.base.is_boundary_event(event))
            && !(row.log_index >= self.base.log.floor() && self.base.came_as_history(event))
            && !(event.is_redaction() && self.judge().is_beyond_recall(event, row)?))
    }

    /// Whether an [untested](Self::is_untested) event fails the `corrected` state at its arrival, and
    /// not merely because of an exit that descends from it (ruling 25).
    pub(crate) fn has_evaded(&mut self, event: &Event, corrected: State) -> Result<bool> {
        Ok(self.judge().soft_fails_against(event, corrected)?
            && !self.precedes_senders_exit(event, corrected)?)
    }

    /// Whether `state` forbids `event` only by an exit of its sender's that descends from it.
    pub(super) fn precedes_senders_exit(&mut self, event: &Event, state: State) -> Result<bool> {
        let sender = Slot::member(event.sender());
        let Some(exit) = state.event(&self.base.buffer, sender)? else { return Ok(false) };
        Ok(self.judge().would_pass_if_joined(event, state)?
            && (is_removal(&exit) || self.has_only_left(sender, state)?)
            && plausibly_descends(&mut self.base.buffer, &exit, event)? == Descent::Yes)
    }
}
