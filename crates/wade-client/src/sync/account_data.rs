//! The account data that an answer carries.

use std::collections::BTreeMap;

use ruma::{OwnedRoomId, RoomId, UserId};
use wade_graph::Membership;
use wade_poll::UserRoom;
use wade_push::PushRulesContent;
use wade_store::{
    Result, Store, StreamPosition,
    account_data::AccountDataRecord,
    change_index::{Kind, Kinds},
};

use super::response::BasicEvent;

/// What a user has set since a token, or all that they have.
#[derive(Default)]
pub(super) struct AccountDataUpdate {
    pub global: Vec<BasicEvent>,
    by_room: BTreeMap<OwnedRoomId, Vec<BasicEvent>>,
    is_complete: bool,
    /// The rooms whose invites a setting has kept from the client, and no longer does.
    uncovered: Vec<OwnedRoomId>,
}

impl AccountDataUpdate {
    pub(super) fn read(
        store: &Store,
        user: &UserId,
        since: Option<StreamPosition>,
        changed: Kinds,
    ) -> Result<Self> {
        let mut update = Self { is_complete: since.is_none(), ..Self::default() };
        if changed.has(Kind::AccountData) {
            for mut record in store.account_data_since(user, since.unwrap_or_default())? {
                match record.room_id.take() {
                    Some(room) => update.by_room.entry(room).or_default().push(event(record)),
                    None => update.global.push(event(record)),
                }
            }
            if let Some(since) = since.filter(|_| !update.global.is_empty()) {
                update.uncovered = store.uncovered_invites(user, since)?;
            }
            update.complete_push_rules(user);
        }
        Ok(update)
    }

    /// Every user has the default push rules, though nothing may be stored.
    fn complete_push_rules(&mut self, user: &UserId) {
        let event_type = PushRulesContent::TYPE.to_string();
        let stored = self.global.iter().position(|event| event.event_type == event_type);
        let stored = stored.map(|index| self.global.remove(index).content);
        if stored.is_some() || self.is_complete {
            let rules = PushRulesContent::new(user, stored.as_deref());
            self.global.push(BasicEvent::new(&event_type, &rules));
        }
    }

    /// Whether it has something by which unread events are counted.
    pub(super) fn changes_counts(&self) -> bool {
        self.global
            .iter()
            .any(|it| matches!(&*it.event_type, "m.push_rules" | "m.ignored_user_list"))
    }

    pub(super) fn uncovers(&self, UserRoom { record, .. }: &UserRoom) -> bool {
        record.membership == Membership::Invite && self.uncovered.contains(&record.room_id)
    }

    pub(super) fn rooms(&self) -> impl Iterator<Item = &OwnedRoomId> {
        self.by_room.keys().chain(&self.uncovered)
    }

    pub(super) fn changes_in(&self, room: &RoomId) -> Vec<BasicEvent> {
        self.by_room.get(room).cloned().unwrap_or_default()
    }

    /// For a room that is new to the client, which may have been tagged long before.
    pub(super) fn all_in(
        &self,
        store: &Store,
        user: &UserId,
        room: &RoomId,
    ) -> Result<Vec<BasicEvent>> {
        if self.is_complete {
            return Ok(self.changes_in(room));
        }
        Ok(store.account_data_in(user, Some(room))?.into_iter().map(event).collect())
    }
}

fn event(record: AccountDataRecord) -> BasicEvent {
    BasicEvent { event_type: record.event_type, content: record.content }
}
