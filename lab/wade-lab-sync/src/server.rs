//! A `wade` process with an empty data folder, and what it uses.

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::{
    net::TcpStream,
    process::{Child, Command},
    time::sleep,
};

pub(crate) struct Server {
    pub address: SocketAddr,
    id: u32,
    _process: Child,
    _folder: TempDir,
}

impl Server {
    pub(crate) async fn start(program: &Path, cores: Option<&str>) -> Result<Self> {
        // Each client holds a connection.
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;

        let (folder, address) = (TempDir::new()?, TcpListener::bind("127.0.0.1:0")?.local_addr()?);
        let settings = format!(
            r#"server_name = "lab.test"
            log = "warn"
            client.listen = "{address}"
            federation.listen = "127.0.0.1:0"
            registration.mode = "open"
            limits.rate_limits = false"#
        );
        let file = folder.path().join("wade.toml");
        fs::write(&file, settings)?;
        let mut command = Command::new(cores.map_or(program, |_| Path::new("taskset")));
        if let Some(cores) = cores {
            command.args(["--cpu-list", cores]).arg(program);
        }
        let mut process =
            command.args(["serve", "--config"]).arg(file).kill_on_drop(true).spawn()?;
        while TcpStream::connect(address).await.is_err() {
            if let Some(status) = process.try_wait()? {
                bail!("the server ended with {status}");
            }
            sleep(Duration::from_millis(20)).await;
        }
        let id = process.id().context("the server has ended")?;
        Ok(Self { address, id, _process: process, _folder: folder })
    }

    /// In user and system mode, to the nearest clock tick.
    pub(crate) fn cpu_time(&self) -> Result<Duration> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.id))?;
        let (_, after_name) = stat.rsplit_once(')').context("no name in /proc")?;
        let times = after_name.split_whitespace().skip(11).take(2).map(str::parse::<u32>);
        let ticks: u32 = times.sum::<Result<_, _>>()?;
        Ok(Duration::from_secs(ticks.into()) / rustix::param::clock_ticks_per_second() as u32)
    }

    pub(crate) fn peak_memory_mib(&self) -> Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.id))?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        let kib = line.and_then(|line| line.split_whitespace().next()).context("no VmHWM")?;
        Ok(kib.parse::<u64>()? / 1024)
    }
}
