//! What came of loading a room from the operator's file.

use ruma::{OwnedEventId, OwnedRoomId};

#[derive(Debug)]
pub struct Imported {
    pub room_id: OwnedRoomId,
    pub events: u64,
    pub rejected: u64,
    pub joined_members: u32,
    /// What an export had fetched without a state, oldest first. See [`crate::Room::restore_history`].
    pub history: Vec<OwnedEventId>,
}
