//! One real server: its folder, its process and its users' logins.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{Read, Seek, SeekFrom},
    net::TcpListener,
    path::{Path, PathBuf},
    process::ExitStatus,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use parking_lot::RwLock;
use ruma::ServerName;
use tokio::{sync::Mutex, time::sleep};
use tokio_util::sync::CancellationToken;
use wade_lab_faults::{DiskModel, Machine, Server, ServerSpec, Status};
use wade_lab_room::{Authority, Key};

use crate::{
    client::{Http, User},
    plan::{Part, Role},
    scenario::Servers,
};

pub(crate) const KEY_FILE: &str = "signing.key";
/// A thousand servers that start at once take their time.
const START_UP: Duration = Duration::from_secs(300);
const LOG_TAIL: u64 = 1024;
/// The servers take clients only on loopback.
const SHARED_SECRET: &str = "known to the lab";
const TAKEN_OR_CLOSED: [&str; 2] = ["M_USER_IN_USE", "M_FORBIDDEN"];
const CHECKED_EVERY: Duration = Duration::from_millis(200);

/// What all the real servers of a run have in common.
pub(crate) struct Template<'a> {
    pub(crate) wade: &'a Path,
    pub(crate) data: &'a Path,
    pub(crate) logs: &'a Path,
    pub(crate) seed: u64,
    pub(crate) room: &'a str,
    pub(crate) authority: &'a Authority,
    pub(crate) notary: Option<&'a ServerName>,
    pub(crate) servers: &'a Servers,
    pub(crate) disk: DiskModel,
}

pub(crate) struct Node {
    pub(crate) part: Part,
    pub(crate) process: Mutex<Server>,
    /// Cancelled if it is destroyed.
    pub(crate) gone: CancellationToken,
    pub(crate) log: PathBuf,
    pub(crate) config: PathBuf,
    pub(crate) data_dir: PathBuf,
    room: String,
    http: Http,
    /// The first is the user through whose eyes the lab sees the room.
    localparts: Vec<String>,
    users: RwLock<HashMap<String, User>>,
}

impl Node {
    /// Writes the server's settings, certificate and key, without starting it.
    pub(crate) fn create(
        machine: &Machine,
        template: &Template,
        part: &Part,
        localparts: Vec<String>,
    ) -> Result<Self> {
        for address in [part.client_address(), part.listening_address(), part.dialled_address()] {
            // Now, and not after the minute that importing a room may take.
            TcpListener::bind(address).with_context(|| format!("cannot use {address}"))?;
        }
        let folder = template.data.join(part.ip.to_string());
        let (config, data_dir) = (folder.join("wade.toml"), folder.join("data"));
        let identity = template.authority.issue(&part.name)?;
        let key = Key::current(template.seed, &part.name);
        fs::create_dir_all(&data_dir)?;
        fs::write(data_dir.join(KEY_FILE), key.to_file_contents())?;
        fs::write(data_dir.join("key-is-unused"), "")?;
        fs::write(folder.join("ca.pem"), template.authority.certificate_pem())?;
        fs::write(folder.join("cert.pem"), identity.certificate_pem)?;
        fs::write(folder.join("key.pem"), identity.key_pem)?;
        fs::write(&config, settings(part, template).to_string())?;

        let log = template.logs.join(format!("{}.log", part.ip));
        let spec = ServerSpec {
            program: template.wade.to_owned(),
            args: vec!["serve".into(), "--config".into(), config.clone().into()],
            env: Vec::new(),
            data_dir: data_dir.clone(),
            log: log.clone(),
            address: Some(part.ip),
            limits: template.servers.limits_of(part.role),
            disk: template.disk,
        };
        let process = Server::new(machine, spec)?;
        process.redirect_https(part.dialled_address().port());
        Ok(Self {
            part: part.clone(),
            process: Mutex::new(process),
            gone: CancellationToken::new(),
            log,
            config,
            data_dir,
            room: template.room.to_owned(),
            http: Http::new(part.client_address().into()),
            localparts,
            users: RwLock::default(),
        })
    }

    /// Starts the process, and waits until it serves clients.
    pub(crate) async fn start(&self) -> Result<()> {
        let mut process = self.process.lock().await;
        process.start()?;
        let address = self.part.client_address().into();
        let outcome = process.ready(address, "/_matrix/client/versions", START_UP).await;
        match process.status()? {
            Status::Crashed(exit) => Err(self.ended_with(exit)),
            _ => Ok(outcome?),
        }
    }

    /// Waits until the process has ended by itself, and says how.
    pub(crate) async fn death(&self) -> anyhow::Error {
        loop {
            if let Ok(Status::Crashed(exit)) = self.process.lock().await.status() {
                return self.ended_with(exit);
            }
            sleep(CHECKED_EVERY).await;
        }
    }

    fn ended_with(&self, exit: ExitStatus) -> anyhow::Error {
        let line = self.last_line();
        let why = line.strip_prefix("error: ").map(|why| format!(" ({why})")).unwrap_or_default();
        anyhow!(
            "the server {} has ended with {exit}{why}: see {}",
            self.part.name,
            self.log.display()
        )
    }

    /// Gives each of its users an account, or a new one after the disk was lost.
    pub(crate) async fn register_users(&self) -> Result<()> {
        for localpart in &self.localparts {
            let user = match self.register(localpart).await {
                // Only the operator can give out the name of a lost account, or any name if no ledger is left.
                Err(error)
                    if TAKEN_OR_CLOSED.iter().any(|it| format!("{error:#}").contains(it)) =>
                {
                    self.register_admin(localpart, SHARED_SECRET).await?
                }
                outcome => outcome?,
            };
            self.users.write().insert(localpart.clone(), user);
        }
        Ok(())
    }

    pub(crate) async fn register(&self, localpart: &str) -> Result<User> {
        User::register(&self.http, localpart, &self.room)
            .await
            .map_err(|failure| anyhow!("{failure}"))
            .with_context(|| format!("cannot register {localpart} on {}", self.part.name))
    }

    pub(crate) async fn register_admin(&self, localpart: &str, password: &str) -> Result<User> {
        User::register_admin(&self.http, (localpart, password), SHARED_SECRET, &self.room)
            .await
            .map_err(|failure| anyhow!("cannot register an admin on {}: {failure}", self.part.name))
    }

    pub(crate) fn user(&self, localpart: &str) -> User {
        self.users.read().get(localpart).expect("every planned user was registered").clone()
    }

    pub(crate) fn first_user(&self) -> User {
        self.user(&self.localparts[0])
    }

    /// The gist of its log's last line, for a progress display.
    pub(crate) fn last_words(&self) -> String {
        let line = self.last_line();
        let (_, message) = line.split_once(": ").unwrap_or_default();
        let is_identifier = |word: &&str| word.contains(['!', '$', ':']);
        message.split(' ').filter(|word| !is_identifier(word)).collect::<Vec<_>>().join(" ")
    }

    fn last_line(&self) -> String {
        let mut tail = Vec::new();
        let _ = File::open(&self.log).and_then(|mut log| {
            log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(LOG_TAIL)))?;
            log.read_to_end(&mut tail)
        });
        String::from_utf8_lossy(&tail).lines().last().unwrap_or_default().to_owned()
    }

    pub(crate) fn name(&self) -> String {
        self.part.name.to_string()
    }
}

/// Paths are relative to the file.
pub(crate) fn settings(part: &Part, template: &Template) -> toml::Table {
    let name = part.name.as_str();
    let (client, federation) =
        (part.client_address().to_string(), part.listening_address().to_string());
    let notaries = Vec::from_iter(template.notary.map(ServerName::as_str));
    let rate_limits = template.servers.rate_limits;
    let mut settings = toml::toml! {
        server_name = name
        data_dir = "data"

        [client]
        listen = client

        [federation]
        listen = federation
        tls_cert = "cert.pem"
        tls_key = "key.pem"
        extra_ca = ["ca.pem"]
        allow_ips = ["127.0.0.0/8"]
        notaries = notaries

        [registration]
        mode = "open"
        shared_secret = SHARED_SECRET

        [limits]
        rate_limits = rate_limits
    };
    if let Some(federation) = settings["federation"].as_table_mut() {
        federation.extend(template.servers.federation.clone());
        federation.extend(part.is_plain.then(|| ("extensions".to_owned(), false.into())));
        if let Some(name_server) = part.name_server() {
            let delegate = format!("{name}:{}", part.dialled_address().port());
            federation.insert("well_known".into(), delegate.into());
            federation.insert("name_servers".into(), vec![name_server.to_string()].into());
        }
    }
    settings.extend(template.servers.log.clone().map(|levels| ("log".to_owned(), levels.into())));
    if part.role != Role::Resident && !template.servers.retention.is_empty() {
        settings.insert("retention".to_owned(), template.servers.retention.clone().into());
    }
    settings
}
