//! The checks on received events that need no room, for one event or for hundreds of thousands.

use std::{num::NonZeroUsize, panic, sync::Arc, thread, time::Duration};

use futures_util::{StreamExt, future, stream};
use ruma::{OwnedEventId, RoomId};
use serde_json::value::RawValue;
use tokio::{
    sync::Semaphore,
    task::{self, JoinHandle},
    time::{self, Instant},
};
use wade_graph::{MAX_PDU_BYTES, Malformed, RoomVersion, Unverified, Verified};
use wade_rooms::Room;

use crate::{KeyNeed, KeyRing, Unproven, Urgency, Witnesses, threads::Background};

/// Room for an event of the largest size together with an `unsigned` that quotes two more.
const MAX_RECEIVED_BYTES: usize = 4 * MAX_PDU_BYTES;

/// About 10 ms of work. A transaction is smaller, and so never queues behind a resync.
const SLICE: usize = 128;

/// A few messages take little more time to check than to hand to another thread and back.
const MAX_INLINE_BYTES: usize = 8192;

/// More threads than this would only wait for the room's writer.
const MAX_THREADS: usize = 8;

/// Whom to ask for the keys that their owners do not serve, and how long to wait.
#[derive(Clone)]
pub struct KeySearch {
    among: Among,
    until: Instant,
    /// At which to ask again those who were busy. Without it each is asked once.
    insistence: Option<Urgency>,
}

#[derive(Clone)]
enum Among {
    /// Its witnesses are worked out only if a key turns out to be missing.
    Room(Room),
    These(Arc<Witnesses>),
}

impl KeySearch {
    pub fn new(room: &Room, timeout: Duration) -> Self {
        Self { among: Among::Room(room.clone()), until: Instant::now() + timeout, insistence: None }
    }

    /// For a room that we are not in, and which so has no witnesses of its own.
    pub fn among(witnesses: Witnesses, timeout: Duration) -> Self {
        Self {
            among: Among::These(witnesses.into()),
            until: Instant::now() + timeout,
            insistence: None,
        }
    }

    /// For keys without which a join or a resync fails.
    pub fn insisting(self, pace: Urgency) -> Self {
        Self { insistence: Some(pace), ..self }
    }

    fn room(&self) -> &RoomId {
        match &self.among {
            Among::Room(room) => room.id(),
            Among::These(witnesses) => &witnesses.room,
        }
    }

    async fn witnesses(self) -> Arc<Witnesses> {
        match self.among {
            // Failing to read them costs only the keys of the dead, and only this time.
            Among::Room(room) => {
                Witnesses::of(&room).await.unwrap_or_else(|_| Witnesses::none(room.id())).into()
            }
            Among::These(witnesses) => witnesses,
        }
    }
}

/// Who is waiting for many events to be checked.
#[derive(Clone, Copy)]
pub enum Awaited {
    ByAUser,
    ByAResync,
}

/// Clones share one allowance of threads.
#[derive(Clone)]
pub struct Verifier {
    keys: KeyRing,
    background: Background,
    bulk_threads: Arc<Semaphore>,
    /// Thousands of servers may push at once, and a thread for each would starve the room's writer.
    live_threads: Arc<Semaphore>,
}

impl Verifier {
    pub fn new(keys: KeyRing) -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get).min(MAX_THREADS);
        let [bulk_threads, live_threads] = [cores, 2 * cores].map(|it| Semaphore::new(it).into());
        Self { keys, background: Background::new(cores), bulk_threads, live_threads }
    }

    /// The events of a peer's answer that verify and that `room` does not hold yet.
    pub async fn sift(
        &self,
        room: &Room,
        answer: Vec<Box<RawValue>>,
        search: &KeySearch,
    ) -> wade_rooms::Result<Vec<Verified>> {
        let (view, id) = (room.view(), room.id().to_owned());
        let unless_held = move |json: Box<RawValue>| {
            let event = usable(parse(view.version(), &id, &json))?;
            view.has_intact(event.id()).map(|is_held| (!is_held).then_some(event)).transpose()
        };
        let new = self.map(answer, unless_held).await.into_iter().flatten();
        let verified = self.verify(new.collect::<Result<_, _>>()?, search).await;
        Ok(verified.into_iter().filter_map(usable).collect())
    }

    /// Parses and verifies a transaction's worth of events in one go, if their keys are at hand.
    pub async fn parse_and_verify(
        &self,
        pdus: Vec<Box<RawValue>>,
        parse: impl Fn(Box<RawValue>) -> Option<Unverified> + Send + Sync + 'static,
        search: &KeySearch,
    ) -> Vec<(OwnedEventId, Result<Verified, Unproven>)> {
        let keys = self.keys.clone();
        let bytes = pdus.iter().map(|pdu| pdu.get().len()).sum();
        let check = move || {
            let events = Vec::from_iter(pdus.into_iter().filter_map(parse));
            let ids = Vec::from_iter(events.iter().map(|event| event.id().to_owned()));
            (ids, keys.check_all(events))
        };
        let (ids, outcomes) = self.check(bytes, check).await;
        ids.into_iter().zip(self.look_for_keys(outcomes, search).await).collect()
    }

    /// Checks signatures, looking for the keys that are missing. The outcomes are in order.
    pub async fn verify(
        &self,
        events: Vec<Unverified>,
        search: &KeySearch,
    ) -> Vec<Result<Verified, Unproven>> {
        let keys = self.keys.clone();
        let outcomes = self.map_slices(events, move |slice| keys.check_all(slice)).await;
        self.look_for_keys(outcomes, search).await
    }

    /// Checks the signatures of the events that `read` gives, on the same thread and while they are
    /// in its cache. What else it gives comes back beside the events that verify.
    pub async fn verify_in_bulk<T: Send + 'static, E: Send + 'static>(
        &self,
        read: impl FnOnce() -> Result<(Vec<Unverified>, T), E> + Send + 'static,
        search: &KeySearch,
        awaited: Awaited,
    ) -> Result<(Vec<Verified>, T), E> {
        let keys = self.keys.clone();
        let check = move || read().map(|(events, rest)| (keys.check_all(events), rest));
        let (outcomes, rest) = match awaited {
            Awaited::ByAUser => on_one_of(&self.bulk_threads, check).await?,
            Awaited::ByAResync => self.run_in_background(check).await?,
        };
        let outcomes = self.look_for_keys(outcomes, search).await;
        Ok((outcomes.into_iter().filter_map(usable).collect(), rest))
    }

    async fn look_for_keys(
        &self,
        mut outcomes: Vec<Result<Verified, Unproven>>,
        search: &KeySearch,
    ) -> Vec<Result<Verified, Unproven>> {
        // A second look is for the keys that the first one put in doubt.
        for is_sought in [|_: &KeyNeed| true, KeyNeed::is_for_a_better_key] {
            let needs = outcomes.iter().flat_map(|outcome| match outcome {
                Err(Unproven::KeyUnavailable { needs, .. }) => &needs[..],
                _ => &[],
            });
            let needs: Vec<_> = needs.filter(|need| is_sought(need)).cloned().collect();
            if needs.is_empty() {
                break;
            }
            self.find_keys(needs, search).await;
            let keys = self.keys.clone();
            let check = move |outcome| match outcome {
                Err(Unproven::KeyUnavailable { event, .. }) => keys.check(*event),
                decided => decided,
            };
            outcomes = self.map(outcomes, check).await;
        }
        outcomes
    }

    /// The search outlives our timeout, so that a slow owner's keys are there the next time.
    pub async fn find_keys(&self, mut needs: Vec<KeyNeed>, search: &KeySearch) {
        needs.retain(|need| !self.keys.meets(need, search.room()));
        if !needs.is_empty() && Instant::now() < search.until {
            let (keys, witnesses) = (self.keys.clone(), search.clone().witnesses());
            let KeySearch { until, insistence, .. } = *search;
            let fetch = tokio::spawn(async move {
                match insistence {
                    Some(pace) => keys.insist(needs, &*witnesses.await, pace, until).await,
                    None => keys.fetch(needs, &*witnesses.await).await,
                }
            });
            time::timeout_at(search.until, fetch).await.ok();
        }
    }

    /// Applies `work` to each item, away from the async threads, and keeps their order.
    pub async fn map<T: Send + 'static, U: Send + 'static>(
        &self,
        items: Vec<T>,
        work: impl Fn(T) -> U + Send + Sync + 'static,
    ) -> Vec<U> {
        self.map_slices(items, move |slice| slice.into_iter().map(&work).collect()).await
    }

    async fn map_slices<T: Send + 'static, U: Send + 'static>(
        &self,
        items: Vec<T>,
        work: impl Fn(Vec<T>) -> Vec<U> + Send + Sync + 'static,
    ) -> Vec<U> {
        if items.len() <= SLICE {
            return self.run(move || work(items)).await;
        }
        let work = Arc::new(work);
        let slices = stream::iter(items).chunks(SLICE).map(|slice| {
            let work = work.clone();
            on_one_of(&self.bulk_threads, move || work(slice))
        });
        future::join_all(slices.collect::<Vec<_>>().await).await.into_iter().flatten().collect()
    }

    /// Does a piece of a resync's work, which no live event then queues behind.
    pub async fn run_in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.background.run(work).await
    }

    /// [`Self::run`] for the checks on so many `bytes` of events, which must read nothing.
    pub async fn check<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes < MAX_INLINE_BYTES { work() } else { self.run(work).await }
    }

    /// Does about a transaction's worth of work away from the async threads.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        on_one_of(&self.live_threads, work).await
    }
}

pub(crate) async fn on_one_of<T: Send + 'static>(
    threads: &Arc<Semaphore>,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let permit = threads.clone().acquire_owned().await;
    joined(task::spawn_blocking(move || {
        let _permit = permit;
        work()
    }))
    .await
}

/// Checks the format of an event that ought to be of `room`.
pub fn parse(
    version: RoomVersion,
    room: &RoomId,
    json: &RawValue,
) -> Result<Unverified, Malformed> {
    if json.get().len() > MAX_RECEIVED_BYTES {
        return Err(Malformed::TooLarge);
    }
    let event = Unverified::parse(version, json)?;
    if event.room_id() != room {
        return Err(Malformed::Invalid(format!("it does not belong to {room}")));
    }
    Ok(event)
}

/// One bad event does not spoil the answer that it came in.
pub fn usable<T>(outcome: Result<T, impl std::fmt::Display>) -> Option<T> {
    outcome.inspect_err(|flaw| tracing::debug!("an event was left out: {flaw}")).ok()
}

/// The result of a task that nobody aborts.
pub async fn joined<T>(task: JoinHandle<T>) -> T {
    match task.await.map_err(task::JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(cause)) => panic::resume_unwind(cause),
        // The runtime is shutting down.
        Err(Err(_)) => future::pending().await,
    }
}
