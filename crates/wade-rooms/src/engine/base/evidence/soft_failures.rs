//! What is kept of [soft failures](crate::engine::judge::soft_failure), so that they can be reconsidered.

use std::collections::HashSet;

use wade_graph::{Entry, Event, EventIndex, Membership, Slot, State};
use wade_store::rooms::LogIndex;

use super::hidden_rows::HiddenRows;
use crate::{
    Result,
    cache::ReadCache,
    engine::base::{
        Base,
        saved::{Saved, impl_part},
    },
};

pub(crate) struct SoftFailures {
    /// The row of the last event that soft-failed.
    pub(crate) last_row: Saved<LogIndex>,
    pub(crate) while_out: HiddenRows,
    /// A state, and auth events that do not continue it. See `ALWAYS_TRIED` in
    /// [`crate::engine::judge::soft_failure`].
    pub(crate) tried_in_vain: (State, HashSet<EventIndex>),
}

impl SoftFailures {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            last_row: Saved::load(cache, "soft failures")?,
            while_out: HiddenRows::load(cache)?,
            tried_in_vain: (State::EMPTY, HashSet::new()),
        })
    }
}

impl_part!(SoftFailures { parts: [last_row, while_out], rest: [tried_in_vain] });

impl Base {
    /// The `event` in `row` has soft-failed against `state`.
    pub(crate) fn note_if_sender_is_out(
        &mut self,
        event: &Event,
        row: LogIndex,
        state: State,
    ) -> Result<()> {
        let member = state.get(&self.buffer, Slot::member(event.sender()))?;
        if event.state_key().is_none() && !is_joined(member) {
            self.evidence.soft_failures.while_out.add(
                &self.buffer.cache,
                Slot::member(event.sender()),
                row,
            )?;
        }
        Ok(())
    }
}

pub(crate) fn is_joined(member: Option<Entry>) -> bool {
    member.is_some_and(|it| it.membership == Some(Membership::Join))
}
