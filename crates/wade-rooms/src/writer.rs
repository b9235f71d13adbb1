//! The one task that changes a room: it runs whatever has queued up, commits, and then answers.
//!
//! However much peers send, our own users, the resync and a re-authorization each keep a share of its
//! time (ruling 22, falling behind makes a server cheaper).

mod queue;

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use ruma::MilliSecondsSinceUnixEpoch;
use tokio::{sync::watch, time};
use wade_graph::Identity;
use wade_store::Batch;
use wade_tasks::{Priority, blocking, spawn, spawn_prompt_worker};

use self::queue::{Arrivals, Group, Job, Waiting};
pub(crate) use self::queue::{Queue, Urgency};
use crate::{
    Error, Lag, Result, Status,
    cache::ReadCache,
    engine::{Engine, Faults, MergeJob},
    notifier::Notifier,
};

/// For how long a turn may re-authorize, and then move pending events on, however little it owes. What
/// an event costs varies a hundredfold with its merge, so no count of events would do.
const SLICE: Duration = Duration::from_millis(25);
/// Peers' jobs, and then their events, have no more of a turn than this while one of our users is waiting.
const PEERS_SHARE: Duration = Duration::from_millis(60);
/// Unless a user is waiting, events that are ready may take so many times as long as the last turn's favoured jobs and
/// its commit. On a slow core the resync would otherwise have most of each turn, and messages be late until its end.
const TIMES_THE_RESYNCS_SHARE: u32 = 3;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(250);

fn lasting(time: Duration) -> impl Fn() -> bool {
    let end = Instant::now() + time;
    move || Instant::now() < end
}

/// The engine between two turns, and when it needs the next even if no job comes. Without the box, each
/// room's task would have space for several engines.
type Idle = (Box<Engine>, Option<Instant>);

#[derive(Clone, Copy, Default)]
struct TurnTimes {
    /// But for the re-authorization.
    in_all: Duration,
    for_peers: Duration,
}

/// Whether work that begins now may go on, in view of those who are `waiting`.
fn share(waiting: &watch::Sender<()>) -> impl Fn() -> bool {
    let has_time = lasting(PEERS_SHARE);
    move || waiting.is_closed() || has_time()
}

pub(crate) struct Writer {
    cache: ReadCache,
    identity: Arc<Identity>,
    news: Arc<Notifier>,
    status: watch::Sender<Status>,
    is_status_behind: Arc<AtomicBool>,
    waiting: Waiting,
    last_turn: Mutex<TurnTimes>,
    lag: Lag,
    faults: Faults,
    /// For handing back what was worked out elsewhere.
    queue: Box<dyn Fn() -> Option<Queue> + Send + Sync>,
}

impl Writer {
    pub(crate) fn spawn(
        engine: Box<Engine>,
        news: Arc<Notifier>,
        lag: Lag,
    ) -> (Queue, watch::Receiver<Status>) {
        let (queue, arrivals) = Queue::new();
        let (status, watcher) = watch::channel(engine.status());
        let writer = Self {
            cache: engine.base.cache().clone(),
            identity: engine.identity().clone(),
            news,
            status,
            is_status_behind: queue.is_status_behind.clone(),
            waiting: queue.waiting.clone(),
            last_turn: Mutex::default(),
            lag,
            faults: engine.base.agenda.faults.clone(),
            queue: Box::new(queue.downgrade()),
        };
        spawn_prompt_worker("room writer", Arc::new(writer).run(engine, arrivals));
        (queue, watcher)
    }

    async fn run(self: Arc<Self>, engine: Box<Engine>, mut arrivals: Arrivals) {
        let (mut engine, mut due, mut left) = (Some(engine), None, Group::default());
        while !arrivals.have_ended() || !left.common.is_empty() {
            let group = match &engine {
                Some(engine) if !engine.has_work() && left.common.is_empty() => {
                    arrivals.next_group(due).await
                }
                _ => arrivals.with_those_waiting(left),
            };
            let writer = self.clone();
            let turn = Priority::Writer.run(blocking(move || writer.turn(engine, group)));
            (engine, due, left) = match turn.await.ok().flatten() {
                Some(((engine, due), left)) => (Some(engine), due, left),
                None => Default::default(),
            };
            if engine.is_none() {
                time::sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    /// Also gives the jobs that it had no time for. After any failure the engine is thrown away, and the next
    /// turn loads what is on disk.
    fn turn(&self, engine: Option<Box<Engine>>, mut group: Group) -> Option<(Idle, Group)> {
        let mut begun = std::mem::take(&mut group.ahead);
        let outcome = self.commit(engine, &mut begun, &mut group.common);
        tracing::debug!(room = %self.cache.id, "the turn is over");
        let committed = outcome.as_ref().map(drop).map_err(Error::clone);
        if committed.is_err() {
            begun.extend(group.common.drain(..));
        }
        begun.into_iter().for_each(|job| job.answer(committed.clone()));
        let idle = outcome.inspect_err(|error| tracing::error!(room = %self.cache.id, "{error}"));
        Some((idle.ok()?, group))
    }

    /// Runs all of `group`, and moves into it those of the `common` jobs that it runs too.
    fn commit(
        &self,
        engine: Option<Box<Engine>>,
        group: &mut Vec<Box<dyn Job>>,
        common: &mut VecDeque<Box<dyn Job>>,
    ) -> Result<Idle> {
        let mut engine = engine.map_or_else(|| self.reload().map(Box::new), Ok)?;
        engine.unapplied().begin_turn(Instant::now(), self.lag.lasted_until());
        engine.base.expect_more_of_any_fork(self.lag.is_taking_a_backlog(Instant::now()));
        group.iter_mut().filter(|job| job.goes_first()).try_for_each(|job| job.run(&mut engine))?;
        let (last, Waiting { favoured, users }) = (*self.last_turn.lock(), &self.waiting);
        // It must gain on the events that are added behind it, so it has as much time as they had.
        let (has_time, may_go_on) = (lasting(SLICE.max(last.in_all)), share(favoured));
        engine.reauthorize_while(|| has_time() && may_go_on())?;
        let began = Instant::now();
        group
            .iter_mut()
            .filter(|job| !job.goes_first())
            .try_for_each(|job| job.run(&mut engine))?;
        let (peers_began, may_go_on) = (Instant::now(), share(users));
        while let Some(job) = common.pop_front() {
            group.push_mut(job).run(&mut engine)?;
            if !may_go_on() {
                break;
            }
        }
        let more = TIMES_THE_RESYNCS_SHARE * (last.in_all - last.for_peers);
        let (has_time, has_more, may_go_on) = (lasting(SLICE), lasting(more), share(users));
        engine.advance_within(|| has_time() || has_more() && may_go_on(), share(favoured))?;
        engine.timeline().pass_nothing_before(self.lag.lasts_until());
        engine.timeline().show_overdue_messages(Instant::now())?;
        engine.leave_again(MilliSecondsSinceUnixEpoch::now())?;
        let for_peers = peers_began.elapsed();
        self.is_status_behind.store(true, Ordering::SeqCst);
        engine.commit()?;
        *self.last_turn.lock() = TurnTimes { in_all: began.elapsed(), for_peers };
        engine.base.fit_caches_to_pending();

        let mut before = engine.status();
        self.status.send_modify(|status| {
            std::mem::swap(status, &mut before);
            self.is_status_behind.store(false, Ordering::SeqCst);
        });
        self.news.report(&self.cache.id, Some(&before), &self.status.borrow());
        let now = Instant::now();
        engine.heads().merges_to_start(now).into_iter().for_each(|merge| self.start(merge));
        let due = engine.next_due(now);
        Ok((engine, due))
    }

    /// A commit that failed may be on the disk all the same. It counts as durable only once a later
    /// one has succeeded.
    fn reload(&self) -> Result<Engine> {
        let mut engine = Engine::load(self.cache.clone(), self.identity.clone())?;
        engine.base.agenda.faults = self.faults.clone();
        let (store, position) = (&self.cache.store, engine.status().position);
        if position > self.status.borrow().position {
            store.commit_blocking(Batch::default())?;
        }
        Ok(engine)
    }

    fn start(&self, merge: MergeJob) {
        let (cache, Some(queue)) = (self.cache.clone(), (self.queue)()) else { return };
        spawn(async move {
            let (store, caches, job) = (cache.store.clone(), cache.caches.clone(), merge.clone());
            let permit = caches.resolving.acquire().await;
            let resolution = store.read(move |_| job.work_out(&cache)).await;
            drop(permit);
            // A failure reloads the engine, which then asks again.
            queue.call(move |engine| engine.merged(&merge, resolution?)).await
        });
    }
}
