use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
};

use rustix::process::{Pid, Signal, kill_process};

use super::{Client, eventually};

const LOG_LINES_ON_FAILURE: usize = 80;
const BROKEN_INVARIANT: &str = "panicked at crates/wade-rooms/src/engine/flows/invariants.rs";

/// A server's process, killed on drop.
pub(crate) struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    /// Runs `command` with its output appended to `log`.
    pub(crate) fn spawn(mut command: Command, log: &Path) -> Self {
        let output = File::options().create(true).append(true).open(log).unwrap();
        command.stdin(Stdio::null()).stdout(output.try_clone().unwrap()).stderr(output);
        Self { child: command.spawn().unwrap(), log: log.to_owned() }
    }

    /// Spawns it, and waits until `client` is answered.
    pub(crate) async fn serve(command: Command, log: &Path, client: &Client) -> Self {
        let mut process = Self::spawn(command, log);
        eventually("the server is ready", async || {
            assert_eq!(process.child.try_wait().unwrap(), None, "the server did not start");
            client.is_ready().await.then_some(())
        })
        .await;
        process
    }

    pub(crate) fn peak_memory_mib(&self) -> u64 {
        self.status_mib("VmHWM:")
    }

    pub(crate) fn memory_mib(&self) -> u64 {
        self.status_mib("VmRSS:")
    }

    fn status_mib(&self, field: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
        size.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1024
    }

    pub(crate) fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub(crate) async fn terminate(self) -> ExitStatus {
        self.signal(Signal::TERM);
        self.exit().await
    }

    pub(crate) async fn exit(mut self) -> ExitStatus {
        eventually("the server has stopped", async || self.child.try_wait().unwrap()).await
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if the process is already gone.
        _ = self.child.kill();
        _ = self.child.wait();
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        if thread::panicking() {
            let lines: Vec<_> = log.lines().collect();
            let end = &lines[lines.len().saturating_sub(LOG_LINES_ON_FAILURE)..];
            eprintln!("---- {}\n{}", self.log.display(), end.join("\n"));
        } else if let Some(at) = log.find(BROKEN_INVARIANT) {
            // The room's writer goes on after a panic, so the test may have noticed nothing.
            panic!("{}", Vec::from_iter(log[at..].lines().take(2)).join("\n"));
        }
    }
}
