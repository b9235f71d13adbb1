//! Telling clients that their timelines lack something.
//!
//! An event that is shown after its successors goes into no sync timeline. A *gap notice* makes the
//! next sync `limited`, so that a client scrolls back and finds it. Most clients then drop the
//! timeline that they have, so one notice covers all that has come since the one before.

use std::time::{Duration, Instant};

use wade_store::rooms::LogIndex;

use crate::{
    Result,
    cache::ReadCache,
    engine::base::{
        Base,
        saved::{Saved, impl_part},
    },
};

/// The least time between two notices in a room.
const PAUSE: Duration = Duration::from_secs(5);
/// The same while the [present is read](crate::engine::timeline::ahead). Clients were told of that gap when it opened.
const PAUSE_WHILE_READING: Duration = Duration::from_mins(10);

pub(crate) struct GapNotices {
    /// The earliest row that clients have yet to be told of.
    untold_from: Saved<Option<LogIndex>>,
    /// Whether all of those were late from the start, so that who reads an older row has not changed.
    are_all_new: bool,
    paused_until: Option<Instant>,
    /// The time of this turn.
    now: Option<Instant>,
}

impl GapNotices {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let untold_from: Saved<Option<_>> = Saved::load(cache, "untold rows")?;
        Ok(Self { are_all_new: untold_from.is_none(), untold_from, paused_until: None, now: None })
    }

    /// `row` is shown, and some client's timeline lacks it.
    pub(crate) fn owe(&mut self, row: LogIndex) {
        self.are_all_new = false;
        self.owe_for_new(row);
    }

    /// The same for a `row` that has just been added, and that changes no other.
    pub(crate) fn owe_for_new(&mut self, row: LogIndex) {
        if self.untold_from.is_none_or(|first| row < first) {
            *self.untold_from = Some(row);
        }
    }

    /// No client has had a timeline of ours before an import.
    pub(crate) fn skip_import(&mut self) {
        self.untold_from.take();
    }

    pub(crate) fn untold_from(&self) -> Option<LogIndex> {
        *self.untold_from
    }

    pub(crate) fn set_time(&mut self, now: Instant) {
        self.now = Some(now);
        self.paused_until.take_if(|until| *until <= now);
    }

    pub(crate) fn end_pause(&mut self) {
        self.paused_until = None;
    }

    pub(crate) fn is_due(&self) -> bool {
        self.untold_from.is_some() && self.paused_until.is_none()
    }

    pub(crate) fn next_due(&self) -> Option<Instant> {
        self.untold_from.and(self.paused_until)
    }
}

impl_part!(GapNotices { parts: [untold_from], rest: [are_all_new, paused_until, now] });

impl Base {
    /// Only for a commit.
    pub(crate) fn give_gap_notice_if_due(&mut self) {
        if self.agenda.gap_notices.is_due()
            && let Some(first_row) = self.agenda.gap_notices.untold_from.take()
        {
            let pause = if self.agenda.ahead.is_reading() { PAUSE_WHILE_READING } else { PAUSE };
            self.agenda.gap_notices.paused_until =
                self.agenda.gap_notices.now.map(|now| now + pause);
            self.buffer.batch.add_gap_notice(self.buffer.cache.number, first_row);
            match std::mem::replace(&mut self.agenda.gap_notices.are_all_new, true) {
                true => self.log.count_notice(),
                false => self.log.count_correction(),
            }
        }
    }
}
