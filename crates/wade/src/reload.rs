//! Reading the settings again on SIGHUP.

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use tokio::{signal::unix::Signal, sync::watch};
use wade_accounts::Sessions;
use wade_admin::ChosenLists;
use wade_appservices::Appservices;
use wade_blocklist::Blocklist;
use wade_client::Registration;

use crate::{
    data_dir::{ADMIN_TOKEN_FILE, REGISTRATION_TOKEN_FILE},
    log,
    secrets::new_token,
    settings::{self, RegistrationMode, Settings, Written},
    storage::Storage,
};

/// Any other setting takes a restart.
const RELOADED: [&str; 7] = [
    "appservices.registrations",
    "federation.allowed_servers",
    "federation.denied_servers",
    "log",
    "moderation.ban_lists",
    "registration.mode",
    "registration.token",
];

/// The reloads that are asked for before the server runs, as of a standby. They must be in force
/// before it contacts anybody.
pub(crate) struct EarlyReloads {
    hangups: Signal,
    at_start: Written,
    latest: Option<Settings>,
}

impl EarlyReloads {
    pub(crate) fn new(hangups: Signal, settings: &Settings) -> Self {
        Self { hangups, at_start: settings.written.clone(), latest: None }
    }

    pub(crate) async fn follow(&mut self) {
        while self.hangups.recv().await.is_some() {
            report(read_again(&self.at_start).map(|settings| {
                log::set_levels(settings.log.clone());
                warn_of_restart(&self.at_start, &settings.written);
                self.latest = Some(settings);
            }));
        }
    }

    /// Gives back the signal, for the running server to follow.
    pub(crate) fn apply_to(mut self, settings: &mut Settings) -> Signal {
        self.follow().now_or_never();
        if let Some(new) = self.latest {
            settings.appservices = new.appservices;
            settings
                .federation
                .outgoing
                .servers
                .set_servers_as_in(&new.federation.outgoing.servers);
            settings.ban_lists = new.ban_lists;
            settings.registration.mode = new.registration.mode;
            settings.registration.token = new.registration.token;
            settings.written.take_from(new.written, &RELOADED);
        }
        self.hangups
    }
}

/// The parts of a running server that take new settings.
pub(crate) struct Reloadable {
    pub at_start: Written,
    pub appservices: Appservices,
    pub ban_lists: watch::Sender<ChosenLists>,
    pub blocklist: Blocklist,
    pub registration: watch::Sender<Registration>,
    pub sessions: Sessions,
}

impl Reloadable {
    pub(crate) async fn follow(&self, mut hangups: Signal, storage: &Storage) {
        let mut in_force = self.at_start.clone();
        while hangups.recv().await.is_some() {
            report(self.reload(storage, &mut in_force).await);
        }
    }

    /// All that can fail comes before the first change.
    async fn reload(&self, storage: &Storage, in_force: &mut Written) -> Result<()> {
        let settings = read_again(&self.at_start)?;
        let registration = registration(&settings.registration, storage)?;
        self.appservices.replace(self.appservices.check(settings.appservices)?).await?;

        self.sessions.forget_recent_tokens();
        // Each user's unread messages are then counted again, which a new certificate does not call for.
        let changed = in_force.differences(&settings.written);
        if changed.contains("federation.allowed_servers")
            || changed.contains("federation.denied_servers")
        {
            self.blocklist.set_servers_as_in(&settings.federation.outgoing.servers);
        }
        *in_force = settings.written;
        self.ban_lists.send_modify(|chosen| chosen.rooms = settings.ban_lists);
        self.registration.send_replace(registration);
        log::set_levels(settings.log);
        warn_of_restart(&self.at_start, in_force);
        Ok(())
    }
}

fn read_again(at_start: &Written) -> Result<Settings> {
    let settings = Settings::load(at_start.file.as_deref())?;
    // The lists have been checked against the new name.
    ensure!(
        !at_start.differences(&settings.written).contains("server_name"),
        "`server_name` can never be changed"
    );
    wade_appservices::Registration::check_together(&settings.appservices, &settings.server_name)?;
    Ok(settings)
}

fn warn_of_restart(at_start: &Written, now: &Written) {
    for name in at_start.differences(now).into_iter().filter(|name| !RELOADED.contains(name)) {
        tracing::warn!("`{name}` has changed, which takes a restart");
    }
}

fn report(outcome: Result<()>) {
    match outcome {
        Ok(()) => tracing::info!("the settings are reloaded"),
        Err(why) => tracing::error!("keeping the old settings: {why:#}"),
    }
}

pub(crate) fn registration(
    settings: &settings::Registration,
    storage: &Storage,
) -> Result<Registration> {
    let generated = |name| {
        let token = storage.secret(name, new_token)?;
        storage.share_secret(name, &token)?;
        tracing::info!(
            "to register, use the token in {}; the one in {ADMIN_TOKEN_FILE} makes one admin",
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
