//! `PUT /send`: the events that other servers push to us.
//!
//! Each event stands alone, so a bad one is reported and the rest are taken. A transaction as a
//! whole fails only when its sender should try again: when a quota is used up, or the disk fails.

mod admission;
mod ancestors;
mod disputed_invites;
pub mod joins;
mod key_queue;
mod receipts;
mod refusals;
mod reminders;
pub(crate) mod repeats;
mod spool;

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedServerName, RoomId};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::time;
use wade_graph::{Body, Pdu, RoomVersion, Unverified, Verified};
use wade_keys::{
    Refused, Route, WayIn,
    verify::{parse, usable},
};
use wade_limits::{Address, RateLimiter, RateLimits, strangers};
use wade_protocol::{Extension, failed_invite};
use wade_resync::peer_client::PeerClients;
use wade_rooms::{Error, MembershipRecord, Result, Room, Rooms, Status, View};
use wade_store::Store;

pub use self::reminders::{Reminder, Reminders, Sighting};
use self::{
    admission::Admission, disputed_invites::DisputedInvites, joins::Joins, key_queue::KeyQueue,
    refusals::Refusals, spool::Spool,
};
use crate::outside::{Revived, disputes, ends, follows, revived, standing};

/// Less than senders wait for an answer.
const JOIN_TIMEOUT: Duration = Duration::from_secs(20);

/// A plain server has one queue for all its rooms, so no room keeps it waiting for longer than this.
const LONGEST_WAIT_FOR_A_ROOM: Duration = Duration::from_millis(1500);

/// What we say of each event whose ID is known. One that is rejected, or that waits for others,
/// has been taken like any other.
pub type Report = BTreeMap<OwnedEventId, Result<(), String>>;

#[derive(Clone)]
pub struct Inbox {
    store: Store,
    rooms: Rooms,
    peer_clients: PeerClients,
    joins: Joins,
    reminders: Reminders,
    key_queue: KeyQueue,
    disputed_invites: DisputedInvites,
    pub(crate) spool: Spool,
    admission: Admission,
    refusals: Refusals,
    pushed_by_strangers: Arc<RateLimiter<Address>>,
}

/// Without a room there is no room version, and so no event ID to report.
fn by_room(pdus: Vec<Box<RawValue>>) -> BTreeMap<OwnedRoomId, Vec<Box<RawValue>>> {
    #[derive(Deserialize)]
    struct Address {
        room_id: OwnedRoomId,
    }
    let mut rooms = BTreeMap::<_, Vec<_>>::new();
    for pdu in pdus {
        if let Some(Address { room_id }) = usable(serde_json::from_str(pdu.get())) {
            rooms.entry(room_id).or_default().push(pdu);
        }
    }
    rooms
}

/// The IDs that `pdus` may have in a room whose version we do not know. The rules that decide a
/// message's ID changed only in version 11.
fn possible_ids(room: &RoomId, pdus: &[Box<RawValue>]) -> Vec<OwnedEventId> {
    let versions: &[_] = match room.server_name() {
        Some(_) => &[RoomVersion::V10, RoomVersion::V11],
        None => &[RoomVersion::V12],
    };
    ids_in(versions, room, pdus)
}

fn ids_in(versions: &[RoomVersion], room: &RoomId, pdus: &[Box<RawValue>]) -> Vec<OwnedEventId> {
    let ids = |pdu| versions.iter().filter_map(move |&version| parse(version, room, pdu).ok());
    pdus.iter().flat_map(|pdu| ids(pdu)).map(|event| event.id().to_owned()).collect()
}

impl Inbox {
    /// Resumes with the events that were spooled, or waiting for keys.
    pub async fn open(
        store: Store,
        rooms: Rooms,
        peer_clients: PeerClients,
        joins: Joins,
        reminders: Reminders,
    ) -> wade_store::Result<Self> {
        let spool = Spool::open(store.clone(), &rooms).await?;
        let key_queue =
            KeyQueue::open(store.clone(), rooms.clone(), peer_clients.clone(), spool.clone())
                .await?;
        let transport = peer_clients.transport.clone();
        let disputed_invites =
            DisputedInvites::open(store.clone(), rooms.clone(), transport).await?;
        Ok(Self {
            store,
            rooms,
            peer_clients,
            joins,
            reminders,
            key_queue,
            disputed_invites,
            spool,
            admission: Admission::default(),
            refusals: Refusals::new(),
            pushed_by_strangers: RateLimiter::new(strangers::PUSHED_BYTES, RateLimits::Enforced)
                .into(),
        })
    }

    /// Takes the events of a transaction that came from `address`, each room's side by side.
    pub async fn take_all(
        &self,
        pdus: Vec<Box<RawValue>>,
        origin: &OwnedServerName,
        address: Address,
    ) -> Result<Report> {
        let takes = by_room(pdus).into_iter();
        let takes = takes.map(|(room, pdus)| self.take_or_refuse(room, pdus, origin, address));
        let reports = join_all(takes).await.into_iter().collect::<Result<Vec<_>>>()?;
        Ok(reports.into_iter().flatten().collect())
    }

    /// Fails if the sender is to try again, which a plain one is asked to do only for [a while](refusals).
    async fn take_or_refuse(
        &self,
        id: OwnedRoomId,
        pdus: Vec<Box<RawValue>>,
        origin: &OwnedServerName,
        address: Address,
    ) -> Result<Report> {
        self.joins.note_push(&id, origin);
        let flow = (origin.clone(), id.clone());
        let is_plain = !self.peer_clients.keys.shares(origin, Extension::Heads);
        let copies =
            (is_plain && self.refusals.have_gone_on(&flow, Instant::now())).then(|| pdus.clone());
        match (self.take_pushed(id.clone(), pdus, origin, address).await, copies) {
            (Err(Error::Busy), Some(pdus)) => {
                let ids = match self.rooms.get(&id) {
                    Some(room) => ids_in(&[room.version()], &id, &pdus),
                    None => possible_ids(&id, &pdus),
                };
                Ok(ids.into_iter().map(|id| (id, Err("The room is too busy".into()))).collect())
            }
            (Err(Error::Busy), None) => {
                self.refusals.record(flow, Instant::now());
                Err(Error::Busy)
            }
            (outcome, _) => outcome.inspect(|_| self.refusals.end(&flow)),
        }
    }

    async fn take_pushed(
        &self,
        id: OwnedRoomId,
        pdus: Vec<Box<RawValue>>,
        origin: &OwnedServerName,
        address: Address,
    ) -> Result<Report> {
        let is_in = |status: &Status| status.destinations.contains(origin);
        let Some(room) = self.rooms.get(&id).filter(|room| !is_in(&room.watch().borrow())) else {
            return self.take(Route::Transaction, id, pdus, origin).await;
        };
        // Boxed, like other rare steps, since every transaction pays for the size of this future.
        Box::pin(self.take_from_stranger(room, pdus, origin, address)).await
    }

    /// Charges what a stranger pushes to its address. If the strangers' share is used up, an honest
    /// newcomer is still not refused, since it [has its join](ancestors), or that is about to arrive
    /// by another way.
    async fn take_from_stranger(
        &self,
        room: Room,
        pdus: Vec<Box<RawValue>>,
        origin: &OwnedServerName,
        address: Address,
    ) -> Result<Report> {
        let (id, is_in) = (room.id().to_owned(), |it: &Status| it.destinations.contains(origin));
        let bytes = pdus.iter().map(|pdu| pdu.get().len()).sum();
        let second_try = (bytes <= strangers::WAITING_TRANSACTION_BYTES).then(|| pdus.clone());
        let outcome = match self.pushed_by_strangers.spend(&address, bytes) {
            Ok(()) => self.take(Route::Transaction, id.clone(), pdus, origin).await,
            Err(_) => Err(Error::Busy),
        };
        match (outcome, second_try) {
            (Err(Error::Busy), Some(pdus)) => {
                let joins = time::timeout(strangers::WAIT_FOR_JOIN, room.until(is_in));
                let completed = self.take_after_ancestors(&room, pdus.clone(), origin, address);
                tokio::select! {
                    biased;
                    joined = joins => joined.or(Err(Error::Busy))?,
                    Some(report) = completed => return Ok(report),
                };
                self.take(Route::Transaction, id, pdus, origin).await
            }
            (outcome, _) => outcome,
        }
    }

    /// Takes events of one room that `origin` has pushed, or given as if it had.
    pub async fn take(
        &self,
        route: Route,
        id: OwnedRoomId,
        pdus: Vec<Box<RawValue>>,
        origin: &OwnedServerName,
    ) -> Result<Report> {
        let bytes = pdus.iter().map(|pdu| pdu.get().len()).sum();
        let is_in = |room: Room| room.watch().borrow().destinations.contains(origin);
        let ticket = if matches!(route, Route::Transaction)
            && !self.peer_clients.keys.shares(origin, Extension::Heads)
            && self.rooms.get(&id).is_some_and(is_in)
        {
            self.admission.admit_in_turn(&id, origin, bytes).await
        } else {
            self.admission.admit(&id, origin, bytes)
        };
        let _ticket = ticket.ok_or(Error::Busy)?;
        let is_live = || self.rooms.get(&id).is_some_and(|room| room.watch().borrow().is_live());
        if !is_live() {
            // The room starts sending when the resident has taken our join, before we have.
            time::timeout(JOIN_TIMEOUT, self.joins.ended(&id, is_live))
                .await
                .or(Err(Error::Busy))?;
        }
        let mut report = Report::new();
        // With no member we cannot fetch an event's ancestors, even while a resync is still running.
        if self.rooms.get(&id).is_none_or(|room| room.watch().borrow().local_members == 0) {
            for pdu in &pdus {
                let taken = Box::pin(self.take_outside(route, &id, pdu, origin)).await?;
                report.extend(taken.map(|id| (id, Ok(()))));
            }
        }
        // We go on resolving a room that we are out of, since a ban can be undone.
        match self.rooms.get(&id) {
            Some(room) => {
                if room.status().local_members == 0 && room.read(View::is_out_across_a_gap).await? {
                    self.reminders.find_in(&pdus, &id, origin);
                }
                report.extend(self.take_inside(route, &room, pdus, origin).await?);
            }
            None => {
                self.reminders.find_in(&pdus, &id, origin);
                // A member event may be the end of an invite, which is pushed to outsiders too.
                if report.is_empty() && !self.peer_clients.keys.shares(origin, Extension::Heads) {
                    let last = &pdus[pdus.len().saturating_sub(1)..];
                    self.reminders.note_sighting(
                        reminders::Sign::Event,
                        possible_ids(&id, last),
                        &id,
                        origin,
                    );
                }
                for event in possible_ids(&id, &pdus) {
                    report.entry(event).or_insert(Err("This server does not know the room".into()));
                }
            }
        }
        Ok(report)
    }

    /// `None` unless all of `pdus` verify with the keys at hand. The room is not given them.
    pub(crate) async fn verify_at_once(
        &self,
        route: Route,
        room: &Room,
        pdus: Vec<Box<RawValue>>,
        origin: &OwnedServerName,
    ) -> Option<Vec<Verified>> {
        let (way, count) = (WayIn::new(route, room, origin).without_waiting(), pdus.len());
        let outcomes =
            self.peer_clients.verifier.parse_and_verify(&way, room.version(), pdus).await;
        let verified = Vec::from_iter(outcomes.into_iter().filter_map(|(_, it)| it.ok()));
        (verified.len() == count).then_some(verified)
    }

    /// Keeps the `knock` that `invite` has replaced, in case that fails.
    pub async fn keep_knock(&self, knock: &Pdu, invite: &EventId) -> Result<()> {
        self.disputed_invites.note(knock.sender(), invite, knock).await
    }

    /// Acts on a transaction's `edus` if they say that an invite from `origin` has failed.
    pub async fn look_for_a_failed_invite(
        &self,
        edus: &[Box<RawValue>],
        origin: &OwnedServerName,
    ) -> Result<()> {
        if let [edu] = edus
            && let Ok(failed_invite::Edu { edu_type, content }) = serde_json::from_str(edu.get())
            && edu_type == failed_invite::EDU_TYPE
        {
            self.disputed_invites.note_failure(content, origin).await?;
        }
        Ok(())
    }

    /// Keeps an event that `origin` gave us until a key for it turns up.
    pub(crate) async fn queue_for_key(
        &self,
        room: &Room,
        event: &Unverified,
        origin: &OwnedServerName,
    ) -> Result<()> {
        self.key_queue.queue_for_keys(room, std::slice::from_ref(event), origin).await
    }

    async fn take_inside(
        &self,
        route: Route,
        room: &Room,
        pdus: Vec<Box<RawValue>>,
        origin: &OwnedServerName,
    ) -> Result<Report> {
        let way = WayIn::new(route, room, origin);
        let is_plain = !self.peer_clients.keys.shares(origin, Extension::Heads);
        let deadline = is_plain.then(|| time::Instant::now() + LONGEST_WAIT_FOR_A_ROOM);
        let verifier = &self.peer_clients.verifier;
        let (repeated, outcomes) =
            repeats::verify_the_new(verifier, &way, room, pdus, origin).await?;
        let mut report = Report::from_iter(repeated.into_iter().map(|id| (id, Ok(()))));
        let (mut verified, mut keyless) = (Vec::new(), Vec::new());
        for (id, outcome) in outcomes {
            let taken = match outcome {
                Ok(event) => {
                    verified.push(event);
                    Ok(())
                }
                Err(Refused::KeyUnavailable { event, .. }) => {
                    keyless.push(*event);
                    Ok(())
                }
                Err(bad) => Err(bad.to_string()),
            };
            report.insert(id, taken);
        }
        if verified.iter().any(|copy| copy.body() == Body::Redacted) {
            let source = self.peer_clients.source(room, origin.clone());
            verified = join_all(verified.into_iter().map(|copy| source.best_copy(copy))).await;
        }
        if route == Route::Repair {
            self.key_queue.pass_pulled(room, &mut keyless, origin).await?;
        }
        match route {
            _ if verified.is_empty() => {}
            Route::Transaction => {
                let why = || Err("This server no longer keeps messages of that age".into());
                let too_old = self.spool.receive(room, verified, origin, deadline).await?;
                report.extend(too_old.into_iter().map(|id| (id, why())));
            }
            // On any other route the report is for ourselves, and says whether the peer is of use.
            _ => drop(room.receive_transaction(verified, origin.clone()).await?),
        }
        // Last, so that a full queue keeps out only these, though the whole transaction is refused.
        self.key_queue.queue_for_keys(room, &keyless, origin).await?;
        Ok(report)
    }

    /// Looks for the end of one of our users' invites or knocks, or for an invite's return, in a room that we are not in.
    async fn take_outside(
        &self,
        route: Route,
        room: &RoomId,
        pdu: &RawValue,
        origin: &OwnedServerName,
    ) -> Result<Option<OwnedEventId>> {
        #[derive(Deserialize)]
        struct About {
            state_key: ruma::OwnedUserId,
        }
        let Ok(About { state_key: user }) = serde_json::from_str(pdu.get()) else {
            return Ok(None);
        };
        let (who, id) = (user.clone(), room.to_owned());
        let record = self.store.read(move |store| store.membership(&who, &id)).await?;
        let revived = record.as_ref().and_then(|record| revived(record, pdu, origin));
        // It outlasts the invite, in case that comes back.
        let preview =
            record.and_then(|it| it.outside).map(|it| it.stripped_state).unwrap_or_default();
        let way = WayIn::outside(route, room, origin);
        // A Wade server pushes its user's invite both when that loses and when it is back.
        let is_doubt = |invite: &Pdu| {
            matches!(route, Route::Transaction)
                && invite.sender().server_name() == origin
                && self.peer_clients.keys.shares(origin, Extension::Heads)
        };
        if let Some(Revived { invite, end }) = revived
            && matches!(route, Route::Transaction)
            && let Some(invite) = usable(self.peer_clients.verifier.verify_one(&way, invite).await)
        {
            let is_unchanged = |present: Option<&MembershipRecord>| {
                present.is_some_and(|it| it.event_id.as_ref() == Some(&end) && !it.is_forgotten)
            };
            self.rooms.record_outside_if(is_unchanged, &invite, preview, Vec::new()).await?;
            if is_doubt(&invite) {
                self.disputed_invites.note(&user, invite.id(), &invite).await?;
            }
            return Ok(Some(invite.id().to_owned()));
        }
        for standing in standing(&self.store, &self.rooms, &user, room).await? {
            let Some(event) = usable(parse(standing.version, room, pdu)) else { continue };
            let event = usable(self.peer_clients.verifier.verify_one(&way, event).await);
            let pusher = matches!(route, Route::Transaction).then_some(&**origin);
            let Some(event) = event else { continue };
            if !ends(&event, &standing.event, pusher) {
                if disputes(&event, &standing.event)
                    || event.id() == standing.event.id() && is_doubt(&event)
                {
                    self.disputed_invites.note(&user, standing.event.id(), &event).await?;
                    return Ok(Some(event.id().to_owned()));
                }
                continue;
            }
            let known = standing.replaces.as_deref().or(Some(standing.event.id()));
            let is_news = |present: Option<&_>| follows(&event, known, present);
            self.rooms.record_outside_if(is_news, &event, preview, Vec::new()).await?;
            return Ok(Some(event.id().to_owned()));
        }
        Ok(None)
    }
}
