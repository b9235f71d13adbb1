//! Whether a room is behind with events that are already within its reach.
//!
//! What it lacks is then most likely further down the queue. Asking others for it, or going on
//! without it, would only make more work (journal/falling-behind.md).

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use ruma::MilliSecondsSinceUnixEpoch;
use wade_store::rooms::{SpoolKey, Spooled};

use crate::{Result, View};

/// A server that keeps up takes this many events in a tenth of the time.
const LARGE_BATCH: u64 = 50;
const SLOW_BATCH: Duration = Duration::from_millis(200);
/// The next batch comes within this time, or within twice what the last one took.
const NEXT_BATCH_WITHIN: Duration = Duration::from_secs(3);
/// The next page of a backlog has been asked for already.
const NEXT_PAGE_WITHIN: Duration = Duration::from_secs(1);
/// In a long overload the peers are slow too, and batches come by fits and starts. So a room stays
/// behind for half as long as it has been, up to this.
const LONGEST_LULL: Duration = Duration::from_secs(30);

/// A backlog of 100,000 events is taken in within this time. An overload lasts longer.
const LONGEST_BACKLOG: Duration = Duration::from_secs(30);

/// Clones share what they know.
#[derive(Clone, Default)]
pub struct Lag {
    behind: Arc<Mutex<Option<Range<Instant>>>>,
    events_left: Arc<AtomicU64>,
    spool: Arc<Mutex<Option<SpoolFront>>>,
}

/// How far a room has come that takes its spooled events as fast as it can.
#[derive(Clone, Copy)]
pub struct SpoolFront {
    /// What deeper events lack is most likely in the spool.
    pub depth: u64,
    /// Unless it has gone on by then, it no longer does.
    pub until: Instant,
}

impl Lag {
    /// A peer can keep a room behind with valid events, so nothing is put off for longer than this.
    pub const LONGEST_WAIT: Duration = Duration::from_mins(5);

    pub(crate) fn record_batch(&self, now: Instant, events: u64, took: Duration) {
        if events >= LARGE_BATCH && took >= SLOW_BATCH {
            let so_far = self.at(now).map_or(Duration::ZERO, |behind| now - behind.start);
            self.prolong(now, NEXT_BATCH_WITHIN.max(2 * took).max(LONGEST_LULL.min(so_far / 2)));
        }
    }

    /// Records that a page of a backlog has been added to the log, and that there are more.
    pub fn expect_next_page(&self) {
        self.prolong(Instant::now(), NEXT_PAGE_WITHIN);
    }

    /// Records that a peer has no more for us. What is still missing is then not further down any
    /// queue, unless the room is overloaded and not just taking a backlog.
    pub fn end_backlog(&self, now: Instant) {
        if self.is_taking_a_backlog(now) {
            *self.behind.lock() = None;
        }
    }

    /// Until when the room counts as behind, if it does.
    pub fn lasts_until(&self) -> Option<Instant> {
        self.at(Instant::now()).map(|behind| behind.end)
    }

    /// The same, though that may have passed.
    pub(crate) fn lasted_until(&self) -> Option<Instant> {
        self.behind.lock().as_ref().map(|behind| behind.end)
    }

    /// For how long the room has been behind.
    pub fn so_far(&self) -> Duration {
        self.at(Instant::now()).map_or(Duration::ZERO, |behind| behind.start.elapsed())
    }

    /// How much of a long gap is still to be fetched, by a witness's word. It is 0 unless one is being read.
    pub fn events_left(&self) -> u64 {
        self.events_left.load(Ordering::Relaxed)
    }

    pub fn set_events_left(&self, events: u64) {
        self.events_left.store(events, Ordering::Relaxed);
    }

    pub fn spool_front(&self) -> Option<SpoolFront> {
        *self.spool.lock()
    }

    pub fn set_spool_front(&self, front: Option<SpoolFront>) {
        *self.spool.lock() = front;
    }

    /// Whether the room lacks what a witness has shown, is slow to take what it is given, or has events that wait on disk.
    pub fn has_backlog(&self, view: &View) -> Result<bool> {
        Ok(view.status().backlog.is_overdue()
            || self.lasts_until().is_some()
            || self.events_left() > 0
            || first_spooled(view)?.is_some())
    }

    /// How far behind that is. The heads alone do not tell, since each of our users' events replaces them with a new one.
    pub fn age_of_backlog(view: &View) -> Result<Duration> {
        let now = MilliSecondsSinceUnixEpoch::now().get();
        let age = |it: Spooled| now.saturating_sub(it.event.origin_server_ts().get()).into();
        let spooled = Duration::from_millis(first_spooled(view)?.map_or(0, age));
        Ok(view.age_of_oldest_head()?.max(spooled))
    }

    /// Whether the room is behind, and not for longer than one backlog would explain.
    pub(crate) fn is_taking_a_backlog(&self, now: Instant) -> bool {
        self.at(now).is_some_and(|behind| now < behind.start + LONGEST_BACKLOG)
    }

    fn at(&self, now: Instant) -> Option<Range<Instant>> {
        self.behind.lock().clone().filter(|behind| now < behind.end)
    }

    fn prolong(&self, now: Instant, time: Duration) {
        let behind = self.at(now).unwrap_or(now..now);
        *self.behind.lock() = Some(behind.start..behind.end.max(now + time));
    }
}

fn first_spooled(view: &View) -> Result<Option<Spooled>> {
    Ok(view.store().spooled(view.number(), SpoolKey::default(), u64::MAX, 1)?.pop())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_page_ends_a_backlog_but_not_a_long_overload() {
        for (seconds, goes_on) in [(0, false), (60, true)] {
            let (lag, start) = (Lag::default(), Instant::now());
            let after = |seconds| start + Duration::from_secs(seconds);
            (0..=seconds).for_each(|it| lag.record_batch(after(it), LARGE_BATCH, SLOW_BATCH));
            lag.end_backlog(after(seconds));
            assert_eq!(lag.at(after(seconds)).is_some(), goes_on);
        }
    }

    #[test]
    fn a_long_overload_outlasts_a_lull_and_one_slow_batch_does_not() {
        let (lag, start) = (Lag::default(), Instant::now());
        let after = |seconds| start + Duration::from_secs(seconds);
        lag.record_batch(start, LARGE_BATCH - 1, SLOW_BATCH);
        lag.record_batch(start, 10 * LARGE_BATCH, SLOW_BATCH / 2);
        assert_eq!(lag.at(start), None);

        lag.record_batch(start, LARGE_BATCH, SLOW_BATCH);
        assert_eq!(lag.at(start), Some(start..after(3)));
        (1..=100).for_each(|second| lag.record_batch(after(second), LARGE_BATCH, SLOW_BATCH));
        assert!(lag.is_taking_a_backlog(after(10)) && !lag.is_taking_a_backlog(after(100)));
        assert_eq!(lag.at(after(129)), Some(start..after(130)));
    }
}
