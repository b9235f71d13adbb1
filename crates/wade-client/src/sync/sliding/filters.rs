//! The filters that say which rooms belong in a list.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::OnceLock,
};

use ruma::{OwnedRoomId, RoomId, UserId, serde::Raw};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Value, value::RawValue};
use wade_account_data::parse_or_default;
use wade_graph::{Membership, Slot};
use wade_poll::{Source, UserRoom, UserRooms};
use wade_rooms::Result;
use wade_store::{Store, StreamPosition};

use crate::sync::outside::preview_for_knock;

#[derive(Default, Hash, Deserialize)]
#[serde(default)]
pub(super) struct Filters {
    is_dm: Option<bool>,
    is_encrypted: Option<bool>,
    #[serde(alias = "is_invited")]
    is_invite: Option<bool>,
    /// `null` stands for a room without a type.
    room_types: Option<Vec<Option<String>>>,
    not_room_types: Vec<Option<String>>,
    /// The direct children of any of these.
    spaces: Option<Vec<OwnedRoomId>>,
    tags: Option<Vec<String>>,
    not_tags: Vec<String>,
}

/// What filters ask about a user's rooms. Account data is read when it is first needed.
pub(super) struct RoomFacts<'f> {
    store: &'f Store,
    user: &'f UserId,
    rooms: &'f UserRooms,
    direct: OnceLock<BTreeSet<String>>,
    tags: OnceLock<BTreeMap<OwnedRoomId, Tags>>,
}

#[derive(Default, Deserialize)]
struct Tags {
    tags: BTreeMap<String, IgnoredAny>,
}

impl Filters {
    pub(super) fn entries(&self) -> usize {
        let Self { room_types, not_room_types, spaces, tags, not_tags, .. } = self;
        let wanted = [
            room_types.as_ref().map(Vec::len),
            spaces.as_ref().map(Vec::len),
            tags.as_ref().map(Vec::len),
        ];
        wanted.into_iter().flatten().sum::<usize>() + not_room_types.len() + not_tags.len()
    }

    pub(super) fn allow(&self, room: &UserRoom, facts: &RoomFacts) -> Result<bool> {
        let id = &room.record.room_id;
        let is = |wanted: Option<bool>, fact: &dyn Fn() -> Result<bool>| -> Result<bool> {
            wanted.map_or(Ok(true), |wanted| Ok(fact()? == wanted))
        };
        Ok(is(self.is_invite, &|| Ok(room.record.membership == Membership::Invite))?
            && is(self.is_dm, &|| facts.is_direct(id))?
            && is(self.is_encrypted, &|| Ok(content(room, "m.room.encryption", "")?.is_some()))?
            && self.allow_type(room)?
            && self.allow_tags(id, facts)?
            && self.spaces.as_ref().map_or(Ok(true), |spaces| facts.is_child(id, spaces))?)
    }

    fn allow_type(&self, room: &UserRoom) -> Result<bool> {
        #[derive(Default, Deserialize)]
        struct Create {
            r#type: Option<String>,
        }
        if self.room_types.is_none() && self.not_room_types.is_empty() {
            return Ok(true);
        }
        let Create { r#type } = parse_or_default(content(room, "m.room.create", "")?.as_deref());
        Ok(self.room_types.as_ref().is_none_or(|types| types.contains(&r#type))
            && !self.not_room_types.contains(&r#type))
    }

    fn allow_tags(&self, id: &RoomId, facts: &RoomFacts) -> Result<bool> {
        if self.tags.is_none() && self.not_tags.is_empty() {
            return Ok(true);
        }
        let tags = facts.tags()?.get(id);
        let has = |name: &String| tags.is_some_and(|it| it.tags.contains_key(name));
        Ok(self.tags.as_ref().is_none_or(|any| any.iter().any(has))
            && !self.not_tags.iter().any(has))
    }
}

impl<'f> RoomFacts<'f> {
    pub(super) fn new(store: &'f Store, user: &'f UserId, rooms: &'f UserRooms) -> Self {
        Self { store, user, rooms, direct: OnceLock::new(), tags: OnceLock::new() }
    }

    pub(super) fn is_direct(&self, id: &RoomId) -> Result<bool> {
        let direct = get_or_read(&self.direct, || {
            let content = self.store.account_data(self.user, None, "m.direct")?;
            // One entry that a client has spoilt says nothing of the others.
            let by_user: BTreeMap<String, Value> = parse_or_default(content.as_deref());
            let rooms = by_user.values().filter_map(Value::as_array).flatten();
            Ok(rooms.filter_map(Value::as_str).map(String::from).collect())
        });
        Ok(direct?.contains(id.as_str()))
    }

    fn tags(&self) -> Result<&BTreeMap<OwnedRoomId, Tags>> {
        get_or_read(&self.tags, || {
            let all = self.store.account_data_since(self.user, StreamPosition::default())?;
            let tags = all.into_iter().filter(|record| record.event_type == "m.tag");
            Ok(tags
                .filter_map(|it| Some((it.room_id?, parse_or_default(Some(&it.content)))))
                .collect())
        })
    }

    /// Only spaces that the user is in count. A child without `via` has been removed.
    fn is_child(&self, id: &RoomId, spaces: &[OwnedRoomId]) -> Result<bool> {
        #[derive(Default, Deserialize)]
        struct Child {
            via: Vec<IgnoredAny>,
        }
        for space in
            spaces.iter().filter_map(|id| self.rooms.by_id.get(id)).filter(|it| it.is_joined())
        {
            let child: Child =
                parse_or_default(content(space, "m.space.child", id.as_str())?.as_deref());
            if !child.via.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn get_or_read<T>(cell: &OnceLock<T>, read: impl FnOnce() -> Result<T>) -> Result<&T> {
    match cell.get() {
        Some(known) => Ok(known),
        None => read().map(|value| cell.get_or_init(|| value)),
    }
}

/// The content of a state event, as far as the user may know the room.
fn content(room: &UserRoom, event_type: &str, state_key: &str) -> Result<Option<Box<RawValue>>> {
    #[derive(Deserialize)]
    struct Stripped {
        r#type: String,
        state_key: String,
        content: Box<RawValue>,
    }
    match &room.source {
        Source::Graph(graph) => {
            let view = graph.view();
            let now = view.state_for(room.user())?;
            let slot = Slot::new(event_type, state_key);
            let event = match (room.record.membership, room.record.departure) {
                (Membership::Join | Membership::Invite, _) => now.known().event(&view, slot)?,
                (Membership::Knock, _) => {
                    let knock = room.record.event_id.as_deref().map(|id| view.find(id));
                    let shown =
                        preview_for_knock(&view, now, knock.transpose()?.flatten().as_deref())?;
                    shown.into_iter().find(|event| event.slot() == Some(slot))
                }
                (_, Some(departure)) => departure.state.known().event(&view, slot)?,
                (_, None) => {
                    now.known().event(&view, slot)?.filter(|_| event_type == "m.room.create")
                }
            };
            Ok(event
                .map(|event| view.shown(event))
                .transpose()?
                .map(|it| it.event.content().to_owned()))
        }
        Source::Outside(outside) => {
            let events = outside.stripped_state.iter().map(Raw::json);
            let mut events =
                events.filter_map(|json| serde_json::from_str::<Stripped>(json.get()).ok());
            Ok(events
                .find(|it| it.r#type == event_type && it.state_key == state_key)
                .map(|it| it.content))
        }
    }
}
