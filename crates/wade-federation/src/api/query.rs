//! Looking up our aliases and our users' profiles.

use std::sync::Arc;

use ruma::api::federation::query::{
    get_profile_information::v1 as profile, get_room_information::v1 as directory,
};
use serde_json::Value;
use wade_appservices::Appservices;
use wade_graph::Identity;
use wade_http::{Json, MatrixError, Result};
use wade_limits::{Address, Payer};
use wade_rooms::Rooms;
use wade_store::Store;

use super::peer::Peer;

/// Enough to join through, where the whole list could be thousands long.
const MAX_SERVERS: usize = 50;

pub(crate) async fn directory(
    (appservices, rooms, us): (Appservices, Rooms, Arc<Identity>),
    (_, address): (Peer, Address),
    request: directory::Request,
) -> Result<directory::Response> {
    let room_id = appservices.resolve(Payer::Stranger(address), &request.room_alias).await?;
    let room_id = room_id.ok_or_else(|| MatrixError::not_found("No such alias"))?;

    let destinations =
        rooms.get(&room_id).map(|room| room.status().destinations).unwrap_or_default();
    let servers = [&us.server_name].into_iter().chain(destinations.servers());
    Ok(directory::Response::new(room_id, servers.take(MAX_SERVERS).cloned().collect()))
}

pub(crate) async fn profile(
    store: Store,
    _: Peer,
    profile::Request { user_id, field, .. }: profile::Request,
) -> Result<Json<Value>> {
    let profile = store.read(move |store| store.whole_profile(&user_id));
    let profile = profile.await.map_err(MatrixError::internal)?;
    let mut profile = profile.ok_or_else(|| MatrixError::not_found("No such user"))?;
    profile.retain(|name, _| field.as_ref().is_none_or(|field| name == field.as_str()));
    Ok(Json(profile.into()))
}
