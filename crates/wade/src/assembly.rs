//! Puts a server's parts together.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use axum::Router;
use tokio::sync::watch;
use wade_admin::{Activity, BanLists, Monitor, Operator, Redactions};
use wade_appservices::Appservices;
use wade_client::{ClientApi, WebClients};
use wade_federation::{Features, Federation};
use wade_net::{Transport, Uplink, WebClient};
use wade_store::Store;
use wade_tasks::{Backoff, spawn};

use crate::{
    data_dir::{OPERATOR_TOKEN_FILE, PEPPER_FILE},
    home::Home,
    reload::{Reloadable, registration},
    restoring::{Redone, owed_redactions},
    secrets::{new_token, parse_pepper},
    settings::{self, Settings},
    storage::Storage,
};

pub(crate) struct Assembled {
    pub client_api: Router,
    pub federation_api: Router,
    pub monitor: Arc<Monitor>,
    pub clock: wade_retention::Clock,
    pub uplink: Uplink,
    pub reloadable: Reloadable,
}

/// Builds the client API and the federation API, and starts the work behind them.
pub(crate) async fn assemble(
    mut settings: Settings,
    home: &Home,
    redone: Redone,
) -> Result<Assembled> {
    let Home { identity, store, storage } = home;
    crate::notaries::use_imported(storage, &mut settings)?;
    let ban_lists = watch::Sender::new(settings.chosen_ban_lists());
    let settings::Federation { outgoing, conduct, .. } = settings.federation;
    let allowing = |allow_ips| wade_net::Settings { allow_ips, ..outgoing.clone() };
    let web = WebClients {
        push_gateways: WebClient::new(&allowing(settings.push_allow_ips))?,
        previews: settings
            .previews
            .map(|previews| WebClient::for_web_sites(&allowing(previews.allow_ips)))
            .transpose()?,
        identity_providers: WebClient::new(&outgoing.clone().allowing_any_address())?,
    };
    let bridges = WebClient::new(&outgoing.clone().allowing_any_address())?;
    let appservices = Appservices::new(
        settings.appservices,
        &identity.server_name,
        store.clone(),
        &bridges,
        settings.rate_limits,
    )?;
    let enrolling = appservices.clone();
    store.read(move |_| enrolling.enrol()).await.with_context(|| storage.cannot_use())?;
    let servers = outgoing.servers.clone();
    let transport = Transport::new(identity.clone(), outgoing)?;
    let uplink = transport.uplink().clone();
    let rooms = redone.open_rooms(home).await?;
    spawn(erase_purged_rooms(store.clone()));
    let bans = BanLists::start(rooms.clone(), servers.clone(), ban_lists.subscribe()).await;
    bans.with_context(|| storage.cannot_use())?;
    let features = Features::start(
        &identity.server_name,
        store,
        &rooms,
        &transport,
        settings.media,
        appservices.clone(),
    )
    .await;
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

    owed_redactions::start(store, &rooms)?;

    let activity = Activity::default();
    let monitor = Arc::new(Monitor {
        server_name: identity.server_name.clone(),
        version: crate::version::VERSION,
        data_dir: storage.folder.path().to_owned(),
        started: Instant::now(),
        store: store.clone(),
        rooms: rooms.clone(),
        reports: federation.reports(),
        activity: activity.clone(),
    });

    let registration = watch::Sender::new(registration(&settings.registration, storage)?);
    let client_settings = wade_client::Settings {
        server_name: settings.server_name,
        servers: servers.clone(),
        has_public_directory: settings.has_public_directory,
        finds_all_local_users: settings.finds_all_local_users,
        support: settings.support,
        min_password_length: settings.min_password_length.into(),
        first_rooms: settings.first_rooms,
        access_token_lifetime: settings.access_token_lifetime,
        turn: settings.turn,
        livekit_service_url: settings.livekit_service_url,
        public_url: settings.client_public_url,
        passwords: settings.login.passwords,
        has_oauth: settings.login.has_oauth,
        single_sign_on: settings.login.single_sign_on,
        registration: registration.subscribe(),
        mailer: settings.mailer,
        shared_secret: settings.registration.shared_secret,
        password_pepper: password_pepper(storage)?,
        default_room_version: settings.default_room_version,
        follows_upgrades: settings.follows_upgrades,
        partial_state_wait: settings.partial_state_wait,
        max_members_for_browsers: settings.max_members_for_browsers,
        presence: settings.presence,
        rate_limits: settings.rate_limits,
    };
    let media = features.media.clone();
    let ClientApi {
        router,
        accounts,
        closing,
        memberships,
        notices,
        profiles,
        registration_tokens,
        sessions,
    } = ClientApi::start(
        client_settings,
        store.clone(),
        rooms.clone(),
        federation.remote(),
        features,
        web,
    );
    let kept = wade_retention::Parts {
        store: store.clone(),
        rooms: rooms.clone(),
        media: media.clone(),
        delivery: federation.delivery(),
        appservices: appservices.clone(),
    };
    let clock = wade_retention::start(settings.retention, kept).await;
    let clock = clock.with_context(|| storage.cannot_use())?;
    let reloadable = Reloadable {
        at_start: settings.written,
        appservices,
        ban_lists,
        blocklist: servers,
        registration,
        sessions: sessions.clone(),
    };
    let admin_services = wade_admin::Services {
        accounts,
        closing,
        media,
        memberships,
        monitor: monitor.clone(),
        notices,
        operator: Operator::new(
            &identity.server_name,
            storage.folder.secret(OPERATOR_TOKEN_FILE, new_token)?,
        ),
        profiles,
        redactions: Redactions::start(store.clone(), rooms.clone(), federation.remote())?,
        registration_tokens,
        remote: federation.remote(),
        rooms,
        sessions,
        store: store.clone(),
    };
    let client_api = wade_http::allow_browsers(wade_admin::router(admin_services, router));
    let [client_api, federation_api] =
        [client_api, federation.router()].map(|api| activity.observe(api));
    Ok(Assembled { client_api, federation_api, monitor, clock, uplink, reloadable })
}

async fn erase_purged_rooms(store: Store) {
    const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));
    let mut pause = Duration::ZERO;
    while let Err(error) = store.erase_unlisted_rooms().await {
        pause = RETRIES.after(pause);
        tracing::warn!("erasing purged rooms will go on in {pause:?}: {error}");
        tokio::time::sleep(pause).await;
    }
}

fn password_pepper(storage: &Storage) -> Result<String> {
    let Some(file) = storage.secret_if_any(PEPPER_FILE)? else { return Ok(String::new()) };
    parse_pepper(&file).with_context(|| format!("{PEPPER_FILE} is not a JSON string"))
}
