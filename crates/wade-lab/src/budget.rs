//! Refuses a run that this machine cannot hold, before it has cost any time.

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

// Measured costs, rounded up: the journal has the runs.
const DISK_PER_SERVER: f64 = 8.0 * MIB;
const DISK_PER_STORED_EVENT: f64 = 2000.0;
const BYTES_PER_EXPORTED_EVENT: f64 = 850.0;
const HISTORY_PER_DELIVERY: f64 = 150.0;
const MEMORY_PER_SERVER: f64 = 50.0 * MIB;
const SERVER_MEMORY_PER_STATE_EVENT: f64 = 1100.0;
/// What a server grows by when it falls behind, up to a point.
const MEMORY_PER_LIVE_EVENT: f64 = 6000.0;
const MOST_GROWTH: f64 = 350.0 * MIB;
const LAB_MEMORY_PER_STATE_EVENT: f64 = 4000.0;
/// The load lasts until the last resync has ended, which at full size may take ten minutes.
const RESYNC_S_PER_STATE_EVENT: f64 = 600.0 / 400_000.0;
/// Both ends of a TLS connection, and the relay between them.
const MEMORY_PER_CONNECTION: f64 = 80_000.0;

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
        let resync = if scenario.joins.is_empty() { 0.0 } else { state * RESYNC_S_PER_STATE_EVENT };
        let live = scenario.load.events_per_s() * (scenario.duration.as_secs_f64() + resync);
        let residents =
            cast.real_on(here).filter(|part| part.role == Role::Resident).count() as f64;
        let history = residents * scenario.room.history_messages.unwrap_or(0) as f64;
        let stored = servers * (state + spec.recent_messages as f64 + live) + history;
        let connections = servers * cast.all().filter(|part| part.role.is_real()).count() as f64;
        let growth = MOST_GROWTH.min(live * MEMORY_PER_LIVE_EVENT);
        Self {
            disk: servers * (DISK_PER_SERVER + live * HISTORY_PER_DELIVERY)
                + stored * DISK_PER_STORED_EVENT
                + (state + history) * BYTES_PER_EXPORTED_EVENT,
            memory: servers * (MEMORY_PER_SERVER + state * SERVER_MEMORY_PER_STATE_EVENT + growth)
                + state * LAB_MEMORY_PER_STATE_EVENT
                + connections * MEMORY_PER_CONNECTION,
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
