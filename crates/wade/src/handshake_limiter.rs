//! Lets a crowd of new connections in some at a time.
//!
//! Every server in a room comes for a newcomer's key at once. Tasks run in the order in which they
//! became ready, so each step of the join itself would wait behind hundreds of handshakes (journal/the-joins-round-trips.md).

use std::sync::Arc;

use tokio::{sync::Semaphore, task};

/// About as many as the other tasks that run between two turns. Fewer starve on a busy server.
const AT_A_TIME: usize = 64;

/// Clones are the same limiter.
#[derive(Clone)]
pub(crate) struct HandshakeLimiter(Arc<Semaphore>);

impl HandshakeLimiter {
    pub(crate) fn new() -> Self {
        Self(Semaphore::new(AT_A_TIME).into())
    }

    /// Returns when whatever else was ready has had its turn. It never waits for the network.
    pub(crate) async fn pass(&self) {
        let _turn = self.0.acquire().await;
        task::yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn work_that_comes_after_a_crowd_does_not_wait_for_all_of_it() {
        let (handshake_limiter, passed) = (HandshakeLimiter::new(), Arc::new(AtomicUsize::new(0)));
        let crowd = JoinSet::from_iter((0..1000).map(|_| {
            let (handshake_limiter, passed) = (handshake_limiter.clone(), passed.clone());
            async move {
                handshake_limiter.pass().await;
                passed.fetch_add(1, Relaxed);
            }
        }));
        let later = tokio::spawn(async move { passed.load(Relaxed) });

        assert!(later.await.unwrap() < 200);
        crowd.join_all().await;
    }
}
