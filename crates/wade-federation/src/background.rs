//! Threads for the work that nobody is waiting for, which the kernel runs when others let it.

use std::sync::Arc;

use tokio::runtime::{self, Runtime};

use crate::examine::joined;

/// A tenth of a busy processor. With less, a neighbour that never rests would keep a resync from
/// its ten minutes, and a lock that such a thread held would be held for too long (journal/281).
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// Clones share their threads, which end when they have been idle.
#[derive(Clone)]
pub(crate) struct Background(Arc<Pool>);

/// A runtime that is only a pool. Its threads are its own, since none may raise its priority again.
struct Pool(Option<Runtime>);

impl Background {
    pub(crate) fn new(threads: usize) -> Self {
        let mut pool = runtime::Builder::new_current_thread();
        pool.max_blocking_threads(threads).thread_name("background");
        pool.on_thread_start(|| {
            wade_store::read_slowly_on_this_thread();
            // Elsewhere this would lower the whole process.
            #[cfg(target_os = "linux")]
            rustix::process::nice(NICENESS).ok();
        });
        Self(Arc::new(Pool(Some(pool.build().expect("it opens no files")))))
    }

    pub(crate) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let pool = self.0.0.as_ref().expect("it is there until it is dropped");
        joined(pool.spawn_blocking(work)).await
    }
}

impl Drop for Pool {
    /// A runtime's own drop waits, which an async thread must not.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn background_work_yields_to_its_caller_and_leaves_the_caller_as_it_was() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let before = niceness();
        assert_eq!(Background::new(1).run(niceness).await, (before + NICENESS).min(19));
        assert_eq!(niceness(), before);
    }
}
