//! The server-server API, in both directions.
//!
//! This crate owns every conversation with other servers: whose keys to believe, what a peer may
//! ask of us, joining through one, and getting our events to all of them. It never decides whether
//! an event is authorized or what a room's state is, and it never knows a client.

mod about;
mod api;
mod keys;
mod peer;

use std::sync::Arc;

use axum::Router;
use ruma::OwnedServerName;
use wade_graph::Identity;
use wade_net::Transport;
use wade_store::Store;

use self::{about::Delegation, api::Api};
pub use self::{
    keys::{KeyRing, Need, Unproven},
    peer::Peer,
};

/// The operator's choices about federation, beside those of [`wade_net::Settings`].
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// Servers whose word is taken for other servers' keys.
    pub notaries: Vec<OwnedServerName>,
    /// The `m.server` to publish at `/.well-known/matrix/server`.
    pub well_known: Option<OwnedServerName>,
}

/// This server's part in the federation.
#[derive(Clone)]
pub struct Federation {
    api: Api,
}

impl Federation {
    /// Starts the background work, and resumes any that a restart interrupted.
    pub async fn start(
        identity: Arc<Identity>,
        store: Store,
        transport: Transport,
        settings: Settings,
    ) -> wade_store::Result<Self> {
        let keys = KeyRing::open(identity.clone(), store, transport, settings.notaries).await?;
        Ok(Self { api: Api { identity, keys, delegation: Delegation(settings.well_known) } })
    }

    /// What the federation listener serves.
    pub fn router(&self) -> Router {
        self.api.clone().routes().into_router()
    }
}
