//! Tasks that give way to the others while the server is short of a core.
//!
//! Tasks run in the order in which they became ready. With a thousand transactions under way, each of a
//! join's dozens of steps would wait behind all of them. So only a few of those that give way are ready at
//! a time, and the rest wait in a [`Queue`] of their own (journal/being-heard.md).

use std::{
    cell::OnceCell,
    collections::VecDeque,
    future::poll_fn,
    mem,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::work::Boxed;

/// Enough to keep each async thread busy.
const READY_AT_ONCE: usize = 8;
/// However many other tasks there are, these take a step in each time that is so many of their steps long.
/// They so keep a third of a thread. A fixed rate would be all that a starved server can do.
const STEP_EVERY: u32 = 3;
/// A step counts as no shorter and no longer than this. The thread may have been stopped in it.
const STEP: RangeInclusive<Duration> = Duration::from_micros(30)..=Duration::from_millis(50);

thread_local! {
    static QUEUE: OnceCell<Queue> = const { OnceCell::new() };
}

tokio::task_local! {
    static CURRENT: Arc<Task>;
}

/// The tasks that are ready, and wait for their turns. Clones share them.
#[derive(Clone, Default)]
pub struct Queue(Arc<Mutex<Waiting>>);

#[derive(Default)]
struct Waiting {
    /// Each with when it came.
    tasks: VecDeque<(Instant, Arc<Task>)>,
    /// How many have been called, and have yet to run.
    called: usize,
    /// When the last was called, or should have been.
    last_call: Option<Instant>,
    /// How long their steps have lately taken.
    usual_step: Duration,
}

struct Task {
    queue: Queue,
    gives_way: AtomicBool,
    waker: Waker,
    /// It changes only under the queue's lock.
    stage: Mutex<Stage>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Idle,
    Waiting,
    Called,
    Ended,
}

/// Says whether the present task gives way from now on, if it [may](may_give_way).
pub fn give_way(from_now_on: bool) {
    CURRENT.try_with(|task| task.gives_way.store(from_now_on, Relaxed)).ok();
}

/// Whether the present task gives way.
pub fn is_giving_way() -> bool {
    CURRENT.try_with(|task| task.gives_way.load(Relaxed)).unwrap_or(false)
}

/// Lets `work` [give way](give_way), which it does `at_first` or not. It must be the whole of a task.
pub fn may_give_way<T: 'static>(
    at_first: bool,
    work: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    run(at_first, Box::pin(work))
}

async fn run<T>(at_first: bool, mut work: Boxed<T>) -> T {
    let Some(queue) = QUEUE.with(|queue| queue.get().cloned()) else { return work.await };
    let mut is_behind_others = at_first && !queue.0.lock().tasks.is_empty();
    let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let task = Task { queue, gives_way: at_first.into(), waker, stage: Stage::Idle.into() };
    let task = Running(Arc::new(task));
    let waker = Waker::from(task.0.clone());
    let mut last_step = None;
    let step = |_: &mut Context| {
        if mem::take(&mut is_behind_others) {
            waker.wake_by_ref();
            return Poll::Pending;
        }
        let began = task.0.leave_queue(Stage::Idle, last_step);
        let poll = || work.as_mut().poll(&mut Context::from_waker(&waker));
        let outcome = CURRENT.sync_scope(task.0.clone(), poll);
        last_step = began.map(|began| began.elapsed());
        outcome
    };
    poll_fn(step).await
}

struct Running(Arc<Task>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.leave_queue(Stage::Ended, None);
    }
}

impl Task {
    /// If it has been called, it passes its turn on, and says when.
    fn leave_queue(&self, next: Stage, last_step: Option<Duration>) -> Option<Instant> {
        let mut waiting = self.queue.0.lock();
        let mut stage = self.stage.lock();
        let was_called = *stage == Stage::Called;
        if was_called || next == Stage::Ended {
            *stage = next;
        }
        drop(stage);
        if let Some(step) = last_step {
            waiting.usual_step = (63 * waiting.usual_step + step.min(*STEP.end())) / 64;
        }
        let now = was_called.then(Instant::now)?;
        waiting.called -= 1;
        let called = waiting.call(now);
        drop(waiting);
        called.iter().for_each(|task| task.waker.wake_by_ref());
        Some(now)
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.gives_way.load(Relaxed) {
            return self.waker.wake_by_ref();
        }
        let mut waiting = self.queue.0.lock();
        let mut stage = self.stage.lock();
        if *stage != Stage::Idle {
            return;
        } else if waiting.called >= READY_AT_ONCE {
            *stage = Stage::Waiting;
            return waiting.tasks.push_back((Instant::now(), self.clone()));
        }
        (*stage, waiting.called) = (Stage::Called, waiting.called + 1);
        drop((stage, waiting));
        self.waker.wake_by_ref();
    }
}

impl Waiting {
    /// Gives those whose turn has come, and those that have ended. They are woken, and dropped, without the lock.
    fn call(&mut self, now: Instant) -> Vec<Arc<Task>> {
        let (mut called, interval) = (Vec::new(), STEP_EVERY * self.usual_step.max(*STEP.start()));
        while let Some((came, task)) = self.tasks.front().cloned() {
            let due = self.last_call.map_or(came, |last| last.max(came)) + interval;
            if self.called >= READY_AT_ONCE && now < due {
                break;
            }
            self.tasks.pop_front();
            if let stage @ Stage::Waiting = &mut *task.stage.lock() {
                (*stage, self.called) = (Stage::Called, self.called + 1);
                self.last_call = Some(due.min(now));
            }
            called.push(task);
        }
        called
    }
}

impl Queue {
    /// To be called on each thread of a runtime. On any other thread no task gives way.
    pub fn use_on_this_thread(&self) {
        QUEUE.with(|queue| queue.set(self.clone())).ok();
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        sync::{oneshot, watch},
        task::{self, JoinSet},
        time,
    };

    use super::*;

    const CROWD: usize = 1000;

    /// Tasks that give way. Each takes one step when it is told to, and counts that.
    async fn crowd() -> (JoinSet<()>, watch::Sender<()>, watch::Sender<usize>) {
        Queue::default().use_on_this_thread();
        let (go, steps, mut crowd) =
            (watch::Sender::new(()), watch::Sender::new(0), JoinSet::new());
        for _ in 0..CROWD {
            let (mut go, steps) = (go.subscribe(), steps.clone());
            crowd.spawn(may_give_way(false, async move {
                give_way(true);
                go.changed().await.ok();
                steps.send_modify(|steps| *steps += 1);
            }));
        }
        time::sleep(Duration::from_secs(1)).await;
        (crowd, go, steps)
    }

    #[tokio::test(start_paused = true)]
    async fn a_task_does_not_wait_for_a_crowd_that_gives_way_and_the_crowd_loses_no_step() {
        let (crowd, go, steps) = crowd().await;
        go.send_replace(());
        let seen = steps.clone();
        let ahead = task::spawn(may_give_way(false, async move { *seen.borrow() })).await.unwrap();
        assert_eq!(ahead, READY_AT_ONCE);
        crowd.join_all().await;
        assert_eq!(*steps.borrow(), CROWD);
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_task_that_gives_way_starts_behind_those_that_wait() {
        let (_crowd, go, steps) = crowd().await;
        go.send_replace(());
        let last = may_give_way(true, async move { (*steps.borrow(), is_giving_way()) });
        assert_eq!(task::spawn(last).await.unwrap(), (CROWD, true));
    }

    #[tokio::test(start_paused = true)]
    async fn tasks_that_are_dropped_in_the_queue_keep_no_turn() {
        let (crowd, go, _) = crowd().await;
        let (tell, told) = oneshot::channel();
        let other = task::spawn(may_give_way(true, told));
        task::yield_now().await;
        go.send_replace(());
        tell.send(7).unwrap();
        drop(crowd);
        assert_eq!(time::timeout(Duration::from_secs(1), other).await.unwrap().unwrap(), Ok(7));
        assert_eq!(QUEUE.with(|queue| queue.get().unwrap().0.lock().called), 0);
    }

    #[test]
    fn those_that_give_way_keep_their_share_however_long_the_others_take() {
        let (began, queue) = (Instant::now(), Queue::default());
        let (waker, stage) = (Waker::noop(), Stage::Waiting);
        let task = |_| {
            let (queue, gives_way, waker) = (queue.clone(), true.into(), waker.clone());
            (began, Arc::new(Task { queue, gives_way, waker, stage: stage.into() }))
        };
        let (tasks, usual_step) = ((0..CROWD).map(task).collect(), Duration::from_millis(1));
        let mut waiting = Waiting { tasks, called: READY_AT_ONCE, last_call: None, usual_step };
        let called = [0, 100, 100, 300]
            .map(|steps| waiting.call(began + usual_step * STEP_EVERY * steps).len());
        assert_eq!(called, [0, 100, 0, 200]);
    }
}
