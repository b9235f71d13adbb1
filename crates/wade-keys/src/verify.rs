//! The checks on received events that come before authorization, for one event or for hundreds of
//! thousands (Server-Server API, "Checks performed on receipt of a PDU", 1 to 3).
//!
//! [`parse`] checks the size, the format and the content hash, and gives an [`Unverified`].
//! [`Verifier::check`] checks the ACL and the signatures, and gives a [`Verified`]. Everything else
//! here finds the keys for it, and chooses the thread that it runs on.

mod fit;
mod own_memberships;
mod second_hand;

use std::{
    cell::{Cell, RefCell},
    num::NonZeroUsize,
    sync::Arc,
    thread,
    time::Duration,
};

use futures_util::{StreamExt, future, stream};
use ruma::{OwnedEventId, OwnedServerName, RoomId, ServerName};
use serde_json::value::RawValue;
use tokio::{
    sync::Semaphore,
    time::{self, Instant},
};
use wade_graph::{Malformed, Pdu, RoomVersion, SignatureError, Unverified, Verified};
use wade_limits::sizes;
use wade_rooms::Room;
use wade_tasks::spawn;

use self::fit::FittingKeys;
use crate::{
    KeyNeed, KeyRing, Route, WayIn, Witnesses,
    key_ring::{Asker, KeyUse, Provenance},
    threads::{Background, on_one_of},
};

/// About 10 ms of work. A transaction is smaller, and so never queues behind a resync.
const SLICE: usize = 128;

/// A few messages take little more time to check than to hand to another thread and back.
const MAX_INLINE_BYTES: usize = 8192;

/// More threads than this would only wait for the room's writer.
const MAX_THREADS: usize = 8;

/// Live events that fall behind cost more, so the resync gains nothing by competing with them. A server that they
/// keep busy for longer must still reach full state (journal/users-go-first.md).
const RESYNC_YIELDS_FOR: Duration = Duration::from_mins(1);

/// Why a well-formed event was not let in.
#[derive(Debug, thiserror::Error)]
pub enum Refused {
    #[error("the server that sent it is banned from the room")]
    Banned,
    #[error("it belongs to another room")]
    WrongRoom,
    /// Synapse could not store this copy.
    #[error(transparent)]
    Unstorable(Malformed),
    /// This copy is no good. Another copy of the same event may be.
    #[error("the signature of {0} is missing or wrong")]
    BadSignature(OwnedServerName),
    /// This is no verdict: the event may pass once the `needs` are met.
    #[error("a key that signed {} is unavailable", event.id())]
    KeyUnavailable { event: Box<Unverified>, needs: Vec<KeyNeed> },
}

impl WayIn {
    fn logged(&self, event: &Unverified, why: Refused) -> Refused {
        if !matches!(why, Refused::KeyUnavailable { .. }) {
            tracing::debug!(origin = %self.origin, "{:?} refuses {}: {why}", self.route, event.id());
        }
        why
    }
}

/// What became of one event.
pub type Outcome = Result<Verified, Refused>;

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
    fitting: FittingKeys,
    background: Background,
    bulk_threads: Arc<Semaphore>,
    /// Thousands of servers may push at once, and a thread for each would starve the room's writer.
    live_threads: Arc<Semaphore>,
}

impl Verifier {
    pub fn new(keys: KeyRing) -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get).min(MAX_THREADS);
        let [bulk_threads, live_threads] = [cores, 2 * cores].map(|it| Semaphore::new(it).into());
        Self {
            keys,
            fitting: FittingKeys::new(),
            background: Background::new(cores, RESYNC_YIELDS_FOR),
            bulk_threads,
            live_threads,
        }
    }

    pub fn keys(&self) -> &KeyRing {
        &self.keys
    }

    /// The one way in. It uses the keys at hand and never waits. The outcomes are in order.
    pub fn check(&self, way: &WayIn, mut events: Vec<Unverified>) -> Vec<Outcome> {
        let flaws = Vec::from_iter(events.iter_mut().map(|event| {
            let flaw = match way.route {
                // What the room had before our join is not ours to keep out of it.
                route if route.brings_state_at_join() || route == Route::Backfill => None,
                // Other events wait for these.
                Route::MissingEvents | Route::State | Route::BetterCopy => {
                    event.make_storable_or_redact().err()
                }
                _ => event.irregularity().cloned().or_else(|| event.make_storable().err()),
            };
            flaw.map(|flaw| way.logged(event, Refused::Unstorable(flaw)))
        }));
        let outcomes = self.check_signatures(way, events).into_iter().zip(flaws);
        outcomes.map(|(outcome, flaw)| flaw.map_or(outcome, Err)).collect()
    }

    #[expect(clippy::disallowed_methods, reason = "this is the one way in")]
    fn check_signatures(&self, way: &WayIn, events: Vec<Unverified>) -> Vec<Outcome> {
        if way.is_banned() {
            return events.iter().map(|event| Err(way.logged(event, Refused::Banned))).collect();
        }
        let (key_use, asker) = (self.key_use(way), way.asker());
        let key = |event: &Unverified, server: &ServerName, id: &str| {
            let at = event.origin_server_ts();
            self.keys.event_key(&way.room_id, server, id, at, key_use, asker).filter(
                |&(key, by)| {
                    by > Provenance::Witnesses
                        || self.may_try(way, event, server)
                            && self.fitting.allow(way, event, server, key)
                },
            )
        };
        let proves = |event: &Unverified, server: &ServerName, id: &str, provenance| {
            provenance > Provenance::Witnesses || self.is_proof(way, event, server, id)
        };

        let usual = Unverified::verify_usual(events, |event, server, id| {
            let (key, provenance) = key(event, server, id)?;
            proves(event, server, id, provenance).then_some(key)
        });
        let verify_fully = |event: Box<Unverified>| {
            // They are noted as they are used, since a better key may arrive meanwhile.
            let (second_hand, claim) = (RefCell::new(Vec::new()), Unverified::clone(&event));
            let is_proof = Cell::new(true);
            let outcome = event.verify(|server, id| {
                let (key, provenance) = key(&claim, server, id)?;
                is_proof.set(is_proof.get() && proves(&claim, server, id, provenance));
                if provenance == Provenance::Witnesses {
                    second_hand.borrow_mut().push((server.to_owned(), *key.as_bytes()));
                }
                Some(key)
            });
            let second_hand = second_hand.into_inner();
            match outcome {
                Ok(event) if is_proof.get() => Ok(event),
                Ok(_) => Ok(claim.take_without_proof()),
                // Its server may have had another key under that ID, so that is no verdict here.
                Err((event, SignatureError::Bad(_))) if way.takes_unproven(&event) => {
                    tracing::debug!(
                        "{:?} has no proof of {}: a signature is wrong",
                        way.route,
                        event.id()
                    );
                    Err(refusal_for_now(event, second_hand))
                }
                Err((event, error)) => Err(way.logged(&claim, refusal(event, error, second_hand))),
            }
        };
        let outcomes = usual.into_iter().map(|outcome| outcome.or_else(verify_fully));
        let in_this_room = |outcome: Outcome| match &outcome {
            Ok(event) if event.room_id() != way.room_id => Err(Refused::WrongRoom),
            Err(Refused::KeyUnavailable { event, .. }) if event.room_id() != way.room_id => {
                Err(Refused::WrongRoom)
            }
            _ => outcome,
        };
        outcomes.map(in_this_room).collect()
    }

    /// Checks `events`, looking for the keys that are missing. The outcomes are in order.
    pub async fn verify(&self, way: &WayIn, events: Vec<Unverified>) -> Vec<Outcome> {
        let (verifier, copy) = (self.clone(), way.clone());
        let outcomes = self.map_slices(events, move |slice| verifier.check(&copy, slice)).await;
        self.retry_with_more_keys(way, outcomes).await
    }

    /// [`Self::verify`] for a single event.
    pub async fn verify_one(&self, way: &WayIn, event: Unverified) -> Outcome {
        self.verify(way, vec![event]).await.swap_remove(0)
    }

    /// The events of a peer's answer that verify and that `room` does not hold yet.
    pub async fn sift(
        &self,
        way: &WayIn,
        room: &Room,
        answer: Vec<Box<RawValue>>,
    ) -> wade_rooms::Result<Vec<Verified>> {
        let (view, id) = (room.view(), room.id().to_owned());
        let unless_held = move |json: Box<RawValue>| {
            let event = usable(parse(view.version(), &id, &json))?;
            view.has_intact(event.id()).map(|is_held| (!is_held).then_some(event)).transpose()
        };
        let new = self.map(answer, unless_held).await.into_iter().flatten();
        let verified = self.verify(way, new.collect::<Result<_, _>>()?).await;
        Ok(verified.into_iter().filter_map(usable).collect())
    }

    /// Parses and verifies a transaction's worth of events. Malformed ones are left out, since they
    /// have no ID to report.
    pub async fn parse_and_verify(
        &self,
        way: &WayIn,
        version: RoomVersion,
        pdus: Vec<Box<RawValue>>,
    ) -> Vec<(OwnedEventId, Outcome)> {
        let (verifier, copy) = (self.clone(), way.clone());
        let bytes = pdus.iter().map(|pdu| pdu.get().len()).sum();
        let check = move || {
            let events = pdus.iter().filter_map(|pdu| usable(parse(version, &copy.room_id, pdu)));
            let events = Vec::from_iter(events);
            let ids = Vec::from_iter(events.iter().map(|event| event.id().to_owned()));
            (ids, verifier.check(&copy, events))
        };
        let (ids, outcomes) = self.run_unless_small(bytes, check).await;
        ids.into_iter().zip(self.retry_with_more_keys(way, outcomes).await).collect()
    }

    /// Checks the events that `read` gives, on the same thread and while they are in its cache.
    /// What else it gives comes back beside the events that verify.
    pub async fn verify_in_bulk<T: Send + 'static, E: Send + 'static>(
        &self,
        way: &WayIn,
        read: impl FnOnce() -> Result<(Vec<Unverified>, T), E> + Send + 'static,
        awaited: Awaited,
    ) -> Result<(Vec<Verified>, T), E> {
        let (verifier, copy) = (self.clone(), way.clone());
        let check = move || read().map(|(events, rest)| (verifier.check(&copy, events), rest));
        let (outcomes, rest) = match awaited {
            Awaited::ByAUser => on_one_of(&self.bulk_threads, check).await?,
            Awaited::ByAResync => self.run_in_background(check).await?,
        };
        let outcomes = self.retry_with_more_keys(way, outcomes).await;
        Ok((outcomes.into_iter().filter_map(usable).collect(), rest))
    }

    async fn retry_with_more_keys(&self, way: &WayIn, mut outcomes: Vec<Outcome>) -> Vec<Outcome> {
        // The second round is for the second-hand keys that the first one put in doubt.
        for is_sought in [|_: &KeyNeed| true, KeyNeed::is_for_a_better_key] {
            let needs = outcomes.iter().flat_map(|outcome| match outcome {
                Err(Refused::KeyUnavailable { needs, .. }) => &needs[..],
                _ => &[],
            });
            let needs = Vec::from_iter(needs.filter(|need| is_sought(need)).cloned());
            if needs.is_empty() {
                break;
            }
            Box::pin(self.find_keys(way, needs)).await;
            Box::pin(self.find_fitting_keys(way, &outcomes)).await;
            let (verifier, way) = (self.clone(), way.clone());
            let check = move |outcome| match outcome {
                Err(Refused::KeyUnavailable { event, .. }) => {
                    verifier.check(&way, vec![*event]).swap_remove(0)
                }
                decided => decided,
            };
            outcomes = self.map(outcomes, check).await;
        }
        #[expect(clippy::disallowed_methods, reason = "a join may bring unproven events")]
        let last_resort = |outcome| match outcome {
            Err(Refused::KeyUnavailable { event, .. }) if way.takes_unproven(&event) => {
                Ok(event.take_without_proof())
            }
            decided => decided,
        };
        outcomes.into_iter().map(last_resort).collect()
    }

    /// Whether a key at hand meets `need` for an event that comes by `way`.
    pub fn has_key(&self, way: &WayIn, need: &KeyNeed) -> bool {
        self.keys.meets(need, &way.room_id, self.key_use(way))
    }

    /// Waits for keys until the deadline of `way`. The search goes on after that, so that a slow
    /// owner's keys are there the next time.
    pub async fn find_keys(&self, way: &WayIn, mut needs: Vec<KeyNeed>) {
        needs.retain(|need| !self.has_key(way, need));
        if needs.is_empty() || way.deadline <= Instant::now() || way.is_banned() {
            return;
        }
        let search = |needs: Vec<KeyNeed>| {
            let (keys, copy, key_use) = (self.keys.clone(), way.clone(), self.key_use(way));
            (!needs.is_empty()).then(|| {
                spawn(async move {
                    let witnesses = copy.witnesses().await;
                    keys.search(needs, &witnesses, key_use, copy.asker()).await;
                })
            })
        };
        let is_hopeless =
            |need: &mut KeyNeed| way.waits_once_for_a_server() && self.keys.has_just_failed(need);
        search(needs.extract_if(.., is_hopeless).collect());
        if let Some(search) = search(needs) {
            time::timeout_at(way.deadline, search).await.ok();
        }
    }

    /// An event that we signed ourselves, and that is for no room to take. So it does not matter
    /// whether the authoriser of a restricted join, who signed it too, is still there to ask.
    #[expect(clippy::disallowed_methods, reason = "it comes back as a bare PDU")]
    pub fn our_own(&self, room: &RoomId, event: Unverified) -> Option<Pdu> {
        self.keys.have_we_signed(room, &event).then(|| event.take_without_proof().into_pdu())
    }

    /// Whether we have all the keys for `event` first-hand, and they do not verify it.
    pub fn is_signed_wrongly(&self, way: &WayIn, event: &Unverified) -> bool {
        let (room, first_hand) = (&way.room_id, KeyUse::FirstHandOnly);
        KeyNeed::of(event).all(|need| self.keys.meets(&need, room, first_hand))
            && !self.keys.verifies(room, event, first_hand)
    }

    /// Whether the keys at hand verify an event that `room` holds.
    pub fn still_verifies(&self, room: &RoomId, event: &Unverified) -> bool {
        self.keys.verifies(room, event, KeyUse::OldEvents)
    }

    /// Those of `events` that no key verifies which we have first-hand or from `witness`. If that
    /// witness's state lacks such an event, it is only one server's word against another's.
    /// `None` if the witness does not answer.
    pub async fn unproven_to(
        &self,
        witness: &ServerName,
        room: &RoomId,
        events: Vec<Unverified>,
    ) -> Option<Vec<Unverified>> {
        let events = self.unproven_first_hand(room, events).await;
        let needs = events.iter().flat_map(KeyNeed::of).collect();
        let theirs = self.keys.keys_known_to(witness, needs).await?;
        let unless_proven = move |event| (!theirs.verify(&event)).then_some(event);
        Some(self.map(events, unless_proven).await.into_iter().flatten().collect())
    }

    /// Those of `events` that no key verifies which we can get from its owner or a notary.
    pub async fn unproven_first_hand(
        &self,
        room: &RoomId,
        events: Vec<Unverified>,
    ) -> Vec<Unverified> {
        let (needs, nobody) =
            (events.iter().flat_map(KeyNeed::of).collect(), Witnesses::none(room));
        self.keys.search(needs, &nobody, KeyUse::FirstHandOnly, Asker::Rooms).await;
        let (keys, id) = (self.keys.clone(), room.to_owned());
        let unless_proven =
            move |event| (!keys.verifies(&id, &event, KeyUse::FirstHandOnly)).then_some(event);
        self.map(events, unless_proven).await.into_iter().flatten().collect()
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

    /// [`Self::run`] for the checks on so many `bytes` of events. A few are checked on the spot, so
    /// `work` must not read from the store.
    pub async fn run_unless_small<T: Send + 'static>(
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

/// A signature that fails under a second-hand key is no verdict, since the key may be the false one.
fn refusal(
    event: Box<Unverified>,
    error: SignatureError,
    mut second_hand: Vec<(OwnedServerName, [u8; 32])>,
) -> Refused {
    match error {
        SignatureError::Bad(server) if second_hand.iter().all(|(owner, _)| *owner != server) => {
            Refused::BadSignature(server)
        }
        SignatureError::Bad(server) => {
            second_hand.retain(|(owner, _)| *owner == server);
            refusal_for_now(event, second_hand)
        }
        _ => refusal_for_now(event, Vec::new()),
    }
}

/// Asks for keys other than the `doubted` ones.
fn refusal_for_now(event: Box<Unverified>, doubted: Vec<(OwnedServerName, [u8; 32])>) -> Refused {
    let mut needs = Vec::from_iter(KeyNeed::of(&event));
    for need in &mut needs {
        let theirs = doubted.iter().filter(|(owner, _)| owner == need.server());
        need.doubt(theirs.map(|&(_, key)| key).collect());
    }
    Refused::KeyUnavailable { event, needs }
}

/// Checks the size, the format and the content hash of an event that ought to be of `room`.
pub fn parse(
    version: RoomVersion,
    room: &RoomId,
    json: &RawValue,
) -> Result<Unverified, Malformed> {
    if json.get().len() > sizes::EVENT_AS_RECEIVED {
        return Err(Malformed::TooLarge);
    }
    let event = Unverified::parse_leniently(version, json)?;
    if event.room_id() != room {
        return Err(Malformed::Invalid(format!("it does not belong to {room}")));
    }
    Ok(event)
}

/// One bad event does not spoil the answer that it came in.
pub fn usable<T>(outcome: Result<T, impl std::fmt::Display>) -> Option<T> {
    outcome.inspect_err(|flaw| tracing::debug!("an event was left out: {flaw}")).ok()
}
