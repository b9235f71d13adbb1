//! The servers that carry calls: TURN for a call between two, and LiveKit for Element Call.

use std::{sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use hmac::{Hmac, KeyInit, Mac};
use ruma::{SecondsSinceUnixEpoch, api::client::voip::get_turn_server_info::v3 as turn_server};
use serde_json::{Value, json};
use sha1::Sha1;
use wade_http::{Incoming, Json, MatrixError, Result};

use crate::{session::Session, settings::Settings};

pub(crate) const TRANSPORTS_PATH: &str = "/_matrix/client/v1/rtc/transports";
pub(crate) const UNSTABLE_TRANSPORTS_PATH: &str =
    "/_matrix/client/unstable/org.matrix.msc4143/rtc/transports";

/// A call that outlasts its credentials is cut off.
const LIFETIME: Duration = Duration::from_hours(24);

/// The password is a MAC of the username, which holds its expiry (draft-uberti-behave-turn-rest).
pub(crate) async fn turn_server(
    settings: Arc<Settings>,
    session: Session,
    _: turn_server::Request,
) -> Result<Json<Value>> {
    // Clients expect what Synapse answers when it has no TURN server.
    let Some(turn) = &settings.turn else { return Ok(Json(json!({}))) };
    let expiry = u64::from(SecondsSinceUnixEpoch::now().get()) + LIFETIME.as_secs();
    let username = format!("{expiry}:{}", session.user_id);
    let mac = Hmac::<Sha1>::new_from_slice(turn.shared_secret.as_bytes())
        .map_err(MatrixError::internal)?;
    let password = BASE64_STANDARD.encode(mac.chain_update(&username).finalize().into_bytes());
    Ok(Json(
        json!({ "username": username, "password": password, "uris": turn.uris, "ttl": LIFETIME.as_secs() }),
    ))
}

/// Where newer clients look for what older ones find in `/.well-known/matrix/client` (MSC4143).
pub(crate) async fn transports(
    settings: Arc<Settings>,
    _: Session,
    _: Incoming,
) -> Result<Json<Value>> {
    // The field has another name at the unstable path.
    let all = rtc_transports(&settings);
    Ok(Json(json!({ "transports": all, "rtc_transports": all })))
}

pub(crate) fn rtc_transports(settings: &Settings) -> Vec<Value> {
    let livekit = |url| json!({ "type": "livekit", "livekit_service_url": url });
    settings.livekit_service_url.iter().map(livekit).collect()
}
