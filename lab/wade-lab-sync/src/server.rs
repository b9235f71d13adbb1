//! A `wade` process with an empty data folder, and what it uses.

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use clap::Args;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::{
    process::{Child, Command},
    time::sleep,
};
use wade_lab_postgres::Cluster;

use crate::site::Site;

#[derive(Args)]
pub(crate) struct Options {
    /// The server to measure. By default, the `wade` beside this program.
    #[arg(long, global = true)]
    wade: Option<PathBuf>,
    /// The server's cores, as `taskset` takes them.
    #[arg(long, global = true)]
    server_cores: Option<String>,
    /// Gives the server a throw-away PostgreSQL, which does not wait for the disk, in place of SQLite.
    #[arg(long, global = true)]
    postgres: bool,
}

pub(crate) struct Server {
    pub address: SocketAddr,
    command: Command,
    process: Child,
    _folder: TempDir,
}

impl Server {
    pub(crate) async fn start(Options { wade, server_cores, postgres }: &Options) -> Result<Self> {
        // Each client holds a connection.
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;

        let (folder, address) = (TempDir::new()?, TcpListener::bind("127.0.0.1:0")?.local_addr()?);
        let settings = format!(
            r#"server_name = "lab.test"
            log = "warn"
            client.listen = "{address}"
            federation.listen = "127.0.0.1:0"
            federation.notaries = []
            registration.mode = "open"
            limits.rate_limits = false
            push.allow_ips = ["127.0.0.1"]"#
        );
        let file = folder.path().join("wade.toml");
        fs::write(&file, settings)?;
        let program = wade.clone().unwrap_or(std::env::current_exe()?.with_file_name("wade"));
        let mut command =
            Command::new(server_cores.as_ref().map_or(&*program, |_| Path::new("taskset")));
        if let Some(cores) = server_cores {
            command.args(["--cpu-list", cores]).arg(program);
        }
        if *postgres {
            command.env("WADE_STORAGE__URL", Cluster::shared().new_schema()?);
        }
        let process = command.args(["serve", "--config"]).arg(file).kill_on_drop(true).spawn()?;
        let mut server = Self { address, command, process, _folder: folder };
        server.until_it_answers().await.map(|()| server)
    }

    /// It is killed, and so starts as after a crash.
    pub(crate) async fn restart(&mut self) -> Result<()> {
        self.process.kill().await?;
        self.process = self.command.spawn()?;
        self.until_it_answers().await
    }

    async fn until_it_answers(&mut self) -> Result<()> {
        let (site, ask) =
            (Site::from(self.address), || http::Request::get("/_matrix/client/v3/login"));
        while site.exchange(ask(), <_>::default()).await.is_err() {
            if let Some(status) = self.process.try_wait()? {
                bail!("the server ended with {status}");
            }
            sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    fn proc(&self, file: &str) -> Result<String> {
        let id = self.process.id().context("the server has ended")?;
        Ok(fs::read_to_string(format!("/proc/{id}/{file}"))?)
    }

    /// In user and system mode, to the nearest clock tick.
    pub(crate) fn cpu_time(&self) -> Result<Duration> {
        let stat = self.proc("stat")?;
        let (_, after_name) = stat.rsplit_once(')').context("no name in /proc")?;
        let times = after_name.split_whitespace().skip(11).take(2).map(str::parse::<u32>);
        let ticks: u32 = times.sum::<Result<_, _>>()?;
        Ok(Duration::from_secs(ticks.into()) / rustix::param::clock_ticks_per_second() as u32)
    }

    pub(crate) fn peak_memory_mib(&self) -> Result<u64> {
        let status = self.proc("status")?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        let kib = line.and_then(|line| line.split_whitespace().next()).context("no VmHWM")?;
        Ok(kib.parse::<u64>()? / 1024)
    }
}
