//! A resident's side of the question for [one member](wade_protocol::member).

use wade_graph::Slot;
use wade_protocol::member::{Request, Response};
use wade_rooms::{Error, Rooms, View};

use super::{gate::read_as_member, peer::Peer};

pub(crate) async fn member(
    rooms: Rooms,
    Peer(origin): Peer,
    Request { room_id, user_id, .. }: Request,
) -> wade_http::Result<Response> {
    let find = move |view: &View, _: &_| {
        let state = view.status().state.full().ok_or(Error::PartialState)?;
        let entry = state.state().get(view, Slot::member(&user_id))?;
        Ok(Response { event_id: entry.map(|entry| entry.hash.event_id()) })
    };
    Ok(read_as_member(&rooms, &room_id, &origin, find).await?)
}
