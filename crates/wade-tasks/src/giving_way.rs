//! Tasks that give way to the others while the server is short of a core.
//!
//! Tasks run in the order in which they became ready. With a thousand transactions under way, each of a
//! join's dozens of steps would wait behind all of them. So only a few of those that give way are ready at
//! a time, and the rest wait in a [`Queue`] of their own (journal/being-heard.md). Each [`Crowd`] has its own line
//! there, so that none waits for another's backlog.

use std::{
    cell::OnceCell,
    collections::VecDeque,
    future::poll_fn,
    mem,
    ops::RangeInclusive,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::spawn::Boxed;

/// Enough to keep each async thread busy.
const READY_AT_ONCE: usize = 8;
/// However many other tasks there are, those of a crowd take a step in each time that is so many of their steps long.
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

/// Tasks of which hundreds are ready at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crowd {
    /// Peers' connections, until their first request is here. A whole room calls for a newcomer's key.
    Callers,
    /// The transactions in which we carry a newcomer's events to a whole room.
    Introductions,
    /// Work that can wait.
    Routine,
}

/// The tasks that are ready, and wait for their turns. Clones share them.
#[derive(Clone, Default)]
pub struct Queue(Arc<[Mutex<Waiting>; 3]>);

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
    crowd: Mutex<Option<Crowd>>,
    waker: Waker,
    /// Whoever holds this and a line's lock has taken the line's first.
    stage: Mutex<Stage>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Idle,
    Waiting,
    Called(Crowd),
    Ended,
}

/// Says in which crowd the present task gives way from now on, if it [may](may_give_way).
pub fn give_way(from_now_on: Option<Crowd>) {
    CURRENT.try_with(|task| *task.crowd.lock() = from_now_on).ok();
}

/// The crowd in which the present task gives way.
pub fn present_crowd() -> Option<Crowd> {
    CURRENT.try_with(|task| *task.crowd.lock()).ok()?
}

/// Lets `work` [give way](give_way), which it does `at_first` in that crowd. It must be the whole of a task.
pub fn may_give_way<T: 'static>(
    at_first: Option<Crowd>,
    work: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    run(at_first, Box::pin(work))
}

async fn run<T>(at_first: Option<Crowd>, mut work: Boxed<T>) -> T {
    let Some(queue) = QUEUE.with(|queue| queue.get().cloned()) else { return work.await };
    let mut is_behind_others = at_first.is_some_and(|it| !queue.line(it).tasks.is_empty());
    let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let task = Task { queue, crowd: at_first.into(), waker, stage: Stage::Idle.into() };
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
        let mut stage = self.stage.lock();
        let before = *stage;
        if matches!(before, Stage::Called(_)) || next == Stage::Ended {
            *stage = next;
        }
        drop(stage);
        let Stage::Called(crowd) = before else { return None };
        let (mut waiting, now) = (self.queue.line(crowd), Instant::now());
        if let Some(step) = last_step {
            waiting.usual_step = (63 * waiting.usual_step + step.min(*STEP.end())) / 64;
        }
        waiting.called -= 1;
        let called = waiting.call(now, crowd);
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
        let Some(crowd) = *self.crowd.lock() else { return self.waker.wake_by_ref() };
        let mut waiting = self.queue.line(crowd);
        let mut stage = self.stage.lock();
        if *stage != Stage::Idle {
            return;
        } else if waiting.called >= READY_AT_ONCE {
            *stage = Stage::Waiting;
            return waiting.tasks.push_back((Instant::now(), self.clone()));
        }
        (*stage, waiting.called) = (Stage::Called(crowd), waiting.called + 1);
        drop((stage, waiting));
        self.waker.wake_by_ref();
    }
}

impl Waiting {
    /// Gives those whose turn has come, and those that have ended. They are woken, and dropped, without the lock.
    fn call(&mut self, now: Instant, crowd: Crowd) -> Vec<Arc<Task>> {
        let (mut called, interval) = (Vec::new(), STEP_EVERY * self.usual_step.max(*STEP.start()));
        while let Some((came, task)) = self.tasks.front().cloned() {
            let due = self.last_call.map_or(came, |last| last.max(came)) + interval;
            if self.called >= READY_AT_ONCE && now < due {
                break;
            }
            self.tasks.pop_front();
            if let stage @ Stage::Waiting = &mut *task.stage.lock() {
                (*stage, self.called) = (Stage::Called(crowd), self.called + 1);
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

    fn line(&self, crowd: Crowd) -> MutexGuard<'_, Waiting> {
        self.0[crowd as usize].lock()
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
    const ROUTINE: Option<Crowd> = Some(Crowd::Routine);

    /// Tasks that give way. Each takes one step when it is told to, and counts that.
    async fn crowd() -> (JoinSet<()>, watch::Sender<()>, watch::Sender<usize>) {
        Queue::default().use_on_this_thread();
        let (go, steps, mut crowd) =
            (watch::Sender::new(()), watch::Sender::new(0), JoinSet::new());
        for _ in 0..CROWD {
            let (mut go, steps) = (go.subscribe(), steps.clone());
            crowd.spawn(may_give_way(None, async move {
                give_way(ROUTINE);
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
        let ahead = task::spawn(may_give_way(None, async move { *seen.borrow() })).await.unwrap();
        assert_eq!(ahead, READY_AT_ONCE);
        crowd.join_all().await;
        assert_eq!(*steps.borrow(), CROWD);
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_task_that_gives_way_starts_behind_those_that_wait() {
        let (_crowd, go, steps) = crowd().await;
        go.send_replace(());
        let last = may_give_way(ROUTINE, async move { (*steps.borrow(), present_crowd()) });
        assert_eq!(task::spawn(last).await.unwrap(), (CROWD, ROUTINE));
    }

    #[tokio::test(start_paused = true)]
    async fn one_crowd_does_not_wait_for_the_backlog_of_another() {
        let (_crowd, go, steps) = crowd().await;
        go.send_replace(());
        let caller = may_give_way(Some(Crowd::Callers), async move { *steps.borrow() });
        assert_eq!(task::spawn(caller).await.unwrap(), READY_AT_ONCE);
    }

    #[tokio::test(start_paused = true)]
    async fn tasks_that_are_dropped_in_the_queue_keep_no_turn() {
        let (crowd, go, _) = crowd().await;
        let (tell, told) = oneshot::channel();
        let other = task::spawn(may_give_way(ROUTINE, told));
        task::yield_now().await;
        go.send_replace(());
        tell.send(7).unwrap();
        drop(crowd);
        assert_eq!(time::timeout(Duration::from_secs(1), other).await.unwrap().unwrap(), Ok(7));
        assert_eq!(QUEUE.with(|queue| queue.get().unwrap().line(Crowd::Routine).called), 0);
    }

    #[test]
    fn those_that_give_way_keep_their_share_however_long_the_others_take() {
        let (began, queue) = (Instant::now(), Queue::default());
        let (waker, stage) = (Waker::noop(), Stage::Waiting);
        let task = |_| {
            let (queue, crowd, waker) = (queue.clone(), ROUTINE.into(), waker.clone());
            (began, Arc::new(Task { queue, crowd, waker, stage: stage.into() }))
        };
        let (tasks, usual_step) = ((0..CROWD).map(task).collect(), Duration::from_millis(1));
        let mut waiting = Waiting { tasks, called: READY_AT_ONCE, last_call: None, usual_step };
        let called = [0, 100, 100, 300]
            .map(|steps| waiting.call(began + usual_step * STEP_EVERY * steps, Crowd::Routine).len());
        assert_eq!(called, [0, 100, 0, 200]);
    }
}
