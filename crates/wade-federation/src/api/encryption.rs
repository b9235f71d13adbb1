//! Our users' devices and encryption keys.

use ruma::api::federation::{
    device::get_devices::v1 as devices,
    keys::{claim_keys::v1 as claim, get_keys::v1 as query},
};
use wade_encryption::{IdentityKeys, KeysAnswer, OneTimeKeys, UserDevices};
use wade_http::{Json, Result};

use super::peer::Peer;

pub(crate) async fn query(
    keys: IdentityKeys,
    peer: Peer,
    request: query::Request,
) -> Result<Json<KeysAnswer>> {
    Ok(Json(keys.query_for(&peer.0, request.device_keys).await?))
}

pub(crate) async fn claim(
    keys: OneTimeKeys,
    peer: Peer,
    request: claim::Request,
) -> Result<claim::Response> {
    Ok(claim::Response::new(keys.claim_for(&peer.0, request.one_time_keys).await?))
}

pub(crate) async fn devices(
    keys: IdentityKeys,
    peer: Peer,
    request: devices::Request,
) -> Result<Json<UserDevices>> {
    Ok(Json(keys.devices_for(&peer.0, &request.user_id).await?))
}
