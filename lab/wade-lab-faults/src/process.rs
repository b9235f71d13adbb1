//! One running process: its signals, its end, and what it used.

use std::{
    collections::HashMap,
    ffi::OsString,
    fmt::Debug,
    fs, io,
    process::{Child, ChildStdin, ChildStdout, ExitStatus},
    sync::Arc,
    time::Duration,
};

use rustix::{
    param::clock_ticks_per_second,
    process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid},
};
use serde::{Deserialize, Serialize};

/// How often a wait looks again.
pub(crate) const POLL: Duration = Duration::from_millis(5);

/// What a process has used, by the kernel's count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time, of all threads.
    pub cpu: Duration,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    /// What is resident without the mapped files, which all processes of one program share.
    pub private_bytes: u64,
}

impl Usage {
    /// Of the process that asks.
    pub fn own() -> Self {
        Self::default().updated(std::process::id())
    }

    /// Keeps what can no longer be read.
    fn updated(self, process: u32) -> Self {
        let read = |file| fs::read_to_string(format!("/proc/{process}/{file}")).unwrap_or_default();
        let (stat, status) = (read("stat"), read("status"));
        Self {
            cpu: cpu_time(&stat).unwrap_or(self.cpu),
            rss_bytes: memory(&status, "VmRSS:").unwrap_or(0),
            peak_rss_bytes: memory(&status, "VmHWM:").unwrap_or(0).max(self.peak_rss_bytes),
            private_bytes: memory(&status, "RssAnon:").unwrap_or(0),
        }
    }

    /// What two processes used, one after the other.
    pub(crate) fn followed_by(self, next: Self) -> Self {
        let peak_rss_bytes = self.peak_rss_bytes.max(next.peak_rss_bytes);
        Self { cpu: self.cpu + next.cpu, peak_rss_bytes, ..next }
    }
}

/// A child of the lab. Dropping it kills it.
#[derive(Debug)]
pub struct Process {
    child: Child,
    usage: Usage,
    exit: Option<ExitStatus>,
    /// Whatever must outlive it, such as the machine's watchdog.
    _keeps_alive: Arc<dyn Debug + Send + Sync>,
}

impl Process {
    pub(crate) fn new(child: Child, keeps_alive: Arc<dyn Debug + Send + Sync>) -> Self {
        Self { child, usage: Usage::default(), exit: None, _keeps_alive: keeps_alive }
    }

    /// How long each of its threads has been ready to run and waited for a core, by thread ID.
    pub(crate) fn waits_for_a_core(&self) -> HashMap<OsString, Duration> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.id())).into_iter().flatten();
        let wait = |thread: fs::DirEntry| {
            let counts = fs::read_to_string(thread.path().join("schedstat")).ok()?;
            let nanoseconds = counts.split_whitespace().nth(1)?.parse().ok()?;
            Some((thread.file_name(), Duration::from_nanos(nanoseconds)))
        };
        threads.flatten().filter_map(wait).collect()
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Takes the pipes that the command asked for.
    pub fn take_pipes(&mut self) -> (Option<ChildStdin>, Option<ChildStdout>) {
        (self.child.stdin.take(), self.child.stdout.take())
    }

    /// What it has used so far, or in all if it has ended.
    pub fn usage(&mut self) -> Usage {
        if self.exit.is_none() {
            self.usage = self.usage.updated(self.child.id());
        }
        self.usage
    }

    /// How it ended, if it has.
    pub fn exited(&mut self) -> io::Result<Option<ExitStatus>> {
        if self.exit.is_none() && self.is(WaitIdOptions::EXITED)? {
            // The last chance: its CPU time can be read only until it is reaped.
            self.usage();
            self.exit = Some(self.child.wait()?);
        }
        Ok(self.exit)
    }

    pub async fn wait(&mut self) -> io::Result<ExitStatus> {
        loop {
            match self.exited()? {
                Some(exit) => return Ok(exit),
                None => tokio::time::sleep(POLL).await,
            }
        }
    }

    /// Sends SIGKILL and waits for the end.
    pub async fn kill(&mut self) -> io::Result<ExitStatus> {
        self.signal(Signal::KILL)?;
        self.wait().await
    }

    /// Sends SIGTERM, and SIGKILL if it has not ended after `grace`.
    pub async fn terminate(&mut self, grace: Duration) -> io::Result<ExitStatus> {
        self.signal(Signal::TERM)?;
        self.resume()?;
        match tokio::time::timeout(grace, self.wait()).await {
            Ok(exit) => exit,
            Err(_) => self.kill().await,
        }
    }

    /// Returns once every thread has stopped.
    pub async fn pause(&mut self) -> io::Result<()> {
        self.signal(Signal::STOP)?;
        while self.exited()?.is_none() && !self.is_paused()? {
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    }

    pub fn resume(&mut self) -> io::Result<()> {
        self.signal(Signal::CONT)
    }

    pub(crate) fn is_paused(&self) -> io::Result<bool> {
        match self.is(WaitIdOptions::STOPPED) {
            // What the kernel says of a child that has just ended.
            Err(rustix::io::Errno::CHILD) => Ok(false),
            answer => Ok(answer?),
        }
    }

    pub(crate) fn signal(&mut self, signal: Signal) -> io::Result<()> {
        // Once it is reaped its number may be somebody else's.
        if self.exit.is_none() {
            // Peak memory cannot be read from a dead process.
            self.usage();
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    fn is(&self, state: WaitIdOptions) -> rustix::io::Result<bool> {
        let just_look = WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        Ok(waitid(WaitId::Pid(Pid::from_child(&self.child)), state | just_look)?.is_some())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Adds `utime` and `stime`, the 12th and 13th fields after the name, which may hold spaces.
fn cpu_time(stat: &str) -> Option<Duration> {
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = times.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(Duration::from_micros(ticks * 1_000_000 / clock_ticks_per_second()))
}

fn memory(status: &str, label: &str) -> Option<u64> {
    let value = status.lines().find_map(|line| line.strip_prefix(label))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}
