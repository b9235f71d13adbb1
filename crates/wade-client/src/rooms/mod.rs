//! Making rooms, coming and going, speaking in them and reading them.

mod absences;
pub(crate) mod aliases;
pub(crate) mod context;
pub(crate) mod create;
pub(crate) mod dates;
pub(crate) mod delayed;
mod excerpts;
pub(crate) mod first_rooms;
pub(crate) mod history;
mod interim;
mod invites;
mod lost_sends;
pub(crate) mod members;
mod memberships;
mod moving;
pub(crate) mod mutual;
mod notices;
pub(crate) mod preview;
mod profile_announcer;
mod redacting;
pub(crate) mod relations;
mod scheduler;
pub(crate) mod search;
mod search_pages;
pub(crate) mod send;
mod settled;
pub(crate) mod state;
mod state_wait;
mod successors;
mod unfinished_upgrades;
pub(crate) mod upgrade;
mod upgrades_elsewhere;

use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, OwnedRoomId, RoomId, UInt, events::StateEventType,
};
use serde_json::{Value, value::RawValue};
use wade_http::{MatrixError, Result};
use wade_limits::reading;
use wade_rooms::{Room, Rooms, View};

pub(crate) use self::{
    aliases::Aliases, invites::Invites, moving::Moving, profile_announcer::ProfileAnnouncer,
    scheduler::Scheduler, state_wait::StateWait, successors::Successors,
    unfinished_upgrades::UnfinishedUpgrades, upgrades_elsewhere::UpgradesElsewhere,
};
pub use self::{memberships::Memberships, notices::Notices};
use crate::{reading::Viewer, session::Session};

/// JSON parsers give up at about 128 levels, and an answer wraps content in several more.
const MAX_NESTING: usize = 100;

/// A room that is not here gets the same answer as one that is closed to the user.
async fn find(rooms: &Rooms, id: &RoomId) -> Result<Room> {
    if rooms.get(id).is_none() {
        rooms.check_not_lost(id, None)?;
    }
    rooms.caught_up(id).await.ok_or_else(not_in_room)
}

/// Refuses a user who may read nothing of the room, before any work is done for them.
async fn require_access(room: &Room, session: &Session) -> Result<()> {
    let session = session.clone();
    let reach = room.read(move |view| Viewer::new(view, session)?.reach()).await?;
    reach.map(drop).ok_or_else(not_in_room)
}

/// The content of a state event with the empty key, as clients see it. `null` if there is none.
fn state_content(view: &View, kind: StateEventType) -> Result<Value> {
    let event = view.status().state.event(view, kind)?;
    let shown = event.map(|event| view.shown(event)).transpose()?;
    Ok(shown.and_then(|shown| shown.event.content_as()).unwrap_or_default())
}

/// The room that this one says it has replaced.
fn predecessor(view: &View) -> Result<Option<OwnedRoomId>> {
    let create = state_content(view, StateEventType::RoomCreate)?;
    Ok(create["predecessor"]["room_id"].as_str().and_then(|id| id.try_into().ok()))
}

fn no_such_event() -> MatrixError {
    MatrixError::not_found("No such event, or you may not see it")
}

/// The size of a page that a client has asked for.
fn page_size(asked: Option<UInt>, default: usize) -> usize {
    let asked = asked.map(|asked| usize::try_from(asked).unwrap_or(usize::MAX));
    asked.unwrap_or(default).clamp(1, reading::PAGE_EVENTS)
}

fn not_in_room() -> MatrixError {
    MatrixError::forbidden("You are not in this room")
}

/// A client's JSON as an event's content, which must be canonical: no floats, no huge integers.
fn content_from(json: &RawValue) -> Result<CanonicalJsonObject> {
    let content: CanonicalJsonObject =
        serde_json::from_str(json.get()).map_err(MatrixError::bad_json)?;
    if content.values().any(|value| nesting(value) >= MAX_NESTING) {
        return Err(MatrixError::bad_json("The content is nested too deeply"));
    }
    Ok(content)
}

fn nesting(value: &CanonicalJsonValue) -> usize {
    match value {
        CanonicalJsonValue::Array(items) => 1 + items.iter().map(nesting).max().unwrap_or(0),
        CanonicalJsonValue::Object(fields) => 1 + fields.values().map(nesting).max().unwrap_or(0),
        _ => 0,
    }
}

/// Content made of those of `fields` that are given.
fn texts<const N: usize>(fields: [(&str, Option<String>); N]) -> CanonicalJsonObject {
    fields.into_iter().filter_map(|(name, text)| Some((name.to_owned(), text?.into()))).collect()
}
