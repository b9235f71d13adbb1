//! Reading stretches of a room for servers that are behind, a few at a time.
//!
//! In a storm dozens are behind at once. Their reads filled the store's threads, where a join's had
//! to queue, and left the room's writer one share in seventeen of the processors (journal/delivery-to-plain-peers.md).

use std::{num::NonZero, sync::Arc, thread};

use tokio::sync::Semaphore;

/// The two never wait for each other.
#[derive(Clone, Copy)]
pub(super) enum ReadKind {
    /// A short gap, or the states at some boundary events. Live events may be waiting for it.
    Small,
    /// A page of a backlog.
    Large,
}

/// Clones share their turns.
#[derive(Clone)]
pub(crate) struct ReadLimiter(Arc<[Semaphore; 2]>);

impl ReadLimiter {
    pub(crate) fn new() -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZero::get).min(8);
        Self(Arc::new([cores, cores.div_ceil(2)].map(Semaphore::new)))
    }

    /// `read` must not wait for the network.
    pub(super) async fn in_turn<T>(&self, favour: ReadKind, read: impl Future<Output = T>) -> T {
        let _turn = self.0[favour as usize].acquire().await;
        read.await
    }
}
