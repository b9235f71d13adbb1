//! What anyone may ask about this server.

use ruma::{
    OwnedServerName,
    api::federation::discovery::{discover_homeserver, get_server_version::v1 as version},
};
use wade_http::{Anyone, MatrixError, Result};

use super::Api;

/// Where this server's name delegates its federation traffic, if it says so here.
#[derive(Clone)]
pub(crate) struct Delegation(pub(crate) Option<OwnedServerName>);

pub(crate) async fn version(_: Api, _: Anyone, _: version::Request) -> Result<version::Response> {
    let mut server = version::Server::new();
    server.name = Some("Wade".to_owned());
    server.version = Some(env!("CARGO_PKG_VERSION").to_owned());
    let mut response = version::Response::new();
    response.server = Some(server);
    Ok(response)
}

pub(crate) async fn well_known(
    Delegation(delegate): Delegation,
    _: Anyone,
    _: discover_homeserver::Request,
) -> Result<discover_homeserver::Response> {
    let delegate = delegate.ok_or_else(|| MatrixError::not_found("No delegation is configured"))?;
    Ok(discover_homeserver::Response::new(delegate))
}
