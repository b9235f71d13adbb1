//! What is kept of the interim flag itself: which marks bear it, and how long it outlasts its reasons.

use std::time::{Duration, Instant};

use crate::{
    Result,
    cache::ReadCache,
    engine::base::{Saved, impl_part},
    flagged_marks::FlaggedMarks,
};

/// A room that was behind a moment ago is likely to be so again, and each change of the flag wakes every sync.
const LINGERS_FOR: Duration = Duration::from_secs(5);

pub(super) struct Flag {
    marks: Saved<FlaggedMarks>,
    /// It was up when the engine was loaded. Some reasons are found again only as the pending events are looked at.
    is_resuming: bool,
    lingers_until: Option<Instant>,
}

impl_part!(Flag { parts: [marks], rest: [is_resuming, lingers_until] });

impl Flag {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        let marks = Saved::<FlaggedMarks>::load(cache, "flagged marks")?;
        Ok(Self { is_resuming: marks.is_up(), marks, lingers_until: None })
    }

    pub(super) fn marks(&self) -> FlaggedMarks {
        *self.marks
    }

    /// It rises or falls with the mark that has so many `notices`.
    pub(super) fn set(&mut self, is_up: bool, notices: u64) {
        self.marks.set(is_up, notices);
    }

    pub(super) fn is_resuming(&self) -> bool {
        self.is_resuming
    }

    pub(super) fn end_resuming(&mut self) {
        self.is_resuming = false;
    }

    /// It stays up for a while, unless no client can have seen it.
    pub(super) fn linger_from(&mut self, now: Instant) {
        if self.marks.is_up() {
            self.lingers_until = Some(now + LINGERS_FOR);
        }
    }

    pub(super) fn lingers(&self, now: Instant) -> bool {
        self.is_resuming || Some(now) < self.lingers_until
    }

    pub(super) fn moment(&self) -> Option<Instant> {
        self.lingers_until
    }
}
