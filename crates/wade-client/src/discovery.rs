//! What this server tells clients that it can do.

use std::sync::Arc;

use ruma::api::client::discovery::{
    discover_homeserver::{self, HomeserverInfo},
    get_capabilities::v3::{
        self as get_capabilities, Capabilities, RoomVersionStability, RoomVersionsCapability,
    },
    get_supported_versions,
};
use wade_graph::RoomVersion;
use wade_http::{Anyone, MatrixError, Result};

use crate::{session::Session, settings::Settings};

/// The least that lets clients use the `r0` and `v3` paths. They take later versions as a promise
/// of what is not served here: spaces (v1.2), relations (v1.3), threads (v1.4) and so on.
const VERSIONS: [&str; 2] = ["r0.6.1", "v1.1"];

/// What works beyond those versions, and what clients look for under its earlier name.
const FEATURES: &[&str] = &[
    // Room summaries.
    "im.nheko.summary",
    // Element sets up cross-signing for a new user only if it finds this.
    "org.matrix.e2e_cross_signing",
    // Private read receipts.
    "org.matrix.msc2285.stable",
    // Filtering the public directory by the type of room.
    "org.matrix.msc3827.stable",
    // Authenticated media.
    "org.matrix.msc3916.stable",
    // `state_after` in a sync.
    "org.matrix.msc4222",
    // Simplified sliding sync (MSC4186).
    "org.matrix.simplified_msc3575",
];

pub(crate) async fn well_known(
    settings: Arc<Settings>,
    _: Anyone,
    _: discover_homeserver::Request,
) -> Result<discover_homeserver::Response> {
    let url = settings.public_url.clone();
    let url = url.ok_or_else(|| MatrixError::not_found("`client.public_url` is not set"))?;
    Ok(discover_homeserver::Response::new(HomeserverInfo::new(url)))
}

pub(crate) async fn versions(
    (): (),
    _: Anyone,
    _: get_supported_versions::Request,
) -> Result<get_supported_versions::Response> {
    let mut response = get_supported_versions::Response::new(VERSIONS.map(String::from).into());
    response.unstable_features.extend(FEATURES.iter().map(|&name| (name.into(), true)));
    Ok(response)
}

pub(crate) async fn capabilities(
    settings: Arc<Settings>,
    _: Session,
    _: get_capabilities::Request,
) -> Result<get_capabilities::Response> {
    let available = RoomVersion::ALL.map(|version| (version.id(), RoomVersionStability::Stable));
    let mut capabilities = Capabilities::new();
    capabilities.room_versions =
        RoomVersionsCapability::new(settings.default_room_version.id(), available.into());
    capabilities.thirdparty_id_changes.enabled = false;
    Ok(capabilities.into())
}
