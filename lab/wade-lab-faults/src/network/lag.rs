//! How late a thread of stand-ins gets to its work. That delay is the lab's, and no server's.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const PERIOD: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, Default)]
pub struct Lag {
    pub longest: Duration,
    /// All delays of over 50 ms, added up.
    pub total: Duration,
}

/// Waits in line with the thread's other work, again and again.
pub(super) async fn watch(lag: Arc<Mutex<Lag>>) {
    loop {
        let due = Instant::now() + PERIOD;
        sleep_until(due).await;
        let (late, mut lag) = (due.elapsed(), lag.lock());
        lag.longest = lag.longest.max(late);
        if late > PERIOD {
            lag.total += late;
        }
    }
}
