//! Putting another state in the place of a supplied one, and having what rests on it authorized again.

use wade_graph::{EventIndex, Graph, State};
use wade_store::rooms::LogIndex;

use super::Judge;
use crate::Result;

impl Judge<'_> {
    /// Replaces a peer-supplied state, unless it is no longer `old`.
    pub(crate) fn replace_supplied_state(
        &mut self,
        supplied_at: EventIndex,
        old: State,
        new: State,
    ) -> Result<bool> {
        // One that we have worked out from the history needs no correction.
        if !self.base.supplied.at.contains(&supplied_at) {
            return Ok(true);
        }
        let meta = self.base.buffer.meta(supplied_at)?;
        if meta.supplied_state != Some(old) {
            return Ok(false);
        }
        let new = self.without_unlisted(supplied_at, new)?;
        let told = meta.grounds.told.map(|told| if told == old { new } else { told });
        self.base.buffer.set_supplied_and_told(supplied_at, new, told)?;
        if meta.under_full_state.is_some() {
            self.note_correction();
        }
        self.reauthorize_from_supplied(supplied_at).map(|()| true)
    }

    /// A state that has given verdicts is about to change.
    pub(crate) fn note_correction(&mut self) {
        *self.base.supplied.was_corrected = true;
        self.base.agenda.merges.end_epoch();
    }

    /// Has all that rests on the state before `supplied_at` authorized again.
    pub(crate) fn reauthorize_from_supplied(&mut self, supplied_at: EventIndex) -> Result<()> {
        let meta = self.base.buffer.meta(supplied_at)?;
        if meta.under_full_state.is_some() {
            // A parent of the join counts from the join's row, which is before its own.
            let is_old = self.base.is_boundary_event(&self.base.buffer.event(supplied_at)?.pdu);
            // An event that was added to the graph again after a rejoin still has its first row.
            let first = meta.log_index.map(LogIndex::participation);
            let first = first.filter(|&it| it < self.base.log.participation());
            let earlier = self.base.supplied.earlier.get(&supplied_at).copied();
            self.base.reauthorize_from(match earlier.into_iter().chain(first).min() {
                Some(participation) => LogIndex::start_of(participation),
                None => meta.log_index.filter(|_| !is_old).unwrap_or(self.base.log.start()),
            });
        }
        Ok(())
    }
}
