//! Where our last few participations ended.
//!
//! A client can miss the absence between two participations, and go on with the state that it had.
//! It cannot be corrected until the new state is full, and by then its token no longer says what
//! that state was. So it is corrected against each of these.

use serde::{Deserialize, Serialize};
use wade_store::rooms::Mark;

use crate::{engine::Engine, status::RECENT_ENDS};

/// The oldest first. The numbers are not used, and keep their place in the records of older versions.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RecentEnds(Vec<(Mark, u64)>);

impl RecentEnds {
    pub(crate) fn marks(&self) -> Vec<Mark> {
        self.0.iter().map(|&(mark, _)| mark).collect()
    }
}

impl Engine {
    /// The present participation, if there is one, is about to give way to a new one.
    pub(crate) fn record_end(&mut self) {
        if self.heads.indexes().next().is_some() {
            let (mark, ends) = (self.mark(), &mut self.recent_ends.0);
            ends.push((mark, 0));
            let last_full = ends.iter().rposition(|(end, _)| !end.state.is_partial());
            ends.drain(..ends.len().saturating_sub(RECENT_ENDS).min(last_full.unwrap_or(0)));
        }
    }
}
