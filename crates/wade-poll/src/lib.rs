//! Long polling: waiting until a user may have news, and finding out where to look for it.
//!
//! Both kinds of sync and the pushers wait here, on the store's index of changes. The cost is that
//! of what changed, and not that of the user's rooms. This crate never
//! knows what an answer looks like.
//!
//! Thousands of polls wait at once, and a future is as large as its largest step. So the steps before
//! and after the wait are boxed (journal/what-a-waiting-client-holds.md).

mod invite_rate;
mod subscriptions;
mod user_rooms;

use std::{collections::BTreeMap, num::NonZero, sync::Arc, thread, time::Duration};

use futures_util::future::{join_all, try_join_all};
use quick_cache::{Weighter, sync::Cache};
use ruma::{DeviceId, OwnedRoomId, OwnedUserId, RoomId, UserId};
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep, timeout, timeout_at},
};
use wade_http::{MatrixError, Result};
use wade_limits::RateLimits;
use wade_rooms::Rooms;
use wade_store::{
    Moment, Store,
    change_index::{Cursor, Kind, Kinds, Subject},
};

pub use self::user_rooms::{RoomsById, Source, UserRoom, UserRooms};
use self::{
    invite_rate::InviteRate,
    subscriptions::{Subscription, Subscriptions},
};

/// A new room is on disk a moment before it can be found.
const PAUSE_FOR_NEW_ROOM: Duration = Duration::from_millis(2);
/// Long enough to hear from a peer that is up. A room that takes longer is shown as we have it.
const MAX_WAIT_FOR_CATCH_UP: Duration = Duration::from_millis(1500);
/// It is behind for that long only after a commit that failed and is on the disk all the same.
const MAX_WAIT_FOR_STATUS: Duration = Duration::from_secs(2);
/// Clients allow a sync that long.
const MAX_WAIT_ON_AN_OLD_DISK: Duration = Duration::from_secs(30);
/// Enough for 10,000 users in 20 rooms each. Others' rooms are read again at each sync.
const USER_ROOMS_BYTES: u64 = 128 << 20;
/// Syncs have readers of their own, so that they delay no login, send or merge.
const READS_AT_ONCE: usize = 8;

/// Cheap to clone.
#[derive(Clone)]
pub struct Poller {
    store: Store,
    rooms: Rooms,
    subscriptions: Subscriptions,
    invite_rate: Arc<InviteRate>,
    user_rooms: Arc<Cache<OwnedUserId, Arc<UserRooms>, ByBytes>>,
}

/// One request's wait for news.
pub struct Poll<'p> {
    poller: &'p Poller,
    user: &'p UserId,
    /// Follows the device, if there is one.
    device: Subscription,
    /// The request's token. Every snapshot has what changed since then, so a look whose answer is
    /// thrown away hides nothing from the next.
    since: Option<Cursor>,
    /// Only what follows the last look is worth another.
    seen: Option<Cursor>,
    deadline: Instant,
}

/// What one answer is made from: a user's rooms at one moment, and what changed before it.
pub struct Snapshot {
    pub now: Moment,
    pub cursor: Cursor,
    pub rooms: Arc<UserRooms>,
    pub changed: Changed,
}

/// What may have changed since the token. Without a token, that is everything.
pub struct Changed {
    pub user: Kinds,
    pub device: Kinds,
    pub rooms: BTreeMap<OwnedRoomId, Kinds>,
}

impl Poller {
    pub fn start(store: &Store, rooms: Rooms, limits: RateLimits) -> Self {
        // One room's crowd leaves a core, and a reader, for everybody else.
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let reads_per_room = (cores.min(READS_AT_ONCE) - 1).max(1);
        Self {
            invite_rate: InviteRate::start(store.clone(), rooms.clone(), limits),
            store: store.with_own_reads(READS_AT_ONCE),
            rooms,
            subscriptions: Subscriptions::start(store.clone(), reads_per_room),
            user_rooms: Cache::with_weighter(1024, USER_ROOMS_BYTES, ByBytes).into(),
        }
    }

    pub fn poll<'p>(
        &'p self,
        user: &'p UserId,
        device: Option<&DeviceId>,
        since: Option<Cursor>,
        timeout: Duration,
    ) -> Poll<'p> {
        let device = device.map(|device| Subject::from((user, device)));
        let device = self.subscriptions.subscribe(device.into_iter().collect());
        Poll { poller: self, user, device, since, seen: since, deadline: Instant::now() + timeout }
    }

    /// For a first sync only. Just after a start, a room may still be asking its peers whether our
    /// disk is an old one, and a client without a token may have been shown what we now lack.
    pub async fn wait_for_catch_up(&self, user: &UserId) -> Result<()> {
        Box::pin(self.wait_for_rooms(user, MAX_WAIT_FOR_CATCH_UP)).await
    }

    /// The same for a client whose token shows that the disk is an old one.
    pub async fn wait_for_old_disk(&self, user: &UserId) -> Result<()> {
        Box::pin(self.wait_for_rooms(user, MAX_WAIT_ON_AN_OLD_DISK)).await
    }

    async fn wait_for_rooms(&self, user: &UserId, at_most: Duration) -> Result<()> {
        let (rooms, _) = self.rooms_of(user).await?;
        let all = join_all(rooms.by_id.keys().map(|id| self.rooms.caught_up(id)));
        timeout(at_most, all).await.ok();
        Ok(())
    }

    /// A user's rooms, and a recent moment at which they were exactly so.
    pub async fn rooms_of(&self, user: &UserId) -> Result<(Arc<UserRooms>, Cursor)> {
        if let Some(known) = self.user_rooms.get(user)
            && let Some(now) = known.current_at(&self.store, user)
        {
            return Ok((known, now));
        }
        Box::pin(self.read_rooms_of(user)).await
    }

    async fn read_rooms_of(&self, user: &UserId) -> Result<(Arc<UserRooms>, Cursor)> {
        loop {
            let (poller, owner) = (self.clone(), user.to_owned());
            let read = move |store: &Store| {
                UserRooms::read(
                    store,
                    &poller.rooms,
                    &poller.subscriptions,
                    &poller.invite_rate,
                    &owner,
                )
            };
            if let Some(rooms) = self.store.read(read).await?.map(Arc::new)
                && let Some(now) = rooms.exact_at(&self.store)
            {
                self.user_rooms.insert(user.to_owned(), rooms.clone());
                return Ok((rooms, now));
            }
            sleep(PAUSE_FOR_NEW_ROOM).await;
        }
    }
}

impl Poll<'_> {
    pub fn has_expired(&self) -> bool {
        Instant::now() >= self.deadline
    }

    /// Waits until something may have changed after the token or the last look, or the time is up,
    /// and then runs `read` on a thread that may block. With neither it does not wait.
    pub async fn next<T: Send + 'static>(
        &mut self,
        read: impl FnOnce(&Store, &Snapshot) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        // A position that we have not reached is refused at once.
        let position = self.poller.store.position();
        if let Some(start) = self.seen.filter(|it| it.position <= position && !self.has_expired()) {
            let (known, _) = self.poller.rooms_of(self.user).await?;
            let subscriptions = [&known.subscription, &self.device];
            let news = self.poller.subscriptions.turn(&subscriptions, start);
            if let Ok(turn) = timeout_at(self.deadline, news).await {
                return Box::pin(self.read(turn, read)).await;
            }
        }
        self.now(read).await
    }

    /// Like [`Self::next`], without waiting for a change.
    pub async fn now<T: Send + 'static>(
        &mut self,
        read: impl FnOnce(&Store, &Snapshot) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if self.since.is_some_and(|since| since.position > self.poller.store.position()) {
            return Err(MatrixError::invalid_param("That token is not from this server"));
        }
        let _subscribed = self.poller.rooms_of(self.user).await?;
        let turn = self.poller.subscriptions.turn_of(self.user).await;
        Box::pin(self.read(turn, read)).await
    }

    async fn read<T: Send + 'static>(
        &mut self,
        turn: OwnedSemaphorePermit,
        read: impl FnOnce(&Store, &Snapshot) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (store, (rooms, cursor)) = (&self.poller.store, self.poller.rooms_of(self.user).await?);
        self.seen = Some(cursor);
        let changed =
            self.since.map_or_else(|| Changed::all(&rooms), |at| self.changed(&rooms, at));
        let with_events = changed.rooms.iter().filter(|(_, kinds)| kinds.has(Kind::Events));
        let graphs = with_events.filter_map(|(id, _)| rooms.by_id.get(id)?.graph.as_ref());
        let behind = graphs.filter(|room| !room.has_published(cursor.position));
        let published = try_join_all(behind.map(|room| room.published(cursor.position)));
        timeout(MAX_WAIT_FOR_STATUS, published).await.ok().transpose()?;
        let snapshot = Snapshot { now: store.moment(cursor.position), cursor, rooms, changed };
        let read = move |store: &Store| {
            // Held by the thread, which runs on even if the client hangs up.
            let _turn = turn;
            read(store, &snapshot)
        };
        store.read(read).await
    }

    fn changed(&self, rooms: &UserRooms, since: Cursor) -> Changed {
        let (user, device, by_room) = Default::default();
        let mut changed = Changed { user, device, rooms: by_room };
        for (subject, kinds) in
            rooms.subscription.changed(since).into_iter().chain(self.device.changed(since))
        {
            match subject {
                Subject::Room(id) => drop(changed.rooms.insert(id, kinds)),
                Subject::User(_) => changed.user = kinds,
                Subject::Device(..) => changed.device = kinds,
            }
        }
        changed
    }
}

impl Changed {
    fn all(rooms: &UserRooms) -> Self {
        let rooms = rooms.by_id.keys().map(|id| (id.clone(), Kinds::ALL)).collect();
        Self { user: Kinds::ALL, device: Kinds::ALL, rooms }
    }

    pub fn in_room(&self, id: &RoomId) -> Kinds {
        self.rooms.get(id).copied().unwrap_or_default()
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<OwnedUserId, Arc<UserRooms>> for ByBytes {
    fn weight(&self, _: &OwnedUserId, rooms: &Arc<UserRooms>) -> u64 {
        rooms.weight() as u64
    }
}
