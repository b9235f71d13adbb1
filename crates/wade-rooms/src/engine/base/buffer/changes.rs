//! Every way in which the writer may change an event's [record](EventMeta) or a row of the log.
//!
//! None of them decides anything. To see who can change a field, find the callers of its change.

use wade_graph::{EventIndex, RoomState, State};
use wade_store::rooms::{AuthResult, Display, EventMeta, Grounds, LogIndex, LogRow, Provisional};

use super::WriteBuffer;
use crate::Result;

/// Verdicts.
impl WriteBuffer {
    pub(crate) fn set_fails_auth_events(&mut self, event: EventIndex, fails: bool) -> Result<()> {
        self.amend(event, |meta| meta.fails_auth_events = fails)
    }

    pub(crate) fn set_provisional(&mut self, event: EventIndex, result: Provisional) -> Result<()> {
        self.amend(event, |meta| meta.provisional = Some(result))
    }

    pub(crate) fn set_under_full_state(
        &mut self,
        event: EventIndex,
        result: AuthResult,
    ) -> Result<()> {
        self.amend(event, |meta| meta.under_full_state = Some(result))
    }

    pub(crate) fn set_first_cited(&mut self, event: EventIndex, row: LogIndex) -> Result<()> {
        self.amend(event, |meta| meta.first_cited = Some(row))
    }

    /// For an event that leaves the graph. Only a `rejection` stays, with its grounds.
    pub(crate) fn forget_states(
        &mut self,
        event: EventIndex,
        rejection: Option<AuthResult>,
    ) -> Result<()> {
        self.amend(event, |meta| {
            (meta.supplied_state, meta.provisional, meta.under_full_state) =
                (None, None, rejection);
            if rejection.is_none() {
                meta.grounds = Grounds::default();
            }
        })
    }
}

/// The state before an event, and why we believe it.
impl WriteBuffer {
    pub(crate) fn set_supplied_state(
        &mut self,
        event: EventIndex,
        state: Option<State>,
    ) -> Result<()> {
        self.amend(event, |meta| meta.supplied_state = state)
    }

    pub(crate) fn set_told_state(&mut self, event: EventIndex, told: Option<State>) -> Result<()> {
        self.amend(event, |meta| meta.grounds.told = told)
    }

    pub(crate) fn set_supplied_and_told(
        &mut self,
        event: EventIndex,
        state: State,
        told: Option<State>,
    ) -> Result<()> {
        self.amend(event, |meta| (meta.supplied_state, meta.grounds.told) = (Some(state), told))
    }

    pub(crate) fn set_grounds(&mut self, event: EventIndex, grounds: Grounds) -> Result<()> {
        self.amend(event, |meta| meta.grounds = grounds)
    }

    /// For a pending event of which we hold every ancestor back to this one.
    pub(crate) fn set_known_ancestor(
        &mut self,
        event: EventIndex,
        ancestor: EventIndex,
    ) -> Result<()> {
        self.amend(event, |meta| {
            (meta.grounds.known_ancestor, meta.grounds.lacks_no_ancestor) = (Some(ancestor), true)
        })
    }

    /// For a pending event whose state nobody can tell. It keeps a known ancestor that it has already.
    pub(crate) fn mark_never_told(
        &mut self,
        event: EventIndex,
        ancestor: Option<EventIndex>,
    ) -> Result<()> {
        self.amend(event, |meta| {
            meta.grounds.known_ancestor = meta.grounds.known_ancestor.or(ancestor);
            meta.grounds.lacks_no_ancestor = false;
        })
    }
}

/// An event's place in the graph and the log.
impl WriteBuffer {
    pub(crate) fn set_below_join(&mut self, event: EventIndex, is_below: bool) -> Result<()> {
        self.amend(event, |meta| meta.below_join = is_below)
    }

    /// Says which of its rows is the one at which it was added to the graph.
    pub(crate) fn set_own_row(&mut self, event: EventIndex, row: LogIndex) -> Result<()> {
        self.amend(event, |meta| meta.log_index = Some(row))
    }

    #[cfg(test)]
    pub(crate) fn pretend_row(&mut self, event: EventIndex, row: Option<LogIndex>) -> Result<()> {
        self.amend(event, |meta| meta.log_index = row)
    }

    pub(crate) fn set_shown_early(&mut self, event: EventIndex, row: LogIndex) -> Result<()> {
        self.amend(event, |meta| meta.shown_early = Some(row))
    }

    /// For an event that is taken out of the graph again, and stays shown at `row` or an earlier one.
    pub(crate) fn keep_as_shown_early(&mut self, event: EventIndex, row: LogIndex) -> Result<()> {
        self.amend(event, |meta| {
            meta.was_set_aside |= meta.shown_early.is_none();
            meta.shown_early.get_or_insert(row);
        })
    }

    /// Keeps a message on disk for good, since something other than its own rows has its number.
    pub(crate) fn pin(&mut self, event: EventIndex) -> Result<()> {
        self.amend(event, |meta| _ = meta.first_cited.get_or_insert(LogIndex::MIN))
    }
}

/// Rows.
impl WriteBuffer {
    pub(crate) fn add_row(&mut self, row: LogRow) {
        self.set_log_row(row);
    }

    pub(crate) fn set_display(&mut self, row: LogRow, display: Display) {
        self.set_log_row(LogRow { display, ..row });
    }

    pub(crate) fn set_row_state(&mut self, row: LogRow, state: RoomState) {
        self.set_log_row(LogRow { state, ..row });
    }
}

impl WriteBuffer {
    fn amend(&mut self, index: EventIndex, change: impl FnOnce(&mut EventMeta)) -> Result<()> {
        let mut meta = self.meta(index)?;
        let earlier_row = meta.log_index;
        change(&mut meta);
        if meta.log_index < earlier_row {
            meta.first_cited.get_or_insert(LogIndex::MIN);
        }
        self.draft.metas.insert(index, meta);
        Ok(())
    }

    fn set_log_row(&mut self, row: LogRow) {
        self.draft.log.insert(row.log_index, row);
    }
}
