//! The rooms that this server has.

pub(crate) mod block;
pub(crate) mod context;
pub(crate) mod delete;
pub(crate) mod list;
pub(crate) mod power;
pub(crate) mod state;

use ruma::OwnedRoomId;
use wade_http::{Incoming, MatrixError, Result};
use wade_rooms::{Room, Rooms};

/// The room that the request's path names.
pub(crate) fn named(rooms: &Rooms, request: &Incoming) -> Result<Room> {
    rooms.get(&request.path_arg::<OwnedRoomId>(0)?).ok_or_else(unknown)
}

pub(crate) fn unknown() -> MatrixError {
    MatrixError::not_found("This server does not have that room")
}
