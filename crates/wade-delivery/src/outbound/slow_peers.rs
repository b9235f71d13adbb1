//! What a transaction may take of our time and memory, by how quickly its peer has been answering.
//!
//! A slow peer is given longer, since one that is given up on does the same work again. It gets only a
//! part of the memory, so that it holds up nobody who is prompt.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};
use wade_net::Error;

use super::suspects::Caution;
use crate::transaction::USUAL_TIMEOUT;

const MAX_BYTES_IN_FLIGHT: usize = 128 << 20;
const MAX_BYTES_TO_SLOW_PEERS: usize = 96 << 20;
/// A transaction this small costs less than its connection, and never waits for memory.
const WORTH_CHARGING: usize = 32 << 10;

const SLOW: Duration = Duration::from_secs(5);
const LONGEST_TIMEOUT: Duration = Duration::from_mins(3);

pub(super) struct SlowPeers {
    /// How long each took over the last transaction that it took. A prompt peer has no entry.
    took: Mutex<HashMap<OwnedServerName, Duration>>,
    bytes: Semaphore,
    bytes_to_slow_peers: Semaphore,
}

impl SlowPeers {
    pub(super) fn new() -> Self {
        Self {
            took: Mutex::default(),
            bytes: Semaphore::new(MAX_BYTES_IN_FLIGHT),
            bytes_to_slow_peers: Semaphore::new(MAX_BYTES_TO_SLOW_PEERS),
        }
    }

    /// Waits until there is room for a transaction of so many `bytes`.
    pub(super) async fn memory(
        &self,
        peer: &ServerName,
        bytes: usize,
    ) -> Option<[Option<SemaphorePermit<'_>>; 2]> {
        if bytes <= WORTH_CHARGING {
            return None;
        }
        let is_slow = self.took.lock().contains_key(peer);
        let part = match is_slow {
            true => self.bytes_to_slow_peers.acquire_many(bytes as u32).await.ok(),
            false => None,
        };
        Some([part, self.bytes.acquire_many(bytes as u32).await.ok()])
    }

    /// Times `send`, which is told its timeout. Before what was sent is suspected, the peer is.
    pub(super) async fn time<T, F: Future<Output = Result<T, Error>>>(
        &self,
        peer: &ServerName,
        caution: Option<Caution>,
        send: impl FnOnce(Duration) -> F,
    ) -> Result<T, Error> {
        let last = self.took.lock().get(peer).copied().unwrap_or_default();
        let timeout = match caution {
            Some(caution) if caution.is_whole => LONGEST_TIMEOUT,
            _ => (2 * last).clamp(USUAL_TIMEOUT, LONGEST_TIMEOUT),
        };
        let began = Instant::now();
        let outcome = send(timeout).await;
        match (&outcome, began.elapsed()) {
            (_, took) if took < SLOW && last.is_zero() => {}
            (Ok(_), took) if took < SLOW => drop(self.took.lock().remove(peer)),
            (Ok(_), took) => drop(self.took.lock().insert(peer.to_owned(), took)),
            (Err(_), _) => drop(self.took.lock().insert(peer.to_owned(), last.max(SLOW))),
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use ruma::server_name;
    use tokio::time;

    use super::{
        super::{
            link::Outcome,
            suspects::{Line, Suspects},
        },
        *,
    };

    const LARGEST: usize = 3 << 20;

    async fn takes(
        peers: &SlowPeers,
        peer: &ServerName,
        caution: Option<Caution>,
        seconds: u64,
    ) -> bool {
        let work = time::sleep(Duration::from_secs(seconds));
        let send = |timeout| time::timeout(timeout, work).map(|it| it.or(Err(Error::TimedOut)));
        peers.time(peer, caution, send).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_peers_leave_memory_for_a_prompt_one() {
        let (peers, slow, prompt) =
            (SlowPeers::new(), server_name!("slow"), server_name!("prompt"));
        assert!(takes(&peers, slow, None, 20).await && takes(&peers, prompt, None, 1).await);
        let mut waiting = Vec::from_iter((0..120).map(|_| Box::pin(peers.memory(slow, LARGEST))));
        let held = Vec::from_iter(waiting.iter_mut().filter_map(|it| it.now_or_never()));

        assert!(!held.is_empty());
        assert!(peers.memory(prompt, LARGEST).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_takes_over_a_minute_is_waited_for_and_no_event_is_blamed() {
        let (peers, slow, mut suspects) =
            (SlowPeers::new(), server_name!("slow"), Suspects::default());
        let (now, mut taken) = (Instant::now().into_std(), Vec::new());
        for _ in 0..6 {
            let caution = suspects.caution(now, &Line::Edus);
            let is_taken = takes(&peers, slow, caution, 80).await;
            let outcome = match (is_taken, caution) {
                (true, _) => Outcome::Taken,
                (false, None) => Outcome::Failed { retry_after: None },
                (false, Some(caution)) => Outcome::Indigestible { count: caution.most },
            };
            suspects.note(now, &Line::Edus, outcome);
            taken.push(is_taken);
        }
        assert_eq!(taken, [false, false, true, true, true, true]);
    }
}
