//! The rooms in which members follow each other's device lists. Everything here blocks.

use ruma::{UserId, events::StateEventType};
use wade_graph::{Entry, Membership, Prefix, RoomState};
use wade_rooms::{Result, Room, Rooms, View};
use wade_store::Store;

/// An unencrypted room with more members or servers than this is not tracked (ruling 12).
const SMALL_ROOM: u32 = 100;

/// Whether a room's members are told of changes to each other's devices.
///
/// The specification requires that only in encrypted rooms. Other servers do it in all rooms, and
/// so do we while that is cheap. In a large one, each login would wake every member's client.
pub(super) fn is_tracked(view: &View, state: RoomState) -> Result<bool> {
    if is_encrypted(view, state)? {
        return Ok(true);
    }
    let has_few_servers =
        || view.status().destinations.servers().nth(SMALL_ROOM as usize).is_none();
    Ok(state.known().tally(view, Prefix::MEMBERS)?.joined <= SMALL_ROOM
        && (!state.is_partial() || has_few_servers()))
}

/// For announcing a change. A room that cannot be read must not keep it from the user's other rooms,
/// and an announcement too many does no harm.
pub(super) fn may_be_tracked(view: &View) -> bool {
    is_tracked(view, view.status().state).unwrap_or(true)
}

pub(super) fn is_encrypted(view: &View, state: RoomState) -> Result<bool> {
    Ok(state.event(view, StateEventType::RoomEncryption)?.is_some())
}

/// Clients encrypt for those who are invited too.
pub(super) fn is_present(member: &Entry) -> bool {
    matches!(member.membership, Some(Membership::Join | Membership::Invite))
}

/// Whether a member event reached us after our own join, and not as part of the room's past.
pub(super) fn came_after_our_join(view: &View, member: &Entry) -> Result<bool> {
    Ok(view.log_entry(member.event)?.is_some_and(|entry| !entry.is_backfilled()))
}

/// The rooms whose members encrypt for `user`, who [may only be invited](is_present).
pub(super) fn rooms_with(store: &Store, rooms: &Rooms, user: &UserId) -> Result<Vec<Room>> {
    let mut records = store.memberships(user)?;
    records.retain(|it| matches!(it.membership, Membership::Join | Membership::Invite));
    Ok(records.iter().filter_map(|record| rooms.get(&record.room_id)).collect())
}

pub(super) fn joined_rooms(store: &Store, rooms: &Rooms, user: &UserId) -> Result<Vec<Room>> {
    let joined =
        store.memberships(user)?.into_iter().filter(|it| it.membership == Membership::Join);
    Ok(joined.filter_map(|record| rooms.get(&record.room_id)).collect())
}
