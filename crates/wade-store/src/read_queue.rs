//! The reads that wait for a thread.
//!
//! A read that ends starts the next itself. With a semaphore, each place would stay empty until two other
//! threads had been woken, and a server that is short of a core would manage only a few hundred reads a second.

use std::{
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use wade_tasks::Priority;

type Read = (Priority, Box<dyn FnOnce() + Send>);

pub(crate) struct ReadQueue(Mutex<Places>);

struct Places {
    free: usize,
    waiting: VecDeque<Read>,
}

impl ReadQueue {
    pub(crate) fn new(at_once: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Places { free: at_once, waiting: VecDeque::new() })))
    }

    /// `None` if `read` has panicked. If it has to wait, it is skipped once the caller has given up.
    pub(crate) async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, outcome) = oneshot::channel();
        self.add(|has_to_wait| {
            let read = move || {
                if !(has_to_wait && reply.is_closed()) {
                    reply.send(catch_unwind(AssertUnwindSafe(read)).ok()).ok();
                }
            };
            (Priority::current(), Box::new(read))
        });
        match outcome.await {
            Ok(outcome) => outcome,
            // Only a runtime that is shutting down drops it, and that ends the caller too.
            Err(_) => std::future::pending().await,
        }
    }

    fn add(self: &Arc<Self>, read: impl FnOnce(bool) -> Read) {
        let mut places = self.0.lock();
        if places.free == 0 {
            return places.waiting.push_back(read(true));
        }
        places.free -= 1;
        drop(places);
        self.clone().start(read(false));
    }

    /// Each read is a task of its own, so that other blocking work has its turn between them.
    fn start(self: Arc<Self>, (priority, read): Read) {
        priority.start_blocking(move || {
            read();
            if let Some(next) = self.next() {
                self.start(next);
            }
        });
    }

    fn next(&self) -> Option<Read> {
        let mut places = self.0.lock();
        let next = places.waiting.pop_front();
        places.free += usize::from(next.is_none());
        next
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use super::*;

    #[tokio::test]
    async fn a_read_that_panics_frees_its_place_and_one_that_is_given_up_is_skipped() {
        let (queue, (release, released), (ran, runs)) =
            (ReadQueue::new(1), mpsc::channel::<()>(), mpsc::channel());
        let first = queue.run(move || released.recv().expect("it is never released"));
        let later = async {
            tokio::time::timeout(Duration::ZERO, queue.run(move || ran.send(())))
                .await
                .unwrap_err();
            drop(release);
            queue.run(|| 7).await
        };
        assert_eq!(tokio::join!(biased; first, later), (None, Some(7)));
        assert!(runs.recv().is_err());
    }
}
