//! The rooms that this server has.

pub(crate) mod block;
pub(crate) mod context;
pub(crate) mod delete;
pub(crate) mod join;
pub(crate) mod list;
pub(crate) mod power;
pub(crate) mod servers;
pub(crate) mod state;

use ruma::OwnedRoomId;
use wade_http::{Incoming, MatrixError, Result};
use wade_rooms::{Room, Rooms};

/// The room that the request's path names. After a start, its peers are first asked what it has missed.
pub(crate) async fn named(rooms: &Rooms, request: &Incoming) -> Result<Room> {
    rooms.caught_up(&request.path_arg::<OwnedRoomId>(0)?).await.ok_or_else(unknown)
}

pub(crate) fn unknown() -> MatrixError {
    MatrixError::not_found("This server does not have that room")
}
