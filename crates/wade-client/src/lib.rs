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
mod lookups;
mod profile;
mod push_rules;
mod rate_limit;
mod reading;
mod rooms;
mod routes;
mod services;
mod session;
mod settings;
mod sync;
#[cfg(test)]
mod tests;

use axum::Router;
use wade_directory::Directory;
use wade_encryption::Encryption;
use wade_federation::Remote;
use wade_rooms::Rooms;
use wade_store::Store;

use self::services::Services;
pub use self::settings::{Registration, Settings};

pub fn router(
    settings: Settings,
    store: Store,
    rooms: Rooms,
    remote: Remote,
    directory: Directory,
    encryption: Encryption,
) -> Router {
    let services = Services::new(settings, store, rooms, remote, directory, encryption);
    wade_http::allow_browsers(routes::all(services).into_router())
}
