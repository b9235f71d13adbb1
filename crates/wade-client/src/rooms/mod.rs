//! Making rooms, coming and going, speaking in them and reading them.

pub(crate) mod aliases;
pub(crate) mod create;
pub(crate) mod history;
pub(crate) mod members;
mod memberships;
mod patience;
pub(crate) mod preview;
pub(crate) mod send;
pub(crate) mod state;

use ruma::{CanonicalJsonObject, CanonicalJsonValue, RoomId};
use serde_json::value::RawValue;
use wade_http::{MatrixError, Result};
use wade_rooms::{Room, Rooms};

pub(crate) use self::{aliases::Aliases, memberships::Memberships, patience::Patience};

/// JSON parsers give up at about 128 levels, and an answer wraps content in several more.
const MAX_NESTING: usize = 100;

/// A room that is not here gets the same answer as one that is closed to the user.
async fn find(rooms: &Rooms, id: &RoomId) -> Result<Room> {
    rooms.caught_up(id).await.ok_or_else(not_in_room)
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
