//! Rooms' summaries, and our public directory.

use ruma::api::federation::{
    directory::{get_public_rooms::v1 as list, get_public_rooms_filtered::v1 as search},
    space::get_hierarchy::v1 as hierarchy,
};
use wade_directory::{Directory, Hierarchy, Page, Query};
use wade_http::{Json, Result};

use super::peer::Peer;

pub(crate) async fn hierarchy(
    directory: Directory,
    peer: Peer,
    request: hierarchy::Request,
) -> Result<Json<Hierarchy>> {
    Ok(Json(directory.hierarchy(&request.room_id, &peer.0, request.suggested_only).await?))
}

pub(crate) async fn list(
    directory: Directory,
    _: Peer,
    list::Request { limit, since, room_network, .. }: list::Request,
) -> Result<Json<Page>> {
    let query = Query { limit, since, network: room_network, ..Query::default() };
    Ok(Json(directory.published(None, query).await?))
}

pub(crate) async fn search(
    directory: Directory,
    _: Peer,
    search::Request { limit, since, filter, room_network, .. }: search::Request,
) -> Result<Json<Page>> {
    let query = Query { limit, since, filter, network: room_network };
    Ok(Json(directory.published(None, query).await?))
}
