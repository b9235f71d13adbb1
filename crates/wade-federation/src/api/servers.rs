//! A witness's side of the [list of servers](wade_protocol::servers).

use wade_protocol::servers::{MAX_SERVERS, Request, Response};
use wade_rooms::{Error, Rooms, View};

use super::{
    gate::{await_join_of, read_as_member},
    peer::Peer,
};

pub(crate) async fn servers(
    rooms: Rooms,
    Peer(origin): Peer,
    Request { room_id, .. }: Request,
) -> wade_http::Result<Response> {
    await_join_of(&rooms, &room_id, &origin).await;
    let list = |view: &View, _: &_| {
        if view.status().state.is_partial() {
            return Err(Error::PartialState.into());
        }
        let servers = view.listed_servers()?.into_iter().take(MAX_SERVERS).cloned().collect();
        Ok(Response { servers })
    };
    Ok(read_as_member(&rooms, &room_id, &origin, list).await?)
}
