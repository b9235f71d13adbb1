//! Letting a knock be taken back through us after we have left its room.
//!
//! The knocker's server may know of no other that is in the room, and is not to learn of one. So we put
//! the leave on our last heads, and pass it on to the servers that were there with us.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use ruma::{RoomId, ServerName, UserId};
use tokio::time;
use wade_graph::{EventIndex, Membership};
use wade_http::MatrixError;
use wade_resync::peer_client::PeerClients;
use wade_rooms::{Room, Rooms};

use super::gate::{Result, apply_acl};

const ASKED_AT_ONCE: usize = 8;
/// Less than the knocker's server waits.
const LONGEST_WAIT: Duration = Duration::from_secs(8);

/// The room, if we are out of it, and `user` of `origin` was knocking when we last heard.
pub(super) async fn left_with_knock_of(
    rooms: &Rooms,
    room: &RoomId,
    user: &UserId,
    origin: &ServerName,
) -> Result<Option<Room>> {
    let has_left = |room: &Room| !room.status().is_live() && !room.status().state.is_partial();
    let may_ask = |room: &Room| user.server_name() == origin && apply_acl(room, origin).is_ok();
    let Some(room) = rooms.get(room).filter(has_left).filter(may_ask) else { return Ok(None) };
    let user = user.to_owned();
    let membership = room.read(move |view| view.status().state.known_membership(view, &user));
    Ok((membership.await? == Some(Membership::Knock)).then_some(room))
}

/// Fails unless some server takes `leave` now, so that the knocker's tries others. The outbox owes it to all.
pub(super) async fn pass_on(clients: &PeerClients, room: &Room, leave: EventIndex) -> Result<()> {
    let servers = Vec::from_iter(room.status().destinations.servers().cloned());
    let pushes = stream::iter(servers).map(|server| async move {
        clients.source(room, server).hand_over_events(vec![leave]).await.unwrap_or(false)
    });
    let is_taken = pushes.buffer_unordered(ASKED_AT_ONCE).any(std::future::ready);
    match time::timeout(LONGEST_WAIT, is_taken).await {
        Ok(true) => Ok(()),
        _ => Err(MatrixError::not_found("This server reaches nobody in the room").into()),
    }
}
