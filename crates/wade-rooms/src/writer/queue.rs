//! The jobs that wait for a room's writer, and when it takes them.
//!
//! Our users' jobs and the resync's have a queue of their own, which is taken first.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use ruma::OwnedServerName;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time,
};
use wade_store::{Store, StreamPosition};
use wade_tasks::Priority;

use crate::{Error, Result, engine::Engine};

const QUEUE_LIMIT: usize = 256;

/// A commit, and the syncs that it wakes, cost several times as much as an event. So a busy room
/// takes small transactions no more often than this (journal/gossip.md).
const BATCH_INTERVAL: Duration = Duration::from_millis(30);
/// A batch stays open for up to this long while they keep coming without a [`LULL`]. That is thirty at
/// a time at 300 a second, and hardly ever happens below 100 (journal/what-a-pushed-event-costs.md).
const LONGEST_BATCH: Duration = Duration::from_millis(100);
const LULL: Duration = Duration::from_millis(15);

/// How soon a job must run.
#[derive(PartialEq, Eq)]
pub(crate) enum Urgency {
    AtOnce,
    /// At once, and peers' events give way to it when they have had their share of a turn. It is for
    /// our own users and for the resync. Every job with [a user's priority](Priority::User) is treated so.
    Favoured,
    /// At once, and before anything else in its turn.
    First,
    /// For a small transaction from this server. In a busy room it waits to share a commit.
    Batched(OwnedServerName),
}

type Queued = (Urgency, Box<dyn Job>);

/// A change, and someone who waits to hear that it is on disk.
pub(crate) trait Job: Send {
    /// Fails only if the engine may have been left half-way.
    fn run(&mut self, engine: &mut Engine) -> Result<()>;

    /// Whether it must run at the start of a turn, while nothing is uncommitted.
    fn goes_first(&self) -> bool;

    fn answer(self: Box<Self>, committed: Result<()>);
}

struct Call<F, T> {
    change: Option<F>,
    goes_first: bool,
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

    fn goes_first(&self) -> bool {
        self.goes_first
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
    ahead: mpsc::Sender<Queued>,
    common: mpsc::Sender<Queued>,
    /// From the start of a commit until the status shows it.
    pub(super) is_status_behind: Arc<AtomicBool>,
    pub(super) waiting: Waiting,
}

/// A caller subscribes to each that it belongs to, until it is answered.
#[derive(Clone, Default)]
pub(super) struct Waiting {
    /// See [`Urgency::Favoured`].
    pub(super) favoured: watch::Sender<()>,
    pub(super) users: watch::Sender<()>,
}

impl Queue {
    pub(super) fn new() -> (Self, Arrivals) {
        let [(ahead, from_ahead), (common, from_common)] =
            [(); 2].map(|()| mpsc::channel(QUEUE_LIMIT));
        let arrivals = Arrivals {
            ahead: from_ahead,
            common: from_common,
            last_turn: Instant::now(),
            traffic: Traffic::default(),
        };
        let (is_status_behind, waiting) = Default::default();
        (Self { ahead, common, is_status_behind, waiting }, arrivals)
    }

    /// Gives the queue for as long as anybody else has it, so that the writer does not keep itself alive.
    pub(super) fn downgrade(&self) -> impl Fn() -> Option<Self> + Send + Sync + use<> {
        let (ahead, common) = (self.ahead.downgrade(), self.common.downgrade());
        let shared = (self.is_status_behind.clone(), self.waiting.clone());
        move || {
            let (is_status_behind, waiting) = shared.clone();
            let (ahead, common) = ahead.upgrade().zip(common.upgrade())?;
            Some(Self { ahead, common, is_status_behind, waiting })
        }
    }

    /// Runs `change` and returns once it is on disk.
    pub(crate) async fn call<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.call_with(Urgency::AtOnce, change).await
    }

    pub(crate) async fn call_favoured<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.call_with(Urgency::Favoured, change).await
    }

    pub(crate) async fn call_first<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.call_with(Urgency::First, change).await
    }

    pub(crate) async fn call_with<T: Send + 'static>(
        &self,
        urgency: Urgency,
        change: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let is_for_a_user = Priority::current() == Priority::User;
        let is_favoured = is_for_a_user || urgency == Urgency::Favoured;
        let _as_a_user = is_for_a_user.then(|| self.waiting.users.subscribe());
        let _as_favoured = is_favoured.then(|| self.waiting.favoured.subscribe());
        let jobs =
            if is_favoured || urgency == Urgency::First { &self.ahead } else { &self.common };
        let (reply, outcome) = oneshot::channel();
        let call = Call {
            change: Some(change),
            goes_first: urgency == Urgency::First,
            outcome: None,
            reply,
        };
        jobs.send((urgency, Box::new(call))).await.map_err(|_| stopped())?;
        outcome.await.map_err(|_| stopped())?
    }

    /// A position up to which the status, from now on, accounts for every commit of the room.
    pub(crate) fn published_until(&self, store: &Store) -> StreamPosition {
        let durable = store.position();
        if self.is_status_behind() { StreamPosition::default() } else { durable }
    }

    pub(crate) fn is_status_behind(&self) -> bool {
        self.is_status_behind.load(Ordering::SeqCst)
    }
}

/// The jobs for one turn.
#[derive(Default)]
pub(super) struct Group {
    /// All of these run.
    pub(super) ahead: Vec<Box<dyn Job>>,
    /// Those that do not fit in their share of the turn are left for the next.
    pub(super) common: VecDeque<Box<dyn Job>>,
}

/// The jobs on their way to the writer.
pub(super) struct Arrivals {
    ahead: mpsc::Receiver<Queued>,
    common: mpsc::Receiver<Queued>,
    last_turn: Instant,
    traffic: Traffic,
}

/// When the latest small transactions came, and from whom.
#[derive(Default)]
struct Traffic(VecDeque<(Instant, OwnedServerName)>);

impl Traffic {
    /// Enough to tell a busy room from a few servers that happened to send at once.
    const REMEMBERED: u32 = 8;

    fn record(&mut self, now: Instant, urgency: Urgency) {
        if let Urgency::Batched(origin) = urgency {
            self.0.truncate(Self::REMEMBERED as usize - 1);
            self.0.push_front((now, origin));
        }
    }

    /// Whether another transaction is likely to come within a [`BATCH_INTERVAL`]. A server sends
    /// nothing more until it is answered, so that takes at least two servers.
    fn is_busy(&self, now: Instant) -> bool {
        self.0.get(Self::REMEMBERED as usize - 1).is_some_and(|(oldest, origin)| {
            now - *oldest < Self::REMEMBERED * BATCH_INTERVAL
                && self.0.iter().any(|(_, other)| other != origin)
        })
    }
}

impl Arrivals {
    pub(super) fn have_ended(&self) -> bool {
        self.common.is_closed()
    }

    /// Waits for a job, or until `due`. In a busy room it then waits for more to share the commit,
    /// for as long as all that have come can wait.
    pub(super) async fn next_group(&mut self, due: Option<Instant>) -> Group {
        let (mut ahead, mut common) = (Vec::new(), Vec::new());
        let first = self.receive(&mut ahead, &mut common);
        match due {
            Some(due) => time::timeout_at(due.into(), first).await.unwrap_or_default(),
            None => first.await,
        };
        let (is_busy, mut seen) = (self.traffic.is_busy(Instant::now()), 0);
        let can_wait = |(urgency, _): &Queued| matches!(urgency, Urgency::Batched(_));
        while is_busy
            && ahead.is_empty()
            && (seen + 1..QUEUE_LIMIT).contains(&common.len())
            && common[seen..].iter().all(can_wait)
            && let Some(wait) = wait_for_more(self.last_turn.elapsed())
        {
            seen = common.len();
            time::timeout(wait, self.receive(&mut ahead, &mut common)).await.ok();
        }
        self.last_turn = Instant::now();
        let (urgencies, common): (Vec<_>, _) = common.into_iter().unzip();
        urgencies.into_iter().for_each(|urgency| self.traffic.record(self.last_turn, urgency));
        self.with_those_waiting(Group { ahead: ahead.into_iter().map(|it| it.1).collect(), common })
    }

    async fn receive(&mut self, ahead: &mut Vec<Queued>, common: &mut Vec<Queued>) {
        let places = QUEUE_LIMIT - common.len();
        tokio::select! {
            biased;
            _ = self.ahead.recv_many(ahead, QUEUE_LIMIT) => {}
            _ = self.common.recv_many(common, places) => {}
        }
    }

    pub(super) fn with_those_waiting(&mut self, mut group: Group) -> Group {
        let waiting = |jobs: &mut mpsc::Receiver<Queued>, taken| {
            Vec::from_iter((taken..QUEUE_LIMIT).map_while(|_| Some(jobs.try_recv().ok()?.1)))
        };
        group.ahead.extend(waiting(&mut self.ahead, group.ahead.len()));
        group.common.extend(waiting(&mut self.common, group.common.len()));
        group
    }
}

/// How long a batch of that `age` waits for its next transaction.
fn wait_for_more(age: Duration) -> Option<Duration> {
    Some(LONGEST_BATCH.checked_sub(age)?.min(LULL.max(BATCH_INTERVAL.saturating_sub(age))))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_busy(origins: &str, every: Duration) -> bool {
        let (mut traffic, mut now) = (Traffic::default(), Instant::now());
        for origin in origins.chars() {
            now += every;
            traffic.record(now, Urgency::Batched(origin.to_string().try_into().unwrap()));
        }
        traffic.is_busy(now)
    }

    #[test]
    fn a_transaction_waits_for_others_only_while_several_servers_keep_sending() {
        assert!(is_busy("abababab", BATCH_INTERVAL / 2));
        assert!(!is_busy("abc", Duration::ZERO));
        assert!(!is_busy("aaaaaaaa", Duration::ZERO));
        assert!(!is_busy("abababab", 2 * BATCH_INTERVAL));
    }

    #[test]
    fn a_batch_is_open_for_its_interval_then_until_a_lull_and_never_for_long() {
        let wait = |age| wait_for_more(Duration::from_millis(age)).map(|wait| wait.as_millis());
        assert_eq!([0, 20, 50, 95, 101].map(wait), [Some(30), Some(15), Some(15), Some(5), None]);
    }
}
