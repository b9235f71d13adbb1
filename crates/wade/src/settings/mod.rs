//! Every setting, its default, and what makes it wrong. `wade.example.toml` explains them.

mod email;
mod login;
mod retention;
mod servers;
mod source;
#[cfg(test)]
pub(crate) mod tests;

use std::{
    collections::BTreeSet,
    env,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    num::{NonZeroU16, NonZeroU32},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ruma::{OwnedServerName, owned_server_name};
use serde::Deserialize;
use wade_blocklist::Blocklist;
use wade_client::{PasswordLogin, PresenceMode, Support, Turn};
use wade_graph::RoomVersion;
use wade_limits::RateLimits;
use wade_net::Url;
use wade_store::postgres;

pub(crate) use self::source::Written;
use self::{login::Login, source::Source};
use crate::{
    log, text_file,
    tls::{
        acme::{self, Acme},
        files::Files,
    },
};

/// Where the settings are looked for, in this order, unless the command line names a file.
pub(crate) const LOCAL_FILE: &str = "wade.toml";
pub(crate) const SYSTEM_FILE: &str = "/etc/wade/wade.toml";

pub(crate) const NOTARIES: &str = "federation.notaries";

#[derive(Debug)]
pub(crate) struct Settings {
    pub server_name: OwnedServerName,
    pub data_dir: PathBuf,
    pub log: log::Levels,
    pub log_format: log::Format,
    pub client_listen: SocketAddr,
    pub client_serves_federation: bool,
    pub client_public_url: Option<String>,
    pub access_token_lifetime: Duration,
    pub turn: Option<Turn>,
    pub livekit_service_url: Option<String>,
    /// `None` if links are not previewed.
    pub previews: Option<Previews>,
    pub federation: Federation,
    pub login: Login,
    pub registration: Registration,
    pub mailer: Option<wade_email::Mailer>,
    pub appservices: Vec<wade_appservices::Registration>,
    pub media: wade_media::Settings,
    pub retention: wade_retention::Policy,
    pub default_room_version: RoomVersion,
    pub follows_upgrades: bool,
    pub partial_state_wait: Duration,
    pub max_members_for_browsers: u32,
    pub has_public_directory: bool,
    pub finds_all_local_users: bool,
    pub support: Support,
    pub min_password_length: u8,
    pub first_rooms: Vec<ruma::OwnedRoomAliasId>,
    pub presence: PresenceMode,
    pub push_allow_ips: Vec<wade_net::IpNet>,
    pub rate_limits: RateLimits,
    pub memory_bytes: Option<u64>,
    /// `None` for SQLite in the data folder.
    pub postgres: Option<postgres::Address>,
    /// How large the database may become, if the operator has said so.
    pub database_bytes: Option<u64>,
    pub trusted_proxies: Vec<wade_net::IpNet>,
    pub metrics_listen: Option<SocketAddr>,
    pub ban_lists: Vec<ruma::OwnedRoomId>,
    pub written: Written,
}

#[derive(Debug)]
pub(crate) struct Federation {
    pub listen: SocketAddr,
    /// `None` behind a reverse proxy.
    pub tls: Option<Tls>,
    pub serve_clients: bool,
    pub outgoing: wade_net::Settings,
    pub conduct: wade_federation::Settings,
}

/// Where the federation listener's certificate comes from.
#[derive(Clone, Debug)]
pub(crate) enum Tls {
    Files(Files),
    Acme(Acme),
}

#[derive(Debug)]
pub(crate) struct Previews {
    pub allow_ips: Vec<wade_net::IpNet>,
}

#[derive(Debug)]
pub(crate) struct Registration {
    pub mode: RegistrationMode,
    pub token: Option<String>,
    pub shared_secret: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum RegistrationMode {
    Closed,
    #[default]
    Token,
    Open,
}

impl Settings {
    pub(crate) fn load(file: Option<&Path>) -> Result<Self> {
        let environment = env::vars_os().filter_map(|(name, value)| {
            Some((name.into_string().ok()?, value.into_string().ok()?))
        });
        let usual = || [LOCAL_FILE, SYSTEM_FILE].map(Path::new).into_iter().find(|it| it.exists());
        Self::read(Source::new(file.or_else(usual), environment)?)
    }

    /// The name that peers connect to, and expect in the certificate.
    pub(crate) fn peers_host(&self) -> &str {
        self.federation.conduct.well_known.as_ref().unwrap_or(&self.server_name).host()
    }

    pub(crate) fn chosen_ban_lists(&self) -> wade_admin::ChosenLists {
        let spared = self.federation.conduct.notaries.iter().chain([&self.server_name]);
        wade_admin::ChosenLists { rooms: self.ban_lists.clone(), spared: spared.cloned().collect() }
    }

    /// Every name by which the federation listener is reached.
    fn public_hosts(&self) -> BTreeSet<String> {
        let for_clients = self.client_public_url.as_ref().filter(|_| self.federation.serve_clients);
        let for_clients = for_clients.and_then(|url| Url::parse(url).ok());
        let hosts = for_clients.iter().filter_map(Url::host_str).chain([self.peers_host()]);
        hosts.map(str::to_ascii_lowercase).collect()
    }

    fn read(mut source: Source) -> Result<Self> {
        let server_name: Option<OwnedServerName> = source.take("server_name")?;
        let data_dir = read_folder(&mut source, "data_dir")?.unwrap_or_else(|| "data".into());
        let log = source.take("log")?.unwrap_or_default();
        let log_format = source.take("log_format")?.unwrap_or_default();
        let client_listen = source.take("client.listen")?;
        let client_serves_federation = source.take("client.serve_federation")?.unwrap_or(false);
        let client_public_url = read_url(&mut source, "client.public_url")?;
        let rate_limits = match source.take("limits.rate_limits")? {
            Some(false) => RateLimits::Off,
            Some(true) | None => RateLimits::Enforced,
        };
        let memory_mib: Option<std::num::NonZeroU32> = source.take("limits.memory_mib")?;
        let servers = servers::read(&mut source, server_name.as_deref())?;
        let ban_lists = servers::ban_lists(&mut source)?;
        let federation = Federation::read(&mut source, servers, rate_limits)?;
        let has_public_directory = source.take("rooms.public_directory")?.unwrap_or(false);
        let finds_all_local_users = source.take("user_directory.all_local_users")?.unwrap_or(false);
        let support = read_support(&mut source)?;
        let min_password_length = source.take("registration.min_password_length")?.unwrap_or(0);
        let first_rooms = source.take("registration.join_rooms")?.unwrap_or_default();
        let has_acme = source.take("acme.enabled")?.unwrap_or(false);
        let acme_directory: Option<String> = source.take("acme.directory")?;
        let acme_contact = source.take("acme.contact")?;
        let lifetime_s: Option<NonZeroU32> = source.take("client.access_token_lifetime_s")?;
        let turn_uris: Vec<String> = source.take("turn.uris")?.unwrap_or_default();
        let turn_secret = read_secret(&mut source, "turn.shared_secret")?;
        let livekit_service_url = read_url(&mut source, "element_call.livekit_service_url")?;
        let email = email::take(&mut source)?;
        let previews = Previews::read(&mut source)?;
        let login = Login::read(&mut source, client_public_url.as_deref())?;
        let mut registration = Registration::read(&mut source)?;
        if login.passwords == PasswordLogin::Off {
            // Whoever registered could never log in again.
            registration.mode = RegistrationMode::Closed;
        }
        let appservices: Vec<PathBuf> =
            source.take("appservices.registrations")?.unwrap_or_default();
        let mut media = read_media(&mut source, &data_dir, rate_limits)?;
        let retention = retention::read(&mut source, media.total_quota_bytes)?;
        if let Some(budget) = retention.budget {
            media.cache_bytes = media.cache_bytes.min(budget.for_media_cache());
        }
        let room_version: String =
            source.take("rooms.default_version")?.unwrap_or_else(|| "12".into());
        let follows_upgrades = source.take("rooms.follow_upgrades")?.unwrap_or(false);
        let max_members_for_browsers =
            source.take("rooms.max_members_for_browsers")?.unwrap_or(20_000);
        let wait_s: u16 = source.take("rooms.partial_state_wait_s")?.unwrap_or(55);
        let presence = source.take("presence.enabled")?.unwrap_or(false);
        let push_allow_ips: Vec<IpRange> = source.take("push.allow_ips")?.unwrap_or_default();
        let proxies: Option<Vec<IpRange>> = source.take("limits.trusted_proxies")?;
        let metrics_listen = source.take("metrics.listen")?;
        let storage_url: Option<String> = source.take("storage.url")?;
        let storage_ca: Vec<PathBuf> = source.take("storage.extra_ca")?.unwrap_or_default();
        let database_mib: Option<NonZeroU32> = source.take("storage.space_mib")?;
        // Before asking what is missing, since it may only be misspelt.
        source.finish()?;

        let storage_ca = Vec::from_iter(storage_ca.into_iter().map(|path| source.resolve(path)));
        let postgres = storage_url.map(|url| postgres::Address::new(&url, &storage_ca)).transpose();
        let postgres = postgres.map_err(|why| anyhow!("cannot use `storage.url`: {why}"))?;
        ensure!(
            turn_uris.is_empty() == turn_secret.is_none(),
            "set both `turn.uris` and `turn.shared_secret`, or neither"
        );
        if let Some(uri) = turn_uris.iter().find(|uri| {
            !matches!(uri.split_once(':'), Some(("turn" | "turns" | "stun" | "stuns", _)))
        }) {
            bail!("wrong value for `turn.uris`: `{uri}` does not begin with `turn:` or `turns:`");
        }
        if let Some(uri) = turn_uris.iter().find(|uri| uri.contains(char::is_whitespace)) {
            bail!("wrong value for `turn.uris`: `{uri}` has a space in it");
        }
        let federation = federation
            .context("set both `federation.tls_cert` and `federation.tls_key`, or neither")?;
        if let Some(path) = federation.outgoing.extra_ca.iter().find(|path| !path.is_file()) {
            bail!("wrong value for `federation.extra_ca`: there is no file {}", path.display());
        }
        let mut settings = Self {
            server_name: server_name.context(
                "the setting `server_name` is required; `wade init` sets up a new server",
            )?,
            data_dir: source.resolve(data_dir),
            log,
            log_format,
            client_listen: client_listen.unwrap_or((Ipv4Addr::LOCALHOST, 8008).into()),
            client_serves_federation,
            mailer: email::mailer(email, client_public_url.as_deref())?,
            client_public_url,
            access_token_lifetime: Duration::from_secs(lifetime_s.map_or(3600, |s| s.get().into())),
            turn: turn_secret.map(|shared_secret| Turn { uris: turn_uris, shared_secret }),
            livekit_service_url,
            previews,
            federation,
            login,
            registration,
            appservices: appservices
                .into_iter()
                .map(|path| read_appservice(&source.resolve(path)))
                .collect::<Result<_>>()?,
            media,
            retention,
            follows_upgrades,
            default_room_version: room_version
                .parse()
                .context("wrong value for `rooms.default_version`")?,
            has_public_directory,
            finds_all_local_users,
            support,
            min_password_length,
            first_rooms,
            partial_state_wait: Duration::from_secs(wait_s.into()),
            max_members_for_browsers,
            presence: if presence { PresenceMode::On } else { PresenceMode::Off },
            push_allow_ips: push_allow_ips.into_iter().map(|range| range.0).collect(),
            rate_limits,
            memory_bytes: memory_mib.map(|mib| u64::from(mib.get()) << 20),
            postgres,
            database_bytes: database_mib.map(|mib| u64::from(mib.get()) << 20),
            trusted_proxies: match proxies {
                Some(ranges) => ranges.into_iter().map(|range| range.0).collect(),
                None => vec![
                    IpAddr::from(Ipv4Addr::LOCALHOST).into(),
                    IpAddr::from(Ipv6Addr::LOCALHOST).into(),
                ],
            },
            metrics_listen,
            ban_lists,
            written: source.written.clone(),
        };
        if has_acme {
            ensure!(
                settings.federation.tls.is_none(),
                "set either `acme.enabled` or `federation.tls_cert`, and not both"
            );
            let directory = Url::parse(acme_directory.as_deref().unwrap_or(acme::LETS_ENCRYPT));
            let directory = directory.context("wrong value for `acme.directory`")?;
            let acme = Acme { directory, contact: acme_contact, names: settings.public_hosts() };
            settings.federation.tls = Some(Tls::Acme(acme));
        }
        Ok(settings)
    }
}

impl Federation {
    /// `None` if only half of the TLS pair is there.
    fn read(
        source: &mut Source,
        servers: Blocklist,
        rate_limits: RateLimits,
    ) -> Result<Option<Self>> {
        let listen = source.take("federation.listen")?;
        let serve_clients = source.take("federation.serve_clients")?.unwrap_or(false);
        let certificates = source.take("federation.tls_cert")?.map(|path| source.resolve(path));
        let key = source.take("federation.tls_key")?.map(|path| source.resolve(path));
        let extra_ca: Vec<PathBuf> = source.take("federation.extra_ca")?.unwrap_or_default();
        let allow_ips: Vec<IpRange> = source.take("federation.allow_ips")?.unwrap_or_default();
        let outgoing = wade_net::Settings {
            extra_ca: extra_ca.into_iter().map(|path| source.resolve(path)).collect(),
            allow_ips: allow_ips.into_iter().map(|range| range.0).collect(),
            hosts: source.take("federation.hosts")?.unwrap_or_default(),
            name_servers: source.take("federation.name_servers")?.unwrap_or_default(),
            servers,
            network: None,
        };
        let wait_ms: u32 = source.take("federation.catch_up_wait_ms")?.unwrap_or(1500);
        let restored_wait_s: u32 = source.take("federation.restored_wait_s")?.unwrap_or(360);
        let rejoin_after_s: Option<NonZeroU16> = source.take("federation.rejoin_after_s")?;
        // It no longer does anything, and a file that has it must still be accepted.
        let _: Option<u32> = source.take("federation.presume_dead_after_s")?;
        let conduct = wade_federation::Settings {
            old_keys: source.take("federation.old_keys")?.unwrap_or_default(),
            notaries: source
                .take(NOTARIES)?
                .unwrap_or_else(|| vec![owned_server_name!("matrix.org")]),
            trust_witnesses: source.take("federation.trust_witnesses")?.unwrap_or(false),
            well_known: source.take("federation.well_known")?,
            catch_up_wait: Duration::from_millis(wait_ms.into()),
            restored_wait: Duration::from_secs(restored_wait_s.into()),
            repair: source.take("federation.repair")?.unwrap_or(true),
            long_gap: source.take("federation.long_gap")?.unwrap_or(3000),
            chunks_above: source.take("federation.chunks_above")?.unwrap_or(255),
            rejoin_after: Duration::from_secs(rejoin_after_s.map_or(240, |s| s.get().into())),
            rate_limits,
            relay_above: source.take("federation.relay_above")?.unwrap_or(32),
            push_to_all_up_to: source.take("federation.push_to_all_up_to")?.unwrap_or(512),
            extension_mode: match source.take("federation.extensions")? {
                Some(false) => wade_federation::ExtensionMode::Plain,
                Some(true) | None => wade_federation::ExtensionMode::Extended,
            },
        };

        let tls = match (certificates, key) {
            (Some(certificates), Some(key)) => Some(Tls::Files(Files { certificates, key })),
            (None, None) => None,
            _ => return Ok(None),
        };
        let listen = listen.unwrap_or((Ipv4Addr::UNSPECIFIED, 8448).into());
        Ok(Some(Self { listen, tls, serve_clients, outgoing, conduct }))
    }
}

impl Previews {
    fn read(source: &mut Source) -> Result<Option<Self>> {
        let allow_ips: Vec<IpRange> = source.take("previews.allow_ips")?.unwrap_or_default();
        let allow_ips = allow_ips.into_iter().map(|range| range.0).collect();
        Ok(source.take("previews.enabled")?.unwrap_or(false).then_some(Self { allow_ips }))
    }
}

impl Registration {
    fn read(source: &mut Source) -> Result<Self> {
        Ok(Self {
            token: read_secret(source, "registration.token")?,
            shared_secret: read_secret(source, "registration.shared_secret")?,
            mode: source.take("registration.mode")?.unwrap_or_default(),
        })
    }
}

fn read_url(source: &mut Source, name: &'static str) -> Result<Option<String>> {
    let Some(url) = source.take::<String>(name)? else { return Ok(None) };
    let url = url.trim();
    ensure!(
        url.starts_with("https://") || url.starts_with("http://"),
        "wrong value for `{name}`: it must begin with https:// or http://"
    );
    Url::parse(url).with_context(|| format!("wrong value for `{name}`"))?;
    // Paths are appended to it as it is written.
    ensure!(
        !url.contains(|it: char| it.is_whitespace() || "?#".contains(it)),
        "wrong value for `{name}`: it must have no space, `?` or `#`"
    );
    Ok(Some(url.to_owned()))
}

fn read_support(source: &mut Source) -> Result<Support> {
    let email = source.take::<String>("support.email")?.map(|it| it.trim().to_owned());
    let is_address = |text: &String| {
        let has_both_parts =
            text.split_once('@').is_some_and(|(name, host)| !name.is_empty() && host.contains('.'));
        has_both_parts && !text.contains(|it: char| it.is_whitespace() || "<>:".contains(it))
    };
    ensure!(
        email.iter().all(is_address),
        "wrong value for `support.email`: write it like abuse@example.org"
    );
    let page = source.take::<String>("support.page")?.map(|it| it.trim().to_owned());
    let is_page =
        |text: &String| Url::parse(text).is_ok_and(|it| ["http", "https"].contains(&it.scheme()));
    ensure!(
        page.iter().all(is_page),
        "wrong value for `support.page`: it must begin with https:// or http://"
    );
    let matrix_id =
        source.take::<String>("support.matrix_id")?.map(|it| it.trim().try_into()).transpose();
    let matrix_id = matrix_id
        .ok()
        .context("wrong value for `support.matrix_id`: write it like @admin:example.org")?;
    Ok(Support { email, matrix_id, page })
}

/// A folder is made if it is missing, so nothing else would show a slip in its name.
fn read_folder(source: &mut Source, name: &'static str) -> Result<Option<PathBuf>> {
    let Some(text) = source.take::<String>(name)? else { return Ok(None) };
    ensure!(!text.is_empty(), "wrong value for `{name}`: it is empty");
    if !source.resolve(text.clone().into()).exists() {
        ensure!(
            !text.starts_with(['~', '$']),
            "wrong value for `{name}`: write the folder out, in place of `~` or a variable"
        );
        ensure!(text == text.trim(), "wrong value for `{name}`: it begins or ends with a space");
    }
    Ok(Some(text.into()))
}

fn read_secret(source: &mut Source, name: &'static str) -> Result<Option<String>> {
    match source.take::<String>(name)? {
        Some(secret) if secret.trim().is_empty() => bail!("wrong value for `{name}`: it is empty"),
        secret => Ok(secret),
    }
}

fn read_appservice(path: &Path) -> Result<wade_appservices::Registration> {
    let read = || {
        let text = text_file::read(path)?;
        let registration = wade_appservices::Registration::parse(&text);
        registration.map_err(|error| anyhow::anyhow!("{error}{}", text_file::hint(&text)))
    };
    read().with_context(|| format!("cannot use the registration {}", path.display()))
}

fn read_media(
    source: &mut Source,
    data_dir: &Path,
    rate_limits: RateLimits,
) -> Result<wade_media::Settings> {
    let folder = read_folder(source, "media.dir")?.unwrap_or_else(|| data_dir.join("media"));
    let lost_until = source.take("media.lost_until")?.unwrap_or(0);
    let mut bytes = |name, default_mib: u32| {
        anyhow::Ok(u64::from(source.take(name)?.unwrap_or(default_mib)) << 20)
    };
    Ok(wade_media::Settings {
        max_file_bytes: bytes("media.max_file_mib", 50)?,
        user_quota_bytes: bytes("media.user_quota_mib", 5120)?,
        cache_bytes: bytes("media.cache_mib", 2048)?,
        total_quota_bytes: source
            .take::<u32>("media.total_quota_mib")?
            .map(|it| u64::from(it) << 20),
        allow_unauthenticated: source.take("media.allow_unauthenticated")?.unwrap_or(false),
        folder: source.resolve(folder),
        lost_until,
        rate_limits,
    })
}

/// A range such as `10.0.0.0/8`, or a single address.
#[derive(Deserialize)]
#[serde(try_from = "String")]
struct IpRange(wade_net::IpNet);

impl TryFrom<String> for IpRange {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let range = text.parse().or_else(|_| text.parse::<IpAddr>().map(Into::into));
        range.map(Self).map_err(|_| format!("`{text}` is neither an address nor a range"))
    }
}
