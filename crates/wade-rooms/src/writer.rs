//! The one task that changes a room: it runs whatever has queued up, commits, and then answers.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::sync::{mpsc, oneshot, watch};
use wade_graph::Identity;
use wade_store::Batch;

use crate::{
    Error, Result, Status,
    archive::Archive,
    engine::{Engine, Errand},
    news::News,
};

const QUEUE_LIMIT: usize = 256;
/// For how long a turn may review, and then move pending events on, before it commits. What an
/// event costs varies a hundredfold with its merge, so no count of events would do.
const SLICE: Duration = Duration::from_millis(25);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(250);

/// A change, and someone who waits to hear that it is on disk.
pub(crate) trait Job: Send {
    /// Fails only if the engine may have been left half-way.
    fn run(&mut self, engine: &mut Engine) -> Result<()>;

    fn answer(self: Box<Self>, committed: Result<()>);
}

struct Call<F, T> {
    change: Option<F>,
    outcome: Option<Result<T>>,
    reply: oneshot::Sender<Result<T>>,
}

impl<F: FnOnce(&mut Engine) -> Result<T> + Send, T: Send> Job for Call<F, T> {
    fn run(&mut self, engine: &mut Engine) -> Result<()> {
        self.outcome = self.change.take().map(|change| change(engine));
        match &self.outcome {
            Some(Err(error @ Error::Store(_))) => Err(error.clone()),
            _ => Ok(()),
        }
    }

    fn answer(self: Box<Self>, committed: Result<()>) {
        let outcome = committed.and(self.outcome.unwrap_or_else(|| Err(stopped())));
        // A caller that has gone away no longer needs to know.
        let _ = self.reply.send(outcome);
    }
}

fn slice() -> impl Fn() -> bool {
    let end = Instant::now() + SLICE;
    move || Instant::now() < end
}

fn stopped() -> Error {
    wade_store::Error::Failed("the room's writer stopped".to_owned()).into()
}

#[derive(Clone)]
pub(crate) struct Queue(mpsc::Sender<Box<dyn Job>>);

impl Queue {
    /// Runs `change` and returns once it is on disk.
    pub(crate) async fn call<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (reply, outcome) = oneshot::channel();
        let call = Call { change: Some(change), outcome: None, reply };
        self.0.send(Box::new(call)).await.map_err(|_| stopped())?;
        outcome.await.map_err(|_| stopped())?
    }
}

pub(crate) struct Writer {
    archive: Archive,
    identity: Arc<Identity>,
    news: Arc<News>,
    status: watch::Sender<Status>,
    /// For handing back what was worked out elsewhere.
    queue: mpsc::WeakSender<Box<dyn Job>>,
}

impl Writer {
    pub(crate) fn spawn(engine: Engine, news: Arc<News>) -> (Queue, watch::Receiver<Status>) {
        let (queue, jobs) = mpsc::channel(QUEUE_LIMIT);
        let (status, watcher) = watch::channel(engine.status());
        let (archive, identity) = (engine.archive().clone(), engine.identity().clone());
        let writer = Self { archive, identity, news, status, queue: queue.downgrade() };
        tokio::spawn(Arc::new(writer).run(engine, jobs));
        (Queue(queue), watcher)
    }

    async fn run(self: Arc<Self>, engine: Engine, mut jobs: mpsc::Receiver<Box<dyn Job>>) {
        let mut engine = Some(engine);
        let mut group = Vec::new();
        while !jobs.is_closed() {
            if !jobs.is_empty() || engine.as_ref().is_some_and(|engine| !engine.has_work()) {
                jobs.recv_many(&mut group, QUEUE_LIMIT).await;
            }
            let (writer, group) = (self.clone(), std::mem::take(&mut group));
            let turn = tokio::task::spawn_blocking(move || writer.turn(engine, group));
            engine = turn.await.ok().flatten();
            if engine.is_none() {
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    /// After any failure the engine is thrown away, and the next turn loads what is on disk.
    fn turn(&self, engine: Option<Engine>, mut group: Vec<Box<dyn Job>>) -> Option<Engine> {
        let outcome = self.commit(engine, &mut group);
        let committed = outcome.as_ref().map(drop).map_err(Error::clone);
        group.into_iter().for_each(|job| job.answer(committed.clone()));
        outcome.inspect_err(|error| tracing::error!(room = %self.archive.id, "{error}")).ok()
    }

    fn commit(&self, engine: Option<Engine>, group: &mut [Box<dyn Job>]) -> Result<Engine> {
        let mut engine = engine.map_or_else(|| self.reload(), Ok)?;
        engine.review_while(slice())?;
        group.iter_mut().try_for_each(|job| job.run(&mut engine))?;
        engine.advance_while(slice())?;
        let concerned = engine.commit()?;

        let before = self.status.send_replace(engine.status());
        self.news.report(&self.archive.id, Some(&before), &self.status.borrow(), &concerned);
        engine.merges_to_start().into_iter().for_each(|merge| self.start(merge));
        Ok(engine)
    }

    /// A commit that failed may be on the disk all the same. It counts as durable only once a later
    /// one has succeeded, and nobody knows any more whose memberships it changed.
    fn reload(&self) -> Result<Engine> {
        let engine = Engine::load(self.archive.clone(), self.identity.clone())?;
        let (store, position) = (&self.archive.store, engine.status().position);
        if position > self.status.borrow().position {
            store.commit_blocking(Batch::default())?;
            self.news.any_membership_may_have_changed(position);
        }
        Ok(engine)
    }

    fn start(&self, merge: Errand) {
        let (archive, Some(queue)) = (self.archive.clone(), self.queue.upgrade()) else { return };
        tokio::spawn(async move {
            let (store, inputs) = (archive.store.clone(), merge.clone());
            let resolution = store.read(move |_| inputs.work_out(&archive)).await;
            // A failure reloads the engine, which then asks again.
            Queue(queue).call(move |engine| engine.merged(&merge, resolution?)).await
        });
    }
}
