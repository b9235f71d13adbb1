//! Uploading, querying and claiming keys.

use ruma::api::client::keys::{
    claim_keys::v3 as claim, get_key_changes::v3 as changes, get_keys::v3 as query,
    upload_keys::v3 as upload,
};
use serde_json::{Value, json};
use wade_encryption::{
    ClaimAnswer, DeviceListChanges, DeviceLists, IdentityKeys, KeysAnswer, OneTimeKeys,
    PartialRooms, Window,
};
use wade_http::{Json, MatrixError, Result};
use wade_store::{Store, change_index::Kinds};

use crate::{reading::Since, session::Session};

pub(crate) async fn upload(
    (identity_keys, one_time_keys): (IdentityKeys, OneTimeKeys),
    session: Session,
    request: upload::Request,
) -> Result<Json<Value>> {
    let (user_id, device_id) = (&session.user_id, session.device()?);
    if let Some(keys) = &request.device_keys {
        identity_keys.upload_device_keys(user_id, device_id, keys).await?;
    }
    let (one_time, fallback) = (&request.one_time_keys, &request.fallback_keys);
    let stock = one_time_keys.upload(user_id, device_id, one_time, fallback).await?;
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
    session: Session,
    request: claim::Request,
) -> Result<Json<ClaimAnswer>> {
    Ok(Json(keys.claim(&session.user_id, request.one_time_keys, request.timeout).await?))
}

pub(crate) async fn changes(
    (store, device_lists): (Store, DeviceLists),
    Session { user_id, .. }: Session,
    request: changes::Request,
) -> Result<Json<DeviceListChanges>> {
    let position = |token: &str| -> Result<_> {
        let token = Since::parse(Some(token), &store)?.map(|since| since.token);
        Ok(token.ok_or_else(|| MatrixError::missing_param("A token is empty"))?.cursor()?.position)
    };
    let (since, until) = (position(&request.from)?, position(&request.to)?);
    let changes = store.read(move |store| {
        let window = Window { user: &user_id, since, until, partial_rooms: PartialRooms::Shown };
        let rooms =
            store.memberships(&user_id)?.into_iter().map(|record| (record.room_id, Kinds::ALL));
        device_lists.changes(window, Kinds::ALL, rooms)
    });
    Ok(Json(changes.await?))
}
