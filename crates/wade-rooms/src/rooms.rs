//! All the rooms of this server.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use ruma::{
    CanonicalJsonObject, EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId,
    OwnedServerName, OwnedUserId, RoomId, ServerName, UserId, events::AnyStrippedStateEvent,
    serde::Raw,
};
use wade_graph::{Citations, Draft, EventHash, Identity, Membership, Pdu, RoomVersion};
use wade_store::{
    Batch, Store,
    rooms::{MembershipRecord, Outside, RoomNumber, RoomRecord},
};
use wade_tasks::Turns;

use crate::{
    Disclosed, Error, PolicyClient, Result, Room, blocking,
    cache::{Caches, ReadCache},
    dating,
    engine::{Engine, create_event},
    notifier::{DirtyRooms, Notifier},
    room::SharedPolicyClient,
    tuning::Tuning,
};

/// Cheap to clone. Which rooms a user has to do with is [`Store::memberships`].
#[derive(Clone)]
pub struct Rooms(Arc<Shared>);

struct Shared {
    store: Store,
    identity: Arc<Identity>,
    caches: Arc<Caches>,
    news: Arc<Notifier>,
    policy_client: SharedPolicyClient,
    /// More than one for an ID only if a resident lied about the version.
    by_id: RwLock<HashMap<OwnedRoomId, Vec<Room>>>,
    by_number: RwLock<HashMap<RoomNumber, Room>>,
    /// Rooms that are created share it, and so their commit. Whoever has it alone finds none half added.
    adding: RwLock<()>,
    roster: Mutex<Roster>,
    /// Held from reading a membership to replacing it from outside the graph.
    outside: Turns<OwnedRoomId>,
    /// The joins that the ledger has and the database has lost, until a peer has said whether they count.
    lost_joins: RwLock<HashSet<(OwnedRoomId, OwnedUserId)>>,
}

/// What keeps two rooms from taking one number or one ID.
#[derive(Default)]
struct Roster {
    being_created: HashMap<RoomNumber, OwnedRoomId>,
    /// A room's first commit failed, and may be on the disk all the same.
    is_in_doubt: bool,
}

impl Rooms {
    /// Loads every room, which costs time in proportion to its servers and pending events.
    pub async fn open(store: Store, identity: Arc<Identity>) -> Result<Self> {
        let rooms = Self(Arc::new(Shared {
            store,
            identity,
            caches: Arc::default(),
            news: Arc::default(),
            policy_client: Arc::default(),
            by_id: RwLock::default(),
            by_number: RwLock::default(),
            adding: RwLock::default(),
            roster: Mutex::default(),
            outside: Turns::new(1),
            lost_joins: RwLock::default(),
        }));
        // A full disk must not keep the server from starting.
        if let Err(error) = rooms.0.store.read(Store::unlist_purged_rooms).await {
            tracing::warn!("purged rooms stay until the next start: {error}");
        }
        let erased = rooms.0.store.read(Store::erased_users).await?;
        rooms.0.caches.erased_users.write().extend(erased);
        rooms.blocking(Shared::load_the_rest).await?;
        if rooms.0.store.is_remote() {
            wade_tasks::spawn(crate::read_ahead::warm_up(rooms.all()));
        }
        Ok(rooms)
    }

    /// Call it once, before any event is sent or received.
    pub fn reach_policy_servers_through(&self, client: impl PolicyClient + 'static) {
        self.0.policy_client.get_or_init(|| Box::new(client));
    }

    /// Says for how long a user's request that [needs the present](Room::ready_for) waits for it. Call it once.
    pub fn wait_for_backlogs(&self, at_most: std::time::Duration) {
        self.0.caches.backlog_wait.get_or_init(|| at_most);
    }

    /// From now on no state is flagged for resting on the witnesses' keys (ruling 32).
    pub async fn trust_witnesses(&self) {
        self.0.caches.trusts_witnesses.store(true, std::sync::atomic::Ordering::Relaxed);
        for room in self.all().into_iter().filter(|it| !it.status().power_to_prove.is_empty()) {
            // Any turn of its writer publishes a new status, and so does the reload after a failed one.
            room.update(|_| {}).await.ok();
        }
    }

    /// Keeps what one of our users has said from everybody who was not there, or ends that.
    pub async fn set_erased(&self, user: &UserId, is_erased: bool) -> Result<()> {
        let user = user.to_owned();
        self.blocking(move |rooms| {
            let mut batch = Batch::default();
            batch.set_erased(&user, is_erased);
            rooms.store.commit_blocking(batch)?;
            let mut erased = rooms.caches.erased_users.write();
            if is_erased {
                erased.insert(user)
            } else {
                erased.remove(&user)
            };
            Ok(())
        })
        .await
    }

    pub fn disk_shares(&self) -> &wade_limits::disk::Shares {
        &self.0.caches.disk_shares
    }

    pub fn unmeasured(&self) -> &crate::unmeasured::Unmeasured {
        &self.0.caches.unmeasured
    }

    /// From now on, no user on the `list` gets into a room through this server, and nobody into a room on it.
    pub fn keep_out(&self, list: wade_blocklist::Blocklist) {
        self.0.caches.blocklist.get_or_init(|| list);
    }

    /// Refuses a room or a user that the operator keeps out. Ask before a join or a knock through another server.
    pub async fn check_not_blocked(&self, id: &RoomId, user: &UserId) -> Result<()> {
        blocking::check_bans(&self.0.caches, id, user, Some(Membership::Join))?;
        blocking::check(&self.0.store, id, Some(Membership::Join)).await
    }

    /// Begins or ends the time in which [`Self::check_not_lost`] refuses.
    pub fn set_join_as_lost(&self, room: &RoomId, user: &UserId, is_lost: bool) {
        let (mut joins, join) = (self.0.lost_joins.write(), (room.to_owned(), user.to_owned()));
        _ = if is_lost { joins.insert(join) } else { joins.remove(&join) };
    }

    /// The rooms for which [`Self::check_not_lost`] refuses.
    pub fn lost(&self) -> BTreeSet<OwnedRoomId> {
        let mut rooms = BTreeSet::from_iter(self.0.lost_joins.read().iter().map(|it| it.0.clone()));
        rooms.retain(|id| self.check_not_lost(id, None).is_err());
        rooms
    }

    /// Refuses while a lost join of `user`, or of anybody, may yet bring us back into the room.
    pub fn check_not_lost(&self, id: &RoomId, user: Option<&UserId>) -> Result<()> {
        let is_meant =
            |(room, it): &(_, OwnedUserId)| room == id && user.is_none_or(|user| user == it);
        let is_lost = self.0.lost_joins.read().iter().any(is_meant);
        match is_lost && self.get(id).is_none_or(|room| room.status().local_members == 0) {
            true => Err(Error::CatchingUp),
            false => Ok(()),
        }
    }

    /// A room that was created, imported or joined here, even if all our users have left it.
    pub fn get(&self, id: &RoomId) -> Option<Room> {
        self.0.by_id.read().get(id)?.iter().find(|room| is_established(room)).cloned()
    }

    /// [`Self::get`] for whoever answers a user: see [`Room::caught_up`].
    pub async fn caught_up(&self, id: &RoomId) -> Option<Room> {
        let room = self.get(id)?;
        let room = if room.may_be_behind() { room.before_a_wait() } else { room };
        room.caught_up().await;
        Some(room)
    }

    pub fn numbered(&self, number: RoomNumber) -> Option<Room> {
        self.0.by_number.read().get(&number).filter(|room| is_established(room)).cloned()
    }

    pub fn all(&self) -> Vec<Room> {
        self.0.by_number.read().values().filter(|room| is_established(room)).cloned().collect()
    }

    /// The rooms that both we and `server` are in, as far as we know.
    pub fn shared_with(&self, server: &ServerName) -> impl Iterator<Item = Room> {
        let rooms = self.0.news.by_server.of(server).into_iter().filter_map(|id| self.get(&id));
        rooms.filter(|room| room.watch().borrow().is_live())
    }

    /// Whether `server` shares no room with us.
    pub fn is_stranger(&self, server: &ServerName) -> bool {
        self.shared_with(server).next().is_none()
    }

    /// The rooms that may have `event`: nearly always one or none.
    pub async fn with_event(&self, event: &EventId) -> Result<Vec<Room>> {
        let Some(hash) = EventHash::of(event) else { return Ok(Vec::new()) };
        let numbers = self.0.store.read(move |store| store.rooms_with_event(hash)).await?;
        let rooms = self.0.by_number.read();
        Ok(numbers
            .iter()
            .filter_map(|n| rooms.get(n))
            .filter(|r| is_established(r))
            .cloned()
            .collect())
    }

    /// The copy of `event` that a failed join has left here, if that is [for](crate::View::leftover_for) `server`.
    pub async fn leftover_for(
        &self,
        server: &ServerName,
        event: &EventId,
    ) -> Result<Option<Disclosed>> {
        let Some(hash) = EventHash::of(event) else { return Ok(None) };
        for number in self.0.store.read(move |store| store.rooms_with_event(hash)).await? {
            let room = self.0.by_number.read().get(&number).cloned();
            let Some(room) = room.filter(|room| !is_established(room)) else { continue };
            let (server, id) = (server.to_owned(), event.to_owned());
            if let Some(copy) = room.read(move |view| view.leftover_for(&server, &id)).await? {
                return Ok(Some(copy));
            }
        }
        Ok(None)
    }

    /// Creates a room, with `drafts` after the create event, or fails and leaves no trace.
    /// `room_version` and `creator` are added to `content` as the version requires.
    pub async fn create(
        &self,
        version: RoomVersion,
        creator: OwnedUserId,
        content: CanonicalJsonObject,
        drafts: Vec<Draft>,
    ) -> Result<Room> {
        self.create_with(version, creator, content, drafts, |_, _| {}).await
    }

    /// The same, in one commit with what `record` writes about the new room.
    pub async fn create_with(
        &self,
        version: RoomVersion,
        creator: OwnedUserId,
        content: CanonicalJsonObject,
        drafts: Vec<Draft>,
        record: impl FnOnce(&RoomId, &mut Batch) + Send + 'static,
    ) -> Result<Room> {
        self.blocking(move |rooms| {
            let (adding, mut roster) = loop {
                let held = (rooms.adding.read(), rooms.roster.lock());
                if !held.1.is_in_doubt {
                    break held;
                }
                drop(held);
                drop(rooms.settle()?);
            };
            let mut now = MilliSecondsSinceUnixEpoch::now();
            // From version 12, equal create events within a millisecond would be one room.
            let create = loop {
                let create =
                    create_event(version, &creator, content.clone(), now, &rooms.identity)?;
                let is_being_created =
                    roster.being_created.values().any(|it| it == create.room_id());
                if !is_being_created && !rooms.by_id.read().contains_key(create.room_id()) {
                    break create;
                }
                now.0 += ruma::uint!(1);
            };
            let mut number = rooms.store.unused_room_number()?;
            while roster.being_created.contains_key(&number) {
                number.0 += 1;
            }
            roster.being_created.insert(number, create.room_id().to_owned());
            drop(roster);

            let room = rooms.add(number, create.room_id(), version).and_then(|mut engine| {
                rooms.caches.disk_shares.users.charge(&creator, create.size());
                drafts.iter().for_each(|draft| rooms.caches.charge_disk_for(draft));
                record(create.room_id(), engine.batch());
                engine.found(create, &drafts, now)?;
                rooms.commit_and_start(engine)
            });
            rooms.roster.lock().being_created.remove(&number);
            drop(adding);
            room.inspect_err(|_| rooms.settle_if_possible())
        })
        .await
    }

    /// The room to [store](Room::store_outliers) a resident's answer in and to [join](Room::join).
    /// Until that succeeds, nobody else can find it.
    pub async fn prepare(&self, id: &RoomId, version: RoomVersion) -> Result<Room> {
        if let Some(room) = self.get(id) {
            let refusal = || Error::invalid(format!("the room is not of version {}", version.id()));
            return Some(room).filter(|room| room.version() == version).ok_or_else(refusal);
        }
        let id = id.to_owned();
        self.blocking(move |rooms| {
            let adding = rooms.settle()?;
            let attempts = rooms.by_id.read().get(&id).cloned().unwrap_or_default();
            if let Some(room) = attempts.into_iter().find(|room| room.version() == version) {
                return Ok(room);
            }
            let engine = rooms.add(rooms.store.unused_room_number()?, &id, version)?;
            let room = rooms.commit_and_start(engine);
            drop(adding);
            room.inspect_err(|_| rooms.settle_if_possible())
        })
        .await
    }

    /// The date for a join, knock or leave that `user` sends through another server: now, or just
    /// after their last one if our clock has gone back.
    pub async fn date_from_outside(
        &self,
        room: &RoomId,
        user: &UserId,
    ) -> Result<MilliSecondsSinceUnixEpoch> {
        let (view, now) = (self.get(room).map(|it| it.view()), MilliSecondsSinceUnixEpoch::now());
        let (room, user) = (room.to_owned(), user.to_owned());
        let date = move |store: &Store| {
            let held = view.as_ref().map(|it| (it, it.status()));
            dating::from_outside(store, held, &room, &user, now)
        };
        self.0.store.read(date).await
    }

    /// A leave that only the user's own clients see, so it needs no place in the room's graph. It may
    /// name an invite that has `lost`, and may come back.
    pub async fn unheard_leave(
        &self,
        room: &RoomId,
        leave: Draft,
        lost: Option<OwnedEventId>,
    ) -> Result<Pdu> {
        let origin_server_ts = self.date_from_outside(room, &leave.sender).await?;
        let auth_events = Vec::from_iter(lost);
        let nowhere = Citations { prev_events: vec![], auth_events, depth: 1, origin_server_ts };
        Ok(leave.sign(RoomVersion::V11, Some(room), &nowhere, &self.0.identity)?.into_pdu())
    }

    /// Records a member event about one of our users that does not come through the room's
    /// graph: an invite, a knock, or the end of either. It cannot end a join.
    ///
    /// It does so only if that `may_replace` what is recorded by now, which is returned. A knock can be
    /// taken back through `via`.
    pub async fn record_outside_if(
        &self,
        may_replace: impl FnOnce(Option<&MembershipRecord>) -> bool,
        pdu: &Pdu,
        stripped_state: Vec<Raw<AnyStrippedStateEvent>>,
        via: Vec<OwnedServerName>,
    ) -> Result<bool> {
        let membership = pdu.membership().filter(|&membership| membership != Membership::Join);
        let user = pdu.target().filter(|user| user.server_name() == self.0.identity.server_name);
        let (Some(membership), Some(user)) = (membership, user) else {
            return Err(Error::invalid("that is not an invite, knock or leave of a user here"));
        };
        blocking::check(&self.0.store, pdu.room_id(), Some(membership)).await?;
        blocking::check_bans(&self.0.caches, pdu.room_id(), pdu.sender(), Some(membership))?;
        let _turn = self.0.outside.take(pdu.room_id().to_owned()).await;
        let (who, room) = (user.to_owned(), pdu.room_id().to_owned());
        let earlier = self.0.store.read(move |store| store.membership(&who, &room)).await?;
        if !may_replace(earlier.as_ref()) {
            return Ok(false);
        }
        let mut declined_at = earlier.and_then(|record| record.outside?.declined_at);
        if membership == Membership::Leave && pdu.sender() == user {
            declined_at = Some(pdu.origin_server_ts());
            if let Some(room) = self.get(pdu.room_id()) {
                room.record_departure(user.to_owned()).await?;
            }
        }
        let outside = Outside { pdu: pdu.json().to_owned(), stripped_state, declined_at, via };
        let mut batch = Batch::default();
        batch.set_outside_membership(user, pdu.room_id(), membership, pdu.id(), outside);
        // Depth is only a claim, so it takes the word of a server that could lift a ban.
        let sender = pdu.sender().server_name().to_owned();
        let is_moderators = match self.get(pdu.room_id()) {
            Some(room) => room.read(move |view| view.has_moderator_on(&sender)).await?,
            None => false,
        };
        if !is_moderators {
            batch.disregard_depth_of_early_invite(user, pdu.room_id());
        }
        self.0.store.commit(batch).await?;
        Ok(true)
    }

    /// Waits for rooms whose outbox or destinations may have changed. For one caller only. Every room
    /// is reported once at the start.
    pub async fn awaiting_delivery(&self) -> Vec<Room> {
        self.attend(&self.0.news.deliveries).await
    }

    /// Has [`Self::awaiting_delivery`] report `room`, for a reason that the room does not know.
    pub fn reconsider_delivery(&self, room: &Room) {
        self.0.news.deliveries.mark(room.id());
    }

    /// Waits for rooms that have missing events, boundary events or partial state. For one caller
    /// only.
    pub async fn awaiting_fetches(&self) -> Vec<Room> {
        self.attend(&self.0.news.fetches).await
    }

    /// Waits for rooms with full state whose unchecked peer-supplied states have changed. For one
    /// caller only.
    pub async fn awaiting_checks(&self) -> Vec<Room> {
        self.attend(&self.0.news.checks).await
    }

    /// Waits for rooms that have a new guessed state, or do without an event. For one caller only.
    pub async fn awaiting_witnesses(&self) -> Vec<Room> {
        self.attend(&self.0.news.guesses).await
    }

    /// Waits for rooms that are shared with other servers. For one caller only. Each is reported
    /// once, at the start or when it is first shared.
    pub async fn awaiting_repair(&self) -> Vec<Room> {
        self.attend(&self.0.news.repairs).await
    }

    /// Waits for rooms whose destinations may have changed. For one caller only. Every room is
    /// reported once at the start.
    pub async fn awaiting_destination_changes(&self) -> Vec<Room> {
        self.attend(&self.0.news.destination_changes).await
    }

    /// [`Self::awaiting_destination_changes`] for the one caller that announces device lists.
    pub async fn awaiting_device_lists(&self) -> Vec<Room> {
        self.attend(&self.0.news.device_lists).await
    }

    /// Waits for rooms that have become [due for backfill](crate::Status::is_due_for_backfill). For
    /// one caller only.
    pub async fn awaiting_backfill(&self) -> Vec<Room> {
        self.attend(&self.0.news.backfills).await
    }

    /// Waits for rooms with a new [unconfirmed](crate::Status::unconfirmed) join. For one caller only.
    pub async fn awaiting_join_confirmation(&self) -> Vec<Room> {
        self.attend(&self.0.news.join_confirmations).await
    }

    /// Waits for rooms in which events have come to be [cut off](crate::Status::cut_off). For one caller only.
    pub async fn awaiting_rejoin(&self) -> Vec<Room> {
        self.attend(&self.0.news.rejoins).await
    }

    /// Waits for rooms that have begun [catching up](crate::Status::catching_up). For one caller only.
    pub async fn awaiting_catch_up(&self) -> Vec<Room> {
        self.attend(&self.0.news.catch_ups).await
    }

    /// Waits for rooms that have sticky events, and in which those or the servers have changed. For one caller only.
    pub async fn with_sticky_news(&self) -> Vec<Room> {
        self.attend(&self.0.news.sticky_events).await
    }

    /// Waits for rooms that have come to have [stripped](crate::Status::stripped) state. For one caller only.
    pub async fn awaiting_content(&self) -> Vec<Room> {
        self.attend(&self.0.news.stripped_state).await
    }

    /// The same for the rooms that have come to list [expired branches](crate::Status::expired_branches).
    pub async fn awaiting_search_of_branches(&self) -> Vec<Room> {
        self.attend(&self.0.news.expired_branches).await
    }

    async fn attend(&self, dirty: &DirtyRooms) -> Vec<Room> {
        dirty.take().await.iter().filter_map(|id| self.get(id)).collect()
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Shared) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let shared = self.0.clone();
        self.0.store.read(move |_| work(&shared)).await
    }
}

impl Shared {
    fn load_the_rest(&self) -> Result<()> {
        let mut records = self.store.rooms()?;
        records.retain(|record| !self.by_number.read().contains_key(&record.number));
        let engines =
            self.store.map_in_parallel(records, |RoomRecord { number, id, version }| {
                Engine::load(self.cache(number, id, version), self.identity.clone()).map(Box::new)
            })?;
        for engine in engines {
            self.start(engine);
        }
        Ok(())
    }

    /// Every room on the disk is running, and no other is added, for as long as the guard is held.
    fn settle(&self) -> Result<RwLockWriteGuard<'_, ()>> {
        let alone = self.adding.write();
        if self.roster.lock().is_in_doubt {
            self.store.commit_blocking(Batch::default())?;
            self.load_the_rest()?;
            self.roster.lock().is_in_doubt = false;
        }
        Ok(alone)
    }

    /// If this fails too, the next room that is added tries again.
    fn settle_if_possible(&self) {
        if self.roster.lock().is_in_doubt {
            drop(self.settle());
        }
    }

    fn commit_and_start(&self, mut engine: Engine) -> Result<Room> {
        engine.commit().inspect_err(|_| self.roster.lock().is_in_doubt = true)?;
        Ok(self.start(engine.into()))
    }

    fn cache(&self, number: RoomNumber, id: OwnedRoomId, version: RoomVersion) -> ReadCache {
        ReadCache {
            number,
            id,
            version: version.into(),
            store: self.store.clone(),
            caches: self.caches.clone(),
            tuning: &Tuning::DEFAULT,
        }
    }

    fn add(&self, number: RoomNumber, id: &RoomId, version: RoomVersion) -> Result<Engine> {
        let cache = self.cache(number, id.to_owned(), version);
        let mut engine = Engine::load(cache, self.identity.clone())?;
        engine.register();
        Ok(engine)
    }

    fn start(&self, engine: Box<Engine>) -> Room {
        let room = Room::start(engine, self.news.clone(), self.policy_client.clone());
        self.by_number.write().insert(room.cache().number, room.clone());
        self.by_id.write().entry(room.id().to_owned()).or_default().push(room.clone());
        self.news.report(room.id(), None, &room.status());
        room
    }
}

fn is_established(room: &Room) -> bool {
    room.watch().borrow().is_established()
}
