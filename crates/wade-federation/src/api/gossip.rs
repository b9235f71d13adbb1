//! Our side of a neighbour's [link](wade_delivery::gossip).

use std::time::Duration;

use wade_delivery::gossip::Gossip;
use wade_http::{EventStream, MatrixError};
use wade_protocol::gossip::Request;
use wade_rooms::Rooms;

use super::{gate::read_as_member, peer::Peer};

const RETRY_AFTER: Duration = Duration::from_secs(10);

pub(crate) async fn stream(
    (rooms, gossip): (Rooms, Gossip),
    Peer(origin): Peer,
    Request { room_id, role, format, .. }: Request,
) -> wade_http::Result<EventStream> {
    read_as_member(&rooms, &room_id, &origin, |_, _| Ok(())).await?;
    let room = rooms.get(&room_id).filter(|room| room.status().is_live());
    let room = room.ok_or_else(|| MatrixError::not_found("This server has left the room"))?;
    let frames = gossip.admit(&room, origin, role, format).await;
    frames.map(EventStream).ok_or_else(|| MatrixError::limit_exceeded(RETRY_AFTER))
}
