//! Receipts of users whom a partial state omits, and whom their server may have invented.
//!
//! They are shown, since most are true. But a server may name only so many such users, and those whom
//! the full state lacks lose their receipts. To delete those takes a while, so they are also left out
//! of whatever is read.

use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId};
use wade_graph::{Membership, RoomState, Slot};
use wade_http::{MatrixError, Result};
use wade_limits::members::UNCONFIRMED_READERS;
use wade_rooms::{Room, View};
use wade_store::{Batch, Store, StreamPosition, receipts::Receipt};
use wade_tasks::spawn_worker;

use super::PER_COMMIT;

/// It is set while a room has such receipts, so that a restart does not forget them.
const FIELD: &str = "has unconfirmed receipts";
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct Unconfirmed {
    store: Store,
    /// A room keeps its entry until the server stops, since a sync may hold receipts that it read
    /// before they were deleted.
    rooms: Arc<Mutex<HashMap<OwnedRoomId, Readers>>>,
    /// Whether `rooms` has those from before the start.
    has_all_rooms: Arc<AtomicBool>,
}

/// Those of one room.
#[derive(Default)]
struct Readers {
    /// The hashes of their IDs, which are far shorter.
    by_server: HashMap<OwnedServerName, HashSet<u64>>,
    hasher: RandomState,
    is_watched: bool,
}

impl Readers {
    /// Says whether they were all within its share.
    fn add(&mut self, server: &ServerName, users: &[OwnedUserId]) -> bool {
        let known = self.by_server.entry(server.to_owned()).or_default();
        for user in users.iter().map(|user| self.hasher.hash_one(user)) {
            if known.len() >= UNCONFIRMED_READERS && !known.contains(&user) {
                return false;
            }
            known.insert(user);
        }
        true
    }
}

impl Unconfirmed {
    /// Takes up again those of `rooms` that had such receipts when the server stopped.
    pub(super) fn start(store: Store, rooms: Vec<Room>) -> Self {
        let unconfirmed = Self { store, rooms: Arc::default(), has_all_rooms: Arc::default() };
        let ours = unconfirmed.clone();
        spawn_worker("unconfirmed receipts", async move {
            for room in rooms {
                let field = room.read(|view| view.store().room_field::<bool>(view.number(), FIELD));
                if !matches!(field.await, Ok(None)) {
                    ours.watch(room);
                }
            }
            ours.has_all_rooms.store(true, SeqCst);
        });
        unconfirmed
    }

    /// Whether any receipt that has been read from `room` may be an invented user's.
    pub(super) fn may_be_in(&self, room: &RoomId) -> bool {
        !self.has_all_rooms.load(SeqCst) || self.rooms.lock().contains_key(room)
    }

    /// Has `batch` note that it has receipts of `users`, or refuses them if their server has too many.
    pub(super) fn admit(
        &self,
        view: &View,
        users: &[OwnedUserId],
        batch: &mut Batch,
    ) -> Result<()> {
        let Some(server) = users.first().map(|user| user.server_name()) else { return Ok(()) };
        batch.set_room_field(view.number(), FIELD, &true);
        let mut rooms = self.rooms.lock();
        let readers = rooms.entry(view.id().to_owned()).or_default();
        let fits = readers.add(server, users);
        fits.then_some(()).ok_or_else(|| MatrixError::limit_exceeded(RETRY_AFTER))
    }

    /// Has the receipts that `room` has by now sifted once it no longer awaits its state.
    pub(super) fn watch(&self, room: Room) {
        let id = room.id().to_owned();
        if std::mem::replace(&mut self.rooms.lock().entry(id).or_default().is_watched, true) {
            return;
        }
        let ours = self.clone();
        spawn_worker("unconfirmed receipts", async move {
            room.until(|status| !status.state.is_partial() || !status.is_live()).await;
            ours.rooms.lock().insert(room.id().to_owned(), Readers::default());
            if let Err(error) = ours.sift(&room).await {
                tracing::warn!(room = %room.id(), %error, "receipts stay until the next start");
            }
        });
    }

    async fn sift(&self, room: &Room) -> wade_rooms::Result<()> {
        let mut next = Some(StreamPosition::default());
        while let Some(after) = next {
            let batch;
            (batch, next) = room.read(move |view| sift_page(view, after)).await?;
            if !batch.is_empty() {
                self.store.commit(batch).await?;
            }
        }
        Ok(())
    }
}

/// Each name has a share of its own, so a room's receipts may be more than fit in memory. Also gives
/// where the next page begins.
fn sift_page(
    view: &View,
    after: StreamPosition,
) -> wade_rooms::Result<(Batch, Option<StreamPosition>)> {
    let (page, next) =
        view.store().page_of_public_receipts([view.id()], after, PER_COMMIT as u32)?;
    let mut batch = Batch::default();
    for Receipt { user_id, .. } in page {
        if is_no_member(view, view.status().state, &user_id)? {
            batch.remove_receipts(&user_id, view.id());
        }
    }
    if next.is_none() {
        batch.remove_room_field(view.number(), FIELD);
    }
    Ok((batch, next))
}

/// Whether `user` is another server's, and `state` lacks or bans them.
pub(super) fn is_no_member(
    view: &View,
    state: RoomState,
    user: &UserId,
) -> wade_rooms::Result<bool> {
    let entry = state.known().get(view, Slot::member(user))?;
    Ok(user.server_name() != view.status().us
        && entry.is_none_or(|it| it.membership == Some(Membership::Ban)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_that_use_up_their_shares_take_nothing_from_another() {
        let mut readers = Readers::default();
        let mut add = |server: &str, count| {
            let users = (0..count).map(|n| format!("@{n}:{server}").try_into().unwrap());
            readers.add(server.try_into().unwrap(), &Vec::from_iter(users))
        };

        for number in 0..10 {
            assert!(!add(&format!("rogue{number}"), UNCONFIRMED_READERS + 1));
        }

        assert!(add("honest", UNCONFIRMED_READERS));
        assert!(!add("honest", UNCONFIRMED_READERS + 1));
        assert!(add("honest", 1), "a user who was counted may read on");
    }
}
