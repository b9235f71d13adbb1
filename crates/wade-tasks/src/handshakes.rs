//! Threads of their own for a crowd of TLS handshakes.
//!
//! A newcomer shakes hands with every server of its room within a second. Tasks run in the order in
//! which they became ready, so each step of the join itself would wait behind all of those. The
//! kernel instead runs a thread that has slept ahead of one that is busy (journal/the-joins-round-trips.md).

use std::{future::poll_fn, num::NonZero, sync::LazyLock, task::Poll, thread};

use tokio::{
    runtime::{self, Runtime},
    sync::Semaphore,
    task::{self, JoinSet},
};

use crate::{spawn::joined, work::Boxed};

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

/// Turns at a first step on those threads.
static BEGINNING: [Semaphore; 2] = [const { Semaphore::const_new(MAX_THREADS) }; 2];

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
    task.spawn_on(after_those_begun(side, handshake), THREADS[side as usize].handle());
    joined(async { task.join_next().await.expect("it has a task") }).await
}

/// Takes its first step, which is the costly one, when no handshake that has begun is ready for its next.
/// If all began before any ended, all would end with the last.
async fn after_those_begun<T>(side: Side, mut handshake: Boxed<T>) -> T {
    let turn = BEGINNING[side as usize].acquire().await;
    task::yield_now().await;
    let first_step = poll_fn(|context| Poll::Ready(handshake.as_mut().poll(context))).await;
    drop(turn);
    match first_step {
        Poll::Ready(outcome) => outcome,
        Poll::Pending => handshake.await,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use tokio::sync::{Barrier, Notify};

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

    #[tokio::test]
    async fn a_handshake_that_has_begun_does_not_wait_for_a_whole_crowd_to_begin() {
        let (begun, answered) = (Arc::new(AtomicUsize::new(0)), Arc::new(Notify::new()));
        let handshake = |number| {
            let (begun, answered) = (begun.clone(), answered.clone());
            let steps = async move {
                match begun.fetch_add(1, Relaxed) {
                    0 => answered.notified().await,
                    1 => answered.notify_one(),
                    _ => {}
                }
                (number, begun.load(Relaxed))
            };
            after_those_begun(Side::Server, Box::pin(steps))
        };
        let ended = JoinSet::from_iter((0..1000).map(handshake)).join_all().await;
        let (_, begun_by_then) = ended.into_iter().min().unwrap();
        assert!(begun_by_then < 100, "{begun_by_then}");
    }
}
