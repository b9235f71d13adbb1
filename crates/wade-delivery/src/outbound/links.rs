//! Whose turn it is to be sent a transaction, and what goes into it.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    mem,
    ops::Range,
    time::{Duration, Instant},
};

use ruma::{OwnedRoomId, OwnedServerName, ServerName};
use wade_rooms::OutboxIndex;

use super::{
    link::{Batch, Ending, Link, Outcome, Queue},
    load::Share,
    pace::Paced,
};
use crate::transaction::MAX_PDUS;

/// For each peer. One that is further behind than this is left to the origins.
const MAX_SHARES: usize = 256;

const WRONG_REMEMBERED: Duration = Duration::from_mins(30);

/// Transactions start at a steady rate rather than in a fixed number of slots, so a peer that
/// hangs holds nothing that another needs.
#[derive(Clone, Copy)]
pub(super) struct Intervals {
    pub(super) warm: Duration,
    pub(super) cold: Duration,
    pub(super) failing: Duration,
}

/// The two are never mixed, lest a peer's distaste for another's event cost it one of ours.
#[derive(Debug)]
pub(super) enum Contents {
    Own(Batch),
    Carried(Vec<Share>),
}

pub(super) struct Links {
    peers: HashMap<OwnedServerName, Peer>,
    /// Indexed by [`Queue`].
    queues: [Paced<OwnedServerName>; 4],
    resting: BTreeSet<(Instant, OwnedServerName)>,
}

#[derive(Default)]
struct Peer {
    link: Link,
    /// Rooms in which it may be owed something, each once, the longest waiting first.
    due: VecDeque<OwnedRoomId>,
    shares: VecDeque<Share>,
    /// Our own events and those that we carry take turns.
    was_sent_our_own: bool,
    wronged: Option<Instant>,
}

impl Links {
    pub(super) fn new(Intervals { warm, cold, failing }: Intervals, now: Instant) -> Self {
        let queues = [warm, warm, cold, failing].map(|interval| Paced::new(interval, now));
        Self { peers: HashMap::new(), queues, resting: BTreeSet::new() }
    }

    /// Whether a peer is failing, or has lately lacked what a delegate said it had.
    pub(super) fn is_delicate(&self, now: Instant, name: &ServerName) -> bool {
        self.peers.get(name).is_some_and(|Peer { link, wronged, .. }| {
            link.is_failing() || wronged.is_some_and(|at| now < at + WRONG_REMEMBERED)
        })
    }

    pub(super) fn was_wronged(&mut self, now: Instant, name: OwnedServerName) {
        self.peers.entry(name).or_default().wronged = Some(now);
    }

    pub(super) fn converse(&mut self, now: Instant, name: OwnedServerName) {
        self.peers.entry(name).or_default().link.converse(now);
    }

    pub(super) fn owe(&mut self, now: Instant, name: OwnedServerName, room: &OwnedRoomId) {
        let due = &mut self.peers.entry(name.clone()).or_default().due;
        if !due.contains(room) {
            due.push_back(room.clone());
        }
        self.enqueue(now, name);
    }

    /// A failing peer is given up on at once, unless it is time to try it again.
    pub(super) fn carry(&mut self, now: Instant, name: OwnedServerName, share: Share) {
        let Peer { link, shares, .. } = self.peers.entry(name.clone()).or_default();
        if shares.len() < MAX_SHARES && (!link.is_failing() || link.is_free(now)) {
            shares.push_back(share);
            self.enqueue(now, name);
        }
    }

    pub(super) fn showed_life(&mut self, name: OwnedServerName) {
        if let Some(sooner) = self.peers.get_mut(&name).and_then(|peer| peer.link.showed_life()) {
            self.resting.insert((sooner, name));
        }
    }

    /// The next transaction to start. `owed` gives the first stretch of a room that a peer lacks.
    pub(super) fn poll(
        &mut self,
        now: Instant,
        mut owed: impl FnMut(&OwnedRoomId, &OwnedServerName) -> Option<Range<OutboxIndex>>,
    ) -> Option<(OwnedServerName, Contents)> {
        while self.resting.first().is_some_and(|(until, _)| *until <= now) {
            let (_, name) = self.resting.pop_first()?;
            self.enqueue(now, name);
        }
        for queue in &mut self.queues {
            while let Some(name) = queue.pop(now) {
                let Some(peer) = self.peers.get_mut(&name) else { continue };
                if let Some(contents) = peer.start(now, |room| owed(room, &name)) {
                    return Some((name, contents));
                }
            }
        }
        None
    }

    pub(super) fn wake_at(&self) -> Option<Instant> {
        let backoff_ends = self.resting.first().map(|(until, _)| *until);
        self.queues.iter().filter_map(Paced::wake_at).chain(backoff_ends).min()
    }

    pub(super) fn end(&mut self, now: Instant, name: &OwnedServerName, outcome: Outcome) -> Ending {
        let Some(peer) = self.peers.get_mut(name) else { return Ending::default() };
        let ending = peer.link.end(now, outcome);
        if let Some(until) = ending.backoff_until {
            peer.shares.clear();
            self.resting.insert((until, name.clone()));
        } else if !peer.due.is_empty() || !peer.shares.is_empty() {
            self.enqueue(now, name.clone());
        }
        ending
    }

    fn enqueue(&mut self, now: Instant, name: OwnedServerName) {
        let queue: Option<Queue> = self.peers.get_mut(&name).and_then(|p| p.link.queue_up(now));
        if let Some(queue) = queue {
            self.queues[queue as usize].push(name);
        }
    }
}

impl Peer {
    fn start(
        &mut self,
        now: Instant,
        mut owed: impl FnMut(&OwnedRoomId) -> Option<Range<OutboxIndex>>,
    ) -> Option<Contents> {
        self.shares.retain(|share| !share.has_expired(now));
        let gives_way = mem::take(&mut self.was_sent_our_own) && !self.shares.is_empty();
        let pack = |mut room_left| {
            let mut batch = Batch::new();
            while room_left > 0
                && !gives_way
                && let Some(room) = self.due.pop_front()
            {
                let Some(Range { start, end }) = owed(&room) else { continue };
                let count = (end.0 - start.0).min(room_left);
                room_left -= count;
                batch.push((room, start..OutboxIndex(start.0 + count)));
            }
            batch
        };
        if let Some(batch) = self.link.start(pack) {
            self.was_sent_our_own = true;
            return Some(Contents::Own(batch));
        }
        let mut pdus = 0;
        let fitting = self.shares.iter().take_while(|share| {
            pdus += share.payload().len();
            pdus <= MAX_PDUS as usize
        });
        let count = Some(fitting.count()).filter(|&count| count > 0)?;
        self.link.start_without_a_batch();
        Some(Contents::Carried(self.shares.drain(..count).collect()))
    }
}
