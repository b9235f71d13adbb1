//! The client-server API.
//!
//! This crate owns the shape of everything a client sees. It never knows
//! how an event is authorized, stored or sent to another server.

mod account;
mod account_data;
mod amendments;
mod appservices;
mod devices;
mod directory;
mod discovery;
mod disk_share;
mod encryption;
mod filters;
mod lookups;
mod media;
mod oauth;
mod presence;
mod profile;
mod push;
mod rate_limit;
mod reading;
mod receipts;
mod reports;
mod rooms;
mod routes;
mod services;
mod session;
mod settings;
mod suspension;
mod sync;
#[cfg(test)]
mod tests;
mod third_party;
mod typing;
mod voip;

use axum::{Router, extract::FromRef};
use wade_accounts::{Accounts, RegistrationTokens, Sessions};
pub use wade_ephemeral::PresenceMode;
use wade_federation::{Features, Remote};
use wade_rooms::Rooms;
use wade_store::Store;

use self::services::Services;
pub use self::{
    account::Closing,
    profile::Profiles,
    rooms::{Memberships, Notices},
    settings::{PasswordLogin, Registration, Settings, Support, Turn, WebClients},
};

/// The client API, and the parts of it that the admin API shares.
pub struct ClientApi {
    pub router: Router,
    pub accounts: Accounts,
    pub closing: Closing,
    pub memberships: Memberships,
    pub notices: Notices,
    pub profiles: Profiles,
    pub registration_tokens: RegistrationTokens,
    pub sessions: Sessions,
}

impl ClientApi {
    pub fn start(
        settings: Settings,
        store: Store,
        rooms: Rooms,
        remote: Remote,
        features: Features,
        web: WebClients,
    ) -> Self {
        let services = Services::new(settings, store, rooms, remote, features, web);
        Self {
            accounts: FromRef::from_ref(&services),
            closing: FromRef::from_ref(&services),
            memberships: FromRef::from_ref(&services),
            notices: FromRef::from_ref(&services),
            profiles: FromRef::from_ref(&services),
            registration_tokens: FromRef::from_ref(&services),
            sessions: FromRef::from_ref(&services),
            router: routes::all(services).into_router(),
        }
    }
}
