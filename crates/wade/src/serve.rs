//! `wade serve`: opens the listeners and the storage, and runs the server until told to stop.

use std::{pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures_util::future::OptionFuture;
use ruma::ServerName;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use wade_http::Connections;
use wade_store::postgres::Postgres;

use crate::{
    assembly::{Assembled, assemble},
    availability,
    data_dir::DataDir,
    disk, health,
    home::Home,
    https::Https,
    last_commit::LastCommit,
    ledger,
    listener::Listener,
    lost_keys, memory,
    metrics::Metrics,
    one_port::one_port,
    process,
    reload::EarlyReloads,
    restoring::Redone,
    rotate_key::refuse_retired_key,
    settings::Settings,
    storage::Storage,
    tls::Presented,
    uploads,
    version::VERSION,
};

/// A database that is away must not hold up a stop.
const TIME_TO_NOTE_STOP: Duration = Duration::from_secs(1);

pub(crate) async fn serve(settings: Settings) -> Result<()> {
    let mut starting_on = None;
    let outcome = start_and_serve(settings, &mut starting_on).await;
    match starting_on.as_ref().map(Postgres::lease) {
        Some(lease) if lease.was_taken_away() => {
            availability::lost(Some(&lease), None).await;
            start_over()
        }
        _ => outcome,
    }
}

/// All that this process remembers is out of date, and must not be used again.
fn start_over() -> Result<()> {
    tracing::warn!("this process has lost the right to write, and starts over");
    Err(process::start_over()).context("cannot start over")
}

/// If the start fails after the lease was taken, `starting_on` is left with the database.
async fn start_and_serve(mut settings: Settings, starting_on: &mut Option<Postgres>) -> Result<()> {
    let space = disk::Space::of(&settings)?;
    let mut stop_signal = pin!(process::stop_signal()?);
    let hangups = process::hangups()?;
    let mut reloads = EarlyReloads::new(process::hangups()?, &settings);
    process::raise_open_files_limit();
    wade_tasks::spawn_worker("measuring memory", memory::measure(settings.memory_bytes));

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
        None => Storage::local(folder)?,
        Some(address) => tokio::select! {
            active = availability::stand_by(folder, address, &settings, [&clients, &peers]) => {
                let (folder, postgres) = active?;
                Storage::on_postgres(folder, starting_on.insert(postgres).clone())?
            }
            () = reloads.follow() => return Ok(()),
            () = &mut stop_signal => return Ok(()),
        },
    };
    let lease = storage.lease();
    let mut home = Home::open(storage, &settings.server_name).await?;
    // On PostgreSQL the key comes from the database itself.
    if lease.is_none() {
        refuse_retired_key(&home)?;
    }
    let after = settings.media.lost_until;
    let some_uploads = home.store.read(move |store| store.some_uploads(after)).await;
    let mut some_uploads = some_uploads.with_context(|| home.storage.cannot_use())?;
    // Only then is the ledger worth reading.
    if uploads::check(&settings.media, &some_uploads).is_err() {
        let ledgers = ledger::readable(&home.storage.folder);
        let deleted = home.store.read(move |store| store.lost_deletions(&ledgers)).await?;
        some_uploads.retain(|(file, _)| !deleted.contains(file));
        uploads::check(&settings.media, &some_uploads)?;
    }

    let ledger = ledger::writable(&home.storage.folder);
    lost_keys::follow_ledger(&mut home, &ledger, &settings.federation.conduct.old_keys).await?;
    let redone = Redone::on(&home, &settings.media).await?;
    let note_in_ledger = LastCommit::in_ledger(&ledger, &home.store);
    let last_kept = note_in_ledger.read();
    let kept = home.store.read(move |store| store.keep_ledger_in(ledger, last_kept)).await;
    kept.with_context(|| home.storage.cannot_use())?;

    let (peers_too, clients_too) =
        (settings.client_serves_federation, settings.federation.serve_clients);
    let reloads = reloads.apply_to(&mut settings);
    let Assembled { client_api, federation_api, monitor, clock, uplink, reloadable } =
        assemble(settings, &home, redone).await?;
    // Before any request, since a restore takes a ledger without this note for none.
    if last_kept.is_none() && home.store.complete_ledger() {
        note_in_ledger.note(&home.store);
    }
    let notes = [LastCommit::writable(&home.storage), note_in_ledger];
    wade_tasks::spawn(LastCommit::follow(notes, home.store.clone()));
    wade_tasks::spawn_worker("measuring the disk", disk::measure(space, monitor.clone()));
    let both = one_port(client_api.clone(), federation_api.clone());
    let client_api = if peers_too { both.clone() } else { client_api };
    let federation_api = if clients_too { both } else { federation_api };
    let [client_api, federation_api] = [client_api, federation_api].map(|api| {
        let api = health::with_readiness(api, https.presented());
        health::with_health(availability::guard(api, lease.clone()))
    });
    let urls = [clients.url()?, peers.url()?];
    let announce = announce(&home.identity.server_name, urls, https.presented());

    *starting_on = None;
    let stop = CancellationToken::new();
    let serve_clients = clients.serve(client_api, connections.clone(), stop.clone());
    // Our users' connections do not wait behind thousands of peers', unless they share a port.
    let serve_clients = async {
        if peers_too { serve_clients.await } else { wade_tasks::promptly(serve_clients).await }
    };
    let (.., outcome) = tokio::join!(
        stop.run_until_cancelled(monitor.activity.sample(&monitor.rooms)),
        stop.run_until_cancelled(announce),
        stop.run_until_cancelled(reloadable.follow(reloads, &home.storage)),
        stop.run_until_cancelled(https.renew(&home.storage.folder)),
        serve_clients,
        peers.paced_by(uplink).serve(federation_api, connections.clone(), stop.clone()),
        OptionFuture::from(metrics.map(|it| it.serve(monitor.clone(), connections, stop.clone()))),
        async {
            let outcome = tokio::select! {
                () = stop_signal => Ok(()),
                damage = home.store.damage() => Err(damage).with_context(|| home.storage.cannot_use()),
                name = wade_tasks::failed_service() => Err(anyhow::anyhow!("the task \"{name}\" has panicked")),
                () = availability::lost(lease.as_ref(), Some(&home.store)) => start_over(),
            };
            tracing::info!("stopping");
            stop.cancel();
            outcome
        },
    );
    if !matches!(timeout(TIME_TO_NOTE_STOP, clock.note_stop()).await, Ok(Ok(()))) {
        tracing::debug!("the latest messages will count their age from the next start");
    }
    outcome
}

/// Logs that the server is ready, once that is so.
async fn announce(
    name: &ServerName,
    [clients, peers]: [String; 2],
    presented: Option<Arc<Presented>>,
) {
    match presented {
        Some(presented) => {
            if let Err(why) = presented.check() {
                tracing::warn!("{name} is not ready: {why}");
            }
            presented.until_acceptable().await;
        }
        None => tracing::info!("without a certificate, peers need a reverse proxy to reach it"),
    }
    tracing::info!(%clients, %peers, version = VERSION, "{name} is ready");
}
