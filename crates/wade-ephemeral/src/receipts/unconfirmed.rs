//! Receipts of users whom a partial state omits, and whom their server may have invented.
//!
//! They are shown, since most are true. But a server may name only so many such users, and those whom
//! the full state lacks lose their receipts.

use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, RandomState},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, ServerName};
use wade_graph::{Membership, Slot};
use wade_http::{MatrixError, Result};
use wade_limits::members::UNCONFIRMED_READERS;
use wade_rooms::{Room, View};
use wade_store::{Batch, Store};
use wade_tasks::spawn_worker;

use super::PER_COMMIT;

/// It is set while a room has such receipts, so that a restart does not forget them.
const FIELD: &str = "has unconfirmed receipts";
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct Unconfirmed {
    store: Store,
    rooms: Arc<Mutex<HashMap<OwnedRoomId, Readers>>>,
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
        let unconfirmed = Self { store, rooms: Arc::default() };
        let ours = unconfirmed.clone();
        spawn_worker("unconfirmed receipts", async move {
            for room in rooms {
                let field = room.read(|view| view.store().room_field::<bool>(view.number(), FIELD));
                if !matches!(field.await, Ok(None)) {
                    ours.watch(room);
                }
            }
        });
        unconfirmed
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
            ours.rooms.lock().remove(room.id());
            if let Err(error) = ours.sift(&room).await {
                tracing::warn!(room = %room.id(), %error, "receipts stay until the next start");
            }
        });
    }

    async fn sift(&self, room: &Room) -> wade_rooms::Result<()> {
        let (number, users) =
            room.read(|view| no_members(view).map(|it| (view.number(), it))).await?;
        for some in users.chunks(PER_COMMIT) {
            let mut batch = Batch::default();
            some.iter().for_each(|user| batch.remove_receipts(user, room.id()));
            self.store.commit(batch).await?;
        }
        let mut batch = Batch::default();
        batch.remove_room_field(number, FIELD);
        Ok(self.store.commit(batch).await.map(drop)?)
    }
}

/// The other servers' users who have receipts, and whom the state lacks or bans.
fn no_members(view: &View) -> wade_rooms::Result<Vec<OwnedUserId>> {
    let (status, mut found) = (view.status(), Vec::new());
    for user in view.store().users_with_public_receipts(view.id())? {
        let entry = status.state.known().get(view, Slot::member(&user))?;
        if user.server_name() != status.us
            && entry.is_none_or(|it| it.membership == Some(Membership::Ban))
        {
            found.push(user);
        }
    }
    Ok(found)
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
