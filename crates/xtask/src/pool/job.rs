//! One program that the pool runs, and what came of it.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::{
    param::clock_ticks_per_second,
    process::{Pid, WaitId, WaitIdOptions, setpriority_process, waitid},
};

use super::cores::run_only_on;

const LOWEST_PRIORITY: i32 = 19;

/// What a job needs of the machine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Needs {
    /// It holds something to a limit in seconds, so no other test may use these cores meanwhile.
    OwnCores(usize),
    /// It may run beside others, as long as the cores keep up with them all.
    Share,
    /// It never looks at the real clock, so it takes whatever the others leave of all the cores.
    Leftovers,
}

pub(crate) struct Job {
    /// Its suite, or what else it is counted with.
    pub group: String,
    pub name: String,
    pub command: Command,
    pub needs: Needs,
    /// Words that it must print. A test program also succeeds if a name matches nothing.
    pub must_say: Option<&'static str>,
    /// It is killed if it takes longer.
    pub hung_after: Option<Duration>,
}

/// A job that has been started.
pub(super) struct Running {
    pub job: Job,
    pub cores: Vec<usize>,
    began: Instant,
    child: Child,
    logs: PathBuf,
}

pub(crate) struct Outcome {
    pub group: String,
    pub name: String,
    pub time: Duration,
    /// That of the job and of the processes that it has waited for.
    pub cpu: Duration,
    /// If it failed, the folder with all that it printed and its servers' whole logs.
    pub failure: Option<PathBuf>,
}

impl Job {
    pub(crate) fn new(group: &str, name: &str, needs: Needs, command: Command) -> Self {
        Self {
            group: group.to_owned(),
            name: name.to_owned(),
            command,
            needs,
            must_say: None,
            hung_after: None,
        }
    }

    /// Starts it on `cores`, with a folder of its own under `logs`. `on_exit` is called from another thread.
    pub(super) fn start(
        mut self,
        cores: Vec<usize>,
        logs: &Path,
        on_exit: impl FnOnce() + Send + 'static,
    ) -> Result<Running> {
        let logs = logs.join(&self.group).join(self.name.replace("::", "."));
        fs::create_dir_all(&logs)?;
        let output = File::create(output_in(&logs))?;
        self.command.env("FAILED_TEST_LOGS", &logs);
        self.command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        // A child has the cores and the priority of the thread that starts it.
        let spawn = || {
            run_only_on(&cores)?;
            if self.needs == Needs::Leftovers {
                setpriority_process(Some(rustix::thread::gettid()), LOWEST_PRIORITY)?;
            }
            self.command.spawn().with_context(|| format!("cannot run {}", self.name))
        };
        let child = thread::scope(|it| it.spawn(spawn).join().expect("spawning does not panic"))?;
        let pid = Pid::from_child(&child);
        thread::spawn(move || {
            // It stays a zombie, whose processor time can still be read.
            _ = waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
            on_exit();
        });
        Ok(Running { job: self, cores, began: Instant::now(), child, logs })
    }
}

impl Running {
    pub(super) fn kill_if_hung(&mut self) {
        if self.job.hung_after.is_some_and(|limit| self.began.elapsed() > limit) {
            // It fails only if the process is already gone.
            _ = self.child.kill();
        }
    }

    /// For a job that has exited.
    pub(super) fn finish(mut self) -> Result<Outcome> {
        let (time, cpu) = (self.began.elapsed(), self.cpu().unwrap_or_default());
        let (status, said) = (self.child.wait()?, fs::read(output_in(&self.logs))?);
        let has_said = |words| String::from_utf8_lossy(&said).contains(words);
        let has_passed = status.success() && self.job.must_say.is_none_or(has_said);
        if has_passed {
            fs::remove_dir_all(&self.logs)?;
        } else {
            fs::write(output_in(&self.logs), [said, format!("({status})\n").into()].concat())?;
        }
        let Job { group, name, .. } = self.job;
        Ok(Outcome { group, name, time, cpu, failure: (!has_passed).then_some(self.logs) })
    }

    fn cpu(&self) -> Option<Duration> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.child.id())).ok()?;
        // These are utime, stime, cutime and cstime in proc_pid_stat(5).
        let fields = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(4);
        let ticks: u64 = fields.map(|it| it.parse::<u64>().ok()).sum::<Option<_>>()?;
        Some(Duration::from_millis(ticks * 1000 / clock_ticks_per_second()))
    }
}

/// The file with all that a job has printed.
pub(super) fn output_in(logs: &Path) -> PathBuf {
    logs.join("output")
}
