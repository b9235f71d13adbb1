//! What this server tells clients that it can do.

use std::sync::Arc;

use ruma::api::client::discovery::{
    discover_homeserver, discover_support, get_capabilities, get_supported_versions,
};
use serde_json::{Value, json};
use wade_accounts::{Accounts, Role};
use wade_graph::RoomVersion;
use wade_http::{Anyone, Json, MatrixError, Result};
use wade_limits::users::{LONGEST_DELAY_MS, SCHEDULED_EVENTS};
use wade_media::Previews;

use crate::{
    session::Session,
    settings::{PasswordLogin, Settings, Support},
    voip::rtc_transports,
};

/// What a later one has removed stays for the sake of the earlier ones. Of the optional modules,
/// Wade has no guests or phone numbers, and says so where clients ask.
const VERSIONS: [&str; 21] = [
    "r0.6.1", "v1.1", "v1.2", "v1.3", "v1.4", "v1.5", "v1.6", "v1.7", "v1.8", "v1.9", "v1.10",
    "v1.11", "v1.12", "v1.13", "v1.14", "v1.15", "v1.16", "v1.17", "v1.18", "v1.19", "v1.20",
];

/// What works beyond those versions, and what clients look for under its earlier name.
const FEATURES: &[&str] = &[
    // Pinging an application service.
    "fi.mau.msc2659.stable",
    // Room summaries.
    "im.nheko.summary",
    // Element sets up cross-signing for a new user only if it finds this.
    "org.matrix.e2e_cross_signing",
    // Private read receipts.
    "org.matrix.msc2285.stable",
    // Threads.
    "org.matrix.msc3440.stable",
    // Jumping to a date.
    "org.matrix.msc3030",
    // Filtering the public directory by the type of room.
    "org.matrix.msc3827.stable",
    // Authenticated media.
    "org.matrix.msc3916.stable",
    // Delayed events.
    "org.matrix.msc4140",
    // `state_after` in a sync.
    "org.matrix.msc4222",
    // Sticky events.
    "org.matrix.msc4354",
    // Simplified sliding sync (MSC4186).
    "org.matrix.simplified_msc3575",
];

pub(crate) async fn well_known(
    settings: Arc<Settings>,
    _: Anyone,
    _: discover_homeserver::Request,
) -> Result<Json<Value>> {
    let url = settings.public_url.clone();
    let url = url.ok_or_else(|| MatrixError::not_found("`client.public_url` is not set"))?;
    let mut document = json!({ "m.homeserver": { "base_url": url } });
    if settings.livekit_service_url.is_some() {
        document["org.matrix.msc4143.rtc_foci"] = rtc_transports(&settings).into();
    }
    Ok(Json(document))
}

pub(crate) async fn support(
    settings: Arc<Settings>,
    _: Anyone,
    _: discover_support::Request,
) -> Result<discover_support::Response> {
    let Support { email, matrix_id, page } = settings.support.clone();
    let mut contacts = Vec::new();
    if email.is_some() || matrix_id.is_some() {
        let role = discover_support::ContactRole::Admin;
        let mut contact = discover_support::Contact::with_email_address(role, String::new());
        (contact.email_address, contact.matrix_id) = (email, matrix_id);
        contacts.push(contact);
    } else if page.is_none() {
        return Err(MatrixError::not_found("Nothing is set under `[support]`"));
    }
    let mut response = discover_support::Response::with_contacts(contacts);
    response.support_page = page;
    Ok(response)
}

pub(crate) async fn versions(
    settings: Arc<Settings>,
    _: Anyone,
    _: get_supported_versions::Request,
) -> Result<get_supported_versions::Response> {
    let mut response = get_supported_versions::Response::new(VERSIONS.map(String::from).into());
    response.unstable_features.extend(FEATURES.iter().map(|&name| (name.into(), true)));
    // Login by QR code.
    if settings.has_oauth {
        response.unstable_features.insert("org.matrix.msc4108".into(), true);
    }
    // MatrixRTC. Clients ask for its transports, and offer calls, only if they find this.
    if settings.livekit_service_url.is_some() {
        response.unstable_features.insert("org.matrix.msc4143".into(), true);
        response.unstable_features.insert("org.matrix.msc4143.stable".into(), true);
    }
    Ok(response)
}

/// Each is stated even if it is the default, which ruma's type would leave out.
pub(crate) async fn capabilities(
    (settings, accounts, previews): (Arc<Settings>, Accounts, Option<Previews>),
    session: Session,
    _: get_capabilities::v3::Request,
) -> Result<Json<Value>> {
    let available = RoomVersion::ALL.map(|version| (version.id().to_string(), "stable"));
    let mut capabilities = json!({
        "m.3pid_changes": { "enabled": settings.mailer.is_some() },
        "m.change_password": { "enabled": settings.passwords == PasswordLogin::On },
        "m.delayed_events": { "max_delay_ms": LONGEST_DELAY_MS, "max_scheduled": SCHEDULED_EVENTS },
        "m.get_login_token": { "enabled": false },
        "m.preview_url": { "enabled": previews.is_some() },
        "m.profile_fields": { "enabled": true },
        "m.room_versions": {
            "default": settings.default_room_version.id(),
            "available": Value::from_iter(available),
        },
        "m.set_avatar_url": { "enabled": true },
        "m.set_displayname": { "enabled": true },
    });
    if accounts.role(&session.user_id).await? == Role::Admin {
        capabilities["m.account_moderation"] = json!({ "lock": true, "suspend": true });
    }
    Ok(Json(json!({ "capabilities": capabilities })))
}
