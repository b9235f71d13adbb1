//! Whether a resident's answer to `send_join` is coming in.
//!
//! A plain one's may have every member, and two such would share our link for minutes. And a second join
//! is broadcast to the whole room. So other residents are held back while one flows, and no longer.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{self, Instant};
use wade_net::Begun;

/// The longest pause of an answer that flows.
const PAUSE: Duration = Duration::from_millis(700);
/// An answer that comes more slowly than this, about 250 kbit/s, does not flow either.
const TIME_PER_BYTE: Duration = Duration::from_micros(32);

/// Until when the bytes that have come count as a flow.
pub(super) struct Flow(Arc<Mutex<Instant>>);

impl Flow {
    pub(super) fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    /// Waits until no answer flows.
    pub(super) async fn stalled(&self) {
        loop {
            let until = *self.0.lock();
            if until <= Instant::now() {
                return;
            }
            time::sleep_until(until).await;
        }
    }

    /// Gives `answer` back when it may be read.
    pub(super) async fn admit(&self, answer: Begun) -> Begun {
        self.stalled().await;
        self.follow(answer)
    }

    /// For an `answer` that is too brief to wait for another.
    pub(super) fn follow(&self, answer: Begun) -> Begun {
        *self.0.lock() = Instant::now() + PAUSE;
        let until = self.0.clone();
        answer.reporting_to(move |bytes| {
            let (mut until, now) = (until.lock(), Instant::now());
            *until = (now + PAUSE).min(now.max(*until) + TIME_PER_BYTE * bytes as u32);
        })
    }
}
