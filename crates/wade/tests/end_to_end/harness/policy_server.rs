//! A policy server, which signs every event of a version 12 room that does not have the word "spam".

use std::sync::{Arc, OnceLock};

use axum::{Json, Router, extract::State, routing::post};
use http::StatusCode;
use parking_lot::Mutex;
use ruma::serde::Base64;
use serde_json::{Value, json, value::RawValue};
use tokio::sync::watch;
use wade_graph::{Identity, RoomVersion, Unverified};

use super::{Puppet, User, World};

pub(crate) struct PolicyServer {
    pub puppet: Puppet,
    desk: Arc<Desk>,
}

#[derive(Default)]
struct Desk {
    signer: OnceLock<Identity>,
    /// The ID of each event that it was asked to sign.
    asked: watch::Sender<Vec<String>>,
    is_silent: watch::Sender<bool>,
    /// The statuses with which it answers its next requests, the last first.
    failures: Mutex<Vec<StatusCode>>,
}

impl PolicyServer {
    pub(crate) async fn new(world: &World) -> Self {
        Self::on_host(world, "127.0.0.1").await
    }

    /// See [`Puppet::on_another_host`].
    pub(crate) async fn on_another_host(world: &World) -> Self {
        Self::on_host(world, "localhost").await
    }

    async fn on_host(world: &World, host: &str) -> Self {
        let desk = Arc::<Desk>::default();
        let router =
            Router::new().route("/_matrix/policy/v1/sign", post(sign).with_state(desk.clone()));
        let puppet = Puppet::on_host(world, host, router).await;
        let name = puppet.name().parse().unwrap();
        desk.signer
            .set(Identity::from_seed(name, "policy_server".into(), &rand::random()))
            .unwrap();
        Self { puppet, desk }
    }

    /// The content of an `m.room.policy` event that names it.
    pub(crate) fn policy(&self) -> Value {
        let key = self.desk.signer.get().unwrap().verify_key().as_bytes().to_vec();
        json!({ "via": self.puppet.name(), "public_keys": { "ed25519": <Base64>::new(key) } })
    }

    /// Joins the room through its owner's server, and is named by the owner.
    pub(crate) async fn take_charge_of(&self, room: &str, owner: &User) -> String {
        self.puppet.join(room, owner.id.split_once(':').unwrap().1).await;
        owner.set_state(room, "m.room.policy", self.policy()).await
    }

    pub(crate) fn times_asked(&self, event: &str) -> usize {
        self.desk.asked.borrow().iter().filter(|asked| *asked == event).count()
    }

    pub(crate) fn fail_once(&self, status: u16) {
        self.desk.failures.lock().push(status.try_into().unwrap());
    }

    /// While it is silent, requests wait.
    pub(crate) fn set_silent(&self, is_silent: bool) {
        self.desk.is_silent.send_replace(is_silent);
    }
}

async fn sign(
    State(desk): State<Arc<Desk>>,
    Json(json): Json<Box<RawValue>>,
) -> (StatusCode, Json<Value>) {
    let event = Unverified::parse(RoomVersion::V12, &json).unwrap();
    desk.asked.send_modify(|asked| asked.push(event.id().to_string()));
    desk.is_silent.subscribe().wait_for(|is_silent| !is_silent).await.unwrap();
    if let Some(status) = desk.failures.lock().pop() {
        return (status, Json(json!({ "errcode": "M_UNKNOWN", "error": "Not now" })));
    }
    if json.get().contains("spam") {
        let refusal = json!({ "errcode": "M_FORBIDDEN", "error": "That looks like spam" });
        return (StatusCode::BAD_REQUEST, Json(refusal));
    }
    let signer = desk.signer.get().unwrap();
    let signed = json!(event.countersigned(RoomVersion::V12, signer).unwrap().json());
    let name = signer.server_name.as_str();
    (StatusCode::OK, Json(json!({ name: signed["signatures"][name] })))
}
