//! What a status keeps of the [interim flag](crate::Interim).

use serde::{Deserialize, Serialize};

/// The reasons that the record of what is unapplied gives, beside the backlog.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Delays {
    pub(crate) has_late_change: bool,
    pub(crate) has_change_before_our_join: bool,
    pub(crate) is_lingering: bool,
}

/// The last stretch of a room's marks that bear the flag, by their counts of notices. Its rise and its fall each
/// count as one, so they are news to a sync.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FlaggedMarks {
    pub(crate) rose_at: u64,
    pub(crate) fell_at: u64,
}

impl FlaggedMarks {
    pub(crate) fn is_up(self) -> bool {
        self.rose_at > self.fell_at
    }

    pub(crate) fn set(&mut self, is_up: bool, notices: u64) {
        *(if is_up { &mut self.rose_at } else { &mut self.fell_at }) = notices;
    }
}
