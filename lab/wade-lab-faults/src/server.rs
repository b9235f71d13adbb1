//! A server under test, through all its restarts.

use std::{
    collections::HashMap,
    ffi::OsString,
    fs::{self, File},
    io,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    process::{Command, ExitStatus, Stdio},
    time::Duration,
};

use rustix::{process::Signal, thread::CpuSet};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    DiskCopy, DiskModel, Fsync, Lost, Machine, Process, Unsynced, Usage,
    disk::Disk,
    process::POLL,
    shim::{Control, Word},
};

/// How to run a server.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerSpec {
    /// Must be linked dynamically, as Cargo does by default.
    pub program: PathBuf,
    pub args: Vec<OsString>,
    pub env: Vec<(OsString, OsString)>,
    /// The server's disk: all that disk faults touch. Keep its settings, certificate and log elsewhere.
    pub data_dir: PathBuf,
    /// Where its output is appended.
    pub log: PathBuf,
    /// Its connections to loopback come from here, which is how a [`Network`](crate::Network) knows
    /// who is calling: the IP of its [`Host::dial`](crate::Host::dial).
    pub address: Option<Ipv4Addr>,
    pub limits: Limits,
    pub disk: DiskModel,
}

/// The size of a server's machine. The default is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// It is pinned to this many cores, and sizes its thread pools by them.
    pub cores: Option<usize>,
    /// [`Server::sample`] kills it once its resident set has passed this. It sees it as its cgroup's limit.
    pub memory_bytes: Option<u64>,
}

impl Limits {
    /// The design's small server.
    pub const SMALL: Self = Self { cores: Some(2), memory_bytes: Some(1 << 30) };
    /// A server on a home line.
    pub const HOME: Self = Self { cores: Some(1), memory_bytes: Some(512 << 20) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// Not yet started, or stopped by the lab.
    Stopped,
    Running,
    Paused,
    /// It ended by itself.
    Crashed(ExitStatus),
    /// It outgrew its [`Limits`] and was killed for it.
    OutOfMemory,
}

/// A server with its own process, disk and clock. Dropping it kills it and leaves its data folder.
///
/// A call that does not fit its [`Status`], such as pausing a stopped server, is an error, so a
/// fault that returned `Ok` really happened.
#[derive(Debug)]
pub struct Server {
    process: Option<Process>,
    spec: ServerSpec,
    cores: Option<CpuSet>,
    disk: Disk,
    control: Control,
    /// What its earlier processes used.
    used: Usage,
    scratch: TempDir,
    machine: Machine,
}

impl Server {
    /// Prepares a server and its data folder, without starting it.
    pub fn new(machine: &Machine, spec: ServerSpec) -> io::Result<Self> {
        let scratch = machine.scratch_dir()?;
        fs::create_dir_all(&spec.data_dir)?;
        let disk =
            Disk { data_dir: spec.data_dir.canonicalize()?, undo_dir: scratch.path().join("undo") };
        fs::create_dir(&disk.undo_dir)?;

        let control = Control::create(&scratch.path().join("control"))?;
        control.set(Word::SourceAddress, spec.address.map_or(0, Ipv4Addr::to_bits).into());
        control.set(Word::KeepsUndoLog, (spec.disk.unsynced == Unsynced::Losable).into());
        if let Fsync::Takes(time) = spec.disk.fsync {
            control.set(Word::ModelsFsync, 1);
            control.set(Word::FsyncNanos, time.as_nanos() as u64);
        }
        if let Some(bytes) = spec.limits.memory_bytes {
            fs::write(scratch.path().join("memory_limit"), bytes.to_string())?;
        }
        let cores = spec.limits.cores.map(|count| machine.take_cores(count));
        let (used, machine) = (Usage::default(), machine.clone());
        Ok(Self { process: None, spec, cores, disk, control, used, scratch, machine })
    }

    /// Its connections to port 443 on loopback go to `port` instead, since only root may listen there.
    pub fn redirect_https(&self, port: u16) {
        self.control.set(Word::HttpsPort, port.into());
    }

    /// Starts it, or starts it again. Skew and a full disk last across restarts.
    pub fn start(&mut self) -> io::Result<()> {
        self.require_down()?;
        let log = File::options().create(true).append(true).open(&self.spec.log)?;
        let mut command = Command::new(&self.spec.program);
        command
            .args(&self.spec.args)
            .envs(self.spec.env.iter().cloned())
            .env("LD_PRELOAD", self.machine.shim_library())
            .env("LAB_SHIM_DIR", self.scratch.path())
            .env("LAB_SHIM_DISK", &self.disk.data_dir)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        self.process = Some(match &self.cores {
            Some(cores) => self.machine.spawn_on(cores, &mut command)?,
            None => self.machine.spawn(&mut command)?,
        });
        Ok(())
    }

    /// Waits until a plain HTTP `GET` of `path` at `address` answers 200. Fails at once if the
    /// server ends first.
    pub async fn ready(
        &mut self,
        address: SocketAddr,
        path: &str,
        within: Duration,
    ) -> io::Result<()> {
        let waiting = async {
            while !answers(address, path).await.unwrap_or(false) {
                self.live()?;
                sleep(4 * POLL).await;
            }
            io::Result::Ok(())
        };
        timeout(within, waiting)
            .await
            .map_err(|_| self.error(&format!("is not ready after {within:?}")))??;
        match self.control.get(Word::Loaded) {
            0 => Err(self.error("did not load the preload library, so faults would miss it")),
            _ => Ok(()),
        }
    }

    pub fn status(&mut self) -> io::Result<Status> {
        let Some(process) = &mut self.process else { return Ok(Status::Stopped) };
        Ok(match process.exited()? {
            Some(_) if self.spec.limits.exceeded_by(process.usage()) => Status::OutOfMemory,
            Some(exit) => Status::Crashed(exit),
            None if process.is_paused()? => Status::Paused,
            None => Status::Running,
        })
    }

    /// Its process's number, unless it is stopped.
    pub fn id(&self) -> Option<u32> {
        self.process.as_ref().map(Process::id)
    }

    /// What it has used over all its restarts. Call it regularly: it also enforces the memory limit.
    pub fn sample(&mut self) -> io::Result<Usage> {
        let Some(process) = &mut self.process else { return Ok(self.used) };
        let now = process.usage();
        if self.spec.limits.exceeded_by(now) {
            process.signal(Signal::KILL)?;
        }
        Ok(self.used.followed_by(now))
    }

    /// How long each running thread has been ready to run and waited for a core, by thread ID.
    pub fn waits_for_a_core(&self) -> HashMap<OsString, Duration> {
        self.process.as_ref().map(Process::waits_for_a_core).unwrap_or_default()
    }

    /// Summed over its threads and its restarts.
    pub fn time_in_fsync(&self) -> Duration {
        Duration::from_nanos(self.control.get(Word::NanosInFsync))
    }

    /// Sends SIGTERM, and SIGKILL after `grace`. A clean stop is one whose status is a success.
    pub async fn terminate(&mut self, grace: Duration) -> io::Result<ExitStatus> {
        let exit = self.live()?.terminate(grace).await?;
        self.require_down().map(|()| exit)
    }

    /// A crash: what it wrote survives, synced or not.
    pub async fn kill(&mut self) -> io::Result<()> {
        self.live()?.kill().await?;
        self.require_down()
    }

    pub async fn pause(&mut self) -> io::Result<()> {
        self.live()?.pause().await
    }

    pub fn resume(&mut self) -> io::Result<()> {
        self.live()?.resume()
    }

    /// Kills it and drops every write that it had not synced. Needs [`Unsynced::Losable`].
    pub async fn lose_power(&mut self) -> io::Result<Lost> {
        if self.spec.disk.unsynced != Unsynced::Losable {
            return Err(self.error("cannot lose power, since its writes are not tracked"));
        }
        self.kill().await?;
        self.on_disk(Disk::drop_unsynced).await
    }

    /// Makes every write and every new file fail with `ENOSPC`.
    pub fn fill_disk(&self) {
        self.control.set(Word::DiskFull, 1);
    }

    /// Makes room again, and returns how many writes the full disk refused.
    pub fn free_disk(&self) -> u64 {
        self.control.set(Word::DiskFull, 0);
        self.control.set(Word::RefusedWrites, 0)
    }

    /// Copies the disk as it is at one instant, pausing a running server meanwhile.
    pub async fn copy_disk(&mut self) -> io::Result<DiskCopy> {
        let copy = DiskCopy(self.machine.scratch_dir()?);
        let was_running = self.status()? == Status::Running;
        if was_running {
            self.pause().await?;
        }
        let copied = self.on_disk(|disk| disk.copy_to(copy.0.path()).map(|()| copy)).await;
        if was_running {
            self.resume()?;
        }
        copied
    }

    /// Gives a stopped server an old disk.
    pub async fn restore_disk(&mut self, copy: &DiskCopy) -> io::Result<()> {
        self.require_down()?;
        let copy = copy.0.path().to_owned();
        self.on_disk(move |disk| disk.restore_from(&copy)).await
    }

    /// Leaves a stopped server only the named files of its data folder, such as `signing.key`.
    pub async fn empty_disk(&mut self, keep: &'static [&str]) -> io::Result<()> {
        self.require_down()?;
        self.on_disk(|disk| disk.empty(keep)).await
    }

    /// Sets its wall clock this far ahead of the true one (behind if negative; 0 ends the skew),
    /// running or not. Returns how many times it read a wrong time since the last call.
    pub fn skew_clock(&self, ahead_ms: i64) -> u64 {
        self.control.set(Word::SkewNanos, ahead_ms.saturating_mul(1_000_000).cast_unsigned());
        self.control.set(Word::SkewedReadings, 0)
    }

    fn live(&mut self) -> io::Result<&mut Process> {
        let status = self.status()?;
        let not_up = self.error(&format!("is not running ({status:?})"));
        self.process
            .as_mut()
            .filter(|_| matches!(status, Status::Running | Status::Paused))
            .ok_or(not_up)
    }

    fn require_down(&mut self) -> io::Result<()> {
        if matches!(self.status()?, Status::Running | Status::Paused) {
            return Err(self.error("is still running"));
        }
        if let Some(mut ended) = self.process.take() {
            self.used = self.used.followed_by(ended.usage());
        }
        Ok(())
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let disk = self.disk.clone();
        spawn_blocking(move || work(&disk)).await?
    }

    fn error(&self, what: &str) -> io::Error {
        io::Error::other(format!("the server that logs to {} {what}", self.spec.log.display()))
    }
}

impl Limits {
    fn exceeded_by(self, usage: Usage) -> bool {
        self.memory_bytes.is_some_and(|limit| usage.peak_rss_bytes > limit)
    }
}

/// Whether a plain HTTP `GET` of `path` at `address` answers 200.
pub async fn answers(address: SocketAddr, path: &str) -> io::Result<bool> {
    let mut stream = TcpStream::connect(address).await?;
    let request = format!("GET {path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    let mut status = *b"HTTP/1.1 ...";
    stream.read_exact(&mut status).await?;
    Ok(status.ends_with(b" 200"))
}
