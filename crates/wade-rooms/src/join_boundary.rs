//! The join boundary, which decides how far back we follow parents and what a sync shows.

use std::sync::Arc;

use ruma::{EventId, MilliSecondsSinceUnixEpoch, UInt, uint};
use serde::{Deserialize, Serialize};
use wade_graph::{GREATEST_DEPTH, Pdu, extended_depth};

use crate::{HistoryEnd, history_end::ResidentsWord};

/// The depth and time of our join, and [where history ends](HistoryEnd) if the resident has said so. The
/// default is before everything. All are only claims, so they must never decide a verdict or a head.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "StatedBoundary", into = "StatedBoundary")]
pub struct JoinBoundary {
    /// As [`Pdu::depth`] gives it.
    pub depth: u64,
    time: Option<MilliSecondsSinceUnixEpoch>,
    /// It is saved in a record of its own, and peers are not told of it.
    word: Option<Arc<ResidentsWord>>,
}

/// A boundary on disk and on the wire, where no number may exceed the greatest depth.
#[derive(Serialize, Deserialize)]
struct StatedBoundary {
    depth: u64,
    time: Option<MilliSecondsSinceUnixEpoch>,
}

impl From<JoinBoundary> for StatedBoundary {
    fn from(JoinBoundary { depth, time, .. }: JoinBoundary) -> Self {
        // Past the greatest depth both fields are times, and an old event is before both.
        let excess = depth.checked_sub(GREATEST_DEPTH).map_or(UInt::MAX, UInt::new_saturating);
        let time = time.min(Some(MilliSecondsSinceUnixEpoch(excess)));
        Self { depth: depth.min(GREATEST_DEPTH), time }
    }
}

impl From<StatedBoundary> for JoinBoundary {
    fn from(StatedBoundary { depth, time }: StatedBoundary) -> Self {
        Self {
            depth: extended_depth(depth, time.map_or(0, |time| time.0.into())),
            time,
            word: None,
        }
    }
}

impl JoinBoundary {
    /// The boundary of a server whose participation begins with `join`.
    pub fn at(join: &Pdu) -> Self {
        Self { depth: join.depth(), time: Some(join.origin_server_ts()), word: None }
    }

    /// The same, for a join on an offer that has said where history ends.
    pub fn at_offer(join: &Pdu, end: HistoryEnd) -> Self {
        Self::at(join).with_word(Some(ResidentsWord { end, news: [].into() }.into()))
    }

    pub(crate) fn with_word(self, word: Option<Arc<ResidentsWord>>) -> Self {
        Self { word, ..self }
    }

    pub(crate) fn word(&self) -> Option<&ResidentsWord> {
        self.word.as_deref()
    }

    /// Whether anything can be before it. Nothing is older than the room's creation.
    pub(crate) fn has_a_past(&self) -> bool {
        self.depth > 1
    }

    /// Whether the resident has said where history ends.
    pub fn has_an_end(&self) -> bool {
        self.word.is_some()
    }

    /// Whether `event` is one of the newest of history, by the resident's word.
    pub(crate) fn ends_with(&self, event: &EventId) -> bool {
        self.word().is_some_and(|word| word.end.lists(event))
    }

    /// Whether `event` is no ancestor of our join, by the resident's word.
    pub(crate) fn is_known_news(&self, event: &Pdu) -> bool {
        self.word().is_some_and(|word| word.is_history(event) == Some(false))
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
        let by_word = || self.word().and_then(|word| word.is_history(event));
        event.depth() < self.depth
            && by_word().unwrap_or(Some(event.origin_server_ts()) < self.time)
    }
}

/// Whether `event` is both deeper and later than `other`. Either alone may be so of an ancestor.
pub(crate) fn seems_newer(event: &Pdu, other: &Pdu) -> bool {
    event.depth() > other.depth() && event.origin_server_ts() > other.origin_server_ts()
}
