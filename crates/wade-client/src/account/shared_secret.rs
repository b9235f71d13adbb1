//! Registration by an operator's script, in the form that tools written for Synapse expect.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use hmac::{Hmac, KeyInit, Mac};
use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use ruma::api::error::ErrorCode;
use serde::Deserialize;
use serde_json::{Value, json};
use sha1::Sha1;
use wade_accounts::{Accounts, NewSession, Role, Sessions};
use wade_http::{Anyone, Incoming, Json, MatrixError, Result};
use wade_store::accounts::ProfileChange;

use crate::{profile::Profiles, settings::Settings};

pub(crate) const PATH: &str = "/_synapse/admin/v1/register";
const NONCE_LIFETIME: Duration = Duration::from_secs(60);
const MAX_NONCES: usize = 1024;

/// Nonces that have been handed out and not yet used, oldest first.
#[derive(Default)]
pub(crate) struct Nonces(Mutex<VecDeque<(String, Instant)>>);

impl Nonces {
    fn issue(&self) -> String {
        let nonce = Alphanumeric.sample_string(&mut rand::rng(), 32);
        let mut open = self.0.lock();
        if open.len() == MAX_NONCES {
            open.pop_front();
        }
        open.push_back((nonce.clone(), Instant::now()));
        nonce
    }

    fn spend(&self, nonce: &str) -> Result<()> {
        let mut open = self.0.lock();
        let position = open.iter().position(|(issued, _)| issued == nonce);
        match position.and_then(|position| open.remove(position)) {
            Some((_, issued_at)) if issued_at.elapsed() < NONCE_LIFETIME => Ok(()),
            _ => Err(MatrixError::bad_request(ErrorCode::Unknown, "Unrecognised nonce")),
        }
    }
}

#[derive(Deserialize)]
struct Request {
    nonce: String,
    username: String,
    password: String,
    displayname: Option<String>,
    #[serde(default)]
    admin: bool,
    user_type: Option<String>,
    mac: String,
}

impl Request {
    fn check_mac(&self, secret: &str) -> Result<()> {
        let role = if self.admin { "admin" } else { "notadmin" };
        let mut fields = vec![self.nonce.as_str(), &self.username, &self.password, role];
        fields.extend(self.user_type.as_deref());
        if fields.iter().any(|field| field.contains('\0')) {
            return Err(MatrixError::invalid_param("A field contains a null character"));
        }
        let mac = Hmac::<Sha1>::new_from_slice(secret.as_bytes()).map_err(MatrixError::internal)?;
        mac.chain_update(fields.join("\0"))
            .verify_slice(&hex::decode(&self.mac).unwrap_or_default())
            .map_err(|_| MatrixError::forbidden("The HMAC is wrong"))
    }
}

fn secret(settings: &Settings) -> Result<&str> {
    settings.shared_secret.as_deref().ok_or_else(|| {
        MatrixError::bad_request(ErrorCode::Unknown, "`registration.shared_secret` is not set")
    })
}

pub(crate) async fn nonce(
    (settings, nonces): (Arc<Settings>, Arc<Nonces>),
    _: Anyone,
    _: Incoming,
) -> Result<Json<Value>> {
    secret(&settings)?;
    Ok(Json(json!({ "nonce": nonces.issue() })))
}

pub(crate) async fn register(
    (settings, nonces, accounts, profiles, sessions): (
        Arc<Settings>,
        Arc<Nonces>,
        Accounts,
        Profiles,
        Sessions,
    ),
    _: Anyone,
    request: Incoming,
) -> Result<Json<Value>> {
    let secret = secret(&settings)?;
    let request: Request = request.json()?;
    nonces.spend(&request.nonce)?;
    request.check_mac(secret)?;
    if request.user_type.is_some() {
        return Err(MatrixError::invalid_param("This server has no types of user"));
    }

    let user_id = accounts.available(&request.username).await?;
    let role = if request.admin { Role::Admin } else { Role::User };
    accounts.create(&user_id, Some(request.password), role).await?;
    if request.displayname.is_some() {
        profiles.change(&user_id, ProfileChange::Displayname(request.displayname)).await?;
    }
    let started = sessions.start(&user_id, NewSession::default()).await?;
    Ok(Json(json!({
        "user_id": user_id,
        "home_server": settings.server_name,
        "access_token": started.tokens.access_token,
        "device_id": started.device_id,
    })))
}
