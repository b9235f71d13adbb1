//! The state of every link, in memory shared by the lab and all the relays of one machine.

use std::{
    io,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use rustix::time::{ClockId, clock_gettime};

use super::{Cut, HostId, Link};
use crate::shared::SharedWords;

/// A partition is one bit, set in the words of the hosts on its two sides.
pub(super) const PARTITIONS: usize = u64::BITS as usize;

/// A link that has been idle may send this much at once. Timers fire late, and without the
/// allowance a busy link would never reach its rate.
const BURST: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub(super) enum Global {
    /// The partitions of each kind, a bit each.
    CutBothWays,
    CutOneWay,
    CutCalls,
    /// Counts heals, so that a relay need watch only one word.
    Heals,
    UnknownCallers,
    Failures,
}

/// A host's words. Each direction has three in a row: see [`Way`].
#[derive(Clone, Copy)]
enum Field {
    RoundTripNanos,
    /// The partitions that have it on their first side, and on their second.
    From,
    To,
    /// Whether a stand-in takes calls.
    Listens = 9,
}

#[derive(Clone, Copy)]
pub(super) enum Way {
    Up = 3,
    Down = 6,
}

const AFFECTED_AT: usize = 16;
const HOSTS_AT: usize = AFFECTED_AT + PARTITIONS;
/// Two whole cache lines, so that no two hosts share one.
const HOST_WORDS: usize = 16;

/// One direction of one host's link.
pub(super) struct Wire<'a> {
    bit_s: &'a AtomicU64,
    /// When it will have sent all that it was given, on the monotonic clock.
    free_at_nanos: &'a AtomicU64,
    bytes: &'a AtomicU64,
}

impl Wire<'_> {
    /// Queues bytes behind those of the host's other connections, and says how long they must wait.
    pub(super) fn carry(&self, bytes: u64) -> Duration {
        self.bytes.fetch_add(bytes, SeqCst);
        let Some(takes) = (bytes * 8_000_000_000).checked_div(self.bit_s.load(SeqCst)) else {
            return Duration::ZERO;
        };
        let now = clock_gettime(ClockId::Monotonic);
        let now = now.tv_sec.cast_unsigned() * 1_000_000_000 + now.tv_nsec.cast_unsigned();
        let done = |free_at: u64| free_at.max(now.saturating_sub(BURST.as_nanos() as u64)) + takes;
        Duration::from_nanos(
            done(self.free_at_nanos.update(SeqCst, SeqCst, done)).saturating_sub(now),
        )
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes.load(SeqCst)
    }
}

/// One direction of one connection.
#[derive(Clone, Copy)]
pub(super) struct Flow {
    pub(super) from: HostId,
    pub(super) to: HostId,
    pub(super) caller: HostId,
}

impl Flow {
    pub(super) fn reversed(self) -> Self {
        Self { from: self.to, to: self.from, ..self }
    }
}

#[derive(Debug)]
pub(super) struct Table(SharedWords);

impl Table {
    pub(super) fn create(path: &Path, hosts: usize) -> io::Result<Self> {
        SharedWords::create(path, HOSTS_AT + hosts * HOST_WORDS).map(Self)
    }

    pub(super) fn open(path: &Path) -> io::Result<Self> {
        SharedWords::open(path).map(Self)
    }

    pub(super) fn get(&self, word: Global) -> u64 {
        self.0[word as usize].load(SeqCst)
    }

    pub(super) fn count(&self, word: Global) {
        self.0[word as usize].fetch_add(1, SeqCst);
    }

    pub(super) fn wire(&self, host: HostId, way: Way) -> Wire<'_> {
        let words = &self.host(host)[way as usize..];
        Wire { bit_s: &words[0], free_at_nanos: &words[1], bytes: &words[2] }
    }

    pub(super) fn set_link(&self, host: HostId, link: Link) {
        self.field(host, Field::RoundTripNanos).store(link.round_trip.as_nanos() as u64, SeqCst);
        for (way, bit_s) in [(Way::Up, link.up_bit_s), (Way::Down, link.down_bit_s)] {
            self.wire(host, way).bit_s.store(bit_s.unwrap_or(0), SeqCst);
        }
    }

    pub(super) fn set_listening(&self, host: HostId) {
        self.field(host, Field::Listens).store(1, SeqCst);
    }

    pub(super) fn is_listening(&self, host: HostId) -> bool {
        self.field(host, Field::Listens).load(SeqCst) != 0
    }

    pub(super) fn round_trip(&self, flow: Flow) -> Duration {
        let of = |host| self.field(host, Field::RoundTripNanos).load(SeqCst);
        Duration::from_nanos(of(flow.from).max(of(flow.to)))
    }

    /// A partition that is not in use.
    pub(super) fn free_slot(&self) -> Option<usize> {
        let used = self.get(Global::CutBothWays)
            | self.get(Global::CutOneWay)
            | self.get(Global::CutCalls);
        (0..PARTITIONS).find(|slot| used & 1 << slot == 0)
    }

    pub(super) fn cut(&self, slot: usize, cut: Cut, from: &[HostId], to: &[HostId]) {
        self.0[AFFECTED_AT + slot].store(0, SeqCst);
        for (side, hosts) in [(Field::From, from), (Field::To, to)] {
            for &host in hosts {
                self.field(host, side).fetch_or(1 << slot, SeqCst);
            }
        }
        let kind = match cut {
            Cut::BothWays => Global::CutBothWays,
            Cut::OneWay => Global::CutOneWay,
            Cut::Calls => Global::CutCalls,
        };
        self.0[kind as usize].fetch_or(1 << slot, SeqCst);
    }

    pub(super) fn heal(&self, slot: usize) {
        let kinds = [Global::CutBothWays, Global::CutOneWay, Global::CutCalls];
        let sides = self.0[HOSTS_AT..]
            .chunks(HOST_WORDS)
            .flat_map(|host| [&host[Field::From as usize], &host[Field::To as usize]]);
        for word in kinds.map(|kind| &self.0[kind as usize]).into_iter().chain(sides) {
            word.fetch_and(!(1 << slot), SeqCst);
        }
        self.count(Global::Heals);
    }

    /// The partitions that stop a flow, a bit each.
    pub(super) fn cuts(&self, flow: Flow) -> u64 {
        let between = |from, to| {
            self.field(from, Field::From).load(SeqCst) & self.field(to, Field::To).load(SeqCst)
        };
        let (forward, backward) = (between(flow.from, flow.to), between(flow.to, flow.from));
        let calling = if flow.caller == flow.from { forward } else { backward };
        (self.get(Global::CutBothWays) & (forward | backward))
            | (self.get(Global::CutOneWay) & forward)
            | (self.get(Global::CutCalls) & calling)
    }

    pub(super) fn blame(&self, cuts: u64) {
        for slot in (0..PARTITIONS).filter(|slot| cuts & 1 << slot != 0) {
            self.0[AFFECTED_AT + slot].fetch_add(1, SeqCst);
        }
    }

    pub(super) fn affected(&self, slot: usize) -> u64 {
        self.0[AFFECTED_AT + slot].load(SeqCst)
    }

    fn host(&self, host: HostId) -> &[AtomicU64] {
        &self.0[HOSTS_AT + host.0 * HOST_WORDS..][..HOST_WORDS]
    }

    fn field(&self, host: HostId, field: Field) -> &AtomicU64 {
        &self.host(host)[field as usize]
    }
}
