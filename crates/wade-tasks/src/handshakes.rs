//! Threads of their own for a crowd of TLS handshakes.
//!
//! A newcomer shakes hands with every server of its room within a second. Tasks run in the order in
//! which they became ready, so each step of the join itself would wait behind all of those. The
//! kernel instead runs a thread that has slept ahead of one that is busy (journal/the-joins-round-trips.md).

use std::{num::NonZero, sync::LazyLock, thread};

use tokio::{
    runtime::{self, Runtime},
    sync::Semaphore,
    task::JoinSet,
};

use crate::spawn::{Boxed, joined};

/// So many may be under way on the caller's threads, which spares them the trips to another.
/// Most of their time is spent waiting for the network. Each [`Side`] has its own places, so that a
/// newcomer's few calls do not queue behind the thousands of peers that come for its key.
static IN_PLACE: [Semaphore; 2] = [const { Semaphore::const_new(12) }; 2];

/// Our part in a handshake.
#[derive(Clone, Copy)]
pub enum Side {
    Client,
    Server,
}

const MAX_THREADS: usize = 4;

/// For each [`Side`], since a newcomer also calls more servers at once than there are places. They only run
/// tasks, whose sockets stay with the runtime that opened them.
static THREADS: [LazyLock<Runtime>; 2] =
    [LazyLock::new(|| threads("handshakes out")), LazyLock::new(|| threads("handshakes in"))];

fn threads(name: &str) -> Runtime {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let mut builder = runtime::Builder::new_multi_thread();
    builder.worker_threads(cores.min(MAX_THREADS)).thread_name(name);
    builder.build().expect("it opens no files")
}

/// Runs `handshake`, on another thread if many are under way. It must use no timer, and it ends if
/// the caller is dropped.
pub fn shake_hands<T: Send + 'static>(
    side: Side,
    handshake: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    // Boxed at once, so that its memory is freed when it ends and is no part of the caller's.
    run(side, Box::pin(handshake))
}

async fn run<T: Send + 'static>(side: Side, handshake: Boxed<T>) -> T {
    if let Ok(_place) = IN_PLACE[side as usize].try_acquire() {
        return handshake.await;
    }
    let mut task = JoinSet::new();
    task.spawn_on(handshake, THREADS[side as usize].handle());
    joined(async { task.join_next().await.expect("it has a task") }).await
}

#[cfg(test)]
mod tests {
    use tokio::sync::Barrier;

    use super::*;

    #[tokio::test]
    async fn only_a_few_of_a_crowd_run_in_place_and_our_own_calls_never_wait_behind_callers() {
        static ALL_BEGUN: LazyLock<Barrier> = LazyLock::new(|| Barrier::new(100));
        let crowd = JoinSet::from_iter((0..100).map(|number| {
            let side = if number < 99 { Side::Server } else { Side::Client };
            shake_hands(side, async {
                ALL_BEGUN.wait().await;
                thread::current().id()
            })
        }));
        let threads = crowd.join_all().await;
        assert_eq!(threads.iter().filter(|&&id| id == thread::current().id()).count(), 12 + 1);

        // Both crowds are in this test, since the places are the whole process's.
        let crowds = JoinSet::from_iter((0..100).map(|number| {
            shake_hands([Side::Client, Side::Server][number % 2], async move {
                ALL_BEGUN.wait().await;
                (number % 2, thread::current().id())
            })
        }));
        let mut moved = crowds.join_all().await;
        moved.retain(|&(_, id)| id != thread::current().id());
        assert_eq!(moved.len(), 100 - 2 * 12);
        assert!(moved.iter().all(|&(side, id)| !moved.contains(&(1 - side, id))));
    }
}
