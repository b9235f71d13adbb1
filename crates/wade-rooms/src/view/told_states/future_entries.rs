//! Entries that a peer has put into a state from before they were made.
//!
//! What a witness omits removes nothing (ruling 9). But a member can tell an old state with a later
//! leave in it, which rejects what that user truly did, and no addition takes a later event out. So a
//! witness may take out what seems newer than the event, if we have it from elsewhere and cannot lose it.

use wade_graph::{Entry, Event, Graph, Prefix, State, resolve};

use crate::{
    Result, View, join_boundary::seems_newer, our_join::own_state_after, scratch::Scratch,
};

impl View {
    /// Whether a witness that lacks `entry` may take it out of the state that was supplied before `event`.
    pub(super) fn is_anachronism(&self, entry: Entry, event: &Event) -> Result<bool> {
        if !seems_newer(&*self.event(entry.event)?, event) {
            return Ok(false);
        }
        let Some(at_join) = self.state_at_join()? else { return Ok(false) };
        let held = at_join.get(self, entry.slot)?;
        let is_safe = held == Some(entry)
            || self.is_later(held, entry)?
            || own_state_after(&self.meta(entry.event)?, self.row_of_join()).is_some();
        Ok(is_safe && !self.may_lead_to_state_at_join(event)?)
    }

    /// Whether `supplied` may become `thinned`. Any member can cite the event, so a state with our entry
    /// for a user who has left, and without what that user had set, would take that out of our own.
    pub(super) fn is_harmless_to_thin(
        &self,
        scratch: &mut Scratch<'_>,
        event: &Event,
        supplied: State,
        thinned: State,
    ) -> Result<bool> {
        let Some(ours) = self.latest_full_state()? else { return Ok(false) };
        let merged = resolve(scratch, self.version(), &[ours, thinned])?.write(scratch)?;
        for change in ours.diff(scratch, merged, Prefix::ALL)? {
            if change.new.map_or(Ok(true), |new| self.is_later(change.old, new))? {
                return Ok(false);
            }
        }
        Ok(self.implied_by_levels(scratch, event, thinned, supplied)?.is_empty())
    }
}
