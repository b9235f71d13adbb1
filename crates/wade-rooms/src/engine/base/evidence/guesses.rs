//! Noting which states are [guesses](crate::engine::told::guesses), and where they were settled.

use std::sync::Arc;

use wade_graph::{Event, EventIndex, Graph};
use wade_store::rooms::{FullGround, LogIndex};

use crate::{
    Result,
    ancestry::{Descent, descends},
    engine::base::Base,
};

impl Base {
    /// Keeps the list up to date with the ground that `event` gets at `row`.
    pub(crate) fn list_if_guess(&mut self, event: EventIndex, ground: FullGround, row: LogIndex) {
        let is_guess = matches!(ground, FullGround::Unknown { since } if since >= row);
        if is_guess != self.supplied.guesses.at.contains(&event) {
            let all = Arc::make_mut(&mut self.supplied.guesses.at);
            if !all.remove(&event) {
                all.insert(event);
            }
        }
    }

    /// The row up to which guesses are settled, if that covers the one from `since` and `event`
    /// descends from the heads at which they were.
    pub(crate) fn settlement_behind(
        &mut self,
        event: &Event,
        since: LogIndex,
    ) -> Result<Option<LogIndex>> {
        let (row, guesses) = (self.buffer.meta(event.index)?.log_index, &self.supplied.guesses);
        let is_between = |&until: &LogIndex| since < until && row.is_none_or(|row| until <= row);
        let Some(until) = guesses.settled_until.filter(is_between) else { return Ok(None) };
        for &head in &*guesses.settled_heads.clone() {
            // One that has expired has no state any more.
            if head == event.index || self.buffer.meta(head)?.under_full_state.is_none() {
                return Ok(None);
            }
            let head = self.buffer.event(head)?;
            if descends(&mut self.buffer, event, &head)? != Descent::Yes {
                return Ok(None);
            }
        }
        Ok(Some(until))
    }
}
