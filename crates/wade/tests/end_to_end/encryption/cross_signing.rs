//! Cross-signing keys, and the signatures made with them.

use ruma::{
    serde::Base64,
    signatures::{Ed25519KeyPair, KeyPair},
};
use serde_json::{Value, json};

use super::{query, upload_device_keys};
use crate::harness::{PASSWORD, User, World};

struct Key(Ed25519KeyPair);

impl Key {
    fn new() -> Self {
        Self(Ed25519KeyPair::from_der(&Ed25519KeyPair::generate(), "unused".into()).unwrap())
    }

    fn public(&self) -> String {
        <Base64>::new(self.0.public_key().into()).encode()
    }

    fn id(&self) -> String {
        format!("ed25519:{}", self.public())
    }

    fn object(&self, user: &User, usage: &str) -> Value {
        json!({ "user_id": user.id, "usage": [usage], "keys": { self.id(): self.public() } })
    }

    fn sign(&self, user: &User, object: &Value) -> Value {
        let mut signed = object.clone();
        signed
            .as_object_mut()
            .unwrap()
            .retain(|name, _| name != "signatures" && name != "unsigned");
        signed.sort_all_objects();
        let signature = self.0.sign(signed.to_string().as_bytes()).base64();
        signed["signatures"] = json!({ &user.id: { self.id(): signature } });
        signed
    }
}

pub(super) struct Identity {
    master: Key,
    self_signing: Key,
    user_signing: Key,
}

impl Identity {
    fn new() -> Self {
        Self { master: Key::new(), self_signing: Key::new(), user_signing: Key::new() }
    }

    pub(super) async fn upload(user: &User) -> Self {
        let identity = Self::new();
        user.post(UPLOAD, identity.body(user)).await.ok();
        identity
    }

    fn body(&self, user: &User) -> Value {
        json!({
            "master_key": self.master.object(user, "master"),
            "self_signing_key": self.master.sign(user, &self.self_signing.object(user, "self_signing")),
            "user_signing_key": self.master.sign(user, &self.user_signing.object(user, "user_signing")),
        })
    }
}

const UPLOAD: &str = "/keys/device_signing/upload";

/// Returns the error code, if it is not taken.
async fn upload_signature(signer: &User, of: &User, name: &str, signed: Value) -> Value {
    let answer = signer.post("/keys/signatures/upload", json!({ &of.id: { name: signed } })).await;
    answer.ok()["failures"][&of.id][name]["errcode"].take()
}

#[tokio::test]
async fn replacing_an_identity_takes_the_password() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let mut unsigned = Identity::new().body(&ada);
    unsigned["self_signing_key"] = Key::new().sign(&ada, &unsigned["self_signing_key"]);
    ada.post(UPLOAD, unsigned).await.refused(400, "M_INVALID_SIGNATURE");

    let first = Identity::upload(&ada).await.body(&ada);
    ada.post(UPLOAD, first.clone()).await.ok();
    let mut second = Identity::new().body(&ada);
    assert_eq!(ada.post(UPLOAD, second.clone()).await.status, 401);
    let identifier = json!({ "type": "m.id.user", "user": "ada" });
    second["auth"] =
        json!({ "type": "m.login.password", "identifier": identifier, "password": "no" });
    ada.post(UPLOAD, second.clone()).await.refused(401, "M_FORBIDDEN");
    assert_eq!(query(&ada, &ada).await["master_keys"][&ada.id], first["master_key"]);

    second["auth"]["password"] = PASSWORD.into();
    ada.post(UPLOAD, second.clone()).await.ok();
    assert_eq!(query(&ada, &ada).await["master_keys"][&ada.id], second["master_key"]);
}

#[tokio::test]
async fn everyone_sees_a_signed_device_and_only_the_signer_sees_a_signed_user() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let (adas, bobs) = (Identity::upload(&ada).await, Identity::upload(&bob).await);
    upload_device_keys(&ada, "hers").await;
    let device = async || query(&bob, &ada).await["device_keys"][&ada.id][&ada.device_id].take();

    let (wrong, right) =
        (Key::new().sign(&ada, &device().await), adas.self_signing.sign(&ada, &device().await));
    assert_eq!(upload_signature(&ada, &ada, &ada.device_id, wrong).await, "M_INVALID_SIGNATURE");
    assert!(upload_signature(&ada, &ada, &ada.device_id, right.clone()).await.is_null());
    upload_device_keys(&ada, "hers").await;
    assert_eq!(device().await["signatures"], right["signatures"]);

    let master = bobs.master.object(&bob, "master");
    let signed = adas.user_signing.sign(&ada, &master);
    assert!(upload_signature(&ada, &bob, &bobs.master.public(), signed.clone()).await.is_null());
    assert_eq!(query(&ada, &bob).await["master_keys"][&bob.id], signed);
    assert_eq!(query(&bob, &bob).await["master_keys"][&bob.id], master);
    assert_eq!(query(&ada, &bob).await["user_signing_keys"], json!({}));
}

#[tokio::test]
async fn element_is_told_that_it_can_set_up_cross_signing() {
    let server = World::new().wade().await;
    let versions = server.client().get("/_matrix/client/versions").await.ok();
    assert_eq!(versions["unstable_features"]["org.matrix.e2e_cross_signing"], true);
}

#[tokio::test]
async fn the_master_key_keeps_the_signatures_of_those_devices_that_still_exist() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let master = Identity::upload(&ada).await.master;
    let mut remaining = Vec::new();
    for logs_out in [false, true, false] {
        let (device, key) = (ada.on_another_device().await, Key::new());
        upload_device_keys(&device, &key.public()).await;
        let key_id = format!("ed25519:{}", device.device_id);
        let mut signed = key.sign(&ada, &master.object(&ada, "master"));
        signed["signatures"][&ada.id] = json!({ &key_id: signed["signatures"][&ada.id][key.id()] });
        let upload = json!({ &ada.id: { master.public(): signed } });
        device.post("/keys/signatures/upload", upload).await.ok();
        match logs_out {
            true => drop(device.post("/logout", json!({})).await.ok()),
            false => remaining.push(key_id),
        }
    }
    remaining.sort();
    let signatures = &query(&ada, &ada).await["master_keys"][&ada.id]["signatures"][&ada.id];
    assert_eq!(Vec::from_iter(signatures.as_object().unwrap().keys().cloned()), remaining);
}
