//! How much of a room's log has expired.

use serde::{Deserialize, Serialize};
use wade_store::rooms::LogIndex;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    /// No earlier row is shown, and its message loses its content.
    pub shown_from: LogIndex,
    /// Earlier rows leave the graph too. It is the last checkpoint before `shown_from`, since
    /// re-authorization can begin only at a checkpoint.
    pub kept_from: LogIndex,
    /// All that has expired was received before this time, by our clock.
    pub(crate) received_before: u64,
}

impl Horizon {
    /// Whether the history before a participation would be expired if it were fetched.
    pub(crate) fn closes_gap(self, participation: u32) -> bool {
        LogIndex::start_of(participation) <= self.shown_from
    }
}
