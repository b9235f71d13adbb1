//! Who is on the network, and where.

use std::{
    net::{SocketAddr, SocketAddrV4},
    time::Duration,
};

use serde::{Deserialize, Serialize};

/// A server's connection to the internet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// Between two servers, the longer of their two round trips holds.
    pub round_trip: Duration,
    pub up_bit_s: Option<u64>,
    pub down_bit_s: Option<u64>,
}

impl Link {
    /// No delay and no limit. Its traffic is still counted and can still be cut.
    pub const PERFECT: Self = Self { round_trip: Duration::ZERO, up_bit_s: None, down_bit_s: None };

    /// The design's small server.
    pub const SMALL: Self = Self {
        round_trip: Duration::from_millis(80),
        up_bit_s: Some(100_000_000),
        down_bit_s: Some(100_000_000),
    };

    /// A usual home line.
    pub const HOME: Self =
        Self { up_bit_s: Some(18_000_000), down_bit_s: Some(70_000_000), ..Self::SMALL };
}

/// A host's place in [`Plan::hosts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HostId(pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostKind {
    Real,
    /// Lives in the lab, and has its connections from the [`Switchboard`](crate::Switchboard).
    StandIn,
    /// A stand-in that everybody asks for keys. It has a relay and a thread to itself, so that its
    /// work holds up no other, and theirs does not hold it up.
    Notary,
}

/// A server, real or stand-in, as the network sees it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Host {
    /// Where its peers dial it: a loopback address whose IP is this host's alone. The network listens
    /// there on every machine, so the address is the same wherever the peer runs.
    ///
    /// The host's own connections must come from this IP: see [`ServerSpec::address`](crate::ServerSpec).
    /// Callers from any other, such as the lab itself, pass straight through, and are counted
    /// in [`Network::unknown_callers`](crate::Network::unknown_callers).
    pub dial: SocketAddrV4,
    /// Where it really listens, on the loopback of its own machine.
    pub listen: SocketAddrV4,
    pub kind: HostKind,
    pub link: Link,
    /// Its machine's place in [`Plan::machines`], or 0 if there is only one.
    pub machine: usize,
}

/// The whole network. Every machine is given the same plan.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    pub hosts: Vec<Host>,
    /// Where the machines reach each other; empty if there is only one. Each listens on
    /// [`Plan::relays`] ports in a row, starting at the one given.
    pub machines: Vec<SocketAddr>,
}

const FILES_PER_RELAY: usize = 20_000;
/// What a real server may hold to each real peer, on average. One that falls behind opens more than one.
const TO_A_REAL_SERVER: usize = 5;
/// What one that is far behind may open besides, to ask for missing events.
const WHILE_SEARCHING: usize = 256;
/// Between a real server and a stand-in there is one each way, and more for a few busy servers.
const WITH_A_STAND_IN: usize = 2;
const BUSY_SERVERS: usize = 8;
/// They share a thread in the lab, and all have a handshake to make when a newcomer speaks.
const STAND_INS_PER_RELAY: usize = 300;

/// Everybody who falls behind turns to the same few busy servers, whose callers alone would take
/// all of one relay's files.
const RELAYS_PER_HOST: usize = 16;

impl Plan {
    /// How many relay processes each machine runs. A notary's is the last.
    pub fn relays(&self) -> usize {
        let has_notary = self.hosts.iter().any(|host| host.kind == HostKind::Notary);
        self.shared_relays() + usize::from(has_notary)
    }

    /// How many each machine needs if every server calls every other. Fewer are cheaper, since each
    /// then wakes for more at a time.
    pub(super) fn shared_relays(&self) -> usize {
        let count = |kind| self.hosts.iter().filter(|host| host.kind == kind).count();
        let (real, stand_ins) = (count(HostKind::Real), count(HostKind::StandIn));
        let real_on = |machine| {
            self.hosts
                .iter()
                .filter(|it| it.machine == machine && it.kind == HostKind::Real)
                .count()
        };
        let callers = (0..self.machines.len().max(1)).map(real_on).max().unwrap_or(0);
        // A connection takes a file for each real server at its ends.
        let files = 2 * callers * (real * TO_A_REAL_SERVER + WHILE_SEARCHING)
            + (callers + callers.min(BUSY_SERVERS)) * stand_ins * WITH_A_STAND_IN;
        let for_threads = stand_ins.div_ceil(self.machines.len().max(1) * STAND_INS_PER_RELAY);
        files.div_ceil(FILES_PER_RELAY).max(for_threads).max(1)
    }

    /// The one relay that a stand-in's connections all pass, on any machine.
    pub(super) fn relay_of(&self, stand_in: HostId, shared_relays: usize) -> usize {
        match self.hosts[stand_in.0].kind {
            HostKind::Notary => shared_relays,
            // Hosts are dealt to machines in turn.
            _ => stand_in.0 / self.machines.len().max(1) % shared_relays,
        }
    }

    /// The hosts that a relay listens for. The kernel spreads a host's callers over its relays.
    pub(super) fn share(&self, relay: usize) -> impl Iterator<Item = HostId> {
        let shared = self.shared_relays();
        let serves = move |&host: &usize| match self.hosts[host].kind {
            HostKind::StandIn | HostKind::Notary => self.relay_of(HostId(host), shared) == relay,
            HostKind::Real => {
                (0..RELAYS_PER_HOST).any(|nth| (host * RELAYS_PER_HOST + nth) % shared == relay)
            }
        };
        (0..self.hosts.len()).filter(serves).map(HostId)
    }
}
