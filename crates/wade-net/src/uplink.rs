//! Whole states get the part of the uplink that everything else leaves, so that joins and live events
//! never queue behind them (journal/the-storm.md).

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// Two thirds of a small server's link, and more than a small server can check and store.
const BYTES_PER_SECOND: u32 = 8_000_000;

/// Other traffic puts each piece of a whole state off by no more than this, so those never come to a halt.
const LONGEST_WAY_MADE: Duration = Duration::from_millis(300);

/// About what HTTP, TLS and TCP add to a body.
const HEAD_BYTES: usize = 500;

/// The account of what this server sends to others. Clones share it.
#[derive(Clone)]
pub struct Uplink(Arc<Mutex<Account>>);

struct Account {
    /// When the bytes so far will have gone.
    free: Instant,
    /// Booked, and so not to be counted again when they are sent.
    booked: usize,
}

impl Uplink {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Account { free: Instant::now(), booked: 0 }.into()))
    }

    pub fn backlog(&self) -> Duration {
        self.0.lock().free - Instant::now()
    }

    /// How long to wait before sending `bytes` of a whole state.
    pub fn book(&self, bytes: usize) -> Duration {
        let (now, mut account) = (Instant::now(), self.0.lock());
        let wait = account.backlog(now);
        account.free += time_for(bytes);
        account.booked += bytes;
        wait
    }

    /// Counts a request or an answer with a body of so many bytes.
    pub fn note_message(&self, body: usize) {
        self.note(HEAD_BYTES + body);
    }

    /// Counts `bytes` that are being sent now, whether or not they were booked.
    pub fn note(&self, bytes: usize) {
        let (now, mut account) = (Instant::now(), self.0.lock());
        let most = LONGEST_WAY_MADE.saturating_sub(account.backlog(now));
        let unbooked = bytes.saturating_sub(account.booked);
        account.booked -= bytes - unbooked;
        account.free += time_for(unbooked).min(most);
    }
}

impl Account {
    /// Time that went unused is not saved up, and nor is what was booked in excess.
    fn backlog(&mut self, now: Instant) -> Duration {
        self.free = self.free.max(now);
        let backlog = self.free - now;
        let most = (backlog + LONGEST_WAY_MADE) * BYTES_PER_SECOND;
        self.booked = self.booked.min(most.as_secs() as usize);
        backlog
    }
}

fn time_for(bytes: usize) -> Duration {
    Duration::from_secs(bytes as u64) / BYTES_PER_SECOND
}

#[cfg(test)]
mod tests {
    use tokio::time;

    use super::*;

    /// The megabytes of a whole state that go in ten seconds, beside so many others a second.
    async fn bulk_beside(others: usize) -> usize {
        let (uplink, mut sent) = (Uplink::new(), 0);
        let bulk = async {
            loop {
                time::sleep(uplink.book(100_000)).await;
                uplink.note(100_000);
                sent += 100_000;
            }
        };
        let live = async {
            for _ in 0..1000 {
                uplink.note(others * 10_000);
                time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            () = bulk => {}
            () = live => {}
        }
        sent / 1_000_000
    }

    #[tokio::test(start_paused = true)]
    async fn whole_states_get_what_other_traffic_leaves_and_never_nothing() {
        assert_eq!(bulk_beside(0).await, 80);
        assert_eq!(bulk_beside(5).await, 30);
        assert!((1..5).contains(&bulk_beside(50).await));
    }
}
