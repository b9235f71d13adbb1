//! The rate of the invites that come through a room's graph.
//!
//! A member of a room that we are in can push such an invite as often as it likes, and the room must
//! take each, or its state would differ from other servers'. So one that is over the rate is held back
//! from the user, and becomes news once the rate allows, unless something has replaced it by then.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, UserId};
use tokio::{sync::Notify, time::sleep};
use wade_graph::Membership;
use wade_limits::{RateLimiter, RateLimits, strangers::SHOWN_INVITES};
use wade_rooms::{MembershipRecord, Result, Room, Rooms};
use wade_store::{Batch, Store};

const REMEMBERED: usize = 10_000;
const RELEASE_EVERY: Duration = Duration::from_secs(5);

/// Who is invited, to which room, and by which server.
type Key = (OwnedUserId, OwnedRoomId, OwnedServerName);

pub(crate) struct InviteRate {
    rate: RateLimiter<Key>,
    last_shown: Mutex<Cache<Key, OwnedEventId>>,
    held: Notify,
}

impl InviteRate {
    pub(crate) fn start(store: Store, rooms: Rooms, limits: RateLimits) -> Arc<Self> {
        let (rate, last_shown) = (RateLimiter::new(SHOWN_INVITES, limits), Cache::new(REMEMBERED));
        let this = Arc::new(Self { rate, last_shown: last_shown.into(), held: Notify::new() });
        wade_tasks::spawn_service("held invites", this.clone().keep_releasing(store, rooms));
        this
    }

    /// Whether `record` is an invite of which the user is to be told only later. This blocks.
    pub(crate) fn holds_back(
        &self,
        store: &Store,
        user: &UserId,
        record: &MembershipRecord,
        room: &Room,
    ) -> Result<bool> {
        match (record.membership, &record.event_id) {
            (Membership::Invite, Some(invite)) if !self.admits(user, room, invite)? => {
                let mut batch = Batch::default();
                batch.hold_invite(user, room.id(), invite);
                // Without that note it could be lost, so it is shown at once.
                let is_noted = store.commit_blocking(batch).is_ok();
                self.held.notify_one();
                Ok(is_noted)
            }
            _ => Ok(false),
        }
    }

    fn admits(&self, user: &UserId, room: &Room, invite: &EventId) -> Result<bool> {
        let from = room.view().find(invite)?.map(|it| it.sender().server_name().to_owned());
        let Some(from) = from.filter(|from| from != user.server_name()) else { return Ok(true) };
        let (key, mut last_shown) =
            ((user.to_owned(), room.id().to_owned(), from), self.last_shown.lock());
        let last = last_shown.get(&key);
        // If we remember none, this very one may have been shown.
        let is_admitted =
            last.is_some_and(|it| it == invite) || self.rate.admit(&key).is_ok() || last.is_none();
        if is_admitted {
            last_shown.insert(key, invite.to_owned());
        }
        Ok(is_admitted)
    }

    async fn keep_releasing(self: Arc<Self>, store: Store, rooms: Rooms) {
        loop {
            let (this, rooms) = (self.clone(), rooms.clone());
            match store.read(move |store| this.release(store, &rooms)).await {
                Ok(0) => self.held.notified().await,
                Ok(_) | Err(_) => sleep(RELEASE_EVERY).await,
            }
        }
    }

    /// Says how many must still wait.
    fn release(&self, store: &Store, rooms: &Rooms) -> Result<usize> {
        let (mut batch, mut waiting) = (Batch::default(), 0);
        for (user, id, invite) in store.held_invites()? {
            let stands = store
                .membership(&user, &id)?
                .is_some_and(|it| it.event_id.as_ref() == Some(&invite));
            match rooms.get(&id).filter(|_| stands) {
                Some(room) if !self.admits(&user, &room, &invite)? => waiting += 1,
                _ => batch.release_invite(&user, &id, &invite),
            }
        }
        if !batch.is_empty() {
            store.commit_blocking(batch)?;
        }
        Ok(waiting)
    }
}
