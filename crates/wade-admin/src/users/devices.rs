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

/// Tools look for all connections under one nameless device, where Synapse puts them.
pub(crate) async fn whois(
    (store, sessions): (Store, Sessions),
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let user = named(&store, &request).await?.user_id;
    let connection = |it: Device| json!({ "ip": it.last_address, "last_seen": it.last_seen });
    let all = Vec::from_iter(sessions.devices(&user).await?.into_iter().map(connection));
    Ok(Json(
        json!({ "user_id": user, "devices": { "": { "sessions": [{ "connections": all }] } } }),
    ))
}

/// Deletes the device in the path, or else those in the body.
pub(crate) async fn delete(
    (store, sessions): (Store, Sessions),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Body {
        devices: Vec<OwnedDeviceId>,
    }
    let user = named(&store, &request).await?.user_id;
    let devices = match request.path_args().get(1) {
        Some(one) => vec![one.as_str().into()],
        None => request.json::<Body>()?.devices,
    };
    sessions.end(&user, |device| devices.iter().any(|chosen| chosen == device)).await?;
    admin.did(format_args!("has logged out devices of {user}"));
    Ok(Json(json!({})))
}
