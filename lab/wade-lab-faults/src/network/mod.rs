//! The links between servers: delay, bandwidth, counts and partitions.
//!
//! Peers dial a host at one address and it listens at another. In between, relay processes carry the
//! bytes, and share the state of all links through a table in memory.

mod bundle;
mod end;
mod lag;
mod meter;
mod pipe;
mod plan;
mod relay;
mod switchboard;
mod table;
mod window;

use std::{
    collections::HashSet,
    fs,
    io::{self, BufRead, BufReader},
    mem,
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::{Command, Stdio},
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::{task::spawn_blocking, time::Instant};

pub use self::{
    bundle::Channel,
    lag::Lag,
    plan::{Host, HostId, HostKind, Link, Plan},
    relay::run_relay,
    switchboard::Switchboard,
};
use self::{
    meter::Meter,
    relay::Orders,
    table::{Global, PARTITIONS, Table, Way},
};
use crate::{Machine, Process, Usage};

/// What a partition stops between its two sides. Traffic is held in silence, not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cut {
    BothWays,
    /// Bytes from the first side to the second. On connections that are already open, the second
    /// side's requests arrive and their answers do not. Neither side can open a new one.
    OneWay,
    /// Connections that the first side opens, as behind a firewall. The second can still call the
    /// first, and gets its answers.
    Calls,
}

/// What crossed one host's link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// Over its busiest ten seconds.
    pub peak_uplink_bit_s: u64,
}

/// A partition in force, until it is given to [`Network::heal`].
#[derive(Debug)]
#[must_use]
pub struct Partition(usize);

/// One machine's part of the network. Dropping it ends the relays.
///
/// With several machines, make every change on each of them. Each counts the traffic of its own
/// hosts, and a partition's effect is the sum of theirs.
#[derive(Debug)]
pub struct Network {
    relays: Mutex<Vec<Process>>,
    /// A socket to each relay, until the switchboard has them.
    bundles: Vec<UnixStream>,
    plan: Plan,
    links: Arc<Links>,
    /// Held while a partition looks for a free slot and takes it.
    cutting: Mutex<()>,
    _scratch: TempDir,
}

#[derive(Debug)]
struct Links {
    table: Table,
    meters: Mutex<Vec<Meter>>,
}

impl Network {
    /// Starts the relays of the plan's machine number `here` (0 if there is only one), and returns
    /// when they listen. `relay` makes the command for a process that calls [`run_relay`], such as
    /// the lab's own program with a hidden subcommand.
    pub async fn start(
        machine: &Machine,
        plan: Plan,
        here: usize,
        relay: impl Fn() -> Command,
    ) -> io::Result<Self> {
        if plan.hosts.iter().map(|host| host.dial.ip()).collect::<HashSet<_>>().len()
            < plan.hosts.len()
        {
            return Err(io::Error::other(
                "two hosts share an IP address, so their calls cannot be told apart",
            ));
        }
        let scratch = machine.scratch_dir()?;
        let (orders_path, table_path) =
            (scratch.path().join("orders.json"), scratch.path().join("table"));
        let table = Table::create(&table_path, plan.hosts.len())?;
        (0..).zip(&plan.hosts).for_each(|(id, host)| table.set_link(HostId(id), host.link));
        let meters = Mutex::new(vec![Meter::new(Instant::now()); plan.hosts.len()]);

        let orders = Orders { plan, machine: here, table: table_path };
        fs::write(&orders_path, serde_json::to_vec(&orders)?)?;
        let mut bundles = Vec::new();
        let start = |number: usize| {
            let (mut command, (ours, theirs)) = (relay(), UnixStream::pair()?);
            bundles.push(ours);
            command.env(relay::ORDERS, &orders_path).env(relay::NUMBER, number.to_string());
            machine.spawn(command.stdin(OwnedFd::from(theirs)).stdout(Stdio::piped()))
        };
        let starting = (0..orders.plan.relays()).map(start).collect::<io::Result<Vec<_>>>()?;
        let relays =
            spawn_blocking(|| starting.into_iter().map(listening).collect::<io::Result<_>>())
                .await??;

        let links = Arc::new(Links { table, meters });
        tokio::spawn(read_meters(Arc::downgrade(&links)));
        let (relays, plan) = (Mutex::new(relays), orders.plan);
        Ok(Self { relays, bundles, plan, links, cutting: Mutex::new(()), _scratch: scratch })
    }

    /// Connects this machine's stand-ins. There is only one to be had.
    pub fn switchboard(&mut self) -> io::Result<Switchboard> {
        assert!(!self.bundles.is_empty(), "the switchboard was taken before");
        Switchboard::start(mem::take(&mut self.bundles), self.plan.clone(), self.links.clone())
    }

    /// Changes a host's link, for its open connections too.
    pub fn set_link(&self, host: HostId, link: Link) {
        self.links.table.set_link(host, link);
    }

    /// Cuts `from` off from `to`. Hosts on neither side still reach both, which makes it
    /// non-transitive. Up to 64 partitions may overlap.
    pub fn partition(&self, cut: Cut, from: &[HostId], to: &[HostId]) -> io::Result<Partition> {
        let _alone = self.cutting.lock();
        let too_many = || io::Error::other(format!("more than {PARTITIONS} partitions at once"));
        let slot = self.links.table.free_slot().ok_or_else(too_many)?;
        self.links.table.cut(slot, cut, from, to);
        Ok(Partition(slot))
    }

    /// How many connections a partition has held up so far, each direction counted apart.
    pub fn affected(&self, partition: &Partition) -> u64 {
        self.links.table.affected(partition.0)
    }

    /// Ends a partition, and returns how many connections it held up. None means that it had no effect.
    pub fn heal(&self, partition: Partition) -> u64 {
        let _alone = self.cutting.lock();
        self.links.table.heal(partition.0);
        self.affected(&partition)
    }

    /// What a host on this machine has sent and received since the start.
    pub fn traffic(&self, host: HostId) -> Traffic {
        self.links.traffic(host)
    }

    /// Connections that came from no host's address, and so escaped the model.
    pub fn unknown_callers(&self) -> u64 {
        self.links.table.get(Global::UnknownCallers)
    }

    /// What the relays themselves have used, added up.
    pub fn usage(&self) -> Usage {
        self.relays.lock().iter_mut().map(Process::usage).fold(Usage::default(), |sum, relay| {
            Usage {
                cpu: sum.cpu + relay.cpu,
                rss_bytes: sum.rss_bytes + relay.rss_bytes,
                peak_rss_bytes: sum.peak_rss_bytes + relay.peak_rss_bytes,
                private_bytes: sum.private_bytes + relay.private_bytes,
            }
        })
    }

    /// Fails if the model itself has broken connections, which makes a run void.
    pub fn check(&self) -> io::Result<()> {
        for relay in self.relays.lock().iter_mut() {
            if let Some(exit) = relay.exited()? {
                return Err(io::Error::other(format!("a relay ended with {exit}")));
            }
        }
        match self.links.table.get(Global::Failures) {
            0 => Ok(()),
            times => Err(io::Error::other(format!(
                "the relays ran out of files, ports or memory {times} times"
            ))),
        }
    }
}

impl Links {
    fn traffic(&self, host: HostId) -> Traffic {
        let meter = &mut self.meters.lock()[host.0];
        let [sent_bytes, received_bytes] =
            [Way::Up, Way::Down].map(|way| self.table.wire(host, way).bytes());
        Traffic {
            sent_bytes,
            received_bytes,
            peak_uplink_bit_s: meter.read(Instant::now(), sent_bytes),
        }
    }
}

async fn read_meters(links: Weak<Links>) {
    let mut seconds = tokio::time::interval(Duration::from_secs(1));
    loop {
        seconds.tick().await;
        let Some(links) = links.upgrade() else { return };
        let hosts = links.meters.lock().len();
        for host in (0..hosts).map(HostId) {
            links.traffic(host);
        }
    }
}

fn listening(mut relay: Process) -> io::Result<Process> {
    let mut lines = relay
        .take_pipes()
        .1
        .into_iter()
        .flat_map(|out| BufReader::new(out).lines().map_while(Result::ok));
    if lines.any(|line| line == relay::LISTENING) {
        Ok(relay)
    } else {
        Err(io::Error::other("a relay could not start"))
    }
}
