//! Where our last few participations ended.
//!
//! A client can miss the absence between two participations, and go on with the state that it had.
//! It cannot be corrected until the new state is full, and by then its token no longer says what
//! that state was. So it is corrected against each of these.

use serde::{Deserialize, Serialize};
use wade_store::rooms::Mark;

/// The oldest first. The numbers are not used, and keep their place in the records of older versions.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RecentEnds(pub(crate) Vec<(Mark, u64)>);

impl RecentEnds {
    pub(crate) fn marks(&self) -> Vec<Mark> {
        self.0.iter().map(|&(mark, _)| mark).collect()
    }
}
