//! The rate of the invites that are pushed to us as events.
//!
//! A member of a room that we are in can push such an invite as often as it likes, and the room must
//! take each, or its state would differ from other servers'. So one that is over the rate is held back
//! from the user, and becomes news once the rate allows, unless something has replaced it by then.
//! The same goes for an invite that comes back after its end, in a room that we are not in.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, UserId, serde::Raw};
use tokio::{sync::Notify, time::sleep};
use wade_graph::Membership;
use wade_limits::{RateLimiter, RateLimits, strangers::SHOWN_INVITES};
use wade_rooms::{MembershipRecord, Result, Rooms};
use wade_store::{Batch, Store, StreamPosition};

const REMEMBERED: usize = 10_000;
const RELEASE_EVERY: Duration = Duration::from_secs(5);

/// Who is invited, to which room, and by which server.
type Key = (OwnedUserId, OwnedRoomId, OwnedServerName);

struct Shown {
    invite: OwnedEventId,
    /// That of its record. An invite that has come back has a later one, and is news again.
    position: StreamPosition,
    /// A release also moves the record to a later position.
    is_released: bool,
}

impl Shown {
    fn new(invite: &OwnedEventId, record: &MembershipRecord) -> Self {
        Self { invite: invite.clone(), position: record.position, is_released: false }
    }
}

pub(crate) struct InviteRate {
    rooms: Rooms,
    rate: RateLimiter<Key>,
    last_shown: Mutex<Cache<Key, Shown>>,
    held: Notify,
}

impl InviteRate {
    pub(crate) fn start(store: Store, rooms: Rooms, limits: RateLimits) -> Arc<Self> {
        let (rate, last_shown) = (RateLimiter::new(SHOWN_INVITES, limits), Cache::new(REMEMBERED));
        let this =
            Arc::new(Self { rooms, rate, last_shown: last_shown.into(), held: Notify::new() });
        wade_tasks::spawn_service("held invites", this.clone().keep_releasing(store));
        this
    }

    /// Whether `record` is an invite of which the user is to be told only later. This blocks.
    pub(crate) fn holds_back(
        &self,
        store: &Store,
        user: &UserId,
        record: &MembershipRecord,
    ) -> Result<bool> {
        match (record.membership, &record.event_id) {
            (Membership::Invite, Some(invite))
                if !self.admits(user, record, Shown::new(invite, record))? =>
            {
                let mut batch = Batch::default();
                batch.hold_invite(user, &record.room_id, invite);
                // Without that note it could be lost, so it is shown at once.
                let is_noted = store.commit_blocking(batch).is_ok();
                self.held.notify_one();
                Ok(is_noted)
            }
            _ => Ok(false),
        }
    }

    fn admits(&self, user: &UserId, record: &MembershipRecord, next: Shown) -> Result<bool> {
        let from = self.inviter(record)?.map(|it| it.server_name().to_owned());
        let Some(from) = from.filter(|from| from != user.server_name()) else { return Ok(true) };
        let (key, mut last_shown) =
            ((user.to_owned(), record.room_id.clone(), from), self.last_shown.lock());
        let last = last_shown.get(&key);
        if last.is_some_and(|last| last.invite == next.invite && last.position >= next.position)
            && !next.is_released
        {
            return Ok(true);
        }
        let is_paid_for = |last: &Shown| {
            last.invite == next.invite && (last.is_released || last.position == next.position)
        };
        // If we remember none, this very one may have been shown.
        let is_admitted =
            last.is_some_and(is_paid_for) || self.rate.admit(&key).is_ok() || last.is_none();
        if is_admitted {
            last_shown.insert(key, next);
        }
        Ok(is_admitted)
    }

    fn inviter(&self, record: &MembershipRecord) -> Result<Option<OwnedUserId>> {
        Ok(match (&record.outside, self.rooms.get(&record.room_id), &record.event_id) {
            (Some(it), ..) => {
                Raw::<()>::from_json(it.pdu.clone()).get_field("sender").ok().flatten()
            }
            (None, Some(room), Some(id)) => room.view().find(id)?.map(|it| it.sender().to_owned()),
            _ => None,
        })
    }

    async fn keep_releasing(self: Arc<Self>, store: Store) {
        loop {
            let this = self.clone();
            match store.read(move |store| this.release(store)).await {
                Ok(0) => self.held.notified().await,
                Ok(_) | Err(_) => sleep(RELEASE_EVERY).await,
            }
        }
    }

    /// Says how many must still wait.
    fn release(&self, store: &Store) -> Result<usize> {
        let (mut batch, mut waiting) = (Batch::default(), 0);
        for (user, id, invite) in store.held_invites()? {
            let released = |record: &_| Shown { is_released: true, ..Shown::new(&invite, record) };
            match store.membership(&user, &id)?.filter(|it| it.event_id.as_ref() == Some(&invite)) {
                Some(record) if !self.admits(&user, &record, released(&record))? => waiting += 1,
                _ => batch.release_invite(&user, &id, &invite),
            }
        }
        if !batch.is_empty() {
            store.commit_blocking(batch)?;
        }
        Ok(waiting)
    }
}
