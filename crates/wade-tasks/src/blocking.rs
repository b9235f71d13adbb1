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

use crate::{Priority, reserve::Reserve, spawn::Unfinished};

/// How long a kept thread waits for more work.
const KEPT_FOR: Duration = Duration::from_secs(5);

/// How many of the runtime's threads [`keep_threads`] takes for good: one each for users, joins and writers.
pub const RESERVED_THREADS: usize = 3;

pub(crate) type Work = Box<dyn FnOnce() + Send>;

static POOL: Mutex<Option<Arc<Pool>>> = Mutex::new(None);

/// Runs `work` on a thread that may block, with the caller's priority. Once it has been polled it goes on if the caller is dropped.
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
    let work = move || drop(reply.send(catch_unwind(AssertUnwindSafe(work))));
    Priority::current().start_blocking(work);
    outcome.await.or(Err(Unfinished::Dropped))?.map_err(Unfinished::Panicked)
}

impl Priority {
    /// [`blocking`] for work that nobody waits for.
    pub fn start_blocking(self, work: impl FnOnce() + Send + 'static) {
        let (work, pool): (Work, _) = (Box::new(work), POOL.lock().clone());
        let refused = match pool {
            Some(pool) => pool.take(self, work).err(),
            None => Some(work),
        };
        refused.map(task::spawn_blocking);
    }
}

/// Keeps up to `count` of the `runtime`'s threads, and the [reserved](RESERVED_THREADS) ones, until the result is
/// dropped, which must be before that shuts down. Without it all work goes straight to tokio, as a paused clock needs.
pub fn keep_threads(runtime: Handle, count: usize) -> impl Drop {
    struct Keeping(Arc<Pool>);
    impl Drop for Keeping {
        fn drop(&mut self) {
            *POOL.lock() = None;
            self.0.end();
        }
    }
    Keeping(POOL.lock().insert(Pool::new(runtime, count).into()).clone())
}

/// The panic has been reported, and the thread must not be lost.
pub(crate) fn run_whatever_happens(work: Work) {
    catch_unwind(AssertUnwindSafe(work)).ok();
}

struct Pool {
    users: Arc<Reserve>,
    joins: Arc<Reserve>,
    writers: Arc<Reserve>,
    kept: Arc<Kept>,
}

impl Pool {
    fn new(runtime: Handle, count: usize) -> Self {
        let [users, joins, writers] = [(); RESERVED_THREADS].map(|()| Reserve::start(&runtime));
        Self { users, joins, writers, kept: Kept::new(runtime, count, KEPT_FOR) }
    }

    /// Gives back what is to queue for one of tokio's threads.
    fn take(&self, priority: Priority, work: Work) -> Result<(), Work> {
        let rest = match priority {
            Priority::Common => Some(work),
            Priority::User => self.users.take(work),
            Priority::Join => self.joins.take(work),
            Priority::Writer => self.writers.take(work),
        };
        rest.map_or(Ok(()), |work| self.kept.clone().take(work))
    }

    fn end(&self) {
        self.users.end();
        self.joins.end();
        self.writers.end();
        *self.kept.threads.lock() = None;
    }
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
            run_whatever_happens(work);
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

    #[test]
    fn users_and_writers_have_a_thread_while_peers_hold_all_others_and_borrow_one_that_falls_free()
    {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.max_blocking_threads(RESERVED_THREADS + 1).build().unwrap();
        let (pool, (began, have_begun)) = (Pool::new(runtime.handle().clone(), 1), mpsc::channel());
        // It holds its thread until the result is dropped.
        let start = |priority, name| {
            let (began, (hold, is_released)) = (began.clone(), mpsc::channel::<()>());
            let work = Box::new(move || _ = began.send(name).map(|()| is_released.recv()));
            pool.take(priority, work).err().map(|refused| runtime.spawn_blocking(refused));
            hold
        };
        let next = || have_begun.recv_timeout(Duration::from_mins(1)).ok();

        let peer = start(Priority::Common, "peer");
        let first = next();
        let _user = start(Priority::User, "user");
        let second = next();
        let _writer = start(Priority::Writer, "writer");
        let third = next();
        let _other = start(Priority::User, "another user");
        drop(peer);
        let begun = [first, second, third, next()];
        pool.end();

        assert_eq!(begun, ["peer", "user", "writer", "another user"].map(Some));
    }

    #[tokio::test]
    async fn the_caller_hears_of_a_panic() {
        assert!(blocking(|| panic!("on purpose")).await.is_err());
        assert_eq!(blocking(|| 7).await.ok(), Some(7));
    }
}
