//! The receipts that an answer carries.

use std::collections::BTreeMap;

use ruma::{EventId, OwnedRoomId, RoomId, UserId};
use serde_json::{Value, json};
use wade_limits::reading::RECEIPTS_PER_ROOM;
use wade_poll::Changed;
use wade_store::{Result, Store, StreamPosition, change_index::Kind, receipts::Receipt};

use super::response::BasicEvent;

/// The receipts since a token, or all that there are.
#[derive(Default)]
pub(super) struct ReceiptsUpdate {
    by_room: BTreeMap<OwnedRoomId, Vec<Receipt>>,
    is_complete: bool,
}

impl ReceiptsUpdate {
    /// Reads the user's own, and the public ones of those changed rooms that are `wanted`.
    pub(super) fn read(
        store: &Store,
        user: &UserId,
        since: Option<StreamPosition>,
        changed: &Changed,
        wanted: impl Fn(&RoomId) -> bool,
    ) -> Result<Self> {
        let after = since.unwrap_or_default();
        let rooms = changed.rooms.iter().filter(|(id, it)| it.has(Kind::Receipts) && wanted(id));
        let mut all =
            store.public_receipts(rooms.map(|(id, _)| (&**id, after)), RECEIPTS_PER_ROOM)?;
        if changed.user.has(Kind::Receipts) {
            all.extend(store.receipts_of(user, after)?);
        }
        Ok(Self::of(all, since.is_none()))
    }

    /// All the receipts of some rooms.
    pub(super) fn all(store: &Store, user: &UserId, rooms: &[&RoomId]) -> Result<Self> {
        let start = StreamPosition::default();
        let mut all =
            store.public_receipts(rooms.iter().map(|&id| (id, start)), RECEIPTS_PER_ROOM)?;
        match rooms {
            [] => {}
            [room] => all.extend(store.receipts_in(user, room)?),
            _ => all.extend(store.receipts_of(user, start)?),
        }
        Ok(Self::of(all, true))
    }

    fn of(all: Vec<Receipt>, is_complete: bool) -> Self {
        let mut by_room = BTreeMap::<_, Vec<_>>::new();
        all.into_iter().for_each(|it| by_room.entry(it.room_id.clone()).or_default().push(it));
        Self { by_room, is_complete }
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
        Ok(Self::all(store, user, &[room])?.changes_in(room))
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
