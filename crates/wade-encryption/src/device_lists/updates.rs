//! The EDUs that announce a change to one of our users' device lists. Everything here blocks.

use ruma::{DeviceId, ServerName, UserId};
use serde_json::json;
use wade_edus::{Durable, Edu};
use wade_http::Result;
use wade_store::{Store, encryption::DeviceListVersion};

use crate::signed::Signed;

/// Stands where the protocol needs a device, and we have none to name.
pub(crate) const NO_SUCH_DEVICE: &str = "NO_SUCH_DEVICE";

/// Only the latest change is sent. A server that has not seen the one before it fetches the
/// whole list (Server-Server API, "Device Management").
pub(super) fn device_update(
    store: &Store,
    user: &UserId,
    latest: &DeviceListVersion,
) -> Result<Option<Edu>> {
    let Some(device_id) = &latest.device_id else { return Ok(None) };
    let previous = Vec::from_iter((latest.version > 1).then(|| latest.version - 1));
    let mut content = json!({
        "user_id": user,
        "device_id": device_id,
        "stream_id": latest.version,
        "prev_id": previous,
    });
    match store.device_identities(&[user])?.into_iter().find(|it| it.device_id == *device_id) {
        None => content["deleted"] = true.into(),
        Some(device) => {
            if let Some(keys) = Signed::parse_if_any(device.keys.as_deref())? {
                content["keys"] = json!(keys);
            }
        }
    }
    Edu::new("m.device_list_update", &content).map(Some)
}

/// For a server that has written to a device which does not exist. We may have lost it with a disk, and
/// the record of who knows of it too. An update that follows no other has the whole list fetched.
pub(crate) fn no_such_device(
    store: &Store,
    server: &ServerName,
    (user, device): (&UserId, &DeviceId),
) -> Result<Durable> {
    let content = json!({
        "user_id": user,
        "device_id": device,
        "stream_id": store.device_list_version(user)?.version,
        "prev_id": [],
        "deleted": true,
    });
    let (edu, subject) =
        (Edu::new("m.device_list_update", &content)?, format!("unknown device of {user}"));
    Ok(Durable { destination: server.to_owned(), subject: Some(subject), edu })
}

pub(super) fn signing_update(store: &Store, user: &UserId) -> Result<Option<Edu>> {
    let keys = store.cross_signing_keys(user)?;
    let Some(master) = Signed::parse_if_any(keys.master.as_deref())? else { return Ok(None) };
    let mut content = json!({ "user_id": user, "master_key": master });
    if let Some(key) = Signed::parse_if_any(keys.self_signing.as_deref())? {
        content["self_signing_key"] = json!(key);
    }
    Edu::new("m.signing_key_update", &content).map(Some)
}
