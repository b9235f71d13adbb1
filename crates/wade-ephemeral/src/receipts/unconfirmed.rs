//! Receipts of users whom a partial state omits, and whom their server may have invented.
//!
//! No sync can take a receipt back, so they wait for full state, unless they are the resident's, whose word that
//! state is. They count against the room's share of the disk meanwhile. Those whom the full state lacks lose
//! their receipts, which takes a while, so they are also left out of whatever is read. The rest are given again.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, RoomId, UserId};
use tokio::runtime::Handle;
use wade_graph::{Membership, RoomState, Slot};
use wade_rooms::{Room, View};
use wade_store::{Batch, Store, StreamPosition};
use wade_tasks::spawn_worker;

use super::PER_COMMIT;

/// It is set while a room has such receipts, so that a restart does not forget them.
const FIELD: &str = "has unconfirmed receipts";

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct Unconfirmed {
    store: Store,
    /// A room keeps its entry until the server stops, since a sync may hold receipts that it read
    /// before they were deleted. The entry says whether the room is being watched.
    rooms: Arc<Mutex<HashMap<OwnedRoomId, bool>>>,
    /// Whether `rooms` has those from before the start.
    has_all_rooms: Arc<AtomicBool>,
    /// A sync reads its rooms on threads of its own.
    runtime: Handle,
}

impl Unconfirmed {
    /// Takes up again those of `rooms` that had such receipts when the server stopped.
    pub(super) fn start(store: Store, rooms: Vec<Room>) -> Self {
        let unconfirmed = Self {
            store,
            rooms: Arc::default(),
            has_all_rooms: Arc::default(),
            runtime: Handle::current(),
        };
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

    /// Has `batch` note that it has such receipts.
    pub(super) fn note(&self, view: &View, batch: &mut Batch) {
        self.rooms.lock().entry(view.id().to_owned()).or_default();
        batch.set_room_field(view.number(), FIELD, &true);
    }

    /// Has the receipts that `room` has by now sifted once it no longer awaits its state.
    pub(super) fn watch(&self, room: Room) {
        let id = room.id().to_owned();
        if std::mem::replace(self.rooms.lock().entry(id).or_default(), true) {
            return;
        }
        let (ours, _entered) = (self.clone(), self.runtime.enter());
        spawn_worker("unconfirmed receipts", async move {
            let mut batch = Batch::default();
            batch.set_room_field(room.number(), FIELD, &true);
            // It matters only to a restart.
            ours.store.commit(batch).await.ok();
            room.until(|status| !status.state.is_partial() || !status.is_live()).await;
            ours.rooms.lock().insert(room.id().to_owned(), false);
            if let Err(error) = ours.sift(&room).await {
                tracing::warn!(room = %room.id(), %error, "receipts stay until the next start");
            }
        });
    }

    async fn sift(&self, room: &Room) -> wade_rooms::Result<()> {
        let (mut next, end) =
            (Some(StreamPosition::default()), self.store.changes().head().position);
        while let Some(after) = next {
            let batch;
            (batch, next) = room.read(move |view| sift_page(view, after, end)).await?;
            if !batch.is_empty() {
                self.store.commit(batch).await?;
            }
        }
        Ok(())
    }
}

/// A room's receipts may be more than fit in memory. Also gives
/// where the next page begins. Those that are given again come after `end`.
fn sift_page(
    view: &View,
    after: StreamPosition,
    end: StreamPosition,
) -> wade_rooms::Result<(Batch, Option<StreamPosition>)> {
    let (page, next) =
        view.store().page_of_public_receipts([view.id()], after, PER_COMMIT as u32)?;
    let (mut batch, next) = (Batch::default(), next.filter(|&next| next < end));
    for receipt in page {
        if is_no_member(view, view.status().state, &receipt.user_id)? {
            batch.remove_receipts(&receipt.user_id, view.id());
        } else if !is_vouched_for(view, &receipt.user_id) {
            batch.repeat_receipt(&receipt, end);
        }
    }
    if next.is_none() {
        batch.remove_room_field(view.number(), FIELD);
    }
    Ok((batch, next))
}

/// Whether the receipts of `user` are kept from a client that is given `state`.
pub(super) fn is_withheld(
    view: &View,
    state: RoomState,
    user: &UserId,
) -> wade_rooms::Result<bool> {
    Ok(!(state.is_partial() && is_vouched_for(view, user)) && is_no_member(view, state, user)?)
}

fn is_vouched_for(view: &View, user: &UserId) -> bool {
    let status = view.status();
    status.via.first().into_iter().chain([&status.us]).any(|it| it == user.server_name())
}

/// Whether `user` is another server's, and `state` lacks or bans them.
fn is_no_member(view: &View, state: RoomState, user: &UserId) -> wade_rooms::Result<bool> {
    let entry = state.known().get(view, Slot::member(user))?;
    Ok(user.server_name() != view.status().us
        && entry.is_none_or(|it| it.membership == Some(Membership::Ban)))
}
