//! Where our last few participations ended.
//!
//! A client can miss the absence between two participations, and go on with the state that it had.
//! It cannot be corrected until the new state is full, and by then its token no longer says what
//! that state was. So it is corrected against each of these.

use serde::{Deserialize, Serialize};
use wade_graph::{Event, Graph};
use wade_store::rooms::Mark;

use crate::{Result, engine::Engine};

/// Every client pays for the corrections, whether or not it missed the absence. After more
/// generations of events than this they would cost too much.
const LONGEST_ABSENCE: u64 = 1000;
const MOST_KEPT: usize = 4;

/// Each with the depth of its deepest head, the oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RecentEnds(Vec<(Mark, u64)>);

impl RecentEnds {
    pub(crate) fn marks(&self) -> Vec<Mark> {
        self.0.iter().map(|&(mark, _)| mark).collect()
    }
}

impl Engine {
    /// The present participation, if there is one, is about to give way to that of `join`.
    pub(crate) fn record_end(&mut self, join: &Event) -> Result<()> {
        let mut deepest = None;
        for head in self.heads.indexes() {
            deepest = deepest.max(Some(self.buffer.event(head)?.depth()));
        }
        // If nobody counted our join, our users never left, and every client misses the absence.
        let depth =
            deepest.map(|it| if self.confirmation.is_refuted() { join.depth() } else { it });
        let (mark, ends) = (self.mark(), &mut self.recent_ends.0);
        ends.extend(depth.map(|depth| (mark, depth)));
        ends.retain(|&(_, depth)| join.depth().saturating_sub(depth) <= LONGEST_ABSENCE);
        ends.drain(..ends.len().saturating_sub(MOST_KEPT));
        Ok(())
    }
}
