//! The chunks of a [checkpoint](crate::checkpoint), our own or another server's.

use std::time::Duration;

use wade_http::{MatrixError, Result};
use wade_rooms::Rooms;

use super::{Streams, gate::read_as_member};
use crate::{
    Peer,
    checkpoint::{Checkpoints, Served},
    digests::Encoded,
    extension::chunk::{Request, Response},
};

/// It is served during partial state too: a chunk is its teller's word, and not ours.
pub(crate) async fn chunk(
    (rooms, checkpoints, streams): (Rooms, Checkpoints, Streams),
    Peer(origin): Peer,
    request: Request,
) -> Result<Response> {
    read_as_member(&rooms, &request.room_id, &origin, |_, _| Ok(())).await?;
    let missing = || MatrixError::not_found("No such chunk is held here");
    let name = request.checkpoint.parse().ok().zip(Encoded::parse(&request.digest));
    let (room, (id, digest)) = rooms.get(&request.room_id).zip(name).ok_or_else(missing)?;
    let _turn = streams.turn_of(&origin).await?;
    let served = checkpoints.serve(&room, id, digest.into()).await;
    match served.map_err(MatrixError::internal)? {
        Served::Chunk(sealed) => Ok(Response { sealed }),
        Served::Missing => Err(missing()),
        Served::Busy => Err(MatrixError::limit_exceeded(Duration::from_secs(1))),
    }
}
