//! Refuses a run that this machine cannot hold, before it has cost any time.
//!
//! It counts what a run is sure to need if the servers keep up. One whose servers fall behind, or
//! whose load waits long for a resync, takes more.

use std::{fs, path::Path};

use anyhow::{Result, ensure};

use crate::{
    plan::{Cast, Role, room_spec},
    scenario::Scenario,
};

const MIB: f64 = (1 << 20) as f64;
const GIB: f64 = (1 << 30) as f64;
/// The kind of file system whose files take memory.
const TMPFS: rustix::fs::FsWord = 0x0102_1994;

// What the server costs, from `servers` in the reports of `smoke` and `lone-join`.
const DISK_PER_SERVER: f64 = 6.0 * MIB;
const DISK_PER_STORED_EVENT: f64 = 320.0;
const MEMORY_PER_SERVER: f64 = 30.0 * MIB;
const SERVER_MEMORY_PER_STATE_EVENT: f64 = 500.0;

// What the lab costs.
const BYTES_PER_EXPORTED_EVENT: f64 = 700.0;
const HISTORY_PER_DELIVERY: f64 = 150.0;
const LAB_MEMORY_PER_STATE_EVENT: f64 = 4000.0;
const CHECKER_MEMORY_PER_STATE_EVENT: f64 = 9000.0;
const CHECKER_MEMORY_PER_DELIVERY: f64 = 60.0;

#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
pub(crate) enum Budget {
    /// Refuse if the estimate exceeds the free disk or memory.
    #[default]
    Enforce,
    /// Run anyway.
    Ignore,
}

/// In bytes.
struct Needs {
    disk: f64,
    memory: f64,
}

impl Budget {
    pub(crate) fn check(
        self,
        scenario: &Scenario,
        cast: &Cast,
        here: usize,
        data: &Path,
    ) -> Result<()> {
        let needs = Needs::estimate(scenario, cast, here);
        let servers = cast.real_on(here).count();
        eprintln!(
            "{}: {servers} real servers here, in about {:.1} GiB of memory and {:.1} GiB of disk",
            scenario.name,
            needs.memory / GIB,
            needs.disk / GIB,
        );
        let disk = rustix::fs::statfs(data)?;
        let memory = needs.memory + if disk.f_type == TMPFS { needs.disk } else { 0.0 };
        let resources = [
            (
                format!("disk in {}", data.display()),
                needs.disk,
                disk.f_bavail as f64 * disk.f_bsize as f64,
            ),
            ("memory".into(), memory, free_memory().unwrap_or(f64::INFINITY)),
        ];
        for (resource, needed, free) in resources {
            ensure!(
                needed <= free || matches!(self, Self::Ignore),
                "this needs about {:.1} GiB of {resource}, and {:.1} GiB is free. \
                 Make the run smaller, spread it over more machines, or try `--budget ignore`",
                needed / GIB,
                free / GIB,
            );
        }
        Ok(())
    }
}

impl Needs {
    fn estimate(scenario: &Scenario, cast: &Cast, here: usize) -> Self {
        let spec = room_spec(scenario, cast);
        let servers = cast.real_on(here).count() as f64;
        let state = spec.state_events as f64;
        let surge = scenario.surge.map_or(0.0, |it| (it.lasting * it.per_s).as_secs_f64());
        let live = scenario.load.events_per_s() * scenario.duration.as_secs_f64() + surge;
        let residents =
            cast.real_on(here).filter(|part| part.role == Role::Resident).count() as f64;
        let history = residents * scenario.room.history_messages.unwrap_or(0) as f64;
        let stored = servers * (state + spec.recent_messages as f64 + live) + history;
        let running = Self {
            disk: servers * (DISK_PER_SERVER + live * HISTORY_PER_DELIVERY)
                + stored * DISK_PER_STORED_EVENT,
            memory: servers * (MEMORY_PER_SERVER + state * SERVER_MEMORY_PER_STATE_EVENT)
                + state * LAB_MEMORY_PER_STATE_EVENT,
        };
        if here > 0 {
            return running;
        }
        // The servers and their data are gone by the time that the leader judges everybody's history.
        let deliveries = live * cast.all().filter(|part| part.role.is_real()).count() as f64;
        let checking =
            state * CHECKER_MEMORY_PER_STATE_EVENT + deliveries * CHECKER_MEMORY_PER_DELIVERY;
        Self {
            disk: running.disk.max(deliveries * HISTORY_PER_DELIVERY)
                + state * BYTES_PER_EXPORTED_EVENT,
            memory: running.memory.max(checking),
        }
    }
}

/// What the kernel could give, or a container's limit if that is less.
fn free_memory() -> Option<f64> {
    let meminfo = fs::read_to_string("/proc/meminfo").ok()?;
    let available = meminfo.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    let available = 1024.0 * available.trim().strip_suffix(" kB")?.parse::<f64>().ok()?;
    let limit = fs::read_to_string("/sys/fs/cgroup/memory.max").unwrap_or_default();
    Some(limit.trim().parse().map_or(available, |limit: f64| limit.min(available)))
}
