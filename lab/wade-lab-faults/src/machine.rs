//! The lab's foothold on one machine.

use std::{
    fs, io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

use rustix::{
    process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process_group, setrlimit},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use tempfile::TempDir;

use crate::{Process, shim};

/// Leads the process group of everything the lab starts, and kills the group when its input
/// closes, which the kernel sees to however the lab ends. An orphaned group with a paused member
/// is sent SIGHUP, which must not end the watch first.
const WATCHDOG: &str = "trap '' HUP INT TERM; echo; read -r _; kill -s KILL 0";

/// Of a server with a share of the cores. The lab and its relays stand for clients and wires, which
/// a busy server does not slow down.
const NICENESS: i32 = 5;

/// Starts processes that end when the last clone of this is dropped, or when the lab dies.
#[derive(Clone, Debug)]
pub struct Machine(Arc<Inner>);

#[derive(Debug)]
struct Inner {
    watchdog: Child,
    scratch: TempDir,
    cores: Vec<usize>,
    next_core: AtomicUsize,
}

impl Machine {
    /// Keeps its working files in a temporary folder under `parent`, and raises this process's
    /// limit on open files, which its children inherit, as far as it is allowed to.
    pub fn new(parent: &Path) -> io::Result<Self> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;

        fs::create_dir_all(parent)?;
        let scratch = TempDir::with_prefix_in("machine-", parent.canonicalize()?)?;
        shim::install(scratch.path())?;

        let allowed = sched_getaffinity(None)?;
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();

        let mut watchdog = Command::new("sh")
            .args(["-c", WATCHDOG])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .process_group(0)
            .spawn()?;
        if let Some(mut on_watch) = watchdog.stdout.take() {
            io::Read::read_exact(&mut on_watch, &mut [0])?;
        }
        // Two labs on one machine would otherwise crowd their servers onto the same few cores.
        let next_core = AtomicUsize::new(2 * std::process::id() as usize);
        Ok(Self(Arc::new(Inner { watchdog, scratch, cores, next_core })))
    }

    /// Starts a process of the lab's own, such as one that holds stand-ins. It is not in the
    /// terminal's foreground, so it must not read from it, and Ctrl-C reaches only the lab.
    pub fn spawn(&self, command: &mut Command) -> io::Result<Process> {
        let group = self.0.watchdog.id().cast_signed();
        Ok(Process::new(command.process_group(group).spawn()?, self.0.clone()))
    }

    /// Kills all its processes at once. Dropping them one by one waits for each in turn, which takes
    /// most of a minute when hundreds of others are still busy.
    pub fn kill_all(&self) -> io::Result<()> {
        Ok(kill_process_group(Pid::from_child(&self.0.watchdog), Signal::KILL)?)
    }

    /// Starts a process that may run only on `cores`, from its first instruction.
    pub(crate) fn spawn_on(&self, cores: &CpuSet, command: &mut Command) -> io::Result<Process> {
        // A child inherits the cores and the priority of the thread that starts it.
        let pinned = || {
            sched_setaffinity(None, cores)?;
            rustix::process::nice(NICENESS)?;
            self.spawn(command)
        };
        thread::scope(|scope| scope.spawn(pinned).join())
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// Hands out cores in turn, so that servers spread evenly.
    pub(crate) fn take_cores(&self, count: usize) -> CpuSet {
        let Inner { cores, next_core, .. } = &*self.0;
        let first = next_core.fetch_add(count, Ordering::Relaxed) % cores.len();
        let mut taken = CpuSet::new();
        cores.iter().cycle().skip(first).take(count).for_each(|&core| taken.set(core));
        taken
    }

    pub(crate) fn shim_library(&self) -> PathBuf {
        shim::library(self.0.scratch.path())
    }

    pub(crate) fn scratch_dir(&self) -> io::Result<TempDir> {
        TempDir::new_in(self.0.scratch.path())
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        // Waiting closes the watchdog's input first.
        let _ = self.watchdog.wait();
    }
}
