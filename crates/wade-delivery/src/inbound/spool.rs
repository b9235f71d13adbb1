//! Keeping members' events on disk until their room has come near them (journal/the-spool.md).
//!
//! After an outage all servers push their queues at once, and each event's parents are in other
//! queues. Given to the room as they came, all would wait in memory and have their parents searched
//! for. So what is far ahead of the heads is stored and acknowledged, and a [`feeder`] gives it to the
//! room oldest first. It then costs no more than a live event, however long the backlog is.
//!
//! A room that is short of time, or has no [credit](Room::has_credit), is given its events in the same way.
//!
//! Depths and times are their senders' claims. Here they decide only when the room is given an event,
//! and never what becomes of it.

mod feeder;
#[cfg(test)]
mod tests;

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName};
use tokio::time::{self, Instant};
use wade_graph::{EventHash, Graph, Pdu, Verified};
use wade_limits::{Usage, members, memory};
use wade_rooms::{Error, Result, Room, Rooms, Status, View};
use wade_store::{
    Batch, Store,
    rooms::{SpoolKey, Spooled},
};
use wade_tasks::{joined, spawn};

use self::feeder::Feeder;

/// An event is near the heads if it is at most this many generations past them. That is a few seconds
/// of the busiest room, which is more than live events overtake each other by.
const NEAR: u64 = 100;
/// The same under partial state, with credit. Most events then wait a few seconds for their senders' member events,
/// and the heads with them. If the next were spooled meanwhile, they would begin that wait only afterwards.
const NEAR_FOR_A_NEWCOMER: u64 = 10 * NEAR;

/// Where depth has stopped growing, so many milliseconds count as a generation.
const GENERATION_MS: u64 = 50;

/// A transaction costs more than its events, and a server sends no other until it is answered. So a room that has
/// been short for more than a moment answers one with fewer events than this only at its deadline, and the next has more.
const FEW: usize = 25;
const A_MOMENT: Duration = Duration::from_secs(2);
/// Those are written together, this often, so that they share a commit.
const TICK: Duration = Duration::from_millis(250);

/// A room whose writer does not come to a transaction within this time is short.
const SLOW_WRITER: Duration = Duration::from_secs(1);

/// A room that is behind has each of hundreds of transactions sorted. Our users' reads, and the resync's,
/// do not queue behind those.
const SORTED_AT_ONCE: usize = 2;

/// Clones share their rooms.
#[derive(Clone)]
pub(crate) struct Spool {
    store: Store,
    usage: Charges,
    next_number: Arc<AtomicU64>,
    feeders: Arc<Mutex<HashMap<OwnedRoomId, Arc<Feeder>>>>,
}

/// The bytes that each server has in the spool.
#[derive(Clone)]
struct Charges(Arc<Mutex<Usage<OwnedServerName>>>);

impl Charges {
    /// Says whether they fit.
    fn charge(&self, origin: &OwnedServerName, bytes: usize) -> bool {
        let mut usage = self.0.lock();
        usage.check(origin, bytes).map(|()| usage.add(origin.clone(), bytes)).is_ok()
    }

    /// A commit that failed may be on disk all the same, and its events are then refunded twice.
    fn refund(&self, origin: &OwnedServerName, bytes: usize) {
        let mut usage = self.0.lock();
        let bytes = bytes.min(usage.of(origin));
        usage.remove(origin, bytes);
    }
}

impl Spool {
    /// Resumes with what was spooled before a restart.
    pub(super) async fn open(store: Store, rooms: &Rooms) -> wade_store::Result<Self> {
        let shares = store.read(Store::spool_shares).await?;
        let next_number = shares.iter().map(|share| share.last_number + 1).max().unwrap_or(0);
        let spool = Self {
            store: store.with_own_reads(SORTED_AT_ONCE),
            usage: Charges(Arc::new(Usage::new(members::SPOOLED_BYTES).into())),
            next_number: Arc::new(next_number.into()),
            feeders: Arc::default(),
        };
        let rooms = rooms.all().into_iter().map(|room| (room.view().number(), room));
        let rooms = HashMap::<_, _>::from_iter(rooms);
        for share in shares {
            if let Some(room) = rooms.get(&share.room) {
                spool.usage.0.lock().add(share.origin, share.bytes as usize);
                spool.feeder(room).wake(SpoolKey::default(), SpoolKey::default());
            }
        }
        Ok(spool)
    }

    /// Whether `room` has yet to be offered some of its spooled events.
    pub(crate) fn has_more_for(&self, room: &Room) -> bool {
        self.feeders.lock().get(room.id()).is_some_and(|feeder| feeder.has_more())
    }

    /// Gives `room` the `events` that `origin` has pushed, now or later, and returns once they are on
    /// disk. If the room has not come to them by `deadline`, they are spooled wherever they belong.
    /// Gives those that are too old to keep.
    pub(crate) async fn receive(
        &self,
        room: &Room,
        mut events: Vec<Verified>,
        origin: &OwnedServerName,
        deadline: Option<Instant>,
    ) -> Result<Vec<OwnedEventId>> {
        let has_credit = room.has_credit();
        let is_urgent = |event: &Verified| room.needs_at_once(event);
        if !has_a_share(room, origin)
            || has_credit && !room.is_short() && events.iter().any(is_urgent)
        {
            return room.receive_transaction(events, origin.clone()).await;
        }
        let urgent = Vec::from_iter(events.extract_if(.., |event| is_urgent(event)));
        let feeder = self.feeder(room);
        if let Some((deadline, shortage)) = deadline.zip(room.shortage())
            && let Some(first) = events.iter().map(|event| place(event)).min()
            && let is_held = (events.len() < FEW && shortage.start.elapsed() > A_MOMENT)
            && let at = is_held.then(|| next_tick(shortage.start))
            && self.put_at(at, room, events.clone(), origin).await?
        {
            let too_old = self.give_now(room, urgent, origin, None).await?;
            if is_held {
                time::sleep_until(deadline).await;
            }
            time::timeout_at(deadline, feeder.hold_up_if_overtaking(first)).await.ok();
            return Ok(too_old);
        }
        let (ready, far_ahead) = split(&self.store, room, &feeder, events, has_credit).await?;
        let mut too_old = self.give_now(room, ready, origin, deadline).await?;
        if !far_ahead.is_empty() && !self.put(room, far_ahead.clone(), origin).await? {
            too_old.extend(self.give_now(room, far_ahead, origin, None).await?);
        }
        too_old.extend(self.give_now(room, urgent, origin, None).await?);
        Ok(too_old)
    }

    async fn give_now(
        &self,
        room: &Room,
        events: Vec<Verified>,
        origin: &OwnedServerName,
        deadline: Option<Instant>,
    ) -> Result<Vec<OwnedEventId>> {
        if events.is_empty() {
            return Ok(Vec::new());
        }
        let Some(deadline) = deadline else {
            return room.receive_transaction(events, origin.clone()).await;
        };
        let began = Instant::now();
        match room.receive_transaction_by(deadline, events.clone(), origin.clone()).await {
            Ok(Some(too_old)) => return Ok(too_old),
            // Otherwise most of its time has gone in fetching keys.
            Ok(None) if began + SLOW_WRITER <= deadline => room.note_short(began, Duration::ZERO),
            Ok(None) => {}
            // Its quota in memory has shrunk through no fault of its own.
            Err(Error::Busy) if memory::is_short() => {}
            Err(error) => return Err(error),
        }
        match self.put(room, events.clone(), origin).await? {
            true => Ok(Vec::new()),
            false => room.receive_transaction(events, origin.clone()).await,
        }
    }

    /// Says whether `origin` had the quota for them.
    async fn put(
        &self,
        room: &Room,
        events: Vec<Verified>,
        origin: &OwnedServerName,
    ) -> Result<bool> {
        self.put_at(None, room, events, origin).await
    }

    async fn put_at(
        &self,
        at: Option<Instant>,
        room: &Room,
        events: Vec<Verified>,
        origin: &OwnedServerName,
    ) -> Result<bool> {
        let bytes = events.iter().map(|event| event.size()).sum();
        if !self.usage.charge(origin, bytes) {
            return Ok(false);
        }
        room.charge_disk(origin, bytes);
        let (mut batch, number, mut keys) = (Batch::default(), room.view().number(), Vec::new());
        for event in events.iter().cloned() {
            let key = SpoolKey {
                place: place(&event),
                number: self.next_number.fetch_add(1, Ordering::Relaxed),
            };
            batch.spool(number, &Spooled { key, event, origin: origin.clone() });
            keys.push(key);
        }
        let (spool, feeder, origin) = (self.clone(), self.feeder(room), origin.clone());
        let room = room.clone();
        // The feeder must hear of them even if their sender hangs up.
        joined(spawn(async move {
            OptionFuture::from(at.map(time::sleep_until)).await;
            let outcome = spool.store.commit(batch).await;
            if let Some((&first, &last)) = keys.iter().min().zip(keys.iter().max()) {
                feeder.wake(first, last);
            }
            outcome.inspect_err(|_| spool.usage.refund(&origin, bytes))?;
            room.note_spooled(&origin, events.iter().map(|event| &**event));
            Ok(true)
        }))
        .await
    }

    fn feeder(&self, room: &Room) -> Arc<Feeder> {
        let mut feeders = self.feeders.lock();
        feeders.get(room.id()).cloned().unwrap_or_else(|| {
            let feeder = Arc::new(Feeder::new(room.clone(), self.usage.clone()));
            feeders.insert(room.id().to_owned(), feeder.clone());
            feeder
        })
    }
}

fn next_tick(first: Instant) -> Instant {
    first + TICK * (first.elapsed().div_duration_f64(TICK) as u32 + 1)
}

/// Strangers have no quota here, and neither has a room that is filling the disk.
fn has_a_share(room: &Room, origin: &OwnedServerName) -> bool {
    let is_member = |status: &Status| status.is_live() && status.destinations.contains(origin);
    !room.is_over_its_disk_share() && is_member(&room.watch().borrow())
}

/// If `events` reach too far past the heads for their parents to be on the way, splits off those that lack one.
async fn split(
    store: &Store,
    room: &Room,
    feeder: &Arc<Feeder>,
    events: Vec<Verified>,
    has_credit: bool,
) -> Result<(Vec<Verified>, Vec<Verified>)> {
    let last = events.iter().map(|event| place(event)).max().unwrap_or(0);
    // So a room that keeps up reads its heads only once in many generations.
    if events.is_empty() || has_credit && last <= feeder.known_reach() {
        return Ok((events, Vec::new()));
    }
    let (feeder, room) = (feeder.clone(), room.clone());
    let sort = move |_: &Store| {
        let view = &room.view();
        let (mut ready, mut far_ahead) = (Vec::new(), Vec::new());
        let are_near = last <= feeder.reach(view, has_credit)?;
        for event in events {
            match are_near || has_its_parents(view, &event, &ready)? {
                true => ready.push(event),
                false => far_ahead.push(event),
            }
        }
        Ok((ready, far_ahead))
    };
    store.read(sort).await
}

fn has_its_parents(view: &View, event: &Pdu, earlier: &[Verified]) -> Result<bool> {
    for parent in event.prev_events().iter().filter_map(|id| EventHash::of(id)) {
        if earlier.iter().all(|it| it.hash() != parent) && !view.is_in_graph(parent)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The last place that is near the room's heads.
fn reach(view: &View, has_credit: bool) -> Result<u64> {
    let is_wide = has_credit && view.status().state.is_partial();
    let near = if is_wide { NEAR_FOR_A_NEWCOMER } else { NEAR };
    let furthest = |most: u64, &head| Ok(most.max(place(&*view.event(head)?) + near));
    view.status().heads.iter().try_fold(0, furthest)
}

/// How many generations into its room an event claims to be.
fn place(event: &Pdu) -> u64 {
    event.stated_depth() + (event.depth() - event.stated_depth()) / GENERATION_MS
}
