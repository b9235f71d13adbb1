//! End-to-end encryption, as far as a server has a part in it.

mod backups;
mod cross_signing;
mod keys;

use serde_json::{Value, json};

use crate::harness::User;

/// Device keys for `user`'s device, told apart by `key`.
fn device_keys(user: &User, key: &str) -> Value {
    json!({
        "user_id": user.id,
        "device_id": user.device_id,
        "algorithms": ["m.olm.v1.curve25519-aes-sha2"],
        "keys": { format!("ed25519:{}", user.device_id): key },
        "signatures": {},
    })
}

async fn upload_device_keys(user: &User, key: &str) {
    user.post("/keys/upload", json!({ "device_keys": device_keys(user, key) })).await.ok();
}

async fn query(asker: &User, about: &User) -> Value {
    asker.post("/keys/query", json!({ "device_keys": { &about.id: [] } })).await.ok()
}

/// The key that `asker` is told for `about`'s device.
async fn key_of(asker: &User, about: &User) -> Option<String> {
    let device = &query(asker, about).await["device_keys"][&about.id][&about.device_id];
    device["keys"][format!("ed25519:{}", about.device_id)].as_str().map(str::to_owned)
}

/// The ID of the key that `asker` is given for `from`'s device.
async fn claim(asker: &User, from: &User) -> Option<String> {
    let wanted = json!({ "one_time_keys": { &from.id: { &from.device_id: "signed_curve25519" } } });
    let claimed = asker.post("/keys/claim", wanted).await.ok();
    claimed["one_time_keys"][&from.id][&from.device_id].as_object()?.keys().next().cloned()
}

fn keys_named(names: impl IntoIterator<Item = impl ToString>) -> Value {
    let key = |name: String| (format!("signed_curve25519:{name}"), json!({ "key": name }));
    Value::from_iter(names.into_iter().map(|name| key(name.to_string())))
}
