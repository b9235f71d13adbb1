//! Long polling: waiting until a device may have news, and finding out where to look for it.

use std::{collections::BTreeMap, num::NonZero, sync::Arc, thread, time::Duration};

use futures_util::future::join_all;
use quick_cache::{Weighter, sync::Cache};
use ruma::{OwnedRoomId, OwnedUserId, UserId};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use wade_http::{MatrixError, Result};
use wade_rooms::Rooms;
use wade_store::{
    Moment, Store,
    change_index::{Cursor, Kinds, Subject},
};

use super::{
    subscriptions::{Subscription, Subscriptions},
    user_rooms::UserRooms,
};
use crate::{reading::Token, session::Session};

/// A new room is on disk a moment before it can be found.
const PAUSE_FOR_NEW_ROOM: Duration = Duration::from_millis(2);
/// Long enough to hear from a peer that is up. A room that takes longer is shown as we have it.
const MAX_WAIT_FOR_CATCH_UP: Duration = Duration::from_millis(1500);
/// Enough for 10,000 users in 20 rooms each. Others' rooms are read again at each sync.
const USER_ROOMS_BYTES: u64 = 128 << 20;
/// Syncs have readers of their own, so that they delay no login, send or merge.
const READS_AT_ONCE: usize = 8;

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Poller {
    store: Store,
    rooms: Rooms,
    subscriptions: Subscriptions,
    user_rooms: Arc<Cache<OwnedUserId, Arc<UserRooms>, ByBytes>>,
}

/// One request's wait for news.
pub(super) struct Poll<'p> {
    poller: &'p Poller,
    session: &'p Session,
    device: Subscription,
    deadline: Instant,
}

/// What one answer is made from: a user's rooms at one moment, and what changed before it.
pub(super) struct Snapshot {
    pub now: Moment,
    pub cursor: Cursor,
    pub rooms: Arc<UserRooms>,
    pub changed: Changed,
}

/// What may have changed since the token. Without a token, that is everything.
pub(super) struct Changed {
    pub user: Kinds,
    pub device: Kinds,
    pub rooms: BTreeMap<OwnedRoomId, Kinds>,
}

impl Poller {
    pub(crate) fn start(store: &Store, rooms: Rooms) -> Self {
        // One room's crowd leaves a core, and a reader, for everybody else.
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let reads_per_subject = (cores.min(READS_AT_ONCE) - 1).max(1);
        Self {
            store: store.with_own_reads(READS_AT_ONCE),
            rooms,
            subscriptions: Subscriptions::start(store.clone(), reads_per_subject),
            user_rooms: Cache::with_weighter(1024, USER_ROOMS_BYTES, ByBytes).into(),
        }
    }

    pub(super) fn poll<'p>(&'p self, session: &'p Session, timeout: Duration) -> Poll<'p> {
        let device = Subject::Device(session.user_id.clone(), session.device_id.clone());
        let device = self.subscriptions.subscribe([device].into());
        Poll { poller: self, session, device, deadline: Instant::now() + timeout }
    }

    /// For a first sync only. Just after a start, a room may still be asking its peers whether our
    /// disk is an old one, and a client without a token may have been shown what we now lack.
    pub(super) async fn wait_for_catch_up(&self, user: &UserId) -> Result<()> {
        let (rooms, _) = self.rooms_of(user).await?;
        let all = join_all(rooms.by_id.keys().map(|id| self.rooms.caught_up(id)));
        timeout(MAX_WAIT_FOR_CATCH_UP, all).await.ok();
        Ok(())
    }

    /// A user's rooms, and a recent moment at which they were exactly so.
    pub(super) async fn rooms_of(&self, user: &UserId) -> Result<(Arc<UserRooms>, Cursor)> {
        if let Some(known) = self.user_rooms.get(user)
            && let Some(now) = known.current_at(&self.store, user)
        {
            return Ok((known, now));
        }
        loop {
            let (poller, owner) = (self.clone(), user.to_owned());
            let read = move |store: &Store| {
                UserRooms::read(store, &poller.rooms, &poller.subscriptions, &owner)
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
    pub(super) fn has_expired(&self) -> bool {
        Instant::now() >= self.deadline
    }

    /// Waits until something may have changed after `since`, or the time is up, and then runs
    /// `read` on a thread that may block. Without `since` it does not wait.
    pub(super) async fn next<T: Send + 'static>(
        &self,
        since: Option<Cursor>,
        read: impl FnOnce(&Store, &Snapshot) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (poller, user) = (self.poller, &self.session.user_id);
        let mut turn = None;
        if let Some(since) = since {
            if since.position > poller.store.position() {
                return Err(MatrixError::invalid_param("That token is not from this server"));
            }
            if !self.has_expired() {
                let (rooms, _) = poller.rooms_of(user).await?;
                let subscriptions = [&rooms.subscription, &self.device];
                let news = poller.subscriptions.turn(&subscriptions, since);
                turn = timeout_at(self.deadline, news).await.ok();
            }
        }
        let (rooms, cursor) = poller.rooms_of(user).await?;
        let changed = since.map_or_else(|| Changed::all(&rooms), |at| self.changed(&rooms, at));
        let now = poller.store.moment(cursor.position);
        let snapshot = Snapshot { now, cursor, rooms, changed };
        let answer = poller.store.read(move |store| read(store, &snapshot)).await;
        drop(turn);
        answer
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

impl Snapshot {
    pub(super) fn token(&self) -> Token {
        Token::Stream(self.now, self.cursor.memory)
    }
}

impl Changed {
    fn all(rooms: &UserRooms) -> Self {
        let rooms = rooms.by_id.keys().map(|id| (id.clone(), Kinds::ALL)).collect();
        Self { user: Kinds::ALL, device: Kinds::ALL, rooms }
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<OwnedUserId, Arc<UserRooms>> for ByBytes {
    fn weight(&self, _: &OwnedUserId, rooms: &Arc<UserRooms>) -> u64 {
        rooms.weight() as u64
    }
}
