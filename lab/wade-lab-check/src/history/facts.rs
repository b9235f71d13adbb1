//! The run's own facts: what was there, what was done to it, and what it cost.

use std::{fmt, path::PathBuf, time::Duration};

use serde::{Deserialize, Serialize};

use super::{Id, IdSet, Time};

/// What was run. A history has exactly one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    pub scenario: String,
    /// A sentence or two for the top of the report.
    pub description: String,
    /// Also draws the oracle's sample.
    pub seed: u64,
    /// The server build, as it names itself.
    pub build: String,
    /// The links and limits that were applied, a sentence each.
    pub conditions: Vec<String>,
    /// What the link model leaves out, a sentence each.
    pub left_out: Vec<String>,
    #[serde(default)]
    pub aims: Aims,
    #[serde(default)]
    pub retention: Option<Retention>,
    /// From when a moderator's server was gone for good, and no notary had its key.
    #[serde(default)]
    pub key_lost_at: Option<Time>,
}

/// The policy under which some servers let old events expire.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retention {
    pub servers: Vec<String>,
    pub disk_budget_bytes: u64,
    /// Nothing younger may expire.
    pub at_least: Duration,
}

/// What a run sets out to put the servers through. It is inconclusive if its history shows less.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Aims {
    /// The verdicts that full state overturns on each joiner.
    pub overturned: usize,
    /// The events on each branch of a fork, and the pieces of state that both branches change.
    pub fork_depth: usize,
    pub fork_conflicts: usize,
    /// Users on every real server send and read at once throughout, here and in a side room.
    pub carry_on: bool,
    /// The accepted events that are made during the run.
    pub events: usize,
    /// Between connected servers nobody waits over 3 s for a send, or for the next message.
    pub no_waits: bool,
    /// Every send is answered within this.
    pub send_within_ms: Option<u64>,
    /// Every message of a real server's user is shown within this on all connected real servers.
    pub hear_within_ms: Option<u64>,
    /// A surge puts the room behind. It keeps its throughput, and is level again within a minute.
    pub overload: bool,
    /// A server that has been away gets level while the load goes on, which it does until then.
    pub catch_up: bool,
    /// No real server ever takes more memory than this.
    pub memory_mib: Option<u64>,
    /// Each joiner's client scrolls back at once, and has its [first screen](super::FirstScreen) within this.
    pub history_within_ms: Option<u64>,
    /// A joiner's first message may take this long to be heard, in place of 3 s.
    pub heard_within_ms: Option<u64>,
    /// A joiner has full state within this, in place of ten minutes.
    pub full_within_ms: Option<u64>,
    /// A joiner's state is flagged as interim for the last time within this.
    pub unflagged_within_ms: Option<u64>,
}

/// A machine that took part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Machine {
    pub name: String,
    pub cores: usize,
    /// How far its [`Clock`](super::Clock) may be from the leader's.
    pub clock_error_us: u64,
}

/// A server that has, or will have, members in the room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Server {
    pub name: String,
    pub kind: ServerKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerKind {
    /// A real process that holds the room from the start.
    Founder,
    /// A real process that starts cold, and is in the room once a [`Join`](super::Join) succeeds.
    Joiner,
    /// Played by the lab. Its [`Delivery`](super::Delivery)s are all recorded.
    StandIn,
    /// Never answers, so nothing is owed to it.
    Dead,
}

/// The room as it was before the run. A history has exactly one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Room {
    pub id: String,
    pub version: String,
    /// Its events, one a line, relative to the run's folder. With a [`KnownState`] for each head, the
    /// heads and the state events are enough. `None` if every event is recorded as a PDU instead.
    pub file: Option<PathBuf>,
    /// How many messages of history the founders were given.
    pub history_messages: u64,
}

/// The state after an event of the generated room, on the generator's word.
///
/// Without these the oracle works through the room from its creation, which suits small rooms. For
/// a large one, record one for each head and for each older event that the run will cite.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownState {
    pub after: Id,
    pub state: IdSet,
}

/// Names a [`Client`]. Unique in the run, across machines.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ClientId(pub u32);

/// One device that follows `/sync` with one filter, which must not leave out any type of event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Client {
    pub id: ClientId,
    pub server: String,
    pub user: String,
    pub members: Members,
}

/// Which members a client's filter asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Members {
    Lazy,
    All,
}

/// The start of a stage of the run. Before the first, the run is being set up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Phase {
    pub at: Time,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Traffic, joins and faults. Rates and latencies are measured from here.
    Load,
    /// No more traffic or faults; the servers catch up.
    Settle,
    /// Every client has caught up, or the settling timeout ran out. The audits follow.
    Audit,
    /// The run finished. A history without this was cut short, and proves nothing.
    End,
}

/// A fault that the scenario planned, whether or not it happened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    /// The servers it was done to; for a partition, one side.
    pub servers: Vec<String>,
    /// Just before it was applied.
    pub from: Time,
    /// When it had been undone and the servers answered again. `None` if that never happened.
    pub until: Option<Time>,
    /// What was seen that shows it took effect, such as "exited on signal 9". `None` fails the run.
    pub evidence: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    /// A clean stop, and a start.
    Restart,
    Pause,
    /// It had a fifth of a core, which is less than the busiest room takes. That excuses only a newcomer's late reading.
    Starve,
    PowerLoss,
    /// The active process was killed while another stood by.
    Failover,
    FullDisk,
    /// Restarted on a copy of its disk that was begun at `copied`.
    OldDisk {
        copied: Time,
    },
    /// Restarted with nothing but its key. It is out of the room until it joins again.
    EmptyDisk,
    /// Killed for good, which is as if its disk were gone and it never joined again.
    Destroy,
    ClockSkew {
        ms: i64,
    },
    /// Traffic between `servers` and `others` was lost, in one direction or both.
    Partition {
        others: Vec<String>,
    },
    /// Delay, bandwidth or CPU worse than the run's conditions. It excuses nothing.
    Slow {
        how: String,
    },
    /// The servers stalled, delayed, truncated or spoiled all their exchanges, and were as good as down.
    Misbehave {
        how: String,
    },
    /// The servers lied about the room or held back its state. They stayed up and connected, so it
    /// excuses nothing.
    Mislead {
        how: String,
    },
    /// Users sent far more than usual. It excuses nothing.
    Surge,
}

impl FaultKind {
    /// Whether a server that suffers it is not "up and connected".
    pub(crate) fn is_outage(&self) -> bool {
        !matches!(
            self,
            Self::Starve
                | Self::Slow { .. }
                | Self::ClockSkew { .. }
                | Self::Mislead { .. }
                | Self::Surge
        )
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Kill => f.write_str("kill"),
            Self::Restart => f.write_str("restart"),
            Self::Pause => f.write_str("pause"),
            Self::Starve => f.write_str("starvation"),
            Self::PowerLoss => f.write_str("power loss"),
            Self::Failover => f.write_str("failover"),
            Self::FullDisk => f.write_str("full disk"),
            Self::OldDisk { .. } => f.write_str("old disk"),
            Self::EmptyDisk => f.write_str("empty disk"),
            Self::Destroy => f.write_str("destruction"),
            Self::ClockSkew { .. } => f.write_str("clock skew"),
            Self::Partition { .. } => f.write_str("partition"),
            Self::Surge => f.write_str("surge"),
            Self::Slow { how } | Self::Misbehave { how } | Self::Mislead { how } => {
                f.write_str(how)
            }
        }
    }
}

/// A sample of a real server's process. Counters are totals, and may fall back at a restart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub server: String,
    pub at: Time,
    pub cpu_us: u64,
    /// The time that its threads were ready to run, and waited for a core.
    #[serde(default)]
    pub runnable_us: u64,
    /// The process's high-water mark, so that no peak falls between samples.
    pub peak_rss_bytes: u64,
    /// Its memory at this moment, without the mapped pages of the program.
    pub private_bytes: Option<u64>,
    /// Federation traffic, where the links count it.
    pub sent_bytes: Option<u64>,
    pub received_bytes: Option<u64>,
    /// The size of its data folder.
    pub disk_bytes: Option<u64>,
}

impl Usage {
    /// Turns a counter that falls back at each restart into a total that starts at zero and only grows.
    pub(crate) fn totals(samples: &[&Self], counter: fn(&Self) -> Option<u64>) -> Vec<(Time, u64)> {
        let (mut total, mut before) = (0, None);
        let readings = samples.iter().filter_map(|usage| Some((usage.at, counter(usage)?)));
        let totals = readings.map(|(at, reading)| {
            total +=
                reading.checked_sub(before.replace(reading).unwrap_or(reading)).unwrap_or(reading);
            (at, total)
        });
        totals.collect()
    }
}

/// A finer sample of a joiner or a resident, which no promise reads. The counters are [`Usage`]'s.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Work {
    pub server: String,
    pub at: Time,
    pub cpu_us: u64,
    pub runnable_us: u64,
    pub fsync_us: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// What a resident sent to one storm's joiners, from their joins until they had full state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Upload {
    pub resident: String,
    pub storm: u32,
    pub bytes: u64,
}

/// The lab did something later than its own schedule had it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lag {
    pub due: Time,
    pub at: Time,
}
