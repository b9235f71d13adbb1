//! The join boundary, which decides how far back we follow parents and what a sync shows.

use ruma::{MilliSecondsSinceUnixEpoch, UInt, uint};
use serde::{Deserialize, Serialize};
use wade_graph::{GREATEST_DEPTH, Pdu, State, extended_depth};
use wade_store::rooms::{EventMeta, LogIndex};

/// The depth and time of our join. The default is before everything. Both are only claims, so they
/// must never decide a verdict or a head.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "StatedBoundary", into = "StatedBoundary")]
pub struct JoinBoundary {
    /// As [`Pdu::depth`] gives it.
    pub depth: u64,
    time: Option<MilliSecondsSinceUnixEpoch>,
}

/// A boundary on disk and on the wire, where no number may exceed the greatest depth.
#[derive(Serialize, Deserialize)]
struct StatedBoundary {
    depth: u64,
    time: Option<MilliSecondsSinceUnixEpoch>,
}

impl From<JoinBoundary> for StatedBoundary {
    fn from(JoinBoundary { depth, time }: JoinBoundary) -> Self {
        // Past the greatest depth both fields are times, and an old event is before both.
        let excess = depth.checked_sub(GREATEST_DEPTH).map_or(UInt::MAX, UInt::new_saturating);
        let time = time.min(Some(MilliSecondsSinceUnixEpoch(excess)));
        Self { depth: depth.min(GREATEST_DEPTH), time }
    }
}

impl From<StatedBoundary> for JoinBoundary {
    fn from(StatedBoundary { depth, time }: StatedBoundary) -> Self {
        Self { depth: extended_depth(depth, time.map_or(0, |time| time.0.into())), time }
    }
}

impl JoinBoundary {
    /// The boundary of a server whose participation begins with `join`.
    pub fn at(join: &Pdu) -> Self {
        Self { depth: join.depth(), time: Some(join.origin_server_ts()) }
    }

    /// Moves it up to `event`.
    pub(crate) fn reach(&mut self, event: &Pdu) {
        self.depth = self.depth.max(event.depth());
        self.time = self.time.max(Some(event.origin_server_ts()));
    }

    /// Moves it just past `event`, which is about to expire, but to no later time than `latest`.
    pub(crate) fn pass(&mut self, event: &Pdu, latest: MilliSecondsSinceUnixEpoch) {
        let after = MilliSecondsSinceUnixEpoch(event.origin_server_ts().0.saturating_add(uint!(1)));
        self.depth = self.depth.max(event.depth() + 1);
        self.time = self.time.max(Some(after.min(latest)));
    }

    /// The join bears the time of our own clock. If that is slow, its parents know better.
    pub(crate) fn correct_time_by(&mut self, parent: &Pdu) {
        self.time = self.time.max(Some(parent.origin_server_ts()));
    }

    /// Whether the event is deeper than the join, and yet dated before it.
    pub(crate) fn shows_a_slow_clock(&self, event: &Pdu) -> bool {
        event.depth() > self.depth && Some(event.origin_server_ts()) < self.time
    }

    /// Whether the event seems older than the join. Depth alone does not say: a server that lags
    /// behind goes on making shallow events long after our join, and we are owed those.
    pub fn is_after(&self, event: &Pdu) -> bool {
        event.depth() < self.depth && Some(event.origin_server_ts()) < self.time
    }
}

/// The state after an event that has been added to the graph since `join`, unless it may be older.
pub(crate) fn own_state_after(meta: &EventMeta, join: LogIndex) -> Option<State> {
    let is_since_join = !meta.below_join && meta.log_index >= Some(join);
    meta.under_full_state.filter(|_| is_since_join).map(|result| result.after)
}

/// Whether `event` is both deeper and later than `other`. Either alone may be so of an ancestor.
pub(crate) fn seems_newer(event: &Pdu, other: &Pdu) -> bool {
    event.depth() > other.depth() && event.origin_server_ts() > other.origin_server_ts()
}
