//! Looking at rooms. One that has been purged is not shown.

use std::cmp::Reverse;

use ruma::{OwnedRoomId, events::StateEventType};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use wade_graph::Prefix;
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_rooms::{Rooms, View};
use wade_store::{Store, rooms::Purge};

use super::{named, unknown};
use crate::{
    admin::Admin,
    page::{Direction, Page, with_next},
};

#[derive(Serialize)]
pub(crate) struct Details {
    room_id: OwnedRoomId,
    pub name: Option<String>,
    topic: Option<String>,
    pub canonical_alias: Option<String>,
    joined_members: u32,
    joined_local_members: u32,
    state_events: u32,
    version: String,
    creator: Option<String>,
    encryption: Option<String>,
    federatable: bool,
    /// Whether it is in this server's directory.
    public: bool,
    join_rules: Option<String>,
    guest_access: Option<String>,
    history_visibility: Option<String>,
    room_type: Option<String>,
    blocked: bool,
    /// The counts are then of what has arrived so far (ruling 7).
    #[serde(rename = "org.riverbendcommons.partial_state")]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_partial: bool,
}

impl Details {
    pub(crate) fn of(view: &View) -> wade_rooms::Result<Option<Self>> {
        let (store, status) = (view.store(), view.status());
        if store.purge_of(view.id())? == Some(Purge::AwaitingRestart) {
            return Ok(None);
        }
        let content = |kind| -> wade_rooms::Result<Value> {
            let shown = status.state.event(view, kind)?.map(|it| view.shown(it)).transpose()?;
            Ok(shown.and_then(|shown| shown.event.content_as()).unwrap_or_default())
        };
        let text = |kind, field: &str| content(kind).map(|it| it[field].as_str().map(Into::into));
        let (create, tally) = (
            status.state.event(view, StateEventType::RoomCreate)?,
            status.state.known().tally(view, Prefix::ALL)?,
        );
        Ok(Some(Self {
            room_id: view.id().to_owned(),
            name: text(StateEventType::RoomName, "name")?,
            topic: text(StateEventType::RoomTopic, "topic")?,
            canonical_alias: text(StateEventType::RoomCanonicalAlias, "alias")?,
            joined_members: tally.joined,
            joined_local_members: status.local_members,
            state_events: tally.entries,
            version: view.version().id().to_string(),
            creator: create.map(|create| create.sender().to_string()),
            encryption: text(StateEventType::RoomEncryption, "algorithm")?,
            federatable: content(StateEventType::RoomCreate)?["m.federate"] != false,
            public: store.is_published(view.id())?,
            join_rules: text(StateEventType::RoomJoinRules, "join_rule")?,
            guest_access: text(StateEventType::RoomGuestAccess, "guest_access")?,
            history_visibility: text(StateEventType::RoomHistoryVisibility, "history_visibility")?,
            room_type: text(StateEventType::RoomCreate, "type")?,
            blocked: store.blocker_of(view.id())?.is_some(),
            is_partial: status.state.is_partial(),
        }))
    }
}

#[derive(Deserialize)]
struct Filter {
    /// Part of the name, the alias or the ID.
    search_term: Option<String>,
    empty_rooms: Option<bool>,
    order_by: Option<String>,
}

impl Filter {
    fn passes(&self, room: &Details) -> bool {
        let names =
            [room.name.as_deref(), room.canonical_alias.as_deref(), Some(room.room_id.as_str())];
        let is_named = |part: &String| {
            names.iter().flatten().any(|name| name.to_lowercase().contains(&part.to_lowercase()))
        };
        // Once we have left, our count of a room's other members no longer follows it.
        self.search_term.as_ref().is_none_or(is_named)
            && self.empty_rooms.is_none_or(|wanted| wanted == (room.joined_local_members == 0))
    }
}

pub(crate) async fn all(
    (store, rooms): (Store, Rooms),
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let filter: Filter = request.query()?;
    let read =
        move |store: &Store| store.map_in_parallel(rooms.all(), |it| Details::of(&it.view()));
    let mut rooms = Vec::from_iter(store.read(read).await?.into_iter().flatten());
    rooms.retain(|room| filter.passes(room));
    rooms.sort_by_key(|room| (room.name.clone(), room.room_id.clone()));
    match filter.order_by.as_deref() {
        None | Some("name") => {}
        Some("joined_members") => rooms.sort_by_key(|room| Reverse(room.joined_members)),
        Some("joined_local_members") => {
            rooms.sort_by_key(|room| Reverse(room.joined_local_members))
        }
        Some("state_events") => rooms.sort_by_key(|room| Reverse(room.state_events)),
        Some(_) => {
            let why = "Order by name, joined_members, joined_local_members or state_events";
            return Err(MatrixError::invalid_param(why));
        }
    }
    let Page { items, offset, total, next } = Page::of(rooms, Direction::Forward, &request)?;
    let answer = json!({ "rooms": items, "offset": offset, "total_rooms": total });
    Ok(Json(with_next(answer, "next_batch", next)))
}

pub(crate) async fn one(rooms: Rooms, _: Admin, request: Incoming) -> Result<Json<Details>> {
    named(&rooms, &request).await?.read(Details::of).await?.map(Json).ok_or_else(unknown)
}
