//! What peers have had us store since the disk was last measured.
//!
//! A backlog can fill a small disk in a second. So the disk is measured again once a small part of what was free
//! has been given out, and no more than a few such parts are given out before that.

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A measurement is due after one part in so many of the free space.
const PARTS: u64 = 32;
const MOST_PARTS: u64 = 4;
/// On a full disk, not every event has it measured.
const SMALLEST_PART: u64 = 256 << 10;

#[derive(Default)]
pub struct Unmeasured {
    counts: Mutex<Counts>,
    is_due: Notify,
}

#[derive(Default)]
struct Counts {
    bytes: u64,
    /// `None` while the free space is unknown.
    part: Option<u64>,
}

impl Counts {
    fn reach(&self, parts: u64) -> bool {
        self.part.is_some_and(|part| self.bytes / part >= parts)
    }
}

impl Unmeasured {
    pub(crate) fn add(&self, bytes: usize) {
        let mut counts = self.counts.lock();
        counts.bytes += bytes as u64;
        if counts.reach(1) {
            self.is_due.notify_one();
        }
    }

    pub(crate) fn is_too_much(&self) -> bool {
        self.counts.lock().reach(MOST_PARTS)
    }

    /// Waits until the disk is to be measured.
    pub async fn until_due(&self) {
        while !self.counts.lock().reach(1) {
            self.is_due.notified().await;
        }
    }

    /// Runs a `measurement`, which gives the free bytes unless it fails. What is added meanwhile counts towards the next.
    pub async fn measure(&self, measurement: impl Future<Output = Option<u64>>) {
        let before = self.counts.lock().bytes;
        let part = measurement.await.map(|free| SMALLEST_PART.max(free / PARTS));
        let mut counts = self.counts.lock();
        *counts = Counts { bytes: counts.bytes - before, part };
    }
}
