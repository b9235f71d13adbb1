//! The messages that were [shown ahead](crate::engine::timeline::ahead) of a gap, and still lack a verdict.

use std::ops::Range;

use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, Pdu};
use wade_store::rooms::{EventMeta, LogIndex};

use crate::{
    Result,
    cache::ReadCache,
    engine::base::saved::{Saved, impl_part},
    room_fields::READINGS_FIELD,
};

pub(crate) struct Ahead {
    /// The rows that were added during each reading. The last has no end while it goes on.
    pub(crate) readings: Saved<Vec<Range<LogIndex>>>,
    pub(crate) unjudged: Saved<Option<Unjudged>>,
    /// The message in [`Unjudged::from`], once that row has been read.
    pub(crate) awaited: Option<EventIndex>,
    /// The messages before this row have been made pending.
    pub(crate) pending_until: LogIndex,
    pub(crate) has_work: bool,
}

/// There are messages that were shown ahead, and have no verdict.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unjudged {
    /// None of them is before this row.
    pub(crate) from: LogIndex,
    pub(crate) witness: OwnedServerName,
    /// The first row after each gap, with its depth and its time.
    pub(crate) after_gaps: Vec<(LogIndex, u64, u64)>,
    pub(crate) deepest: u64,
    /// No later than our clock was.
    pub(crate) latest_ms: u64,
    /// The gap is not going to be filled soon.
    pub(crate) is_given_up: bool,
}

impl Ahead {
    pub(crate) fn load(cache: &ReadCache, log_end: LogIndex) -> Result<Self> {
        let unjudged: Saved<Option<_>> = Saved::load(cache, "shown ahead")?;
        let mut ahead = Self {
            readings: Saved::load(cache, READINGS_FIELD)?,
            has_work: unjudged.is_some(),
            unjudged,
            awaited: None,
            pending_until: LogIndex::MIN,
        };
        ahead.end_reading(log_end);
        Ok(ahead)
    }

    pub(crate) fn is_reading(&self) -> bool {
        self.readings.last().is_some_and(|it| it.end == LogIndex::MAX)
    }

    /// Whether the reading that goes on has shown that message. If it became pending for a child's sake, so would
    /// all before it.
    pub(crate) fn is_left_to_the_pull(&self, message: &EventMeta) -> bool {
        let reading = self.readings.last().filter(|_| self.is_reading());
        reading.zip(message.shown_early).is_some_and(|(rows, row)| rows.contains(&row))
    }

    pub(crate) fn awaits_verdicts(&self) -> bool {
        self.unjudged.is_some()
    }

    pub(crate) fn has_work(&self) -> bool {
        self.has_work
    }

    /// The rows that follow a gap in which `event` seems to belong. The earliest come first.
    pub(crate) fn rows_that_may_follow(&self, event: &Pdu) -> impl Iterator<Item = LogIndex> {
        let after_gaps = self.unjudged.iter().flat_map(|it| &it.after_gaps);
        after_gaps.filter(|it| it.1 > event.depth() && it.2 >= time_of(event)).map(|it| it.0)
    }

    pub(crate) fn end_reading(&mut self, log_end: LogIndex) {
        if self.is_reading()
            && let Some(last) = self.readings.last_mut()
        {
            last.end = log_end;
        }
    }
}

impl_part!(Ahead { parts: [readings, unjudged], rest: [awaited, pending_until, has_work] });

pub(crate) fn time_of(event: &Pdu) -> u64 {
    event.origin_server_ts().get().into()
}
