//! A whole server inside another program, which supplies its store and its network.

use std::{net::SocketAddr, path::Path, sync::Arc};

use anyhow::Result;
use axum::Router;
use tokio_util::sync::CancellationToken;
use wade_http::Connections;
use wade_net::{Network, Stream};
use wade_store::Store;

use crate::{
    assembly::{Assembled, assemble},
    data_dir::DataDir,
    home::Home,
    listener::Connection,
    restoring::Redone,
    settings::Settings,
    storage::Storage,
};

/// It runs for as long as the runtime on which it was started.
pub struct Embedded {
    client_api: Router,
    federation_api: Router,
    connections: Connections,
    _home: Home,
}

impl Embedded {
    pub async fn start(
        settings_file: &Path,
        store: Store,
        network: Arc<dyn Network>,
    ) -> Result<Self> {
        let mut settings = Settings::load(Some(settings_file))?;
        settings.federation.outgoing.network = Some(network);
        let storage = Storage::local(DataDir::open(&settings.data_dir)?)?;
        let home = Home::open_with(storage, &settings.server_name, |_| Ok(store)).await?;
        let connections = Connections::new(settings.trusted_proxies.clone());
        let redone = Redone::on(&home, &settings.media).await?;
        let Assembled { client_api, federation_api, .. } =
            assemble(settings, &home, redone).await?;
        Ok(Self { client_api, federation_api, connections, _home: home })
    }

    pub async fn serve_client(&self, stream: impl Stream, remote: SocketAddr) -> Result<()> {
        self.serve(&self.client_api, stream, remote).await
    }

    pub async fn serve_peer(&self, stream: impl Stream, remote: SocketAddr) -> Result<()> {
        self.serve(&self.federation_api, stream, remote).await
    }

    async fn serve(&self, api: &Router, stream: impl Stream, remote: SocketAddr) -> Result<()> {
        let never_stops = CancellationToken::new();
        Connection::new(remote, &self.connections, api.clone(), never_stops).serve(stream).await
    }
}
