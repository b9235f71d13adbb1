//! A request from another Wade server to deliver its events to plain peers.

use wade_delivery::outbound::{DelegateService, Job, Unfit};
use wade_http::MatrixError;
use wade_protocol::delegation::{Request, Response};
use wade_rooms::{Rooms, View};

use super::{
    gate::{Denial, read_as_member},
    peer::Peer,
};

pub(crate) async fn carry(
    (rooms, delegate_service): (Rooms, DelegateService),
    Peer(origin): Peer,
    Request { room_id, delegations, .. }: Request,
) -> wade_http::Result<Response> {
    let id = room_id.clone();
    let vet = move |view: &View, asker: &_| Ok(Job::vet_all(view, &id, asker, delegations)?);
    let jobs = read_as_member(&rooms, &room_id, &origin, vet).await?;
    let room = rooms.get(&room_id).ok_or_else(|| MatrixError::not_found("The room is gone"))?;
    delegate_service.accept(&room, &origin, jobs)
}

impl From<Unfit> for Denial {
    fn from(unfit: Unfit) -> Self {
        match unfit {
            Unfit::Room(error) => error.into(),
            Unfit::Request(error) => error.into(),
        }
    }
}
