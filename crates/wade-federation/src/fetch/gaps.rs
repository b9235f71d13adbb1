//! Whom to ask for the parents and auth events that a room's events wait for, and when.
//!
//! The server that sent the waiting event is asked first. While no answer comes, another server is
//! asked every so often, at intervals that grow with the age of the want.

use std::{
    collections::{HashMap, VecDeque},
    time::{Duration, Instant},
};

use quick_cache::unsync::Cache;
use ruma::{EventId, OwnedEventId, OwnedServerName};
use wade_rooms::{Need, Want};

use super::{agenda::Agenda, sources::Sources};
use crate::source::{Copies, Question, STEPS_BEFORE_ASKING_FOR_ALL};

/// In a busy room many events overtake a parent, which is then nearly always here by this time.
pub(super) const OVERTAKING: Duration = Duration::from_millis(200);
/// A cold request at 80 ms a round trip, and a little over.
pub(super) const HEDGE: Duration = Duration::from_millis(300);
pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(120);
/// How long the room has to take an event that we found, before we look for it again.
const STORING: Duration = Duration::from_secs(5);
/// How long servers must go on denying a parent before its child may do without it.
pub(super) const STRANDING: Duration = Duration::from_secs(60);

/// The attempts that follow a failure at once, and that accept only a copy with its content.
const EAGER_ATTEMPTS: u32 = 3;
/// After this many servers it is the origin's turn again.
const ROUND: usize = 8;

pub(super) const MAX_PER_SERVER: usize = 24;
const MAX_IN_FLIGHT: usize = 256;

/// Most gaps are an event or two, and in a wide graph whatever else is sent is held already.
pub(super) const FIRST_PAGE: usize = 10;
const LATER_PAGES: usize = 100;

const REMEMBERED: usize = 4096;

#[derive(Debug)]
pub(super) enum Input {
    Wanted(OwnedEventId, Want),
    /// The room has the event, or no longer needs it.
    Met(OwnedEventId),
    /// The parents of our join are from before our time, so there is no gap to fill behind it.
    Joined(OwnedEventId),
    Ended(Request, Outcome),
    Woke,
}

#[derive(Debug)]
pub(super) enum Outcome {
    /// The answer had `size` events, of which these are good and new. They go to the room.
    Answered {
        size: usize,
        brought: Vec<OwnedEventId>,
    },
    Refused,
    Unreachable,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Effect {
    Ask(Request),
    /// Nobody serves this event's parent. Someone may know the state before it.
    Stranded {
        event: OwnedEventId,
        origin: OwnedServerName,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Request {
    pub(super) server: OwnedServerName,
    pub(super) question: Question,
    wanted: OwnedEventId,
    trail: Trail,
}

/// How many events in a row, each cited by the last in the same way, we have had to ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Trail {
    need: Need,
    steps: u32,
}

struct Hunt {
    want: Want,
    steps: u32,
    since: Instant,
    attempts: u32,
    tried: Vec<OwnedServerName>,
    outstanding: Vec<OwnedServerName>,
    first_denied: Option<Instant>,
}

pub(super) struct Gaps {
    hunts: HashMap<OwnedEventId, Hunt>,
    agenda: Agenda,
    /// Hunts that are due, and for which every server was too busy.
    crowded_out: VecDeque<OwnedEventId>,
    in_flight: HashMap<OwnedServerName, usize>,
    total_in_flight: usize,

    trails: Cache<OwnedEventId, Trail>,
    /// The events for which all that they lack has been asked in one request.
    asked_for_all: Cache<(OwnedEventId, Need), ()>,
    join: Option<OwnedEventId>,
}

impl Gaps {
    pub(super) fn new() -> Self {
        Self {
            hunts: HashMap::new(),
            agenda: Agenda::default(),
            crowded_out: VecDeque::new(),
            in_flight: HashMap::new(),
            total_in_flight: 0,
            trails: Cache::new(REMEMBERED),
            asked_for_all: Cache::new(REMEMBERED),
            join: None,
        }
    }

    /// When to give [`Input::Woke`].
    pub(super) fn next_due(&self) -> Option<Instant> {
        self.agenda.next_due().filter(|_| self.total_in_flight < MAX_IN_FLIGHT)
    }

    pub(super) fn step(
        &mut self,
        now: Instant,
        input: Input,
        sources: &mut Sources,
    ) -> Vec<Effect> {
        match input {
            Input::Wanted(event, want) => self.begin(now, event, want),
            Input::Met(event) => {
                self.hunts.remove(&event);
                self.agenda.remove(&event);
            }
            Input::Joined(join) => self.join = Some(join),
            Input::Ended(request, outcome) => self.end(now, request, outcome, sources),
            Input::Woke => {}
        }
        let mut effects = Vec::new();
        while self.total_in_flight < MAX_IN_FLIGHT
            && let Some(event) = self.agenda.pop_due(now)
        {
            effects.extend(self.strand(now, &event));
            effects.extend(self.attempt(now, event, sources).map(Effect::Ask));
        }
        effects
    }

    fn begin(&mut self, now: Instant, event: OwnedEventId, want: Want) {
        let trail = self.trails.get(&want.wanted_by).filter(|trail| trail.need == want.need);
        let is_before_join =
            want.need == Need::Parent && self.join.as_ref() == Some(&want.wanted_by);
        let steps = trail.map_or(is_before_join.into(), |trail| trail.steps);
        let may_be_coming = want.need == Need::Parent && steps == 0;
        let since = if may_be_coming { now + OVERTAKING } else { now };
        self.agenda.set(&event, since);
        let (tried, outstanding) = (Vec::new(), Vec::new());
        let hunt = Hunt { want, steps, since, attempts: 0, tried, outstanding, first_denied: None };
        self.hunts.insert(event, hunt);
    }

    fn strand(&self, now: Instant, parent: &EventId) -> Option<Effect> {
        let Hunt { want, first_denied, .. } = self.hunts.get(parent)?;
        (want.need == Need::Parent && now >= (*first_denied)? + STRANDING).then(|| {
            Effect::Stranded { event: want.wanted_by.clone(), origin: want.origin.clone() }
        })
    }

    fn attempt(
        &mut self,
        now: Instant,
        wanted: OwnedEventId,
        sources: &mut Sources,
    ) -> Option<Request> {
        let hunt = self.hunts.get_mut(&wanted)?;
        let question = hunt.question(&wanted);
        let for_all = (hunt.want.wanted_by.clone(), hunt.want.need);
        let is_for_all = !matches!(question, Question::Event(..));
        self.agenda.set(&wanted, now + hunt.pause(now));
        if is_for_all && self.asked_for_all.get(&for_all).is_some() {
            hunt.attempts += 1;
            return None;
        }

        let has_room = |server: &_| self.in_flight.get(server).is_none_or(|&n| n < MAX_PER_SERVER);
        let Some(server) = hunt.choose(sources, has_room) else {
            if hunt.outstanding.is_empty() {
                self.agenda.remove(&wanted);
                self.crowded_out.push_back(wanted);
            }
            return None;
        };
        if is_for_all {
            self.asked_for_all.insert(for_all, ());
        } else {
            hunt.tried.push(server.clone());
        }
        hunt.attempts += 1;
        hunt.outstanding.push(server.clone());
        *self.in_flight.entry(server.clone()).or_default() += 1;
        self.total_in_flight += 1;
        let trail = Trail { need: hunt.want.need, steps: hunt.steps };
        Some(Request { server, question, wanted, trail })
    }

    fn end(&mut self, now: Instant, request: Request, outcome: Outcome, sources: &mut Sources) {
        let Request { server, question, wanted, trail } = request;
        self.release(now, &server);
        if let Some(hunt) = self.hunts.get_mut(&wanted) {
            hunt.outstanding.retain(|asked| *asked != server);
            // Silence denies nothing: when a partition heals, the gap must be filled and not skipped.
            if !matches!(outcome, Outcome::Unreachable) {
                hunt.first_denied.get_or_insert(now);
            }
            if hunt.attempts <= EAGER_ATTEMPTS && hunt.outstanding.is_empty() {
                self.agenda.set(&wanted, now);
            }
        }
        match outcome {
            Outcome::Answered { size, brought } => {
                sources.answered(&server);
                let steps = match question {
                    Question::Event(..) => trail.steps + 1,
                    Question::Gap { .. } if size >= FIRST_PAGE => STEPS_BEFORE_ASKING_FOR_ALL,
                    Question::Gap { .. } | Question::AuthChain(_) => 1,
                };
                for event in brought {
                    if let Some(hunt) = self.hunts.get_mut(&event) {
                        hunt.first_denied = None;
                        self.agenda.set(&event, now + STORING);
                    }
                    self.trails.insert(event, Trail { steps, ..trail });
                }
            }
            Outcome::Refused => {}
            Outcome::Unreachable => sources.failed(&server),
        }
    }

    /// Gives the place of a request that has ended to the hunt that has waited longest for one.
    fn release(&mut self, now: Instant, server: &OwnedServerName) {
        self.total_in_flight -= 1;
        match self.in_flight.get_mut(server) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.in_flight.remove(server)),
        }
        let mut waiting = std::iter::from_fn(|| self.crowded_out.pop_front());
        if let Some(event) = waiting.find(|event| self.hunts.contains_key(event)) {
            self.agenda.set(&event, now);
        }
    }
}

impl Hunt {
    /// Opens as Synapse does: one `/get_missing_events`, and then `/event` (ruling 10).
    fn question(&self, wanted: &EventId) -> Question {
        let before = self.want.wanted_by.clone();
        let goes_on = self.steps >= STEPS_BEFORE_ASKING_FOR_ALL;
        match (self.attempts, self.want.need) {
            (0, Need::Parent) if self.steps == 0 => Question::Gap { before, limit: FIRST_PAGE },
            (0, Need::Parent) if goes_on => Question::Gap { before, limit: LATER_PAGES },
            (0, Need::Auth) if goes_on => Question::AuthChain(before),
            (..EAGER_ATTEMPTS, _) => Question::Event(wanted.to_owned(), Copies::Intact),
            // By now it seems that the event really has been redacted.
            _ => Question::Event(wanted.to_owned(), Copies::Any),
        }
    }

    fn pause(&self, now: Instant) -> Duration {
        (now.saturating_duration_since(self.since) / 4).clamp(HEDGE, LONGEST_PAUSE)
    }

    fn choose(
        &mut self,
        sources: &mut Sources,
        has_room: impl Fn(&OwnedServerName) -> bool,
    ) -> Option<OwnedServerName> {
        let mut untried = |tried: &[OwnedServerName]| {
            let will_do =
                |s: &_| has_room(s) && !tried.contains(s) && !self.outstanding.contains(s);
            Some(self.want.origin.clone()).filter(will_do).or_else(|| sources.find(will_do))
        };
        let in_this_round = (self.tried.len() < ROUND).then(|| untried(&self.tried)).flatten();
        in_this_round.or_else(|| {
            self.tried.clear();
            untried(&[])
        })
    }
}
