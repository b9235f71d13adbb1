//! Whom to ask for the state at each of a room's edges, and when. The first edges of a stay are
//! the join's parents, and learning their state is the resync.

use std::{
    collections::{BTreeSet, HashMap},
    time::{Duration, Instant},
};

use ruma::{EventId, OwnedEventId, OwnedServerName};
use wade_rooms::Resync;

use super::{agenda::Agenda, sources::Sources};

/// An edge stops being one if its parents arrive, which costs far less than asking.
pub(super) const PARENTS_MAY_COME: Duration = Duration::from_secs(2);
/// How long the join's parents have to turn up, before we ask about the join itself.
pub(super) const JOIN_PARENTS_MAY_COME: Duration = Duration::from_secs(30);

const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(120);
/// After this many servers it is the resident's turn again.
const ROUND: usize = 8;
/// Once the room holds one whole state, each further one costs only a list of IDs.
pub(super) const AT_ONCE: usize = 3;

/// An edge is set aside when this many servers have been denying it for this long.
const DENIALS: usize = 3;
pub(super) const DENYING: Duration = Duration::from_secs(60);
/// Or when one has for this long, since the others may all be dead.
const LONE_DENYING: Duration = Duration::from_secs(300);

#[derive(Debug)]
pub(super) enum Input {
    Resyncing(Option<Resync>),
    Edge {
        event: OwnedEventId,
        origin: OwnedServerName,
    },
    /// The room no longer needs the state before this event.
    Closed(OwnedEventId),
    Ended(Request, Outcome),
    Woke,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Told,
    /// The server does not know the event, or the state before it.
    Denied,
    Failed,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Effect {
    Ask(Request),
    /// Stop asking: the room no longer needs the answer.
    Cancel(OwnedEventId),
    SetAside(OwnedEventId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Request {
    pub(super) event: OwnedEventId,
    pub(super) server: OwnedServerName,
}

struct Inquiry {
    origin: OwnedServerName,
    tried: Vec<OwnedServerName>,
    failures: usize,
    first_failed: Option<Instant>,
    first_denied: Option<Instant>,
    deniers: BTreeSet<OwnedServerName>,
}

#[derive(Default)]
pub(super) struct Edges {
    inquiries: HashMap<OwnedEventId, Inquiry>,
    agenda: Agenda,
    in_flight: BTreeSet<OwnedEventId>,
    resync: Option<Resync>,
    /// The join's parents that the room has not yet called edges.
    unseen: Vec<OwnedEventId>,
    awaits_first_state: bool,
}

impl Edges {
    /// When to give [`Input::Woke`].
    pub(super) fn next_due(&self) -> Option<Instant> {
        self.agenda.next_due().filter(|_| self.has_room())
    }

    pub(super) fn step(
        &mut self,
        now: Instant,
        input: Input,
        sources: &mut Sources,
    ) -> Vec<Effect> {
        let mut effects = Vec::from_iter(match input {
            Input::Resyncing(resync) => self.set_resync(now, resync),
            // Whether to ask about the join is decided here alone.
            Input::Edge { event, .. } | Input::Closed(event) if self.is_join(&event) => None,
            Input::Edge { event, origin } => self.add_edge(now, event, origin),
            Input::Closed(event) => self.close(event),
            Input::Ended(request, outcome) => self.end(now, request, outcome, sources),
            Input::Woke => None,
        });
        while self.has_room()
            && let Some(event) = self.agenda.pop_due(now)
        {
            effects.extend(self.attempt(now, event, sources).map(Effect::Ask));
        }
        effects
    }

    fn has_room(&self) -> bool {
        self.in_flight.len() < if self.awaits_first_state { 1 } else { AT_ONCE }
    }

    fn is_join(&self, event: &EventId) -> bool {
        self.resync.as_ref().is_some_and(|resync| resync.join == event)
    }

    fn is_join_parent(&self, event: &OwnedEventId) -> bool {
        self.resync.as_ref().is_some_and(|resync| resync.join_parents.contains(event))
    }

    fn set_resync(&mut self, now: Instant, resync: Option<Resync>) -> Option<Effect> {
        let ended = std::mem::replace(&mut self.resync, resync);
        self.awaits_first_state = self.resync.is_some();
        self.unseen = self.resync.iter().flat_map(|resync| resync.join_parents.clone()).collect();
        self.ask_about_join(now + JOIN_PARENTS_MAY_COME);
        self.close(ended?.join)
    }

    fn ask_about_join(&mut self, due: Instant) {
        if let Some(Resync { join, resident, .. }) = self.resync.clone() {
            self.open(join, resident, due);
        }
    }

    fn add_edge(
        &mut self,
        now: Instant,
        event: OwnedEventId,
        origin: OwnedServerName,
    ) -> Option<Effect> {
        let was_unseen = self.unseen.extract_if(.., |parent| *parent == event).count() > 0;
        let wait = if was_unseen { Duration::ZERO } else { PARENTS_MAY_COME };
        self.open(event, origin, now + wait);
        let join = self.resync.as_ref()?.join.clone();
        (was_unseen && self.unseen.is_empty() && !self.in_flight.contains(&join))
            .then(|| self.close(join))?
    }

    fn open(&mut self, event: OwnedEventId, origin: OwnedServerName, due: Instant) {
        if !self.inquiries.contains_key(&event) {
            self.agenda.set(&event, due);
            self.inquiries.insert(event, Inquiry::new(origin));
        }
    }

    fn close(&mut self, event: OwnedEventId) -> Option<Effect> {
        self.inquiries.remove(&event);
        self.agenda.remove(&event);
        // The first state's events are needed whichever edge it was asked for.
        (!self.awaits_first_state && self.in_flight.remove(&event)).then_some(Effect::Cancel(event))
    }

    fn attempt(
        &mut self,
        now: Instant,
        event: OwnedEventId,
        sources: &mut Sources,
    ) -> Option<Request> {
        let inquiry = self.inquiries.get_mut(&event)?;
        let resident = self.resync.as_ref().map(|resync| &resync.resident);
        let Some(server) = inquiry.choose(resident, sources) else {
            self.agenda.set(&event, now + inquiry.fail(now));
            return None;
        };
        inquiry.tried.push(server.clone());
        self.in_flight.insert(event.clone());
        Some(Request { event, server })
    }

    fn end(
        &mut self,
        now: Instant,
        Request { event, server }: Request,
        outcome: Outcome,
        sources: &mut Sources,
    ) -> Option<Effect> {
        self.in_flight.remove(&event);
        match outcome {
            Outcome::Told => {
                sources.answered(&server);
                self.awaits_first_state = false;
                return self.close(event);
            }
            Outcome::Failed => sources.failed(&server),
            Outcome::Denied => {}
        }
        let inquiry = self.inquiries.get_mut(&event)?;
        self.agenda.set(&event, now + inquiry.fail(now));
        if outcome == Outcome::Denied {
            inquiry.deny(now, server);
        }
        if !inquiry.is_hopeless(now, sources) || self.is_join(&event) {
            return None;
        }
        // The room sets a parent of the join aside only once it knows the state at the join.
        if self.is_join_parent(&event) {
            self.ask_about_join(now);
        }
        Some(Effect::SetAside(event))
    }
}

impl Inquiry {
    fn new(origin: OwnedServerName) -> Self {
        let (tried, deniers) = (Vec::new(), BTreeSet::new());
        Self { origin, tried, failures: 0, first_failed: None, first_denied: None, deniers }
    }

    /// The resident first (ruling 10). An event's origin could make up a state to suit it, so its
    /// word is taken only when nobody else can be asked, and never against a denial (ruling 9).
    fn choose(
        &mut self,
        resident: Option<&OwnedServerName>,
        sources: &mut Sources,
    ) -> Option<OwnedServerName> {
        let is_alone = sources.members().iter().all(|server| *server == self.origin);
        let is_last_resort = is_alone || self.failures >= ROUND && self.deniers.is_empty();
        // A resident that has failed waits for the next round, or each of a wide graph's edges
        // would sit out the same time-out in turn.
        let if_in_favour = resident.filter(|resident| sources.favourites().contains(resident));
        let mut untried = |resident: Option<&OwnedServerName>, tried: &[OwnedServerName]| {
            let mut first = resident.into_iter().chain(is_last_resort.then_some(&self.origin));
            let first = first.find(|server| !tried.contains(server)).cloned();
            first.or_else(|| sources.find(|s| *s != self.origin && !tried.contains(s)))
        };
        let in_this_round =
            (self.tried.len() < ROUND).then(|| untried(if_in_favour, &self.tried)).flatten();
        in_this_round.or_else(|| {
            self.tried.clear();
            untried(resident, &[])
        })
    }

    /// Gives the pause before the next attempt.
    fn fail(&mut self, now: Instant) -> Duration {
        self.failures += 1;
        ((now - *self.first_failed.get_or_insert(now)) / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
    }

    fn deny(&mut self, now: Instant, server: OwnedServerName) {
        self.first_denied.get_or_insert(now);
        if self.deniers.len() < DENIALS {
            self.deniers.insert(server);
        }
    }

    fn is_hopeless(&self, now: Instant, sources: &Sources) -> bool {
        let others = sources.members().iter().filter(|server| **server != self.origin);
        let are_enough = self.deniers.len() >= others.take(DENIALS).count();
        let patience = if are_enough { DENYING } else { LONE_DENYING };
        self.first_denied.is_some_and(|first| now >= first + patience)
    }
}
