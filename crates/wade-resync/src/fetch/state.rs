//! Whom to ask for the state at each of a room's edges, and when. The first edges of a stay are
//! the join's parents, and learning their state is the resync.

pub(crate) mod search;

use std::{
    collections::{BTreeSet, HashMap},
    time::{Duration, Instant},
};

use ruma::{EventId, OwnedEventId, OwnedServerName};
use wade_rooms::Resync;

use self::search::Inquiry;
use super::{agenda::Agenda, sources::Sources};

/// An edge stops being one if its parents arrive, which costs far less than asking.
pub(super) const PARENTS_MAY_COME: Duration = Duration::from_secs(2);
/// How long the join's parents have to turn up, before we ask about the join itself.
pub(super) const JOIN_PARENTS_MAY_COME: Duration = Duration::from_secs(30);

/// Once the room holds one whole state, each further one costs only a list of IDs.
pub(super) const AT_ONCE: usize = 3;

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
    /// The server had a parent that others had denied, so the state may not be needed after all.
    GaveParents,
    /// The server does not know the event, or the state before it.
    Denied,
    /// Its state has events that cannot be had or verified, which helps no more than a denial.
    Unusable,
    TimedOut,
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
    /// How long the server has to begin its answer.
    pub(super) timeout: Duration,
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
        let Some((server, timeout)) = inquiry.attempt(resident, sources) else {
            self.agenda.set(&event, now + inquiry.fail(now));
            return None;
        };
        self.in_flight.insert(event.clone());
        Some(Request { event, server, timeout })
    }

    fn end(
        &mut self,
        now: Instant,
        Request { event, server, .. }: Request,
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
            Outcome::Unusable | Outcome::TimedOut | Outcome::Failed => sources.failed(&server),
            Outcome::GaveParents | Outcome::Denied => {}
        }
        let inquiry = self.inquiries.get_mut(&event)?;
        self.agenda.set(&event, now + inquiry.fail(now));
        match outcome {
            Outcome::Denied | Outcome::Unusable => inquiry.deny(now, server),
            Outcome::TimedOut => inquiry.time_out(),
            Outcome::GaveParents => inquiry.give_another_turn(&server),
            Outcome::Told | Outcome::Failed => {}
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
