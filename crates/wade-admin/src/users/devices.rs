//! A user's devices.

use ruma::OwnedDeviceId;
use serde::Deserialize;
use serde_json::{Value, json};
use wade_accounts::Sessions;
use wade_http::{Incoming, Json, Result};
use wade_store::{Store, devices::Device};

use super::named;
use crate::admin::Admin;

pub(crate) async fn list(
    (store, sessions): (Store, Sessions),
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let devices = sessions.devices(&named(&store, &request).await?.user_id).await?;
    let describe = |device: &Device| {
        json!({
            "user_id": device.user_id,
            "device_id": device.device_id,
            "display_name": device.display_name,
            "last_seen_ip": device.last_address,
            "last_seen_ts": device.last_seen,
        })
    };
    Ok(Json(
        json!({ "total": devices.len(), "devices": Vec::from_iter(devices.iter().map(describe)) }),
    ))
}

pub(crate) async fn delete(
    (store, sessions): (Store, Sessions),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Body {
        devices: Vec<OwnedDeviceId>,
    }
    let (user, Body { devices }) = (named(&store, &request).await?.user_id, request.json()?);
    sessions.end(&user, |device| devices.iter().any(|chosen| chosen == device)).await?;
    admin.did(format_args!("has logged out devices of {user}"));
    Ok(Json(json!({})))
}
