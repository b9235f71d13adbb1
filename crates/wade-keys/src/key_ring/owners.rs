//! Our requests to servers for their own keys: one at a time for each, not again too soon, and
//! within one budget.

use std::{pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{OwnedServerName, ServerName};
use tokio::{
    sync::watch,
    time::{self, Instant},
};
use wade_limits::{Address, Leases, strangers::KEY_REQUESTS};
use wade_tasks::{Backoff, spawn};

const MAX_REMEMBERED: usize = 16_384;

/// How long an owner has before anybody else is asked: three round trips of 80 ms for a cold HTTPS
/// request, and a little over.
pub(super) const GRACE: Duration = Duration::from_millis(300);
const LONGEST_GRACE: Duration = Duration::from_secs(2);

/// An owner that says nothing for this long counts as unreachable.
pub(super) const SILENCE: Duration = Duration::from_secs(5);
/// For this long after a request has failed, its owner counts as unreachable without a new one.
const FAILURE_COUNTS_FOR: Duration = Duration::from_secs(2);

const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(5));
/// After this long without a request, the back-off starts short again.
const FORGET_AFTER: Duration = Duration::from_hours(1);

/// An owner that takes longer is more likely dead than busy.
const AWAITED_FOR: Duration = Duration::from_millis(1500);

/// On whose account a key is fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Asker {
    /// One of our rooms, for an event that a member gave us or that we asked for.
    Rooms,
    /// Servers that send events to a room which they are not in. Names are free, so they are one.
    Outsiders,
    /// Whoever sends us a request from this address, under a key that we do not have.
    Caller(Address),
    /// Whoever uses us as a notary.
    NotaryClients,
}

/// What to do if the owner has been asked only lately.
#[derive(Clone, Copy)]
pub(super) enum IfAskedLately {
    /// Leave it in peace, for a time that doubles with each request.
    BackOff,
    /// Ask again within a second, since somebody is waiting.
    AskSoon,
}

/// How a request ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reach {
    Answered,
    /// The owner was busy, or we gave up to make room for other requests.
    Unknown,
    Failed,
}

/// The latest request to each owner.
pub(super) struct Owners {
    requests: Mutex<Cache<OwnedServerName, KeyRequest>>,
    in_flight: Leases<Asker>,
    /// Each request holds a clone for as long as it is awaited.
    awaited: Arc<()>,
    /// How long owners have lately taken to answer.
    usual_wait: Arc<Mutex<Duration>>,
}

/// A request to an owner, which any number of callers may wait for.
#[derive(Clone)]
pub(super) struct KeyRequest {
    /// When it was sent, or is about to be.
    pub(super) sent: Instant,
    ended: watch::Receiver<Option<(Instant, Reach)>>,
    /// Being asked again means that the last answer did not help, whether or not it came.
    repeats: u32,
    /// When the request before this one failed, if it did.
    previous_failure: Option<Instant>,
    /// Whether that one [showed the owner to be late](Owners::is_late).
    was_late: bool,
}

impl KeyRequest {
    pub(super) async fn ended(mut self) {
        self.ended.wait_for(Option::is_some).await.ok();
    }

    /// Waits for its end, or until it has been under way for `time`. Says whether it has ended.
    pub(super) async fn ends_within(&self, time: Duration) -> bool {
        time::timeout_at(self.sent + time, self.clone().ended()).await.is_ok()
    }

    /// Waits for its end, unless the one before it has failed.
    pub(super) async fn ended_if_hopeful(self) {
        if self.previous_failure.is_none() {
            self.ended().await;
        }
    }

    /// Waits until it is clear whether the owner can be reached.
    pub(super) async fn settled(&self) {
        if !self.shows_owner_unreachable() {
            self.ends_within(self.longest_silence()).await;
        }
    }

    fn shows_owner_unreachable(&self) -> bool {
        let is_recent = |at: Instant| at.elapsed() < FAILURE_COUNTS_FOR;
        match *self.ended.borrow() {
            Some((at, reach)) => reach == Reach::Failed && is_recent(at),
            None => {
                self.previous_failure.is_some_and(is_recent)
                    || self.sent.elapsed() >= self.longest_silence()
            }
        }
    }

    fn shows_owner_late(&self) -> bool {
        match *self.ended.borrow() {
            Some((_, Reach::Answered)) => false,
            Some((at, Reach::Failed)) => at >= self.sent + SILENCE,
            Some((_, Reach::Unknown)) => true,
            None => self.was_late,
        }
    }

    fn longest_silence(&self) -> Duration {
        if self.previous_failure.is_some() { 2 * GRACE } else { SILENCE }
    }
}

impl Owners {
    pub(super) fn new() -> Self {
        Self {
            requests: Cache::new(MAX_REMEMBERED).into(),
            in_flight: Leases::new(KEY_REQUESTS),
            awaited: Arc::default(),
            usual_wait: Arc::default(),
        }
    }

    pub(super) fn awaited(&self) -> usize {
        Arc::strong_count(&self.awaited) - 1
    }

    /// How long an owner may take, if they have lately been taking longer than their grace.
    pub(super) fn lateness(&self) -> Option<Duration> {
        let usual = *self.usual_wait.lock();
        (usual > GRACE).then(|| LONGEST_GRACE.min(3 * usual))
    }

    pub(super) fn open_request(&self, owner: &ServerName) -> Option<KeyRequest> {
        self.requests.lock().peek(owner).filter(|last| last.ended.borrow().is_none()).cloned()
    }

    /// Whether we have just tried to reach `owner`, and failed.
    pub(super) fn is_unreachable(&self, owner: &ServerName) -> bool {
        self.requests.lock().peek(owner).is_some_and(KeyRequest::shows_owner_unreachable)
    }

    /// Whether the last of our requests to `owner` that has ended has failed.
    pub(super) fn has_failed(&self, owner: &ServerName) -> bool {
        self.requests.lock().peek(owner).is_some_and(|last| match *last.ended.borrow() {
            Some((_, reach)) => reach == Reach::Failed,
            None => last.previous_failure.is_some(),
        })
    }

    /// Whether the last of our requests to `owner` that has ended shows only that it is slow or busy, or that we are.
    pub(super) fn is_late(&self, owner: &ServerName) -> bool {
        self.requests.lock().peek(owner).is_some_and(KeyRequest::shows_owner_late)
    }

    /// Runs `request` in the background, unless another is under way or the owner is to be left in
    /// peace. Returns whichever is under way.
    pub(super) fn ask(
        &self,
        owner: &ServerName,
        asker: Asker,
        if_asked_lately: IfAskedLately,
        request: impl Future<Output = Reach> + Send + 'static,
    ) -> Option<KeyRequest> {
        let mut requests = self.requests.lock();
        let (mut sent, mut repeats, mut previous_failure) = (Instant::now(), 0, None);
        let mut was_late = false;
        if let Some(last) = requests.get(owner) {
            let Some((ended, reach)) = *last.ended.borrow() else { return Some(last.clone()) };
            let backoff = BACKOFF.nth(last.repeats);
            match if_asked_lately {
                IfAskedLately::BackOff if ended.elapsed() < backoff => return None,
                _ => sent = sent.max(ended + BACKOFF.first),
            }
            repeats = if ended.elapsed() < FORGET_AFTER { last.repeats + 1 } else { 0 };
            previous_failure = (reach == Reach::Failed).then_some(ended);
            was_late = last.shows_owner_late();
        }

        let (end, ended) = watch::channel(None);
        let (in_flight, awaited, usual_wait) =
            (self.in_flight.clone(), self.awaited.clone(), self.usual_wait.clone());
        spawn(async move {
            let request = async move {
                if sent > Instant::now() {
                    time::sleep_until(sent).await;
                }
                let mut request = pin!(request);
                let early = time::timeout(AWAITED_FOR, &mut request).await;
                drop(awaited);
                if let Ok(reach) = early { reach } else { request.await }
            };
            let reach = in_flight.run(asker, 1, request).await.unwrap_or(Reach::Unknown);
            // Strangers choose whom we ask for them, and must not make us think that all are slow.
            if (reach, asker) == (Reach::Answered, Asker::Rooms) {
                let mut usual = usual_wait.lock();
                *usual = (7 * *usual + sent.elapsed().min(LONGEST_GRACE)) / 8;
            }
            end.send_replace(Some((Instant::now(), reach)));
        });
        let request = KeyRequest { sent, ended, repeats, previous_failure, was_late };
        requests.insert(owner.to_owned(), request.clone());
        Some(request)
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_request_does_not_change_what_the_last_has_shown_of_its_owner() {
    for (reach, is_late) in
        [(Reach::Answered, false), (Reach::Failed, false), (Reach::Unknown, true)]
    {
        let (owners, owner) = (Owners::new(), ruma::server_name!("peer.example"));
        let ask = || owners.ask(owner, Asker::Rooms, IfAskedLately::AskSoon, async move { reach });
        ask().unwrap().ended().await;

        ask();

        assert_eq!(owners.is_late(owner), is_late);
    }
}
