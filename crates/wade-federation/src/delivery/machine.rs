//! Whom to send what, and when: delivery's logic, without a clock, a socket or a disk.

use std::{
    collections::{BTreeSet, HashMap, HashSet, VecDeque},
    mem,
    ops::Range,
    time::{Duration, Instant},
};

use imbl::ordset::DiffItem;
use ruma::{OwnedRoomId, OwnedServerName};
use wade_rooms::{Audience, OutboxIndex};
use wade_store::Cursors;

use super::{
    link::{Link, Outcome, Parcel, Queue},
    pace::Paced,
};
use crate::relay::Route;

/// The most servers that a small room has.
const SMALL_ROOM: usize = 32;

/// A crash repeats what was delivered in this time. It grows with a room's servers, since their
/// cursors are saved as one record.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const SAVE_INTERVAL_PER_PEER: Duration = Duration::from_millis(1);

pub(super) enum Input {
    /// A room's outbox ends at `end`, and `audience` is entitled to it.
    Room {
        room: OwnedRoomId,
        end: OutboxIndex,
        audience: Audience,
        route: Route,
    },
    /// The transaction that was in flight to a peer has ended.
    Ended(OwnedServerName, Outcome),
    /// A peer made an authenticated request of us.
    Alive(OwnedServerName),
    Saved(OwnedRoomId),
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Effect {
    /// Send one transaction, and report with [`Input::Ended`].
    Send(OwnedServerName, Parcel),
    /// Save a room's cursors, and report with [`Input::Saved`]. Failing costs only a repeat.
    Save(OwnedRoomId, Cursors),
}

/// Transactions start at a steady rate rather than in a fixed number of slots, so a peer that
/// hangs holds nothing that another needs.
#[derive(Clone, Copy)]
pub(super) struct Intervals {
    pub(super) warm: Duration,
    pub(super) cold: Duration,
    pub(super) failing: Duration,
}

pub(super) struct Machine {
    us: OwnedServerName,
    outboxes: HashMap<OwnedRoomId, Outbox>,
    peers: HashMap<OwnedServerName, Peer>,
    /// Indexed by [`Queue`].
    queues: [Paced<OwnedServerName>; 4],
    resting: BTreeSet<(Instant, OwnedServerName)>,
    saves: BTreeSet<(Instant, OwnedRoomId)>,
}

#[derive(Default)]
struct Outbox {
    end: OutboxIndex,
    audience: Audience,
    route: Route,
    /// Under our own name is how far all the entries to the relay have taken the outbox.
    cursors: Cursors,
    saving: Saving,
    /// The members that are owed nothing. A new event concerns only these, since the rest will
    /// find it when their turn comes.
    caught_up: HashSet<OwnedServerName>,
}

/// One save at a time, so that a slow disk gathers cursors instead of commits.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Saving {
    #[default]
    Done,
    Planned,
    UnderWay,
    Outdated,
}

#[derive(Default)]
struct Peer {
    link: Link,
    /// Rooms in which it may be owed something, each once, the longest waiting first.
    due: VecDeque<OwnedRoomId>,
}

impl Machine {
    pub(super) fn new(
        us: OwnedServerName,
        saved: Vec<(OwnedRoomId, Cursors)>,
        intervals: Intervals,
        now: Instant,
    ) -> Self {
        let resume = |(room, cursors)| (room, Outbox { cursors, ..Outbox::default() });
        let outboxes = saved.into_iter().map(resume).collect();
        let Intervals { warm, cold, failing } = intervals;
        Self {
            us,
            outboxes,
            peers: HashMap::new(),
            queues: [warm, warm, cold, failing].map(|interval| Paced::new(interval, now)),
            resting: BTreeSet::new(),
            saves: BTreeSet::new(),
        }
    }

    pub(super) fn handle(&mut self, now: Instant, input: Input) {
        match input {
            Input::Room { room, end, audience, route } => {
                let rerouted = self.reroute(now, &room, route);
                self.room_changed(now, room.clone(), end, audience);
                rerouted.into_iter().for_each(|name| self.review(now, &room, name));
            }
            Input::Ended(peer, outcome) => self.ended(now, peer, outcome),
            Input::Saved(room) => {
                let saving = &mut self.outboxes.entry(room.clone()).or_default().saving;
                if mem::take(saving) == Saving::Outdated {
                    self.save_soon(now, &room);
                }
            }
            Input::Alive(name) => {
                let Some(peer) = self.peers.get_mut(&name) else { return };
                if let Some(sooner) = peer.link.showed_life() {
                    self.resting.insert((sooner, name));
                }
            }
        }
    }

    /// The next thing to do. After `None`, there is nothing until an input or [`Self::wake_at`].
    pub(super) fn poll(&mut self, now: Instant) -> Option<Effect> {
        if self.saves.first().is_some_and(|(at, _)| *at <= now) {
            let (_, room) = self.saves.pop_first()?;
            let outbox = self.outboxes.get_mut(&room)?;
            outbox.saving = Saving::UnderWay;
            return Some(Effect::Save(room, outbox.cursors.clone()));
        }
        while self.resting.first().is_some_and(|(until, _)| *until <= now) {
            let (_, name) = self.resting.pop_first()?;
            self.enqueue(now, name);
        }
        for queue in [Queue::Close, Queue::Warm, Queue::Cold, Queue::Failing] {
            while let Some(name) = self.queues[queue as usize].pop(now) {
                if let Some(parcel) = self.start(&name) {
                    return Some(Effect::Send(name, parcel));
                }
            }
        }
        None
    }

    pub(super) fn wake_at(&self) -> Option<Instant> {
        let rest_ends = self.resting.first().map(|(until, _)| *until);
        let save = self.saves.first().map(|(at, _)| *at);
        self.queues.iter().filter_map(Paced::wake_at).chain(rest_ends).chain(save).min()
    }

    fn save_soon(&mut self, now: Instant, room: &OwnedRoomId) {
        let Some(Outbox { saving, cursors, .. }) = self.outboxes.get_mut(room) else { return };
        *saving = match saving {
            Saving::Done => {
                let interval = SAVE_INTERVAL + SAVE_INTERVAL_PER_PEER * cursors.len() as u32;
                self.saves.insert((now + interval, room.clone()));
                Saving::Planned
            }
            Saving::Planned => Saving::Planned,
            Saving::UnderWay | Saving::Outdated => Saving::Outdated,
        };
    }

    fn room_changed(&mut self, now: Instant, room: OwnedRoomId, end: OutboxIndex, new: Audience) {
        let outbox = self.outboxes.entry(room.clone()).or_default();
        let mut concerned: Vec<_> = new.changed_since(&outbox.audience).cloned().collect();
        if end != outbox.end {
            concerned.extend(outbox.caught_up.drain());
        }
        (outbox.end, outbox.audience) = (end, new);
        concerned.into_iter().for_each(|name| self.review(now, &room, name));
    }

    /// Gives the peers that are now to be sent to directly, from where the relay left off.
    fn reroute(&mut self, now: Instant, room: &OwnedRoomId, route: Route) -> Vec<OwnedServerName> {
        let outbox = self.outboxes.entry(room.clone()).or_default();
        let old = mem::replace(&mut outbox.route, route);
        let dropped = old.relayed.diff(&outbox.route.relayed).filter_map(|change| match change {
            DiffItem::Remove(name) => Some(name),
            DiffItem::Add(_) => None,
        });
        let entries = outbox.route.entries.iter().filter(|name| !old.entries.contains(name));
        let direct = Vec::from_iter(dropped.chain(entries).cloned());
        let relayed = outbox.cursor(&self.us);
        direct.iter().for_each(|name| self.advance(now, room, name.clone(), relayed));
        direct
    }

    fn advance(
        &mut self,
        now: Instant,
        room: &OwnedRoomId,
        name: OwnedServerName,
        to: OutboxIndex,
    ) {
        let outbox = self.outboxes.entry(room.clone()).or_default();
        if outbox.cursor(&name) < to {
            outbox.cursors.insert(name, to);
            self.save_soon(now, room);
        }
    }

    /// Files a peer as either caught up in `room` or due.
    fn review(&mut self, now: Instant, room: &OwnedRoomId, name: OwnedServerName) {
        let Some(outbox) = self.outboxes.get_mut(room) else { return };
        if outbox.owed(&name).is_some() {
            let Peer { link, due } = self.peers.entry(name.clone()).or_default();
            if outbox.audience.servers().nth(SMALL_ROOM).is_none() {
                link.converse(now);
            }
            if !due.contains(room) {
                due.push_back(room.clone());
            }
            self.enqueue(now, name);
        } else if outbox.audience.contains(&name) && !outbox.route.relayed.contains(&name) {
            outbox.caught_up.insert(name);
        }
    }

    fn enqueue(&mut self, now: Instant, name: OwnedServerName) {
        let queue: Option<Queue> = self.peers.get_mut(&name).and_then(|p| p.link.queue_up(now));
        if let Some(queue) = queue {
            self.queues[queue as usize].push(name);
        }
    }

    fn start(&mut self, name: &OwnedServerName) -> Option<Parcel> {
        let Peer { link, due } = self.peers.get_mut(name)?;
        link.start(|mut room_left| {
            let mut parcel = Parcel::new();
            while room_left > 0
                && let Some(room) = due.pop_front()
            {
                let Some(outbox) = self.outboxes.get_mut(&room) else { continue };
                let Some(Range { start, end }) = outbox.owed(name) else {
                    outbox.caught_up.insert(name.clone());
                    continue;
                };
                let count = (end.0 - start.0).min(room_left);
                room_left -= count;
                parcel.push((room, start..OutboxIndex(start.0 + count)));
            }
            parcel
        })
    }

    fn ended(&mut self, now: Instant, name: OwnedServerName, outcome: Outcome) {
        let Some(peer) = self.peers.get_mut(&name) else { return };
        let ending = peer.link.end(now, outcome);
        let is_due = !peer.due.is_empty();
        self.resting.extend(ending.rests_until.map(|until| (until, name.clone())));
        for (room, range) in ending.done {
            self.advance(now, &room, name.clone(), range.end);
            if let Some(relayed) = self.outboxes.get(&room).and_then(Outbox::taken_by_all_entries) {
                self.advance(now, &room, self.us.clone(), relayed);
            }
            self.review(now, &room, name.clone());
        }
        ending.returned.into_iter().for_each(|(room, _)| self.review(now, &room, name.clone()));
        if is_due {
            self.enqueue(now, name);
        }
    }
}

impl Outbox {
    fn owed(&self, peer: &OwnedServerName) -> Option<Range<OutboxIndex>> {
        let is_direct = !self.route.relayed.contains(peer);
        self.audience.owed(peer, self.cursor(peer)..self.end).filter(|_| is_direct)
    }

    fn cursor(&self, peer: &OwnedServerName) -> OutboxIndex {
        self.cursors.get(peer).copied().unwrap_or_default()
    }

    fn taken_by_all_entries(&self) -> Option<OutboxIndex> {
        self.route.entries.iter().map(|entry| self.cursor(entry)).min()
    }
}
