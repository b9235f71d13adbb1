//! What this server tells clients that it can do.

use std::sync::Arc;

use ruma::api::client::discovery::{
    get_capabilities::v3::{
        self as get_capabilities, Capabilities, RoomVersionStability, RoomVersionsCapability,
    },
    get_supported_versions,
};
use wade_graph::RoomVersion;
use wade_http::{Anyone, Result, Routes};

use crate::{Settings, services::Services, session::Session};

/// Up to the last version before authenticated media, which clients take as a promise of a media
/// repository.
const VERSIONS: [&str; 11] =
    ["r0.6.1", "v1.1", "v1.2", "v1.3", "v1.4", "v1.5", "v1.6", "v1.7", "v1.8", "v1.9", "v1.10"];

pub(crate) fn routes(routes: Routes<Services>) -> Routes<Services> {
    routes.serve(versions).serve(capabilities)
}

async fn versions(
    (): (),
    _: Anyone,
    _: get_supported_versions::Request,
) -> Result<get_supported_versions::Response> {
    let mut response = get_supported_versions::Response::new(VERSIONS.map(String::from).into());
    response.unstable_features.insert("org.matrix.msc4222".into(), true);
    Ok(response)
}

async fn capabilities(
    settings: Arc<Settings>,
    _: Session,
    _: get_capabilities::Request,
) -> Result<get_capabilities::Response> {
    let available = RoomVersion::ALL.map(|version| (version.id(), RoomVersionStability::Stable));
    let mut capabilities = Capabilities::new();
    capabilities.room_versions =
        RoomVersionsCapability::new(settings.default_room_version.id(), available.into());
    capabilities.change_password.enabled = false;
    capabilities.thirdparty_id_changes.enabled = false;
    Ok(capabilities.into())
}
