//! Typing, receipts and presence, for an application service that asks for them. This blocks.

use std::collections::{BTreeSet, HashSet};

use ruma::{OwnedRoomId, RoomId, presence::PresenceState};
use serde_json::json;
use wade_ephemeral::{Presence, Receipts, Typing};
use wade_limits::reading::RECEIPTS_PER_ROOM;
use wade_rooms::Result;
use wade_store::{
    Store,
    change_index::{Kind, Kinds},
    receipts::Receipt,
};

use super::{
    Sources,
    changes::Changes,
    transaction::{Section, Step, raw},
};
use crate::Appservice;

pub(super) struct Ephemeral {
    typing: Typing,
    receipts: Receipts,
    presence: Presence,
    /// The rooms in which the service was last told that somebody is typing.
    with_typists: HashSet<OwnedRoomId>,
}

impl Ephemeral {
    pub(super) fn new(sources: &Sources) -> Self {
        let Sources { typing, receipts, presence, .. } = sources.clone();
        Self { typing, receipts, presence, with_typists: HashSet::new() }
    }

    /// `rooms` are those among the `changes` that the service is interested in.
    pub(super) fn add(
        &mut self,
        (store, appservice): (&Store, &Appservice),
        changes: &Changes,
        rooms: &[(&RoomId, Kinds)],
        step: &mut Step,
    ) -> Result<()> {
        let rooms_with = |kind| rooms.iter().filter(move |(_, it)| it.has(kind)).map(|(id, _)| *id);
        let users_with = |kind| changes.users.iter().filter(move |(_, it)| it.has(kind));
        rooms_with(Kind::Typing).for_each(|room| self.add_typing(room, step));

        let since = changes.since.position;
        let (public, _) =
            store.page_of_public_receipts(rooms_with(Kind::Receipts), since, RECEIPTS_PER_ROOM)?;
        let mut receipts = self.receipts.without_invented(public, changes.until.position)?;
        for (user, _) in users_with(Kind::Receipts) {
            receipts.extend(store.receipts_of(user, since)?.into_iter().filter(|it| it.is_private));
        }
        receipts.into_iter().for_each(|receipt| add_receipt(receipt, step));

        let shared = HashSet::<_>::from_iter(rooms_with(Kind::Presence));
        let mut users = BTreeSet::from_iter(users_with(Kind::Presence).map(|(it, _)| it.clone()));
        if !shared.is_empty() {
            let is_shared = |room: &RoomId| shared.contains(room);
            users.extend(self.presence.changed_users(
                appservice.sender(),
                changes.since,
                is_shared,
            ));
        }
        for update in users.iter().filter_map(|user| self.presence.of(user)) {
            let mut content = json!({
                "presence": update.presence,
                "last_active_ago": update.last_active_ago,
                "currently_active": update.presence == PresenceState::Online,
            });
            update.status_msg.into_iter().for_each(|text| content["status_msg"] = text.into());
            let event =
                json!({ "type": "m.presence", "sender": update.user_id, "content": content });
            step.push(Section::Transient, raw(&event));
        }
        Ok(())
    }

    fn add_typing(&mut self, room: &RoomId, step: &mut Step) {
        let (users, had_typists) = (self.typing.in_room(room), self.with_typists.remove(room));
        self.with_typists.extend((!users.is_empty()).then(|| room.to_owned()));
        if had_typists || !users.is_empty() {
            let content = json!({ "user_ids": users });
            let event = json!({ "type": "m.typing", "room_id": room, "content": content });
            step.push(Section::Transient, raw(&event));
        }
    }
}

/// Makes `changes` end early enough for one page to have each room's receipts until then.
pub(super) fn fit_receipts(store: &Store, changes: &mut Changes) -> Result<()> {
    let rooms = changes.rooms.iter().filter(|(_, it)| it.has(Kind::Receipts)).map(|(id, _)| &**id);
    let (_, end) =
        store.page_of_public_receipts(rooms, changes.since.position, RECEIPTS_PER_ROOM)?;
    changes.until.position = end.into_iter().fold(changes.until.position, Ord::min);
    Ok(())
}

/// Each is an event of its own, so that a strict bridge drops no others with a malformed one.
fn add_receipt(receipt: Receipt, step: &mut Step) {
    let Receipt { room_id, user_id, is_private, thread, event_id, time, .. } = receipt;
    let mut entry = json!({ "ts": time });
    thread.into_iter().for_each(|thread| entry["thread_id"] = thread.into());
    let receipt_type = if is_private { "m.read.private" } else { "m.read" };
    let content = json!({ event_id: { receipt_type: { user_id.as_str(): entry } } });
    let event = json!({ "type": "m.receipt", "room_id": room_id, "content": content });
    step.push(Section::Receipts, raw(&event));
}
