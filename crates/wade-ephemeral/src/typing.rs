//! Who is typing. This is only in memory.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use ruma::{
    OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, UserId,
    api::federation::transactions::edu::TypingContent,
};
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};
use wade_edus::EduHandlers;
use wade_http::Result;
use wade_store::{Store, change_index::Kind};
use wade_tasks::spawn_service;

use crate::sharing::Sharing;

const EDU_TYPE: &str = "m.typing";
/// An EDU carries no timeout. Synapse repeats its own well within this, and so do clients.
const MAX_TIMEOUT: Duration = Duration::from_secs(60);
/// Each change sends the whole list to every member, and no client shows more than a few names.
const MAX_PER_ROOM: usize = 32;

/// Cheap to clone.
#[derive(Clone)]
pub struct Typing(Arc<Shared>);

struct Shared {
    store: Store,
    sharing: Sharing,
    typists: Mutex<Typists>,
    started: Notify,
}

#[derive(Default)]
struct Typists {
    by_room: BTreeMap<OwnedRoomId, BTreeMap<OwnedUserId, (Instant, Home)>>,
    by_expiry: BTreeSet<(Instant, OwnedRoomId, OwnedUserId)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Home {
    Here,
    Elsewhere,
}

impl Typing {
    pub(crate) fn start(store: Store, sharing: Sharing, handlers: &EduHandlers) -> Self {
        let (typists, started) = Default::default();
        let typing = Self(Arc::new(Shared { store, sharing, typists, started }));
        spawn_service("typing expiry", typing.clone().expire());
        let receiver = typing.clone();
        handlers.register(EDU_TYPE, move |origin, edu| receiver.clone().receive(origin, edu));
        typing
    }

    /// One of our users is typing for `timeout`, or has stopped.
    pub async fn set(&self, room: &RoomId, user: &UserId, timeout: Option<Duration>) -> Result<()> {
        self.0.sharing.joined_room(room, user).await?;
        self.record(&mut self.0.typists.lock(), room, user, timeout, Home::Here)
    }

    pub fn in_room(&self, room: &RoomId) -> Vec<OwnedUserId> {
        let typists = self.0.typists.lock();
        typists.by_room.get(room).into_iter().flat_map(BTreeMap::keys).cloned().collect()
    }

    async fn receive(self, origin: OwnedServerName, edu: TypingContent) -> Result<()> {
        let TypingContent { room_id, user_id, typing, .. } = edu;
        self.0.sharing.remote_room(&origin, &room_id, &user_id).await?;
        let timeout = typing.then_some(MAX_TIMEOUT);
        self.record(&mut self.0.typists.lock(), &room_id, &user_id, timeout, Home::Elsewhere)
    }

    fn record(
        &self,
        Typists { by_room, by_expiry }: &mut Typists,
        room: &RoomId,
        user: &UserId,
        timeout: Option<Duration>,
        home: Home,
    ) -> Result<()> {
        let users = by_room.entry(room.to_owned()).or_default();
        let before = users.remove(user);
        if let Some((expiry, _)) = before {
            by_expiry.remove(&(expiry, room.to_owned(), user.to_owned()));
        }
        let timeout = timeout.filter(|_| users.len() < MAX_PER_ROOM);
        if let Some(timeout) = timeout {
            let expiry = Instant::now() + timeout.min(MAX_TIMEOUT);
            users.insert(user.to_owned(), (expiry, home));
            by_expiry.insert((expiry, room.to_owned(), user.to_owned()));
            self.0.started.notify_one();
        } else if users.is_empty() {
            by_room.remove(room);
        }

        if before.is_some() != timeout.is_some() {
            self.0.store.changes().touch_in_memory([room.into()], Kind::Typing);
        }
        if home == Home::Here && (before.is_some() || timeout.is_some()) {
            let edu = TypingContent::new(room.to_owned(), user.to_owned(), timeout.is_some());
            self.0.sharing.send([room], EDU_TYPE, &edu)?;
        }
        Ok(())
    }

    async fn expire(self) {
        loop {
            match self.remove_expired() {
                Some(next) => drop(timeout_at(next, self.0.started.notified()).await),
                None => self.0.started.notified().await,
            }
        }
    }

    /// Returns when the next is due.
    fn remove_expired(&self) -> Option<Instant> {
        let mut typists = self.0.typists.lock();
        loop {
            let (expiry, room, user) = typists.by_expiry.first()?.clone();
            if expiry > Instant::now() {
                return Some(expiry);
            }
            let (_, home) = typists.by_room[&room][&user];
            if let Err(error) = self.record(&mut typists, &room, &user, None, home) {
                tracing::warn!(%room, %user, "other servers were not told that typing ended: {error}");
            }
        }
    }
}
