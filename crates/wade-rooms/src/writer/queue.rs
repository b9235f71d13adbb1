//! The jobs that wait for a room's writer, and when it takes them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use ruma::OwnedServerName;
use tokio::{
    sync::{mpsc, oneshot},
    time,
};
use wade_store::{Store, StreamPosition};

use crate::{Error, Result, engine::Engine};

const QUEUE_LIMIT: usize = 256;

/// A commit, and the syncs that it wakes, cost several times as much as an event. So a busy room
/// takes small transactions this often, which is nine at a time at 300 a second (journal/181).
const BATCH_INTERVAL: Duration = Duration::from_millis(30);

/// How soon a job must run.
#[derive(PartialEq, Eq)]
pub(crate) enum Urgency {
    AtOnce,
    /// On the next beat, unless this server is the only one that is sending. It sends nothing more
    /// until it is answered, so then there would be nothing to wait for.
    Batched(OwnedServerName),
}

pub(super) type Queued = (Urgency, Box<dyn Job>);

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

fn stopped() -> Error {
    wade_store::Error::Failed("the room's writer stopped".to_owned()).into()
}

#[derive(Clone)]
pub(crate) struct Queue {
    pub(super) jobs: mpsc::Sender<Queued>,
    /// From the start of a commit until the status tells of it.
    pub(super) is_status_behind: Arc<AtomicBool>,
}

impl Queue {
    pub(super) fn new() -> (Self, Arrivals) {
        let (sender, jobs) = mpsc::channel(QUEUE_LIMIT);
        let arrivals = Arrivals { jobs, last_turn: Instant::now(), last_sender: Urgency::AtOnce };
        (Self { jobs: sender, is_status_behind: Arc::default() }, arrivals)
    }

    /// Runs `change` and returns once it is on disk.
    pub(crate) async fn call<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.call_with(Urgency::AtOnce, change).await
    }

    pub(crate) async fn call_with<T: Send + 'static>(
        &self,
        urgency: Urgency,
        change: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (reply, outcome) = oneshot::channel();
        let call = Call { change: Some(change), outcome: None, reply };
        self.jobs.send((urgency, Box::new(call))).await.map_err(|_| stopped())?;
        outcome.await.map_err(|_| stopped())?
    }

    /// A position up to which the status, from now on, accounts for every commit of the room.
    pub(crate) fn published_until(&self, store: &Store) -> StreamPosition {
        let durable = store.position();
        let is_behind = self.is_status_behind.load(Ordering::SeqCst);
        if is_behind { StreamPosition::default() } else { durable }
    }
}

/// The jobs on their way to the writer.
pub(super) struct Arrivals {
    jobs: mpsc::Receiver<Queued>,
    last_turn: Instant,
    last_sender: Urgency,
}

impl Arrivals {
    pub(super) fn have_ended(&self) -> bool {
        self.jobs.is_closed()
    }

    /// Waits for a job, and then for as long as all that have come can wait.
    pub(super) async fn next_group(&mut self) -> Vec<Box<dyn Job>> {
        let mut group = Vec::new();
        self.jobs.recv_many(&mut group, QUEUE_LIMIT).await;
        let (beat, mut seen) = (self.last_turn + BATCH_INTERVAL, 0);
        let is_alone = matches!(&group[..], [(urgency, _)] if *urgency == self.last_sender);
        let can_wait = |(urgency, _): &Queued| *urgency != Urgency::AtOnce;
        if !is_alone && Instant::now() < beat {
            let gather = async {
                while (seen + 1..QUEUE_LIMIT).contains(&group.len())
                    && group[seen..].iter().all(can_wait)
                {
                    seen = group.len();
                    self.jobs.recv_many(&mut group, QUEUE_LIMIT - seen).await;
                }
            };
            time::timeout_at(beat.into(), gather).await.ok();
        }
        self.last_turn = Instant::now();
        let (senders, jobs): (Vec<_>, _) = group.into_iter().unzip();
        // After a turn in company, nobody is taken to be alone.
        self.last_sender = <[_; 1]>::try_from(senders).map_or(Urgency::AtOnce, |[only]| only);
        jobs
    }

    pub(super) fn those_waiting(&mut self) -> Vec<Box<dyn Job>> {
        (0..QUEUE_LIMIT).map_while(|_| self.jobs.try_recv().ok()).map(|(_, job)| job).collect()
    }
}
