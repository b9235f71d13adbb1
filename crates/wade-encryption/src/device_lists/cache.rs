//! Our copies of other servers' users' keys.
//!
//! A server announces changes only while we share a room with the user. So a copy is kept with the
//! two member events that showed a shared room when it was fetched, and is used only while both are
//! still in that room's state. A leave, a rejoin and a correction each end it, without any work
//! when they happen. So does a newly shared room: the server may have been set up afresh, and then
//! knows nothing of the old one.
//!
//! Such a server's join looks like a change of name. So after one the keys are asked for again, but the
//! copy still serves if no answer comes.

use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::{Weighter, unsync::Cache};
use ruma::{OwnedUserId, UserId};
use tokio::time::Instant;
use wade_graph::{Entry, Graph, Membership, Slot};
use wade_limits::encryption as limits;
use wade_rooms::{Result, Room, View};
use wade_store::StreamPosition;

use super::tracking::came_after_our_join;
use crate::user_keys::UserKeys;

/// Roughly what an entry takes beside its keys.
const ENTRY_BYTES: usize = 512;
/// How many changes of name are followed back to the join that a copy was kept with.
const MAX_RENAMES: usize = 64;

/// Whether a copy is used after a join that has followed another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Renames {
    EndIt,
    AreIgnored,
}

#[derive(Clone)]
pub(super) struct RemoteKeys(Arc<Mutex<Cache<OwnedUserId, Held, ByBytes>>>);

#[derive(Clone)]
struct Held {
    /// That of the latest [`Vacancy`].
    reserved: Arc<SharedRoom>,
    copy: Option<(Arc<SharedRoom>, Arc<UserKeys>)>,
    bytes: usize,
}

struct SharedRoom {
    room: Room,
    /// The joins of one of our users and of the other user.
    joins: [Entry; 2],
    found_at: Instant,
    position: StreamPosition,
}

/// The place for keys that are being fetched. It is gone if a change is announced meanwhile,
/// since the answer may then be older than that change.
pub(crate) struct Vacancy {
    cache: RemoteKeys,
    user: OwnedUserId,
    shared_room: Arc<SharedRoom>,
}

impl RemoteKeys {
    pub(super) fn new() -> Self {
        Self(Arc::new(Cache::with_weighter(1024, limits::REMOTE_KEYS_BYTES, ByBytes).into()))
    }

    /// `rooms` are those that the asker has joined. This blocks.
    pub(super) fn get(
        &self,
        rooms: &[Room],
        user: &UserId,
        renames: Renames,
    ) -> Result<Option<UserKeys>> {
        let copy = self.0.lock().get(user).and_then(|held| held.copy.clone());
        match copy {
            Some((shared_room, keys))
                if shared_room.still_holds(renames)?
                    && !has_entered_any(rooms, user, shared_room.position, renames)? =>
            {
                Ok(Some(UserKeys::clone(&keys)))
            }
            _ => Ok(None),
        }
    }

    /// `None` if `user` is in none of the `rooms` that `asker` has joined. This blocks.
    pub(super) fn reserve(
        &self,
        rooms: &[Room],
        asker: &UserId,
        user: &UserId,
    ) -> Result<Option<Vacancy>> {
        let mut shared =
            rooms.iter().filter_map(|room| SharedRoom::find(room, asker, user).transpose());
        let Some(shared_room) = shared.next().transpose()?.map(Arc::new) else { return Ok(None) };
        let mut cache = self.0.lock();
        let (copy, bytes) = cache.peek(user).map_or((None, 0), |it| (it.copy.clone(), it.bytes));
        cache.insert(user.to_owned(), Held { reserved: shared_room.clone(), copy, bytes });
        Ok(Some(Vacancy { cache: self.clone(), user: user.to_owned(), shared_room }))
    }

    pub(super) fn forget(&self, user: &UserId) {
        self.0.lock().remove(user);
    }
}

impl Vacancy {
    pub(crate) fn fill(self, keys: UserKeys) {
        let Self { cache, user, shared_room } = self;
        let (bytes, mut cache) = (keys.bytes(), cache.0.lock());
        if cache.peek(&user).is_some_and(|held| Arc::ptr_eq(&held.reserved, &shared_room)) {
            let copy = Some((shared_room.clone(), keys.into()));
            cache.insert(user, Held { reserved: shared_room, copy, bytes });
        }
    }
}

impl SharedRoom {
    fn find(room: &Room, ours: &UserId, theirs: &UserId) -> Result<Option<Self>> {
        let view = room.view();
        let state = view.status().state;
        let join_of = |user| -> Result<_> {
            let member = state.known().get(&view, Slot::member(user))?;
            Ok(member.filter(|member| member.membership == Some(Membership::Join)))
        };
        let Some(theirs) = join_of(theirs)? else { return Ok(None) };
        let Some(ours) = join_of(ours)? else { return Ok(None) };
        // Under partial state, an older join may have been followed by a leave that we lack.
        let is_certain = !state.is_partial() || came_after_our_join(&view, &theirs)?;
        Ok(is_certain.then(|| Self {
            room: room.clone(),
            joins: [ours, theirs],
            found_at: Instant::now(),
            position: view.store().position(),
        }))
    }

    fn still_holds(&self, renames: Renames) -> Result<bool> {
        let view = self.room.view();
        for join in self.joins {
            let now = view.status().state.known().get(&view, join.slot)?;
            if !is_same_stay(&view, Some(join), now, renames)? {
                return Ok(false);
            }
        }
        Ok(self.found_at.elapsed() < limits::REMOTE_KEYS_LIFETIME)
    }
}

/// Whether `user` has a join in one of `rooms` that they did not have at `position`.
fn has_entered_any(
    rooms: &[Room],
    user: &UserId,
    position: StreamPosition,
    renames: Renames,
) -> Result<bool> {
    let may_have = |room: &&Room| {
        let watcher = room.watch();
        let status = watcher.borrow();
        status.position > position && status.destinations.contains(user.server_name())
    };
    for view in rooms.iter().filter(may_have).map(Room::view) {
        let now = view.status().state.known().get(&view, Slot::member(user))?;
        if let Some(join) = now.filter(|member| member.membership == Some(Membership::Join)) {
            let then = view.mark(position)?.map(|mark| mark.state.known().get(&view, join.slot));
            if !is_same_stay(&view, then.transpose()?.flatten(), now, renames)? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Whether two member events of a user are the same, or are joins with only joins between them.
fn is_same_stay(
    view: &View,
    then: Option<Entry>,
    now: Option<Entry>,
    renames: Renames,
) -> Result<bool> {
    let Some((then, now)) = then.zip(now) else { return Ok(false) };
    if then == now || renames == Renames::EndIt {
        return Ok(then == now);
    }
    let line = view.member_line(view.event(now.event)?, MAX_RENAMES)?;
    let mut joins = line.iter().take_while(|it| it.membership() == Some(Membership::Join));
    Ok(joins.any(|it| it.index == then.event))
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<OwnedUserId, Held> for ByBytes {
    fn weight(&self, _: &OwnedUserId, held: &Held) -> u64 {
        (ENTRY_BYTES + held.bytes) as u64
    }
}
