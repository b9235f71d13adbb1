use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    path::PathBuf,
    process::{Command, ExitStatus},
};

use ruma::serde::{Base64, base64::Standard};
use rustix::process::Signal;
use serde::Serialize;
use wade_graph::Identity;
use wade_lab_postgres::Cluster;

use super::{Client, Port, Process, User, World, eventually};

/// One Wade homeserver, running or not. It keeps its name, ports and data across restarts.
pub(crate) struct Server {
    process: Option<Process>,
    settings: BTreeMap<&'static str, toml::Value>,
    client_port: Port,
    federation_port: Port,
    folder: PathBuf,
    world: World,
}

impl Server {
    /// A server that has never run, for tests that change its settings first.
    pub(crate) fn new(world: &World) -> Self {
        Self::on_ports(world, [Port::reserve(), Port::reserve()])
    }

    /// One that takes the place of another program.
    pub(crate) fn on_ports(world: &World, [client_port, federation_port]: [Port; 2]) -> Self {
        let (client, federation) = (client_port.address(), federation_port.address());
        let mut server = Self {
            process: None,
            settings: BTreeMap::new(),
            client_port,
            federation_port,
            folder: world.folder(&format!("wade-{}", federation.port())),
            world: world.clone(),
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
            .set("federation.notaries", [""; 0])
            .set("registration.mode", "open")
            .set("limits.rate_limits", false);
        server.use_new_schema();
        server
    }

    /// Another process of the same server, with its own ports and folder. It has not been started.
    pub(crate) fn second_process(&self) -> Self {
        let mut second = Self::new(&self.world);
        for (&name, value) in self.settings.iter().filter(|(name, _)| !name.ends_with(".listen")) {
            second.set(name, value);
        }
        second
    }

    fn use_new_schema(&mut self) {
        if let Some(cluster) = self.world.postgres {
            self.set("storage.url", cluster.new_schema().unwrap());
        }
    }

    /// The PostgreSQL server and the URL of its database, unless it is on SQLite.
    pub(crate) fn postgres(&self) -> Option<(&'static Cluster, &str)> {
        Some((self.world.postgres?, self.settings.get("storage.url")?.as_str()?))
    }

    /// Destroys all that it keeps, on either store.
    pub(crate) fn lose_everything(&mut self) {
        fs::remove_dir_all(self.data_dir()).unwrap();
        self.lose_ledger();
        self.use_new_schema();
    }

    pub(crate) fn lose_ledger(&self) {
        fs::remove_dir_all(self.folder.join("data.ledger")).ok();
    }

    pub(crate) fn lose_signing_key(&self) {
        fs::remove_file(self.data_dir().join("signing.key")).unwrap();
        if let Some((cluster, url)) = self.postgres() {
            cluster.sql(url, "DELETE FROM wade_secrets WHERE name = 'signing.key'").unwrap();
        }
    }

    /// All that it keeps, on either store, for searching.
    pub(crate) fn stored_text(&self) -> String {
        let files = fs::read_dir(self.data_dir()).unwrap().map(|file| file.unwrap().path());
        let files = files.filter(|path| path.is_file()).flat_map(|path| fs::read(path).unwrap());
        let dump = self.postgres().map(|(cluster, url)| cluster.dump(url).unwrap());
        dump.unwrap_or_default() + &String::from_utf8_lossy(&Vec::from_iter(files))
    }

    /// Names it `localhost`. An ACL ignores ports, and can then tell it from all other servers.
    pub(crate) fn on_another_host(mut self) -> Self {
        let name = self.name().replace("127.0.0.1", "localhost");
        self.set("server_name", name);
        self
    }

    /// Takes effect at the next start.
    pub(crate) fn set(&mut self, setting: &'static str, value: impl Serialize) -> &mut Self {
        self.settings.insert(setting, toml::Value::try_from(value).unwrap());
        self
    }

    pub(crate) fn unset(&mut self, setting: &str) -> &mut Self {
        self.settings.remove(setting);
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
        eventually(&what, async || {
            let log = self.log();
            let (before, after) = log.split_once(text)?;
            // The engine logs in mid-turn, and readers see the change only once that is committed.
            let is_from_engine = before.rsplit('\n').next()?.contains(" wade_rooms::engine");
            (!is_from_engine || after.contains("the turn is over")).then_some(())
        })
        .await;
    }

    /// `wade <subcommand>` with this server's settings, ready for more arguments.
    pub(crate) fn command(&self, subcommand: &str) -> Command {
        assert!(self.settings.contains_key("federation.notaries"), "no test may ask the default");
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

    /// Starts it beside the active process, and waits until it answers that it is not ready.
    pub(crate) async fn start_as_standby(&mut self) {
        self.process = Some(Process::spawn(self.command("serve"), &self.folder.join("wade.log")));
        self.stands_by().await;
    }

    /// Starts it, and gives the last words with which it ends instead of serving.
    pub(crate) async fn refuses_to_start(&self) -> String {
        let process = Process::spawn(self.command("serve"), &self.folder.join("wade.log"));
        let (client, is_ready) =
            (self.client(), async |it: &Client| it.is_ready().await.then_some(()));
        tokio::select! {
            status = process.exit() => assert!(!status.success()),
            () = eventually("it ends", async || is_ready(&client).await) => panic!("it has started"),
        }
        self.log().lines().last().unwrap().to_owned()
    }

    pub(crate) async fn stands_by(&self) {
        let is_refusing = async || (self.client().readiness().await == Some(503)).then_some(());
        eventually("the process stands by", is_refusing).await;
    }

    pub(crate) fn signal(&self, signal: Signal) {
        self.process.as_ref().expect("the server is running").signal(signal);
    }

    /// Has it read its settings again, and gives the line of the log that says how that has ended.
    pub(crate) async fn reload(&mut self) -> String {
        let before = self.log().len();
        self.command("serve");
        self.signal(Signal::HUP);
        let is_outcome = |line: &&str| {
            line.contains("settings are reloaded") || line.contains("the old settings")
        };
        let outcome = async || self.log()[before..].lines().find(is_outcome).map(str::to_owned);
        eventually("the settings have been read again", outcome).await
    }

    pub(crate) async fn started(mut self) -> Self {
        self.start().await;
        self
    }

    /// The most memory that it has had resident since it started.
    pub(crate) fn peak_memory_mib(&self) -> u64 {
        self.process.as_ref().expect("the server is running").peak_memory_mib()
    }

    /// The memory that it has resident now.
    pub(crate) fn memory_mib(&self) -> u64 {
        self.process.as_ref().expect("the server is running").memory_mib()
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

    /// It has one only if `registration.mode` is `token`.
    pub(crate) fn admin_token(&self) -> String {
        fs::read_to_string(self.data_dir().join("admin.token")).unwrap().trim().to_owned()
    }

    /// What the command line shows to the admin API.
    pub(crate) fn operator_token(&self) -> String {
        fs::read_to_string(self.data_dir().join("operator.token")).unwrap().trim().to_owned()
    }

    /// Registers an admin, which spends [`Self::admin_token`].
    pub(crate) async fn admin(&self, localpart: &str) -> User {
        let (client, token) = (self.client(), self.admin_token());
        User::from_login(&client, User::register_by_token(&client, localpart, &token).await)
    }

    /// Has the operator make an account anew that was lost with a disk.
    pub(crate) async fn returning_user(&self, localpart: &str) -> User {
        let path = format!("/_synapse/admin/v2/users/@{localpart}:{}", self.name());
        let password = serde_json::json!({ "password": super::PASSWORD });
        self.client().with_token(&self.operator_token()).put(&path, password).await.ok();
        User::log_in(&self.client(), localpart).await
    }

    /// Registers a new user, or one whose account was lost.
    pub(crate) async fn user(&self, localpart: &str) -> User {
        let answer = User::try_to_register(&self.client(), localpart).await;
        match answer.body["error"].as_str() {
            Some(why) if why.contains("was lost") => Box::pin(self.returning_user(localpart)).await,
            _ => User::from_login(&self.client(), answer),
        }
    }
}
