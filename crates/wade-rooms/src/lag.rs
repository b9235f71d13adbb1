//! Whether a room is behind with events that are already within its reach.
//!
//! What it lacks is then most likely further down the queue. Asking others for it, or going on
//! without it, would only make more work (journal/falling-behind.md).

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// A server that keeps up takes this many events in a tenth of the time.
const LARGE_BATCH: u64 = 50;
const SLOW_BATCH: Duration = Duration::from_millis(200);
/// The next batch comes within this time, or within twice what the last one took.
const NEXT_BATCH_WITHIN: Duration = Duration::from_secs(3);
/// The next page of a backlog has been asked for already.
const NEXT_PAGE_WITHIN: Duration = Duration::from_secs(1);

/// Clones share what they know.
#[derive(Clone, Default)]
pub struct Lag(Arc<Mutex<Option<Instant>>>);

impl Lag {
    /// A peer can keep a room behind with valid events, so nothing is put off for longer than this.
    pub const LONGEST_WAIT: Duration = Duration::from_mins(5);

    pub(crate) fn record_batch(&self, events: u64, took: Duration) {
        if events >= LARGE_BATCH && took >= SLOW_BATCH {
            self.prolong(NEXT_BATCH_WITHIN.max(2 * took));
        }
    }

    /// Records that a page of a backlog has been added to the log, and that there are more.
    pub fn expect_next_page(&self) {
        self.prolong(NEXT_PAGE_WITHIN);
    }

    fn prolong(&self, time: Duration) {
        let mut until = self.0.lock();
        *until = until.max(Some(Instant::now() + time));
    }

    /// Until when the room counts as behind, if it does.
    pub fn lasts_until(&self) -> Option<Instant> {
        self.0.lock().filter(|&until| Instant::now() < until)
    }
}
