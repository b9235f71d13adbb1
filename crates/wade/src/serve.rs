//! `wade serve`: puts the parts together and runs them until told to stop.

use std::pin::pin;

use anyhow::{Context, Result};
use axum::{Router, extract::Request};
use futures_util::future::OptionFuture;
use rand::distr::{Alphanumeric, SampleString};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;
use wade_client::Registration;
use wade_federation::{Features, Federation};
use wade_http::Connections;
use wade_net::{Transport, WebClient};
use wade_rooms::Rooms;

use crate::{
    availability,
    data_dir::{DataDir, REGISTRATION_TOKEN_FILE},
    home::Home,
    listener::{Listener, tls_acceptor},
    metrics::Metrics,
    process,
    settings::{self, RegistrationMode, Settings},
    storage::Storage,
};

pub(crate) async fn serve(settings: Settings) -> Result<()> {
    let mut stop_signal = pin!(process::stop_signal()?);
    process::raise_open_files_limit();

    // A folder in use is the likeliest reason for a port in use, so it is reported first. A new
    // folder is made last, so that a start that fails leaves nothing behind.
    let open_folder = || DataDir::open(&settings.data_dir);
    let existing = settings.data_dir.exists().then(open_folder).transpose()?;
    let tls = settings.federation.tls.as_ref().map(tls_acceptor).transpose()?;
    let clients = Listener::bind(settings.client_listen, None)?;
    let peers = Listener::bind(settings.federation.listen, tls)?;
    let metrics = settings.metrics_listen.map(Metrics::start_recording).transpose()?;
    let connections = Connections::new(settings.trusted_proxies.clone());
    let folder = existing.map_or_else(open_folder, Ok)?;
    let storage = match &settings.postgres {
        None => Storage::local(folder),
        Some(address) => tokio::select! {
            storage = availability::stand_by(folder, address, [&clients, &peers]) => storage?,
            () = &mut stop_signal => return Ok(()),
        },
    };
    let lease = storage.lease();
    let home = Home::open(storage, &settings.server_name).await?;

    let (client_api, federation_api) = assemble(settings, &home).await?;
    let [client_api, federation_api] =
        [client_api, federation_api].map(|api| availability::guard(api, lease.clone()));
    let name = &home.identity.server_name;
    tracing::info!(clients = %clients.url()?, peers = %peers.url()?, "{name} is ready");

    let stop = CancellationToken::new();
    let ((), (), _, outcome) = tokio::join!(
        clients.serve(client_api, connections.clone(), stop.clone()),
        peers.serve(federation_api, connections.clone(), stop.clone()),
        OptionFuture::from(metrics.map(|it| it.serve(connections, stop.clone()))),
        async {
            let outcome = tokio::select! {
                () = stop_signal => Ok(()),
                damage = home.store.damage() => Err(damage).with_context(|| home.storage.cannot_use()),
                name = wade_tasks::failed_service() => Err(anyhow::anyhow!("the task \"{name}\" has panicked")),
                () = availability::lost(lease.as_ref()) => {
                    // All that this process remembers is out of date, and must not be used again.
                    tracing::warn!("this process has lost the right to write, and starts over");
                    Err(process::start_over()).context("cannot start over")
                }
            };
            tracing::info!("stopping");
            stop.cancel();
            outcome
        },
    );
    outcome
}

/// Builds the client API and the federation API, and starts the work behind them.
pub(crate) async fn assemble(settings: Settings, home: &Home) -> Result<(Router, Router)> {
    let Home { identity, store, storage } = home;
    let settings::Federation { outgoing, conduct, .. } = settings.federation;
    let gateways = wade_net::Settings { allow_ips: settings.push_allow_ips, ..outgoing.clone() };
    let gateways = WebClient::new(&gateways)?;
    let transport = Transport::new(identity.clone(), outgoing)?;
    let rooms =
        Rooms::open(store.clone(), identity.clone()).await.with_context(|| storage.cannot_use())?;
    let features =
        Features::start(&identity.server_name, store, &rooms, &transport, settings.media).await;
    let features = features.with_context(|| storage.cannot_use())?;
    let federation = Federation::start(
        identity.clone(),
        store.clone(),
        rooms.clone(),
        transport,
        features.clone(),
        storage.folder.path(),
        conduct,
    )
    .await
    .with_context(|| storage.cannot_use())?;

    let client_settings = wade_client::Settings {
        server_name: settings.server_name,
        access_token_lifetime: settings.access_token_lifetime,
        turn: settings.turn,
        public_url: settings.client_public_url,
        registration: registration(&settings.registration, storage)?,
        shared_secret: settings.registration.shared_secret,
        default_room_version: settings.default_room_version,
        partial_state_wait: settings.partial_state_wait,
        presence: settings.presence,
        rate_limits: settings.rate_limits,
    };
    let client_api = wade_client::router(
        client_settings,
        store.clone(),
        rooms,
        federation.remote(),
        features,
        gateways,
    );
    let federation_api = federation.router();
    Ok(match settings.client_serves_federation {
        true => (both_apis(client_api, federation_api.clone()), federation_api),
        false => (client_api, federation_api),
    })
}

fn both_apis(client_api: Router, federation_api: Router) -> Router {
    const FOR_PEERS: [&str; 3] =
        ["/_matrix/federation/", "/_matrix/key/", "/.well-known/matrix/server"];
    Router::new().fallback(move |request: Request| {
        let is_for_peers = FOR_PEERS.iter().any(|start| request.uri().path().starts_with(start));
        if is_for_peers { federation_api } else { client_api }.oneshot(request)
    })
}

fn registration(settings: &settings::Registration, storage: &Storage) -> Result<Registration> {
    Ok(match (settings.mode, &settings.token) {
        (RegistrationMode::Closed, _) => Registration::Closed,
        (RegistrationMode::Open, _) => Registration::Open,
        (RegistrationMode::Token, Some(token)) => Registration::Token(token.clone()),
        (RegistrationMode::Token, None) => {
            let generate = || Alphanumeric.sample_string(&mut rand::rng(), 24);
            let token = storage.secret(REGISTRATION_TOKEN_FILE, generate)?;
            storage.share_secret(REGISTRATION_TOKEN_FILE, &token)?;
            let path = storage.folder.path().join(REGISTRATION_TOKEN_FILE);
            tracing::info!("to register, use the token in {}", path.display());
            Registration::Token(token)
        }
    })
}
