//! Uploading, querying and claiming keys.

use ruma::api::client::keys::{
    claim_keys::v3 as claim, get_keys::v3 as query, upload_keys::v3 as upload,
};
use serde_json::{Value, json};
use wade_encryption::{ClaimAnswer, IdentityKeys, KeysAnswer, OneTimeKeys};
use wade_http::{Json, Result};

use crate::session::Session;

pub(crate) async fn upload(
    (identity_keys, one_time_keys): (IdentityKeys, OneTimeKeys),
    Session { user_id, device_id }: Session,
    request: upload::Request,
) -> Result<Json<Value>> {
    if let Some(keys) = &request.device_keys {
        identity_keys.upload_device_keys(&user_id, &device_id, keys).await?;
    }
    let (one_time, fallback) = (&request.one_time_keys, &request.fallback_keys);
    let stock = one_time_keys.upload(&user_id, &device_id, one_time, fallback).await?;
    Ok(Json(json!({ "one_time_key_counts": stock.counts })))
}

pub(crate) async fn query(
    keys: IdentityKeys,
    session: Session,
    request: query::Request,
) -> Result<Json<KeysAnswer>> {
    Ok(Json(keys.query(&session.user_id, request.device_keys, request.timeout).await?))
}

pub(crate) async fn claim(
    keys: OneTimeKeys,
    _: Session,
    request: claim::Request,
) -> Result<Json<ClaimAnswer>> {
    Ok(Json(keys.claim(request.one_time_keys, request.timeout).await?))
}
