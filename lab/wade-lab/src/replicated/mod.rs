//! A server that must outlive a machine, put together from the recipe in `deploy/replicated`: a load
//! balancer, two Wade processes with a database proxy each, and three database nodes.
//!
//! To the rest of the lab it is one server like any other, whose process is the load balancer.

mod database;
mod places;
mod recipe;

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::AtomicUsize,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};
use wade_lab_faults::{Machine, Server, ServerSpec, Status, answers};

pub(crate) use self::database::DatabaseNode;
use self::{
    places::{Place, Places},
    recipe::Recipe,
};
use crate::{
    aside,
    client::Http,
    machines::{Machines, Roster},
    node::{self, Node, Template},
    plan::Part,
};

const READY: &str = "/_wade/ready";
/// For a part to answer whether it is ready. One that is paused never does.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// For anything that should take seconds, such as an election.
const TIMEOUT: Duration = Duration::from_secs(180);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// This machine's share of the replicated server.
pub(crate) struct Replicated {
    pub(crate) part: Part,
    /// Its client API, through the load balancer.
    pub(crate) http: Http,
    pub(crate) processes: Vec<Process>,
    pub(crate) database_nodes: Vec<Mutex<DatabaseNode>>,
    /// How many faults have found their victim on this machine.
    pub(crate) struck: AtomicUsize,
    places: Places,
    recipe: Recipe,
    password: String,
}

/// A Wade process, with the proxy that is its only way to the database.
pub(crate) struct Process {
    pub(crate) wade: Mutex<Server>,
    pub(crate) proxy: Mutex<Server>,
    place: Place,
}

impl Replicated {
    /// Starts the database, and prepares the processes.
    pub(crate) async fn create(
        part: &Part,
        template: &Template<'_>,
        machine: &Machine,
        roster: &Roster,
        machines: &mut Machines,
    ) -> Result<Self> {
        let places = Places::new(part, roster)?;
        let password = format!("{:032x}", rand::random::<u128>());
        let mut server = Self {
            part: part.clone(),
            http: Http::new(places.balancer),
            processes: Vec::new(),
            database_nodes: Vec::new(),
            struck: AtomicUsize::new(0),
            recipe: Recipe::unpack(&template.data.join("recipe"))?,
            password: machines.exchange(password).await?.swap_remove(0),
            places,
        };
        let is_here = |(_, place): &(usize, Place)| place.machine == roster.this;
        for (number, place) in (1..).zip(server.places.nodes).filter(is_here) {
            let log = template.logs.join(format!("database-{number}.log"));
            let Self { recipe, places, password, .. } = &server;
            let mut node = DatabaseNode::new(recipe, places, place, password, &log)?;
            node.start()?;
            server.database_nodes.push(Mutex::new(node));
        }
        for (number, place) in (1..).zip(server.places.processes).filter(is_here) {
            let name = format!("process-{number}");
            server.processes.push(server.create_process(&name, place, template, machine)?);
        }
        Ok(server)
    }

    fn create_process(
        &self,
        name: &str,
        place: Place,
        template: &Template,
        machine: &Machine,
    ) -> Result<Process> {
        let (clients, peers) = (place.clients().to_string(), place.peers().to_string());
        let balancer = [self.part.ip.to_string(), self.places.balancer.ip().to_string()];
        let url = self.url(&[place.database_proxy()]);
        let mut settings = node::settings(&self.part, template);
        settings["client"]["listen"] = clients.into();
        settings["federation"]["listen"] = peers.into();
        settings["federation"].as_table_mut().context("no table")?.retain(|key, _| {
            // The load balancer ends TLS.
            !key.starts_with("tls_")
        });
        let limits = settings["limits"].as_table_mut().context("no table")?;
        limits.insert("trusted_proxies".into(), balancer.to_vec().into());
        settings.extend(toml::toml! { storage = { url = url, space_mib = 65536 } });

        let folder = template.data.join(name);
        fs::create_dir_all(&folder)?;
        fs::write(folder.join("ca.pem"), template.authority.certificate_pem())?;
        fs::write(folder.join("wade.toml"), settings.to_string())?;
        let wade = ServerSpec {
            program: template.wade.to_owned(),
            args: vec!["serve".into(), "--config".into(), folder.join("wade.toml").into()],
            data_dir: folder.join("data"),
            log: template.logs.join(format!("{name}.log")),
            address: Some(self.part.ip),
            limits: template.servers.limits_of(self.part.role),
            ..ServerSpec::default()
        };
        let listen = [("LISTEN", place.database_proxy().to_string())];
        let log = template.logs.join(format!("{name}-proxy.log"));
        let proxy = self.haproxy("database-proxy.cfg", &listen, log);
        let [wade, proxy] = [wade, proxy].map(|spec| Server::new(machine, spec).map(Mutex::new));
        Ok(Process { wade: wade?, proxy: proxy?, place })
    }

    fn haproxy(&self, file: &str, variables: &[(&str, String)], log: PathBuf) -> ServerSpec {
        let variables = variables.iter().map(|(name, value)| ((*name).to_owned(), value.clone()));
        let variables = variables.chain(self.places.variables());
        ServerSpec {
            program: self.recipe.haproxy.clone(),
            args: vec!["-db".into(), "-f".into(), self.recipe.folder.join(file).into()],
            env: variables.map(|(name, value)| (name.into(), value.into())).collect(),
            data_dir: self.recipe.folder.clone(),
            log,
            ..ServerSpec::default()
        }
    }

    /// Moves the room that `node` has imported into the database, as an operator would, and puts
    /// the load balancer in the place of the node's process.
    pub(crate) async fn move_in(&self, node: &Node, wade: &Path, machine: &Machine) -> Result<()> {
        let is_ready = |node: Place| is_ok(node.patroni(), "/readiness");
        let all_ready =
            || async { !join_all(self.places.nodes.map(is_ready)).await.contains(&false) };
        wait_until("the database has started", all_ready).await?;
        let mut migrate = Command::new(wade);
        migrate.args(["migrate", "--config"]).arg(&node.config);
        migrate.env("WADE_STORAGE__URL", self.url(&self.places.nodes.map(Place::database)));
        let output = aside(move || migrate.output()).await??;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

        let certificate = node.config.with_file_name("chain-and-key.pem");
        let read = |name| fs::read_to_string(node.config.with_file_name(name));
        fs::write(&certificate, read("cert.pem")? + &read("key.pem")?)?;
        let variables = [
            ("CLIENTS", format!("{},{}", self.part.client_address(), self.places.balancer)),
            ("PEERS", self.part.listening_address().to_string()),
            ("CERTIFICATE", certificate.display().to_string()),
        ];
        let balancer = self.haproxy("balancer.cfg", &variables, node.log.clone());
        let balancer = ServerSpec { address: Some(self.part.ip), ..balancer };
        *node.process.lock().await = Server::new(machine, balancer)?;
        Ok(())
    }

    pub(crate) async fn start_processes(&self) -> Result<()> {
        for process in &self.processes {
            process.proxy.lock().await.start()?;
            process.wade.lock().await.start()?;
        }
        Ok(())
    }

    /// Where the active process listens, on whichever machine it is.
    pub(crate) async fn active(&self) -> Option<SocketAddr> {
        first_ok(self.places.processes.map(Place::clients), READY).await
    }

    /// Where the Patroni of the database's primary listens, on whichever machine it is.
    pub(crate) async fn primary(&self) -> Option<SocketAddr> {
        first_ok(self.places.nodes.map(Place::patroni), "/primary").await
    }

    /// What the processes here have used. One that has ended by itself is an error.
    pub(crate) async fn account(&self) -> Result<Vec<String>> {
        let mut sentences = Vec::new();
        for process in &self.processes {
            let (mut wade, address) = (process.wade.lock().await, process.address());
            let (status, used) = (wade.status()?, wade.sample()?);
            ensure!(status == Status::Running, "the process at {address} is {status:?}");
            sentences.push(format!(
                "The replicated server's process at {address} took {:.0?} of CPU, and {} MiB.",
                used.cpu,
                used.peak_rss_bytes >> 20
            ));
        }
        Ok(sentences)
    }

    fn url(&self, hosts: &[SocketAddr]) -> String {
        let hosts = Vec::from_iter(hosts.iter().map(SocketAddr::to_string)).join(",");
        format!("postgres://wade:{}@{hosts}/wade?sslmode=disable", self.password)
    }
}

impl Process {
    pub(crate) fn address(&self) -> SocketAddr {
        self.place.clients()
    }
}

pub(crate) async fn wait_until<F>(what: &str, holds: impl Fn() -> F) -> Result<()>
where
    F: Future<Output = bool>,
{
    let waiting = async {
        while !holds().await {
            sleep(LOOK_AGAIN_AFTER).await;
        }
    };
    timeout(TIMEOUT, waiting).await.with_context(|| format!("waiting until {what}"))
}

async fn first_ok<const N: usize>(addresses: [SocketAddr; N], path: &str) -> Option<SocketAddr> {
    let ask =
        |address| Box::pin(async move { is_ok(address, path).await.then_some(address).ok_or(()) });
    futures_util::future::select_ok(addresses.map(ask)).await.ok().map(|(address, _)| address)
}

async fn is_ok(address: SocketAddr, path: &str) -> bool {
    matches!(timeout(ANSWER_TIMEOUT, answers(address, path)).await, Ok(Ok(true)))
}
