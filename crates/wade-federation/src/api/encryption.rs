//! Our users' devices and encryption keys.

use ruma::api::federation::keys::{claim_keys::v1 as claim, get_keys::v1 as query};
use wade_encryption::{IdentityKeys, KeysAnswer, OneTimeKeys};
use wade_http::{Json, Result};

use super::peer::Peer;

pub(crate) async fn query(
    keys: IdentityKeys,
    _: Peer,
    request: query::Request,
) -> Result<Json<KeysAnswer>> {
    Ok(Json(keys.query_local(request.device_keys).await?))
}

pub(crate) async fn claim(
    keys: OneTimeKeys,
    _: Peer,
    request: claim::Request,
) -> Result<claim::Response> {
    Ok(claim::Response::new(keys.claim_local(request.one_time_keys).await?))
}
