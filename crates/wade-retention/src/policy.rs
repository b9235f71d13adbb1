//! What the operator has chosen to keep.

use std::time::Duration;

/// A time is noted this many times within the shortest age, so nothing is kept much beyond its own.
const STEPS_PER_AGE: u32 = 8;
const SHORTEST_STEP: Duration = Duration::from_secs(1);
const LONGEST_STEP: Duration = Duration::from_mins(10);
/// At 300 messages a second, half a megabyte comes in this time.
const BUDGET_CHECKED_EVERY: Duration = Duration::from_secs(5);

/// Every age counts from when this server received the event, or last served the file.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// `None` keeps messages until a budget needs their space.
    pub messages_for: Option<Duration>,
    /// `None` keeps other servers' files until the cache needs their space.
    pub remote_media_for: Option<Duration>,
    pub redacted_for: Duration,
    pub budget: Option<Budget>,
}

/// For the database and the media together.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub bytes: u64,
    /// The part of it that is set aside for our users' uploads.
    pub for_uploads: u64,
    /// No younger message is given up for it.
    pub messages_at_least: Duration,
}

impl Budget {
    /// The least that leaves anything beside SQLite's write-ahead log.
    pub const LEAST_BYTES: u64 = 32 << 20;

    /// The most that the cache of media may take of it. Those files can be had again.
    pub fn for_media_cache(self) -> u64 {
        self.bytes / 4
    }
}

impl Policy {
    /// How often the time is noted, and ages are looked at.
    pub(crate) fn step(&self) -> Duration {
        let youngest = self.budget.map(|budget| budget.messages_at_least);
        let ages = [self.messages_for, self.remote_media_for, youngest].into_iter().flatten();
        (ages.fold(self.redacted_for, Duration::min) / STEPS_PER_AGE)
            .clamp(SHORTEST_STEP, LONGEST_STEP)
    }

    pub(crate) fn pause(&self) -> Duration {
        self.budget.map_or(self.step(), |_| self.step().min(BUDGET_CHECKED_EVERY))
    }
}
