//! Work that blocks, on as few threads as will do.
//!
//! Tokio wakes the thread that has been idle longest. So after one busy moment all its threads take
//! turns for ever, and each keeps megabytes that it has freed. Here a few of them are *kept*, and the one
//! that worked last is asked first. The others end when the busy moment has passed
//! (journal/what-a-pushed-event-costs.md).

use std::{
    any::Any,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, mpsc},
    thread::{self, ThreadId},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::oneshot, task};

use crate::spawn::Unfinished;

/// How long a kept thread waits for more work.
const KEPT_FOR: Duration = Duration::from_secs(5);

type Work = Box<dyn FnOnce() + Send>;

static KEPT: Mutex<Option<Arc<Kept>>> = Mutex::new(None);

/// Runs `work` on a thread that may block. Once it has been polled it goes on if the caller is dropped.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Unfinished> {
    let result = boxed(Box::new(|| Box::new(work()))).await?;
    Ok(*result.downcast().expect("it is what the work returned"))
}

async fn boxed(
    work: Box<dyn FnOnce() -> Box<dyn Any + Send> + Send>,
) -> Result<Box<dyn Any + Send>, Unfinished> {
    let (reply, outcome) = oneshot::channel();
    start_blocking(move || drop(reply.send(catch_unwind(AssertUnwindSafe(work)))));
    outcome.await.or(Err(Unfinished::Dropped))?.map_err(Unfinished::Panicked)
}

/// [`blocking`] for work that nobody waits for.
pub fn start_blocking(work: impl FnOnce() + Send + 'static) {
    let (work, kept): (Work, _) = (Box::new(work), KEPT.lock().clone());
    let refused = match kept {
        Some(kept) => kept.take(work).err(),
        None => Some(work),
    };
    refused.map(task::spawn_blocking);
}

/// Keeps up to `count` of the `runtime`'s threads until the result is dropped, which must be before
/// that shuts down. Without it all work goes straight to tokio, as a paused clock needs.
pub fn keep_threads(runtime: Handle, count: usize) -> impl Drop {
    struct Keeping(Arc<Kept>);
    impl Drop for Keeping {
        fn drop(&mut self) {
            *KEPT.lock() = None;
            *self.0.threads.lock() = None;
        }
    }
    Keeping(KEPT.lock().insert(Kept::new(runtime, count, KEPT_FOR)).clone())
}

struct Kept {
    runtime: Handle,
    kept_for: Duration,
    /// `None` once they are to end.
    threads: Mutex<Option<Threads>>,
}

struct Threads {
    /// The last to have worked is at the end.
    idle: Vec<(ThreadId, mpsc::Sender<Work>)>,
    /// How many more may be started.
    places: usize,
}

impl Kept {
    fn new(runtime: Handle, places: usize, kept_for: Duration) -> Arc<Self> {
        let threads = Some(Threads { idle: Vec::new(), places }).into();
        Arc::new(Self { runtime, kept_for, threads })
    }

    /// Gives `work` back if all are busy.
    fn take(self: Arc<Self>, work: Work) -> Result<(), Work> {
        let mut guard = self.threads.lock();
        let Some(threads) = guard.as_mut() else { return Err(work) };
        if let Some((_, thread)) = threads.idle.pop() {
            drop(guard);
            return thread.send(work).map_err(|unsent| unsent.0);
        }
        let Some(places) = threads.places.checked_sub(1) else { return Err(work) };
        threads.places = places;
        drop(guard);
        self.runtime.clone().spawn_blocking(move || self.serve(work));
        Ok(())
    }

    fn serve(&self, first: Work) {
        let mut next = Some(first);
        while let Some(work) = next {
            // The panic has been reported, and the place must not be lost.
            catch_unwind(AssertUnwindSafe(work)).ok();
            next = self.wait_for_work();
        }
    }

    fn wait_for_work(&self) -> Option<Work> {
        let (us, (sender, work)) = (thread::current().id(), mpsc::channel());
        self.threads.lock().as_mut()?.idle.push((us, sender));
        work.recv_timeout(self.kept_for).ok().or_else(|| {
            if let Some(Threads { idle, places }) = &mut *self.threads.lock() {
                *places += idle.extract_if(.., |(id, _)| *id == us).count();
            }
            // Whoever has taken us off the list meanwhile is about to send some.
            work.recv().ok()
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    async fn until_idle(kept: &Kept, count: usize) {
        while kept.threads.lock().as_ref().unwrap().idle.len() < count {
            task::yield_now().await;
        }
    }

    #[tokio::test]
    async fn after_a_busy_moment_one_thread_does_all_the_work_even_if_some_panics() {
        let kept = Kept::new(Handle::current(), 3, Duration::from_mins(10));
        let all_busy = Arc::new(Barrier::new(4));
        let wait = |barrier: Arc<Barrier>| Box::new(move || _ = barrier.wait());
        let taken = [(); 4].map(|()| kept.clone().take(wait(all_busy.clone())).is_ok());
        assert_eq!(taken, [true, true, true, false]);
        all_busy.wait();

        let (ran_on, threads) = mpsc::channel();
        for round in 0..5 {
            until_idle(&kept, 3).await;
            let ran_on = ran_on.clone();
            let work = move || {
                ran_on.send(thread::current().id()).unwrap();
                assert!(round != 2, "on purpose");
            };
            assert!(kept.clone().take(Box::new(work)).is_ok());
        }
        let threads = Vec::from_iter(threads.iter().take(5));
        assert_eq!(threads, [threads[0]; 5]);
        *kept.threads.lock() = None;
    }

    #[tokio::test]
    async fn no_work_is_lost_to_a_thread_that_is_just_ending() {
        let (kept, (done, all)) =
            (Kept::new(Handle::current(), 2, Duration::ZERO), mpsc::channel());
        for done in vec![done; 5000] {
            let work = Box::new(move || done.send(()).unwrap());
            kept.clone().take(work).unwrap_or_else(|refused| refused());
        }
        assert_eq!(all.iter().count(), 5000);
        while kept.threads.lock().as_ref().unwrap().places < 2 {
            task::yield_now().await;
        }
    }

    #[tokio::test]
    async fn the_caller_hears_of_a_panic() {
        assert!(blocking(|| panic!("on purpose")).await.is_err());
        assert_eq!(blocking(|| 7).await.ok(), Some(7));
    }
}
