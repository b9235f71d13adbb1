//! `wade serve`: puts the parts together and runs them until told to stop.

use std::pin::pin;

use anyhow::{Context, Result};
use axum::Router;
use futures_util::future::OptionFuture;
use tokio_util::sync::CancellationToken;
use wade_client::{ClientApi, Registration};
use wade_federation::{Features, Federation};
use wade_http::Connections;
use wade_net::{Transport, WebClient};
use wade_rooms::Rooms;

use crate::{
    availability,
    data_dir::{ADMIN_TOKEN_FILE, DataDir, REGISTRATION_TOKEN_FILE},
    health,
    home::Home,
    https::Https,
    listener::Listener,
    metrics::Metrics,
    one_port::one_port,
    process,
    secrets::new_token,
    settings::{self, RegistrationMode, Settings},
    storage::Storage,
};

pub(crate) async fn serve(settings: Settings) -> Result<()> {
    let mut stop_signal = pin!(process::stop_signal()?);
    let hangups = process::hangups()?;
    process::raise_open_files_limit();

    // A folder in use is the likeliest reason for a port in use, so it is reported first. A new
    // folder is made last, so that a start that fails leaves nothing behind.
    let open_folder = || DataDir::open(&settings.data_dir);
    let existing = settings.data_dir.exists().then(open_folder).transpose()?;
    let https = Https::start(&settings, hangups)?;
    let clients = Listener::bind(settings.client_listen, None)?;
    let peers = Listener::bind(settings.federation.listen, https.acceptor()?)?;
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

    let (peers_too, clients_too) =
        (settings.client_serves_federation, settings.federation.serve_clients);
    let (client_api, federation_api) = assemble(settings, &home).await?;
    let both = one_port(client_api.clone(), federation_api.clone());
    let client_api = if peers_too { both.clone() } else { client_api };
    let federation_api = if clients_too { both } else { federation_api };
    let [client_api, federation_api] = [client_api, federation_api].map(|api| {
        let api = health::with_readiness(api, https.presented());
        health::with_health(availability::guard(api, lease.clone()))
    });
    let (name, clients_url, peers_url) = (&home.identity.server_name, clients.url()?, peers.url()?);
    let presented = https.presented();
    let announce = async {
        match &presented {
            Some(presented) => {
                if let Err(why) = presented.check() {
                    tracing::warn!("{name} is not ready: {why}");
                }
                presented.until_acceptable().await;
            }
            None => tracing::info!("without a certificate, peers need a reverse proxy to reach it"),
        }
        tracing::info!(clients = %clients_url, peers = %peers_url, "{name} is ready");
    };

    let stop = CancellationToken::new();
    let (_, _, (), (), _, outcome) = tokio::join!(
        stop.run_until_cancelled(announce),
        stop.run_until_cancelled(https.renew(&home.storage.folder)),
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
    let ClientApi { router, accounts, sessions } = ClientApi::start(
        client_settings,
        store.clone(),
        rooms,
        federation.remote(),
        features,
        gateways,
    );
    let admin_services = wade_admin::Services { accounts, sessions };
    let client_api = wade_http::allow_browsers(wade_admin::router(admin_services, router));
    Ok((client_api, federation.router()))
}

fn registration(settings: &settings::Registration, storage: &Storage) -> Result<Registration> {
    let generated = |name| {
        let token = storage.secret(name, new_token)?;
        storage.share_secret(name, &token)?;
        tracing::info!(
            "to register, use the token in {}",
            storage.folder.path().join(name).display()
        );
        anyhow::Ok(token)
    };
    Ok(match settings.mode {
        RegistrationMode::Closed => Registration::Closed,
        RegistrationMode::Open => Registration::Open,
        RegistrationMode::Token => Registration::Token {
            for_users: settings
                .token
                .clone()
                .map_or_else(|| generated(REGISTRATION_TOKEN_FILE), Ok)?,
            for_admin: storage.folder.secret(ADMIN_TOKEN_FILE, new_token)?,
        },
    })
}
