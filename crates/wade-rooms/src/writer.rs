//! The one task that changes a room: it runs whatever has queued up, commits, and then answers.

mod queue;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use tokio::{
    sync::{mpsc, watch},
    time,
};
use wade_graph::Identity;
use wade_store::Batch;

use self::queue::{Arrivals, Job, Queued};
pub(crate) use self::queue::{Queue, Urgency};
use crate::{
    Error, Result, Status,
    cache::ReadCache,
    engine::{Engine, MergeJob},
    notifier::Notifier,
};

/// For how long a turn may review, and then move pending events on, before it commits. What an
/// event costs varies a hundredfold with its merge, so no count of events would do.
const SLICE: Duration = Duration::from_millis(25);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(250);

fn slice() -> impl Fn() -> bool {
    let end = Instant::now() + SLICE;
    move || Instant::now() < end
}

pub(crate) struct Writer {
    cache: ReadCache,
    identity: Arc<Identity>,
    news: Arc<Notifier>,
    status: watch::Sender<Status>,
    is_status_behind: Arc<AtomicBool>,
    /// For handing back what was worked out elsewhere.
    jobs: mpsc::WeakSender<Queued>,
}

impl Writer {
    pub(crate) fn spawn(engine: Engine, news: Arc<Notifier>) -> (Queue, watch::Receiver<Status>) {
        let (queue, arrivals) = Queue::new();
        let (status, watcher) = watch::channel(engine.status());
        let writer = Self {
            cache: engine.cache().clone(),
            identity: engine.identity().clone(),
            news,
            status,
            is_status_behind: queue.is_status_behind.clone(),
            jobs: queue.jobs.downgrade(),
        };
        tokio::spawn(Arc::new(writer).run(engine, arrivals));
        (queue, watcher)
    }

    async fn run(self: Arc<Self>, engine: Engine, mut arrivals: Arrivals) {
        let mut engine = Some(engine);
        while !arrivals.have_ended() {
            let group = match &engine {
                Some(engine) if !engine.has_work() => arrivals.next_group().await,
                _ => arrivals.those_waiting(),
            };
            let writer = self.clone();
            let turn = tokio::task::spawn_blocking(move || writer.turn(engine, group));
            engine = turn.await.ok().flatten();
            if engine.is_none() {
                time::sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    /// After any failure the engine is thrown away, and the next turn loads what is on disk.
    fn turn(&self, engine: Option<Engine>, mut group: Vec<Box<dyn Job>>) -> Option<Engine> {
        let outcome = self.commit(engine, &mut group);
        let committed = outcome.as_ref().map(drop).map_err(Error::clone);
        group.into_iter().for_each(|job| job.answer(committed.clone()));
        outcome.inspect_err(|error| tracing::error!(room = %self.cache.id, "{error}")).ok()
    }

    fn commit(&self, engine: Option<Engine>, group: &mut [Box<dyn Job>]) -> Result<Engine> {
        let mut engine = engine.map_or_else(|| self.reload(), Ok)?;
        engine.reauthorize_while(slice())?;
        group.iter_mut().try_for_each(|job| job.run(&mut engine))?;
        engine.advance_while(slice())?;
        self.is_status_behind.store(true, Ordering::SeqCst);
        engine.commit()?;

        let mut before = engine.status();
        self.status.send_modify(|status| {
            std::mem::swap(status, &mut before);
            self.is_status_behind.store(false, Ordering::SeqCst);
        });
        self.news.report(&self.cache.id, Some(&before), &self.status.borrow());
        engine.merges_to_start().into_iter().for_each(|merge| self.start(merge));
        Ok(engine)
    }

    /// A commit that failed may be on the disk all the same. It counts as durable only once a later
    /// one has succeeded.
    fn reload(&self) -> Result<Engine> {
        let engine = Engine::load(self.cache.clone(), self.identity.clone())?;
        let (store, position) = (&self.cache.store, engine.status().position);
        if position > self.status.borrow().position {
            store.commit_blocking(Batch::default())?;
        }
        Ok(engine)
    }

    fn start(&self, merge: MergeJob) {
        let (cache, Some(jobs)) = (self.cache.clone(), self.jobs.upgrade()) else { return };
        let queue = Queue { jobs, is_status_behind: self.is_status_behind.clone() };
        tokio::spawn(async move {
            let (store, inputs) = (cache.store.clone(), merge.clone());
            let resolution = store.read(move |_| inputs.work_out(&cache)).await;
            // A failure reloads the engine, which then asks again.
            queue.call(move |engine| engine.merged(&merge, resolution?)).await
        });
    }
}
