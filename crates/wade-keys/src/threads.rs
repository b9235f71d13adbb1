//! Threads for the work that nobody is waiting for, which the kernel runs when others let it.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    runtime::{self, Runtime},
    sync::Semaphore,
    time::Instant,
};
use tokio_util::task::AbortOnDropHandle;
use wade_tasks::{blocking, joined, spawn};

/// A tenth of a busy processor. With less, a neighbour that never rests would keep a resync from
/// its ten minutes, and a lock that such a thread held would be held for too long (journal/the-resync.md).
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// On a server that is never idle the work would hardly move. So after a while it takes an equal
/// share, until it has had this long a rest.
const REST: Duration = Duration::from_secs(30);

/// Clones share their threads, which end when they have been idle.
#[derive(Clone)]
pub struct Background {
    pool: Arc<Pool>,
    spell: Arc<Mutex<Spell>>,
    yields_for: Duration,
    equal_threads: Arc<Semaphore>,
}

/// When the present run of work began, and when its latest piece did.
#[derive(Default)]
struct Spell(Option<(Instant, Instant)>);

impl Spell {
    fn still_yields(&mut self, now: Instant, yields_for: Duration) -> bool {
        let began = self.0.filter(|&(_, latest)| now < latest + REST).map_or(now, |it| it.0);
        self.0 = Some((began, now));
        now < began + yields_for
    }
}

/// A runtime that is only a pool. Its threads are its own, since none may raise its priority again.
struct Pool(Option<Runtime>);

impl Background {
    pub fn new(threads: usize, yields_for: Duration) -> Self {
        let mut pool = runtime::Builder::new_current_thread();
        pool.max_blocking_threads(threads).thread_name("background");
        pool.on_thread_start(|| {
            wade_store::read_slowly_on_this_thread();
            // Elsewhere this would lower the whole process.
            #[cfg(target_os = "linux")]
            rustix::process::nice(NICENESS).ok();
        });
        let pool = Arc::new(Pool(Some(pool.build().expect("it opens no files"))));
        Self {
            pool,
            spell: Arc::default(),
            yields_for,
            equal_threads: Semaphore::new(threads).into(),
        }
    }

    /// Has the work yield as if it began now.
    pub fn yield_anew(&self) {
        *self.spell.lock() = Spell::default();
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if !self.spell.lock().still_yields(Instant::now(), self.yields_for) {
            return on_one_of(&self.equal_threads, work).await;
        }
        let pool = self.pool.0.as_ref().expect("it is there until it is dropped");
        joined(pool.spawn_blocking(work)).await
    }
}

impl Drop for Pool {
    /// A runtime's own drop waits, which an async thread must not.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Runs `work` on a blocking thread, once one of `threads` is free.
///
/// A task of its own waits for that. A caller that is set aside unpolled would be handed the next free
/// thread and never use it, and a few such would stop all work for good.
pub(crate) async fn on_one_of<T: Send + 'static>(
    threads: &Arc<Semaphore>,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let run = |permit| {
        joined(blocking(move || {
            let _permit = permit;
            work()
        }))
    };
    if let Ok(permit) = threads.clone().try_acquire_owned() {
        return run(Some(permit)).await;
    }
    let permit = threads.clone().acquire_owned();
    joined(AbortOnDropHandle::new(spawn(async move { run(permit.await.ok()).await }))).await
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_mins(1);

    #[test]
    fn work_that_goes_on_for_a_minute_stops_yielding_until_it_has_rested() {
        let (mut spell, start) = (Spell::default(), Instant::now());
        let yields = [0, 25, 50, 75, 100, 140]
            .map(|s| spell.still_yields(start + Duration::from_secs(s), MINUTE));
        assert_eq!(yields, [true, true, true, false, false, true]);
    }

    #[tokio::test]
    async fn a_caller_that_is_left_unpolled_keeps_no_thread_from_the_next() {
        let threads = Arc::new(Semaphore::new(1));
        let busy = threads.acquire().await.unwrap();
        let mut set_aside = std::pin::pin!(on_one_of(&threads, || 1));
        assert!(futures_util::FutureExt::now_or_never(&mut set_aside).is_none());
        drop(busy);

        assert_eq!(tokio::time::timeout(MINUTE, on_one_of(&threads, || 2)).await, Ok(2));
        assert_eq!(set_aside.await, 1);
    }

    #[tokio::test]
    async fn background_work_yields_to_its_caller_and_leaves_the_caller_as_it_was() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let before = niceness();
        assert_eq!(Background::new(1, MINUTE).run(niceness).await, (before + NICENESS).min(19));
        assert_eq!(niceness(), before);
    }
}
