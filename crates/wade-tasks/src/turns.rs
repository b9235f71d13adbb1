//! A queue for each key.

use std::{
    borrow::Borrow,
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

    /// Whether some task has a turn at `key`, or waits for one.
    pub fn is_taken<Q: Eq + Hash + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.queues.lock().get(key).is_some_and(|queue| queue.strong_count() > 0)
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

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        task::{Context, Waker},
    };

    use super::Turns;

    #[tokio::test]
    async fn a_task_waits_only_for_those_at_its_own_key() {
        let (turns, mut context) = (Turns::new(2), Context::from_waker(Waker::noop()));
        let (first, _second) = (turns.take("a").await, turns.take("a").await);
        let mut third = pin!(turns.take("a"));
        assert!(third.as_mut().poll(&mut context).is_pending());
        assert!(pin!(turns.take("b")).poll(&mut context).is_ready());
        drop(first);
        assert!(third.poll(&mut context).is_ready());
    }

    #[tokio::test]
    async fn a_key_is_forgotten_once_its_turns_have_ended() {
        let turns = Turns::new(1);
        let _kept = turns.take(0).await;
        for key in 1..1000 {
            drop(turns.take(key).await);
        }
        assert!(turns.is_taken(&0) && !turns.is_taken(&999));
        assert!(turns.queues.lock().len() < 10);
    }
}
