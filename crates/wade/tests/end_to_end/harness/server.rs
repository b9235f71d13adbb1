use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    path::PathBuf,
    process::{Command, ExitStatus},
};

use ruma::serde::{Base64, base64::Standard};
use serde::Serialize;
use wade_graph::Identity;

use super::{Client, Port, Process, User, World, eventually};

/// One Wade homeserver, running or not. It keeps its name, ports and data across restarts.
pub(crate) struct Server {
    process: Option<Process>,
    settings: BTreeMap<&'static str, toml::Value>,
    client_port: Port,
    federation_port: Port,
    folder: PathBuf,
    _world: World,
}

impl Server {
    /// A server that has never run, for tests that change its settings first.
    pub(crate) fn new(world: &World) -> Self {
        let (client_port, federation_port) = (Port::reserve(), Port::reserve());
        let (client, federation) = (client_port.address(), federation_port.address());
        let mut server = Self {
            process: None,
            settings: BTreeMap::new(),
            client_port,
            federation_port,
            folder: world.folder(&format!("wade-{}", federation.port())),
            _world: world.clone(),
        };
        server
            .set("server_name", federation)
            .set("log", "info,wade=debug")
            .set("client.listen", client)
            .set("federation.listen", federation)
            .set("federation.tls_cert", world.certificate())
            .set("federation.tls_key", world.private_key())
            .set("federation.extra_ca", [world.authority()])
            .set("federation.allow_ips", ["127.0.0.1"])
            .set("registration.mode", "open")
            .set("limits.rate_limits", false);
        server
    }

    /// Takes effect at the next start.
    pub(crate) fn set(&mut self, setting: &'static str, value: impl Serialize) -> &mut Self {
        self.settings.insert(setting, toml::Value::try_from(value).unwrap());
        self
    }

    pub(crate) fn name(&self) -> &str {
        self.settings["server_name"].as_str().unwrap()
    }

    pub(crate) fn federation_address(&self) -> SocketAddr {
        self.federation_port.address()
    }

    pub(crate) fn data_dir(&self) -> PathBuf {
        self.folder.join("data")
    }

    /// The key that it made when it first ran.
    pub(crate) fn identity(&self) -> Identity {
        let file = fs::read_to_string(self.data_dir().join("signing.key")).unwrap();
        let [_, version, seed] = Vec::from_iter(file.split_whitespace())[..] else {
            panic!("{file}")
        };
        let seed = Base64::<Standard>::parse(seed).unwrap().into_inner().try_into().unwrap();
        Identity::from_seed(self.name().parse().unwrap(), version.to_owned(), &seed)
    }

    /// Everything that it has logged, over all its runs.
    pub(crate) fn log(&self) -> String {
        fs::read_to_string(self.folder.join("wade.log")).unwrap()
    }

    /// Waits until it has logged `text`.
    pub(crate) async fn logs(&self, text: &str) {
        let what = format!("{} logs \"{text}\"", self.name());
        eventually(&what, async || self.log().contains(text).then_some(())).await;
    }

    /// `wade <subcommand>` with this server's settings, ready for more arguments.
    pub(crate) fn command(&self, subcommand: &str) -> Command {
        let lines = self.settings.iter().map(|(name, value)| format!("{name} = {value}\n"));
        let config = self.folder.join("wade.toml");
        fs::write(&config, lines.collect::<String>()).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_wade"));
        command.env_clear().arg(subcommand).arg("--config").arg(config);
        command
    }

    pub(crate) async fn start(&mut self) {
        let log = self.folder.join("wade.log");
        self.process = Some(Process::serve(self.command("serve"), &log, &self.client()).await);
    }

    pub(crate) async fn started(mut self) -> Self {
        self.start().await;
        self
    }

    /// The most memory that it has had resident since it started.
    pub(crate) fn peak_memory_mib(&self) -> u64 {
        self.process.as_ref().expect("the server is running").peak_memory_mib()
    }

    /// SIGKILL, as in a crash.
    pub(crate) fn kill(&mut self) {
        self.process = None;
    }

    /// SIGTERM, as from a service manager.
    pub(crate) async fn stop(&mut self) -> ExitStatus {
        self.process.take().expect("the server is running").terminate().await
    }

    /// Waits for it to end by itself.
    pub(crate) async fn exit(&mut self) -> ExitStatus {
        self.process.take().expect("the server was started").exit().await
    }

    pub(crate) async fn crash_and_restart(&mut self) {
        self.kill();
        self.start().await;
    }

    /// A client without an access token.
    pub(crate) fn client(&self) -> Client {
        Client::new(self.client_port.address())
    }

    /// Registers a new user.
    pub(crate) async fn user(&self, localpart: &str) -> User {
        User::register(self.client(), localpart).await
    }
}
