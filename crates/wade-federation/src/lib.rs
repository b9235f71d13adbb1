//! The server-server API, in both directions.
//!
//! This crate owns every conversation with other servers: whose keys to believe, what a peer may
//! ask of us, joining through one, and getting our events to all of them. It never decides whether
//! an event is authorized or what a room's state is, and it never knows a client.

mod about;
mod api;
mod delivery;
mod keys;
mod peer;
mod serve;

use std::sync::Arc;

use axum::Router;
use ruma::OwnedServerName;
use wade_graph::Identity;
use wade_net::Transport;
use wade_rooms::Rooms;
use wade_store::Store;

pub use self::keys::{KeyRing, Need, Unproven};
use self::{about::Delegation, api::Api, delivery::Delivery, peer::Peer, serve::Streams};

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
        rooms: Rooms,
        transport: Transport,
        settings: Settings,
    ) -> wade_store::Result<Self> {
        let Settings { notaries, well_known } = settings;
        let keys =
            KeyRing::open(identity.clone(), store.clone(), transport.clone(), notaries).await?;
        let us = identity.server_name.clone();
        let delivery = Delivery::start(us, store.clone(), rooms.clone(), transport).await?;
        let (delegation, streams) = (Delegation(well_known), Streams::new());
        Ok(Self { api: Api { delegation, delivery, identity, keys, rooms, store, streams } })
    }

    /// What the federation listener serves.
    pub fn router(&self) -> Router {
        self.api.clone().routes().into_router()
    }
}
