//! What a server's admins may see and do.
//!
//! It is served beside the client API, and takes the same access tokens. This crate never decides
//! anything about a room: it asks the crates that do.

mod admin;
mod ban_lists;
mod history;
mod invites;
mod media;
mod notices;
mod page;
mod redaction;
mod reports;
mod rooms;
mod routes;
mod server;
mod services;
mod status;
mod tokens;
mod users;

use axum::Router;

pub use self::{
    admin::Operator,
    ban_lists::{BanLists, ChosenLists},
    redaction::Redactions,
    services::Services,
    status::{Activity, Monitor, disk::free_bytes},
};

/// Serves the admin API, and leaves every other path to `client_api`.
pub fn router(services: Services, client_api: Router) -> Router {
    routes::all(services).into_router_before(client_api)
}
