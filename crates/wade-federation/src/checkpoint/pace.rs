//! Chunks take a share of the uplink and no more, so that live events never queue behind them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Two thirds of a small server's link, and more than a small server can check and store.
const BYTES_PER_SECOND: u32 = 8_000_000;

/// Whoever would have to wait longer is told to try elsewhere.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// When the bytes booked so far will have gone.
pub(super) struct Pace(Mutex<Instant>);

impl Pace {
    pub(super) fn new() -> Self {
        Self(Instant::now().into())
    }

    /// When to send `bytes`, unless we have more than we can bear.
    pub(super) fn book(&self, bytes: usize) -> Option<Instant> {
        let (now, mut free) = (Instant::now(), self.0.lock());
        let turn = Some(now.max(*free)).filter(|&turn| turn <= now + LONGEST_WAIT)?;
        *free = turn + Duration::from_secs(bytes as u64) / BYTES_PER_SECOND;
        Some(turn)
    }
}
