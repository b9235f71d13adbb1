//! The client-server API.
//!
//! This crate owns accounts, sessions and the shape of everything a client sees. It never knows
//! how an event is authorized, stored or sent to another server.

mod account;
mod account_data;
mod directory;
mod discovery;
mod encryption;
mod filters;
mod profile;
mod push_rules;
mod rate_limit;
mod reading;
mod rooms;
mod services;
mod session;
mod sync;
#[cfg(test)]
mod tests;

use std::time::Duration;

use axum::Router;
use ruma::OwnedServerName;
use wade_directory::Directory;
use wade_encryption::Encryption;
use wade_federation::Remote;
use wade_graph::RoomVersion;
use wade_http::Routes;
use wade_rooms::Rooms;
use wade_store::Store;

use self::services::Services;
pub use self::{account::Registration, rate_limit::RateLimits};

/// Room for an event of 64 KiB written with every character escaped, and for a new room's state.
const BODY_LIMIT: usize = 1024 * 1024;

/// The operator's choices about clients.
#[derive(Clone, Debug)]
pub struct Settings {
    pub server_name: OwnedServerName,
    /// Where clients reach this API, if they are to learn that from `/.well-known/matrix/client`.
    pub public_url: Option<String>,
    pub registration: Registration,
    /// Whoever knows this may create accounts, whatever `registration` says.
    pub shared_secret: Option<String>,
    pub default_room_version: RoomVersion,
    /// How long a request that needs full state waits for it before it is refused.
    pub partial_state_wait: Duration,
    pub rate_limits: RateLimits,
}

pub fn router(
    settings: Settings,
    store: Store,
    rooms: Rooms,
    remote: Remote,
    directory: Directory,
    encryption: Encryption,
) -> Router {
    let services = Services::new(settings, store, rooms, remote, directory, encryption);
    wade_http::allow_browsers(routes(services).into_router())
}

fn routes(services: Services) -> Routes<Services> {
    let areas = [
        account::routes,
        account_data::routes,
        directory::routes,
        discovery::routes,
        encryption::routes,
        filters::routes,
        profile::routes,
        push_rules::routes,
        rooms::routes,
        sync::routes,
    ];
    areas.into_iter().fold(Routes::new(services, BODY_LIMIT), |routes, area| area(routes))
}
