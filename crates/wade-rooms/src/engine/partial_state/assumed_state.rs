//! For how long an edge is placed by a guess, rather than have the timeline wait behind it.
//!
//! The room cannot turn full until every guess has been replaced by a told state, so a stream of new
//! edges could keep it partial for ever. But peers take time to answer, and a silent witness takes
//! seconds. So guessing goes on for a few *rounds* after the join is settled (journal/272).

use wade_store::rooms::LogIndex;

use crate::engine::Engine;

/// The most that invented edges can add to a resync is so many waits for denials.
const LAST_ROUND: u8 = 2;

/// A round is the review's wait for all the edges that had been guessed at when it began.
#[derive(Default)]
pub(crate) struct Rounds {
    begun: u8,
    log_end: Option<LogIndex>,
}

impl Engine {
    pub(crate) fn may_assume_state(&self) -> bool {
        self.partial.as_ref().is_some_and(|partial| partial.rounds.begun <= LAST_ROUND)
    }

    pub(crate) fn has_state_at_join(&self) -> bool {
        self.reauthorized_until.is_some_and(|until| until != self.progress.floor)
    }

    /// The review has to wait at the guess in `log_index`.
    pub(crate) fn await_assumed(&mut self, log_index: LogIndex) {
        if let Some(partial) = &mut *self.partial
            && partial.rounds.log_end <= Some(log_index)
        {
            let begun = partial.rounds.begun.saturating_add(1);
            partial.rounds = Rounds { begun, log_end: Some(self.progress.log_end) };
        }
    }
}
