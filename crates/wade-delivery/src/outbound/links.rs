//! Whose turn it is to be sent a transaction, and what goes into it.

use std::{
    collections::{BTreeSet, HashMap, HashSet, VecDeque},
    mem,
    ops::Range,
    time::{Duration, Instant},
};

use ruma::{OwnedRoomId, OwnedServerName, ServerName};
use wade_net::{HANDSHAKE_BYTES, HEAD_BYTES};
use wade_rooms::OutboxIndex;

use super::{
    link::{Batch, Ending, Link, Outcome, Queue},
    load::{Clock, Share},
    pace::Paced,
    report::PeerReports,
    suspects::{Caution, Line, Suspects},
};
use crate::transaction::MAX_PDUS;

/// For each peer. One that is further behind than this is left to the origins.
const MAX_SHARES: usize = 256;

const WRONG_REMEMBERED: Duration = Duration::from_mins(30);

/// Where the uplink is short, whoever has waited longest goes first, but by so many seconds later. So
/// no queue comes to a halt.
const QUEUES: [(Queue, u64); 5] = [
    (Queue::Close, 0),
    (Queue::Warm, 60),
    (Queue::Cold, 60),
    (Queue::Failing, 62),
    (Queue::EdusOnly, 70),
];

/// The uplink counts as short for this long after a push has had to wait for it.
const SHORT_FOR: Duration = Duration::from_secs(1);

/// A transaction that gives way holds its peer's link meanwhile, for seconds on a starved server. So none to a
/// warm peer does while more newcomers are likely, which is for this long after the last one's events.
const MORE_NEWCOMERS_WITHIN: Duration = Duration::from_secs(10);

/// About what an event or an EDU takes. The uplink counts the difference when it is sent.
const ITEM_BYTES: usize = 800;

/// Transactions start at a steady rate rather than in a fixed number of slots, so a peer that
/// hangs holds nothing that another needs.
#[derive(Clone, Copy)]
pub(super) struct Intervals {
    pub(super) warm: Duration,
    pub(super) cold: Duration,
    pub(super) failing: Duration,
}

/// These are never mixed, so that a peer which refuses another server's event, or an EDU, still
/// gets our own events.
#[derive(Debug)]
pub(super) enum Contents {
    Own(Batch),
    Carried(Vec<Share>),
    /// Whatever is next in the queue of EDUs.
    Edus,
}

impl Contents {
    /// Our own events cannot, nor a newcomer's that we carry, nor a conversation in a small room.
    fn can_wait(&self, queue: Queue, do_newcomers_come: bool) -> bool {
        match (self, queue) {
            (_, Queue::Failing) => true,
            (_, Queue::Warm) if do_newcomers_come => false,
            (_, Queue::Close) | (Self::Own(_), _) => false,
            (Self::Carried(shares), _) => !shares.iter().any(Share::is_urgent),
            (Self::Edus, _) => true,
        }
    }

    /// About what the uplink must carry for it. A failing peer is unlikely to take anything.
    fn bytes(&self, queue: Queue) -> usize {
        let body = match self {
            Self::Own(batch) => {
                batch.iter().map(|(_, it)| (it.end.0 - it.start.0) as usize * ITEM_BYTES).sum()
            }
            Self::Carried(shares) => shares
                .iter()
                .flat_map(|it| it.payload().iter())
                .map(|(_, json)| json.get().len())
                .sum(),
            Self::Edus => ITEM_BYTES,
        };
        match queue {
            Queue::Close | Queue::Warm => HEAD_BYTES + body,
            Queue::Cold | Queue::EdusOnly => HANDSHAKE_BYTES + HEAD_BYTES + body,
            Queue::Failing => 0,
        }
    }
}

/// A transaction that is to start now.
#[derive(Debug)]
pub(super) struct Push {
    pub(super) peer: OwnedServerName,
    pub(super) contents: Contents,
    pub(super) caution: Option<Caution>,
    pub(super) bytes: usize,
    /// Whether it gives way to our other work, if we are short of a core.
    pub(super) can_wait: bool,
}

pub(super) struct Links {
    peers: HashMap<OwnedServerName, Peer>,
    /// In the order of [`QUEUES`].
    queues: [Paced<OwnedServerName>; QUEUES.len()],
    resting: BTreeSet<(Instant, OwnedServerName)>,
    /// Until then the uplink has no room, but for [`Queue::Close`].
    held_until: Instant,
    /// Whether the last push was followed by a wait for the uplink, and when one last was.
    is_held: bool,
    last_held: Option<Instant>,
    loads: Vec<Clock>,
    last_urgent: Option<Instant>,
}

#[derive(Default)]
struct Peer {
    link: Link,
    /// Rooms in which it may be owed something, each once, the longest waiting first.
    due: VecDeque<OwnedRoomId>,
    shares: VecDeque<Share>,
    has_edus: bool,
    is_in_edus_only: bool,
    /// Every other transaction may have our own events. The rest alternate in the same way
    /// between the events that we carry and EDUs.
    was_sent_our_own: bool,
    edus_went_after_shares: bool,
    /// The lines that have something in the transaction in flight.
    sending: Vec<Line>,
    suspects: Suspects,
    wronged: Option<Instant>,
    last_started: Option<Instant>,
    /// How long it took over the last transaction that it took.
    last_took: Option<Duration>,
}

impl Links {
    pub(super) fn new(Intervals { warm, cold, failing }: Intervals, now: Instant) -> Self {
        let queues =
            [warm, warm, cold, failing, cold * 2].map(|interval| Paced::new(interval, now));
        Self {
            peers: HashMap::new(),
            queues,
            resting: BTreeSet::new(),
            held_until: now,
            is_held: false,
            last_held: None,
            loads: Vec::new(),
            last_urgent: None,
        }
    }

    /// To be called after each push, with the time for which the uplink has no room for the next.
    pub(super) fn hold(&mut self, now: Instant, time: Duration) {
        if let Some(since) = self.last_held.filter(|_| self.is_held) {
            self.loads.retain(|load| load.stop_for(since..now));
        }
        (self.held_until, self.is_held) = (now + time, !time.is_zero());
        if self.is_held {
            self.last_held = Some(now);
        }
    }

    /// Whether a peer is failing, or has lately lacked what a delegate said it had.
    pub(super) fn is_delicate(&self, now: Instant, name: &ServerName) -> bool {
        self.peers.get(name).is_some_and(|Peer { link, wronged, .. }| {
            link.is_failing() || wronged.is_some_and(|at| now < at + WRONG_REMEMBERED)
        })
    }

    pub(super) fn failing(&self) -> HashSet<OwnedServerName> {
        let failing = self.peers.iter().filter(|(_, peer)| peer.link.is_failing());
        failing.map(|(name, _)| name.clone()).collect()
    }

    pub(super) fn last_took(&self, name: &ServerName) -> Option<Duration> {
        self.peers.get(name)?.last_took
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

    pub(super) fn owe_edus(&mut self, now: Instant, name: OwnedServerName) {
        self.peers.entry(name.clone()).or_default().has_edus = true;
        self.enqueue(now, name);
    }

    /// A failing peer is given up on at once, unless it is time to try it again.
    pub(super) fn carry(&mut self, now: Instant, load: Vec<(OwnedServerName, Share)>) {
        let is_urgent = load.iter().any(|(_, share)| share.is_urgent());
        self.last_urgent = is_urgent.then_some(now).or(self.last_urgent);
        self.loads.retain(|load| load.stop_for(now..now));
        self.loads.extend(load.first().map(|(_, share)| share.clock()));
        let mut names = Vec::new();
        for (name, share) in load {
            let Peer { link, shares, .. } = self.peers.entry(name.clone()).or_default();
            if shares.len() < MAX_SHARES && (!link.is_failing() || link.is_free(now)) {
                shares.push_back(share);
                names.push(name);
            }
        }
        for queue in self.queues.iter_mut().filter(|_| is_urgent) {
            queue.hurry(|name| self.peers.get(name).is_some_and(Peer::is_urgent));
        }
        names.into_iter().for_each(|name| self.enqueue(now, name));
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
    ) -> Option<Push> {
        while self.resting.first().is_some_and(|(until, _)| *until <= now) {
            let (_, name) = self.resting.pop_first()?;
            self.enqueue(now, name);
        }
        let is_short = self.last_held.is_some_and(|at| now < at + SHORT_FOR);
        let do_newcomers_come = self.last_urgent.is_some_and(|at| now < at + MORE_NEWCOMERS_WITHIN);
        loop {
            let queue = self.next_queue(now)?;
            let name = self.queues[queue as usize].pop(now)?;
            let Some(peer) = self.peers.get_mut(&name) else { continue };
            if queue == Queue::EdusOnly {
                peer.is_in_edus_only = false;
                // Events may have put it in another queue meanwhile.
                if !peer.link.is_free(now) {
                    continue;
                }
            }
            if let Some(contents) = peer.start(now, is_short, |room| owed(room, &name)) {
                let (caution, bytes) = (peer.caution(now), contents.bytes(queue));
                let can_wait = contents.can_wait(queue, do_newcomers_come);
                return Some(Push { peer: name, contents, caution, bytes, can_wait });
            }
        }
    }

    fn next_queue(&self, now: Instant) -> Option<Queue> {
        let ready = QUEUES.iter().zip(&self.queues).filter_map(|(&(queue, later), waiting)| {
            let due =
                waiting.due(now).filter(|_| queue == Queue::Close || self.held_until <= now)?;
            Some((queue, due + Duration::from_secs(later)))
        });
        ready.min_by_key(|(_, due)| *due).map(|(queue, _)| queue)
    }

    pub(super) fn wake_at(&self) -> Option<Instant> {
        let [close, others @ ..] = &self.queues;
        let others = others.iter().filter_map(Paced::wake_at).map(|at| at.max(self.held_until));
        others.chain(close.wake_at()).chain(self.resting.first().map(|(until, _)| *until)).min()
    }

    pub(super) fn end(&mut self, now: Instant, name: &OwnedServerName, outcome: Outcome) -> Ending {
        let Some(peer) = self.peers.get_mut(name) else { return Ending::default() };
        if matches!(outcome, Outcome::Taken) {
            peer.last_took = peer.last_started.map(|started| now - started);
        }
        let mut ending = peer.link.end(now, outcome);
        for line in mem::take(&mut peer.sending) {
            peer.suspects.note(now, &line, outcome);
            peer.has_edus |= line == Line::Edus && !matches!(outcome, Outcome::Taken);
            // Its rooms go to the back of the queue, so that the others have their turns.
            if peer.suspects.caution(now, &line).is_some() {
                ending.returned.extend(peer.link.give_up_batch());
            }
        }
        if let Some(until) = ending.backoff_until {
            peer.shares.clear();
            self.resting.insert((until, name.clone()));
        } else if peer.is_owed_events() || peer.has_edus {
            self.enqueue(now, name.clone());
        }
        ending
    }

    /// Fills in how each link is doing, and adds the peers that are failing outside any room.
    pub(super) fn report(&self, now: Instant, reports: &mut PeerReports) {
        for (name, Peer { link, .. }) in &self.peers {
            if link.is_failing() || reports.contains_key(name) {
                link.report(now, reports.entry(name.clone()).or_default());
            }
        }
    }

    fn enqueue(&mut self, now: Instant, name: OwnedServerName) {
        let Some(peer) = self.peers.get_mut(&name).filter(|peer| peer.link.is_free(now)) else {
            return;
        };
        if peer.link.queue(now) == Queue::Cold && !peer.is_owed_events() {
            if !mem::replace(&mut peer.is_in_edus_only, true) {
                self.queues[Queue::EdusOnly as usize].push(now, name, false);
            }
        } else if let Some(queue) = peer.link.queue_up(now) {
            self.queues[queue as usize].push(now, name, peer.is_urgent());
        }
    }
}

impl Peer {
    fn is_owed_events(&self) -> bool {
        self.link.has_batch() || !self.due.is_empty() || !self.shares.is_empty()
    }

    fn is_urgent(&self) -> bool {
        self.shares.iter().any(Share::is_urgent)
    }

    /// Lets urgent shares overtake a backlog, and says how many shares go first. Those that they cite, and
    /// so on, stay ahead of them, or the peer would ask us for those. It has any other ancestors from the
    /// servers that have built on them.
    fn put_urgent_first(&mut self, now: Instant) -> usize {
        if self.shares.iter().all(|it| it.is_urgent() || it.age(now) < SHORT_FOR) {
            return usize::MAX;
        }
        let (mut first, mut rest) = (VecDeque::<Share>::new(), VecDeque::new());
        while let Some(share) = self.shares.pop_back() {
            match share.is_urgent() || first.iter().any(|it| it.builds_on(&share)) {
                true => first.push_front(share),
                false => rest.push_front(share),
            }
        }
        let count = first.len();
        self.shares.extend(first.into_iter().chain(rest));
        count
    }

    /// For the transaction that has just been started.
    fn caution(&self, now: Instant) -> Option<Caution> {
        self.suspects.caution(now, self.sending.first()?)
    }

    fn start(
        &mut self,
        now: Instant,
        is_link_short: bool,
        mut owed: impl FnMut(&OwnedRoomId) -> Option<Range<OutboxIndex>>,
    ) -> Option<Contents> {
        self.last_started = Some(now);
        self.shares.retain(|share| !share.has_expired(now));
        let gives_way =
            mem::take(&mut self.was_sent_our_own) && (!self.shares.is_empty() || self.has_edus);
        let pack = |mut room_left: u32| {
            let mut batch = Batch::new();
            while room_left > 0
                && !gives_way
                && let Some(room) = self.due.pop_front()
            {
                let Some(Range { start, end }) = owed(&room) else { continue };
                let caution = self.suspects.caution(now, &Line::Room(room.clone()));
                if caution.is_some() && !batch.is_empty() {
                    self.due.push_front(room);
                    break;
                }
                let most = caution.map_or(room_left, |caution| caution.most.min(room_left));
                let count = (end.0 - start.0).min(most);
                room_left = if caution.is_some() { 0 } else { room_left - count };
                batch.push((room, start..OutboxIndex(start.0 + count)));
            }
            batch
        };
        if let Some(batch) = self.link.start(pack) {
            self.was_sent_our_own = true;
            self.sending = batch.iter().map(|(room, _)| Line::Room(room.clone())).collect();
            return Some(Contents::Own(batch));
        }
        if self.has_edus && (self.shares.is_empty() || !self.edus_went_after_shares) {
            (self.has_edus, self.edus_went_after_shares) = (false, true);
            self.sending = vec![Line::Edus];
            self.link.start_without_a_batch();
            return Some(Contents::Edus);
        }
        self.edus_went_after_shares = false;
        let mut pdus = 0;
        let wanted =
            if is_link_short && self.is_urgent() { self.put_urgent_first(now) } else { usize::MAX };
        let fitting = self.shares.iter().take(wanted).take_while(|share| {
            pdus += share.payload().len();
            pdus <= MAX_PDUS as usize
        });
        let count = Some(fitting.count()).filter(|&count| count > 0)?;
        self.link.start_without_a_batch();
        Some(Contents::Carried(self.shares.drain(..count).collect()))
    }
}
