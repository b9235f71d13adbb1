//! The receipts that an answer carries.
//!
//! Members choose how many a room has, so they come in pages, the oldest first. The next answer goes on
//! from the earliest place at which a room's page ended. Other rooms' may then come twice, which does
//! no harm, since each is its user's latest.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use ruma::{EventId, OwnedRoomId, RoomId, UserId};
use serde_json::{Value, json};
use wade_limits::reading::RECEIPTS_PER_ROOM;
use wade_poll::Snapshot;
use wade_store::{Result, Store, StreamPosition, change_index::Kind, receipts::Receipt};

use super::response::BasicEvent;

/// The receipts since a token, or all that there are.
#[derive(Default)]
pub(super) struct ReceiptsUpdate {
    by_room: BTreeMap<OwnedRoomId, Vec<Receipt>>,
    is_complete: bool,
    unsent_after: Mutex<Option<StreamPosition>>,
}

impl ReceiptsUpdate {
    /// Reads the user's own, and the public ones of those rooms that are `wanted`.
    pub(super) fn read(
        store: &Store,
        user: &UserId,
        (since, unsent_after): (Option<StreamPosition>, Option<StreamPosition>),
        Snapshot { rooms, changed, .. }: &Snapshot,
        wanted: impl Fn(&RoomId) -> bool,
    ) -> Result<Self> {
        let (after, is_complete) = (since.unwrap_or_default(), since.is_none());
        let mut update = match unsent_after {
            Some(unsent_after) => {
                let rooms = rooms.by_id.keys().filter(|id| wanted(id));
                Self::public(store, rooms.map(|id| &**id), unsent_after.min(after))?
            }
            None => {
                let rooms =
                    changed.rooms.iter().filter(|(id, it)| it.has(Kind::Receipts) && wanted(id));
                Self::public(store, rooms.map(|(id, _)| &**id), after)?
            }
        };
        if changed.user.has(Kind::Receipts) {
            update.add(store.receipts_of(user, after)?);
        }
        Ok(Self { is_complete, ..update })
    }

    /// The receipts of some rooms, from the beginning.
    pub(super) fn all(store: &Store, user: &UserId, rooms: &[&RoomId]) -> Result<Self> {
        let start = StreamPosition::default();
        let mut update = Self::public(store, rooms.iter().copied(), start)?;
        match rooms {
            [] => {}
            [room] => update.add(store.receipts_in(user, room)?),
            _ => update.add(store.receipts_of(user, start)?),
        }
        Ok(Self { is_complete: true, ..update })
    }

    fn public<'r>(
        store: &Store,
        rooms: impl Iterator<Item = &'r RoomId>,
        after: StreamPosition,
    ) -> Result<Self> {
        let (receipts, unsent_after) =
            store.page_of_public_receipts(rooms, after, RECEIPTS_PER_ROOM)?;
        let mut update = Self { unsent_after: unsent_after.into(), ..Self::default() };
        update.add(receipts);
        Ok(update)
    }

    fn add(&mut self, receipts: Vec<Receipt>) {
        for receipt in receipts {
            self.by_room.entry(receipt.room_id.clone()).or_default().push(receipt);
        }
    }

    /// Where the next answer must go on from, if a room may have more than this one has read.
    pub(super) fn unsent_after(&self) -> Option<StreamPosition> {
        *self.unsent_after.lock()
    }

    pub(super) fn rooms(&self) -> impl Iterator<Item = &OwnedRoomId> {
        self.by_room.keys()
    }

    pub(super) fn changes_in(&self, room: &RoomId) -> Vec<Receipt> {
        self.by_room.get(room).cloned().unwrap_or_default()
    }

    /// For a room that is new to the client.
    pub(super) fn all_in(
        &self,
        store: &Store,
        user: &UserId,
        room: &RoomId,
    ) -> Result<Vec<Receipt>> {
        if self.is_complete {
            return Ok(self.changes_in(room));
        }
        let (all, mut unsent_after) = (Self::all(store, user, &[room])?, self.unsent_after.lock());
        *unsent_after = unsent_after.iter().copied().chain(all.unsent_after()).min();
        Ok(all.changes_in(room))
    }
}

/// The `m.receipt` event for one room's receipts, and another for those whose event IDs are malformed.
/// A strict client drops an event in which it finds one of those.
pub(super) fn events(receipts: Vec<Receipt>) -> [Option<BasicEvent>; 2] {
    let is_well_formed = |receipt: &Receipt| <&EventId>::try_from(&*receipt.event_id).is_ok();
    <[_; 2]>::from(receipts.into_iter().partition(is_well_formed)).map(event)
}

fn event(mut receipts: Vec<Receipt>) -> Option<BasicEvent> {
    // The content has one place for a user's receipts of one event. The unthreaded one says more,
    // so it is written last (MSC4102).
    receipts.sort_by_key(|receipt| receipt.thread.is_none());
    let mut content = Value::Null;
    for Receipt { event_id, is_private, user_id, thread, time, .. } in receipts {
        let receipt_type = if is_private { "m.read.private" } else { "m.read" };
        let entry = &mut content[event_id.as_str()][receipt_type][user_id.as_str()];
        *entry = json!({ "ts": time });
        thread.into_iter().for_each(|thread| entry["thread_id"] = thread.into());
    }
    (!content.is_null()).then(|| BasicEvent::new("m.receipt", &content))
}
