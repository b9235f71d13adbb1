//! Room aliases, and the public directory.

use ruma::{OwnedRoomAliasId, OwnedRoomId, OwnedUserId};

use super::in_rooms::CopiedRooms;
use crate::{Error, Result, steps::Steps};

pub(super) fn copy(steps: Steps<'_>, rooms: &CopiedRooms) -> Result<()> {
    let unknown = steps.unknown_user()?;
    type Alias = (OwnedRoomAliasId, OwnedRoomId, Option<OwnedUserId>);
    let sql = "SELECT room_alias, room_id, creator FROM room_aliases ORDER BY room_alias";
    steps.copy("aliases", sql, |(alias, room, creator): Alias, batch| {
        batch.add_alias(&alias, &room, creator.as_ref().unwrap_or(&unknown));
        Ok(())
    })?;

    let sql = "SELECT room_id FROM rooms WHERE is_public ORDER BY room_id";
    steps.copy("rooms in the directory", sql, |(room,): (OwnedRoomId,), batch| {
        rooms.get(&room).ok_or_else(|| Error::unfit("the room is left behind", ""))?;
        batch.publish_room(&room, &unknown);
        Ok(())
    })
}
