//! Whom to compare heads with, and when: repair's logic, without a clock, a socket or a disk.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    ops::Range,
    time::{Duration, Instant},
};

use ruma::OwnedServerName;
use wade_rooms::LogIndex;

use super::{Claim, schedule::Schedule};

pub(super) const SHORTEST_PAUSE: Duration = Duration::from_secs(3);
const LONGEST_PAUSE: Duration = Duration::from_mins(5);

/// How long an event's own server has to deliver it before a plain peer gets it from us (ruling 10).
pub(super) const RIPENING: Duration = Duration::from_secs(30);
const LONGEST_PLAIN_PAUSE: Duration = Duration::from_hours(1);

/// How many of the room's Wade servers visit one plain peer in a round, on average. Each costs
/// it a join's template, and may push it the same events.
pub(super) const ASSISTANTS: f64 = 3.0;
pub(super) const MAX_PLAIN_PER_ROUND: usize = 8;

/// Among this many Wade servers, each has its turn soon enough.
const FEW_PEERS: usize = 16;

/// Peers' claims can start only so many visits, which leaves room for those of our own choosing.
pub(super) const MAX_FOLLOWING: usize = 2;
const MAX_ROUNDS: usize = 24;
/// How many servers are told at once that they are out, within one [`RIPENING`].
const MAX_TOLD: usize = 8;
/// How long the claims of a peer are ignored after one came to nothing.
pub(super) const DISBELIEF: Duration = Duration::from_mins(1);

#[derive(Debug)]
pub(super) enum Input {
    /// The room has news, and its log now ends here.
    Grew(LogIndex),
    /// A peer has named events that we lack.
    Claimed(OwnedServerName, Claim),
    /// A Wade server has dropped out of the room, and we are among those who tell it at once.
    Removed(OwnedServerName),
    Ended(OwnedServerName, Outcome),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    /// Neither of us needs anything more of the other.
    Level,
    /// It has been pushed what it lacked of the log up to here.
    Assisted(LogIndex),
    /// We still lack something that it named.
    Fruitless,
    Failed,
}

/// A visit to make, and to report with [`Input::Ended`].
#[derive(Debug, PartialEq, Eq)]
pub(super) enum RoundKind {
    /// Swap heads with a Wade server, and get what we lack.
    Compare,
    /// Get what we lack of the events that it has named.
    Follow(Claim),
    /// Ask a plain peer for its heads, get what we lack, and push what it lacks of this stretch.
    PushToPlain(Range<LogIndex>),
}

/// The servers that are entitled to the room, in random order.
#[derive(Clone, Default)]
pub(super) struct Peers {
    pub(super) wade: Vec<OwnedServerName>,
    pub(super) plain: Vec<OwnedServerName>,
    /// Those among `wade` that are the room's witnesses.
    pub(super) witnesses: Vec<OwnedServerName>,
    /// We may still have the only copy of an event, and nobody asks a server that is out. So the
    /// rounds go on, but with one peer at a time and with pauses that grow without limit.
    pub(super) we_are_out: bool,
}

pub(super) struct Machine {
    wade: Rota,
    plain: Rota,
    /// How many rounds with Wade servers have begun.
    wade_rounds: usize,
    /// The part of a visit to a plain peer that we owe from earlier rounds.
    owed: f64,
    /// Where the log ended at moments of the last [`RIPENING`], one a second at most.
    ripening: VecDeque<(Instant, LogIndex)>,
    ripe: LogIndex,
    /// What a peer seems to lack even after a push, it has rejected or hidden.
    assisted: HashMap<OwnedServerName, LogIndex>,
    rounds: HashMap<OwnedServerName, Occasion>,
    disbelieved: HashMap<OwnedServerName, Instant>,
    /// The servers that were told at once that they are out. For a while they then wait their turn.
    told: HashMap<OwnedServerName, Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Occasion {
    WadeRound,
    PlainRound,
    Claim,
    Removal,
}

/// Every peer has a turn before any has a second.
struct Rota {
    schedule: Schedule,
    had_turn: HashSet<OwnedServerName>,
}

impl Machine {
    /// `phase` is drawn from 0 to 1, so that servers with small shares do not all pay at once.
    /// Rooms with the same `epoch` have their rounds with Wade servers together, once they are quiet.
    pub(super) fn new(now: Instant, epoch: Instant, phase: f64) -> Self {
        let rota = |schedule| Rota { schedule, had_turn: HashSet::new() };
        Self {
            wade: rota(Schedule::new(SHORTEST_PAUSE..=LONGEST_PAUSE, now).in_step_with(epoch)),
            plain: rota(Schedule::new(RIPENING..=LONGEST_PLAIN_PAUSE, now)),
            wade_rounds: 0,
            owed: phase,
            ripening: VecDeque::new(),
            ripe: LogIndex::MIN,
            assisted: HashMap::new(),
            rounds: HashMap::new(),
            disbelieved: HashMap::new(),
            told: HashMap::new(),
        }
    }

    /// When to call [`Self::rounds`].
    pub(super) fn next_due(&self) -> Instant {
        self.wade.schedule.due().min(self.plain.schedule.due())
    }

    pub(super) fn handle(
        &mut self,
        now: Instant,
        input: Input,
    ) -> Option<(OwnedServerName, RoundKind)> {
        match input {
            Input::Grew(end) => self.grew(now, end),
            Input::Claimed(peer, claim) => return self.claimed(now, peer, claim),
            Input::Removed(peer) => return self.removed(now, peer),
            Input::Ended(peer, outcome) => self.ended(now, peer, outcome),
        }
        None
    }

    /// The visits of the rounds that are due.
    pub(super) fn rounds(
        &mut self,
        now: Instant,
        peers: &Peers,
    ) -> Vec<(OwnedServerName, RoundKind)> {
        let mut rounds = Vec::new();
        for rota in [&mut self.wade, &mut self.plain] {
            rota.schedule.set_fading(peers.we_are_out);
        }
        if self.wade.schedule.due() <= now {
            self.wade.schedule.begin_round(now);
            self.wade_rounds += 1;
            let peer = self
                .witness(peers)
                .or_else(|| self.wade.next(&peers.wade, &mut self.rounds, Occasion::WadeRound));
            rounds.extend(peer.map(|peer| (peer, RoundKind::Compare)));
        }
        if self.plain.schedule.due() <= now {
            self.plain.schedule.begin_round(now);
            for _ in 0..self.share(peers) {
                let peer = self.plain.next(&peers.plain, &mut self.rounds, Occasion::PlainRound);
                let Some(peer) = peer else { break };
                let start = self.assisted.get(&peer).copied().unwrap_or_default();
                rounds.push((peer, RoundKind::PushToPlain(start..self.ripe_at(now))));
            }
        }
        rounds
    }

    /// Among many, every other round is with a witness. All the rest may be one attacker's names.
    fn witness(&mut self, peers: &Peers) -> Option<OwnedServerName> {
        let is_due = peers.wade.len() > FEW_PEERS && self.wade_rounds.is_multiple_of(2);
        let is_free = |peer: &&OwnedServerName| is_due && !self.rounds.contains_key(*peer);
        let witness = peers.witnesses.iter().find(is_free)?.clone();
        self.rounds.insert(witness.clone(), Occasion::WadeRound);
        Some(witness)
    }

    /// How many plain peers fall to us in this round.
    fn share(&mut self, peers: &Peers) -> usize {
        let share = ASSISTANTS * peers.plain.len() as f64 / (peers.wade.len() + 1) as f64;
        let total = self.owed + share;
        self.owed = total.fract();
        (total as usize).min(if peers.we_are_out { 1 } else { MAX_PLAIN_PER_ROUND })
    }

    fn grew(&mut self, now: Instant, end: LogIndex) {
        self.wade.schedule.stir(now);
        self.plain.schedule.stir(now);
        self.ripe_at(now);
        match self.ripening.back_mut() {
            Some((since, last)) if now < *since + Duration::from_secs(1) => *last = end,
            _ => self.ripening.push_back((now, end)),
        }
    }

    fn ripe_at(&mut self, now: Instant) -> LogIndex {
        while let Some((_, end)) = self.ripening.pop_front_if(|(at, _)| *at + RIPENING <= now) {
            self.ripe = end;
        }
        self.ripe
    }

    fn claimed(
        &mut self,
        now: Instant,
        peer: OwnedServerName,
        claim: Claim,
    ) -> Option<(OwnedServerName, RoundKind)> {
        self.disbelieved.retain(|_, until| now < *until);
        if self.disbelieved.contains_key(&peer) {
            return None;
        }
        // If this peer cannot give us its heads, another may. A tip may be withheld for good.
        if !claim.heads.is_empty() {
            self.wade.schedule.stir(now);
        }
        let following = self.rounds.values().filter(|&&occasion| occasion == Occasion::Claim);
        if following.count() == MAX_FOLLOWING || self.rounds.contains_key(&peer) {
            return None;
        }
        self.rounds.insert(peer.clone(), Occasion::Claim);
        Some((peer, RoundKind::Follow(claim)))
    }

    fn removed(
        &mut self,
        now: Instant,
        peer: OwnedServerName,
    ) -> Option<(OwnedServerName, RoundKind)> {
        self.told.retain(|_, at| now < *at + RIPENING);
        if self.told.len() >= MAX_TOLD || self.told.contains_key(&peer) {
            return None;
        }
        self.told.insert(peer.clone(), now);
        self.rounds.entry(peer.clone()).or_insert(Occasion::Removal);
        Some((peer, RoundKind::PushToPlain(LogIndex::MIN..LogIndex::MIN)))
    }

    fn ended(&mut self, now: Instant, peer: OwnedServerName, outcome: Outcome) {
        let schedule = match self.rounds.remove(&peer) {
            Some(Occasion::WadeRound) => &mut self.wade.schedule,
            Some(Occasion::PlainRound) => &mut self.plain.schedule,
            Some(Occasion::Claim) if outcome != Outcome::Level => {
                self.disbelieved.insert(peer, now + DISBELIEF);
                return;
            }
            Some(Occasion::Claim | Occasion::Removal) | None => return,
        };
        match outcome {
            Outcome::Failed => schedule.failed(now),
            Outcome::Level | Outcome::Assisted(_) | Outcome::Fruitless => schedule.answered(),
        }
        if let Outcome::Assisted(end) = outcome {
            self.assisted.insert(peer, end);
        }
    }
}

impl Rota {
    fn next(
        &mut self,
        peers: &[OwnedServerName],
        rounds: &mut HashMap<OwnedServerName, Occasion>,
        occasion: Occasion,
    ) -> Option<OwnedServerName> {
        if rounds.len() >= MAX_ROUNDS {
            return None;
        }
        let mut free = peers.iter().filter(|&peer| !rounds.contains_key(peer));
        let waiting = free.clone().find(|&peer| !self.had_turn.contains(peer));
        if waiting.is_none() {
            self.had_turn.clear();
        }
        let peer = waiting.or_else(|| free.next())?;
        self.had_turn.insert(peer.clone());
        rounds.insert(peer.clone(), occasion);
        Some(peer.clone())
    }
}
