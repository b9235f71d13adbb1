//! A queue for each key.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Lets a few tasks work on each key at once. The others wait in the order in which they came.
pub struct Turns<K> {
    at_once: usize,
    queues: Mutex<HashMap<K, Weak<Semaphore>>>,
}

impl<K: Eq + Hash> Turns<K> {
    pub fn new(at_once: usize) -> Self {
        Self { at_once, queues: Mutex::default() }
    }

    /// The turn ends when the permit is dropped.
    pub async fn take(&self, key: K) -> OwnedSemaphorePermit {
        self.queue(key).acquire_owned().await.expect("it is never closed")
    }

    fn queue(&self, key: K) -> Arc<Semaphore> {
        let mut queues = self.queues.lock();
        // Unused keys are forgotten just before the map would grow.
        if queues.len() == queues.capacity() {
            queues.retain(|_, queue| queue.strong_count() > 0);
        }
        let known = queues.entry(key).or_default();
        let queue = known.upgrade().unwrap_or_else(|| Arc::new(Semaphore::new(self.at_once)));
        *known = Arc::downgrade(&queue);
        queue
    }
}
