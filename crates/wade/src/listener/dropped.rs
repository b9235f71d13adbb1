//! Telling the operator of callers that were dropped unanswered, without a line for each of thousands.

use std::{mem, net::SocketAddr, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

const WARNING_EVERY: Duration = Duration::from_secs(10);

pub(super) static CROWDED_OUT: Dropped = Dropped::because("too many connections were open");
pub(super) static SLOW_HANDSHAKE: Dropped = Dropped::because("their TLS handshakes took too long");

/// The callers that are dropped for one reason.
pub(super) struct Dropped {
    reason: &'static str,
    /// When the last warning was given, and how many have been dropped since.
    tally: Mutex<(Option<Instant>, usize)>,
}

impl Dropped {
    const fn because(reason: &'static str) -> Self {
        Self { reason, tally: Mutex::new((None, 0)) }
    }

    pub(super) fn note(&self, latest: SocketAddr) {
        let (warned, count) = &mut *self.tally.lock();
        *count += 1;
        if warned.is_none_or(|at| at.elapsed() >= WARNING_EVERY) {
            *warned = Some(Instant::now());
            let count = mem::take(count);
            tracing::warn!(count, %latest, "callers were dropped unanswered, since {}", self.reason);
        }
    }
}
