//! The chunks of a [snapshot](wade_resync::snapshot), our own or another server's.

use std::time::Duration;

use tokio::time;
use wade_http::{MatrixError, Result};
use wade_protocol::{
    chunk::{Request, Response},
    digest::EncodedDigest,
};
use wade_resync::snapshot::Snapshots;
use wade_rooms::Rooms;

use super::{
    Streams,
    gate::{admit_unless_out, read_as_member},
    peer::Peer,
};

/// Whoever would have to wait longer for the uplink is told to try elsewhere.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// With no more than this booked, which is about three chunks, the uplink counts as idle.
const IDLE: Duration = Duration::from_millis(40);

/// It is served during partial state too: a chunk is its state source's word, and not ours.
pub(crate) async fn chunk(
    (rooms, snapshots, streams): (Rooms, Snapshots, Streams),
    Peer(origin): Peer,
    request: Request,
) -> Result<Response> {
    let longest_wait = if request.if_idle { IDLE } else { LONGEST_WAIT };
    let refuse_if_booked = || match streams.uplink.backlog() > longest_wait {
        true => Err(MatrixError::limit_exceeded(LONGEST_WAIT)),
        false => Ok(()),
    };
    let pass = request.snapshot.parse().ok().zip(request.pass.as_deref());
    if pass.is_some_and(|(id, pass)| snapshots.honours(&request.room_id, id, &origin, pass)) {
        admit_unless_out(&rooms, &request.room_id, &origin).await?;
    } else {
        read_as_member(&rooms, &request.room_id, &origin, |_, _| Ok(())).await?;
    }
    let missing = || MatrixError::not_found("No such chunk is held here");
    let name =
        request.snapshot.parse().ok().zip(EncodedDigest::parse(&request.digest).map(Into::into));
    let (room, (id, digest)) = rooms.get(&request.room_id).zip(name).ok_or_else(missing)?;
    refuse_if_booked()?;
    let _turn = streams.turn_of(&origin).await;
    let sealed = snapshots.chunk(&room, id, digest).await.map_err(MatrixError::internal)?;
    let sealed = sealed.ok_or_else(missing)?;
    refuse_if_booked()?;
    time::sleep(streams.uplink.book(sealed.len())).await;
    Ok(Response { sealed })
}
