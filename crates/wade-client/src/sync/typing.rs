//! The typing notification that a room's entry carries.

use ruma::RoomId;
use serde_json::json;
use wade_account_data::IgnoredUsers;
use wade_ephemeral::Typing;
use wade_store::change_index::{Kind, Kinds};

use super::response::BasicEvent;

/// A client that is new to the room assumes that nobody is typing. One that follows it keeps the
/// last list until it gets another, so after a restart it is sent an empty one.
pub(super) fn event(
    typing: &Typing,
    room: &RoomId,
    changed: Kinds,
    is_new: bool,
    ignored: &IgnoredUsers,
) -> Option<BasicEvent> {
    if !is_new && !changed.has(Kind::Typing) {
        return None;
    }
    let mut users = typing.in_room(room);
    users.retain(|user| !ignored.contains(user));
    (!is_new || !users.is_empty())
        .then(|| BasicEvent::new("m.typing", &json!({ "user_ids": users })))
}
