//! Whom to ask for the state before each of a room's boundary events, and when. The first of those
//! are the parents of our join, and learning their state is the resync.
//!
//! A Wade server answers with chunks or a short difference, where a plain one sends the whole state
//! or the whole list. So the two kinds are asked in separate [lanes](Lane). Plain servers are asked
//! only when Wade servers do not help, and Wade servers go on being asked meanwhile: whichever lane
//! answers first ends the search.
//!
//! Events whose keys are lost can be had only with the state at the join, and only from a witness.
//! Until then any other state that has many of them is unusable. So the join and its parents go first,
//! until the last of their states is known, and never wait for a request about another event (ruling 33).
//!
//! Under full state, the room takes a state from before our join as it is only from the resident and from the
//! most powerful moderator. Any other's costs several resolutions, and may be refused though it is true. So once
//! many are needed, or one has been unusable, all searches ask the witnesses by rank until the last has ended.

pub(super) mod roll_call;
pub(super) mod search;
pub(super) mod sounding;

use std::{
    collections::{BTreeSet, HashMap},
    time::{Duration, Instant},
};

use ruma::{EventId, OwnedEventId, OwnedServerName, ServerName};
use wade_rooms::Resync;

use self::{
    roll_call::{Choice, RollCall},
    search::{FIRST_TIMEOUT, Search},
};
use super::{agenda::Agenda, sources::Sources};
use crate::peer_client::events_at_join;

/// An event needs no state if its parents arrive, which costs far less than a plain server's answer.
pub(super) const PARENTS_MAY_COME: Duration = Duration::from_secs(2);
/// How long the join's parents have to turn up, before we ask about the join itself.
pub(super) const JOIN_PARENTS_MAY_COME: Duration = Duration::from_secs(30);

/// For how long Wade servers must have been failing before a plain one is asked for the first
/// state, which may fill our link for minutes. It is also how long a plain resident has to itself.
pub(super) const HEAD_START_FOR_THE_FIRST_STATE: Duration = Duration::from_secs(15);
/// The same for a later state, which costs only a list of IDs.
const HEAD_START: Duration = Duration::from_secs(3);
/// How long the members wait for witnesses in the other lane. A later word still replaces theirs.
const HEAD_START_FOR_WITNESSES: Duration = Duration::from_secs(15);
/// How long other events wait for the state at the join, once one of their states has been unusable.
const AFTER_A_WASTED_DOWNLOAD: Duration = Duration::from_secs(120);
/// How often a lane that must wait for the other looks whether it still must.
const LOOK_AGAIN: Duration = Duration::from_millis(500);
/// A Wade server that comes back during a plain download is noticed within this time.
pub(super) const LONGEST_PAUSE_DURING_A_RESYNC: Duration = Duration::from_secs(5);

/// How many plain servers' lists are fetched at once. A Wade server is asked about all events in
/// one request.
pub(super) const AT_ONCE: usize = 3;
/// With this many searches under full state, the witnesses are asked by rank.
const CROWD: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    Wade,
    Plain,
}

#[derive(Debug)]
pub(super) enum Input {
    Resyncing(Option<Resync>),
    /// The room needs the state before `event`, which `origin` gave us.
    Needed {
        event: OwnedEventId,
        origin: OwnedServerName,
    },
    /// The room no longer needs the state before this event.
    Closed(OwnedEventId),
    Ended(Request, Outcome),
    /// The end of an [`Effect::Call`].
    Called {
        server: OwnedServerName,
        has_answered: bool,
    },
    /// The end of an [`Effect::Sound`].
    Sounded {
        server: OwnedServerName,
        event: OwnedEventId,
        has_begun: bool,
    },
    Woke,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Supplied,
    /// The server had a parent that others had denied, so the state may not be needed after all.
    GaveParents,
    /// The server does not know the event, or the state before it. Or it has rejected the event.
    Denied,
    /// The same for an event that [our own state allows](wade_rooms::View::allows_across_a_gap), so that its
    /// origin has no need to make up a state for it.
    DeniedThoughAllowed,
    /// Its state has events that cannot be had or verified, which helps no more than a denial.
    Unusable,
    TimedOut,
    Failed,
}

impl Outcome {
    /// Whether the server has answered, and cannot help.
    pub(super) fn is_denial(self) -> bool {
        matches!(self, Self::Denied | Self::DeniedThoughAllowed | Self::Unusable)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Effect {
    Ask(Request),
    /// Find out whether this server is up, for a [roll call](roll_call).
    Call(OwnedServerName),
    /// Find out whether this server [begins to tell](sounding) the state before this event.
    Sound(OwnedServerName, OwnedEventId),
    /// Stop all requests about this event: the room no longer needs the answer.
    Cancel(OwnedEventId),
    SetAside(OwnedEventId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Request {
    pub(super) event: OwnedEventId,
    pub(super) server: OwnedServerName,
    pub(super) lane: Lane,
    /// How long the server has to begin its answer.
    pub(super) timeout: Duration,
}

pub(super) struct StateSearches {
    speaks_wade: Box<dyn Fn(&ServerName) -> bool + Send + Sync>,
    searches: HashMap<OwnedEventId, Search>,
    opened: u64,
    /// These three are by [`Lane`].
    agendas: [Agenda; 2],
    in_flight: [BTreeSet<OwnedEventId>; 2],
    roll_calls: [RollCall; 2],
    /// When a request to a Wade server last came to nothing.
    last_wade_failure: Option<Instant>,
    /// The witnesses that have lately run out of time, and when the last did.
    silent_witnesses: BTreeSet<OwnedServerName>,
    last_witness_timeout: Option<Instant>,
    /// Until then, or until the first state, a lane asks only about the join and its parents.
    others_wait_until: [Option<Instant>; 2],
    /// By lane: whether the join and its parents go before other events that are due.
    is_joins_turn: [bool; 2],
    resync: Option<Resync>,
    /// The join's parents whose state the room has not yet asked for.
    unseen: Vec<OwnedEventId>,
    awaits_first_state: bool,
}

impl StateSearches {
    const LANES: [Lane; 2] = [Lane::Wade, Lane::Plain];

    pub(super) fn new(speaks_wade: impl Fn(&ServerName) -> bool + Send + Sync + 'static) -> Self {
        Self {
            speaks_wade: Box::new(speaks_wade),
            searches: HashMap::new(),
            opened: 0,
            agendas: Default::default(),
            in_flight: Default::default(),
            roll_calls: Default::default(),
            last_wade_failure: None,
            silent_witnesses: BTreeSet::new(),
            last_witness_timeout: None,
            others_wait_until: [None; 2],
            is_joins_turn: [false; 2],
            resync: None,
            unseen: Vec::new(),
            awaits_first_state: false,
        }
    }

    /// When to give [`Input::Woke`].
    pub(super) fn next_due(&self) -> Option<Instant> {
        let due_in = |lane: Lane| {
            let agenda = &self.agendas[lane as usize];
            let at_join = agenda.next_due_among(self.events_at_join());
            let at_join = at_join.filter(|_| self.has_room_at_join(lane));
            at_join.into_iter().chain(agenda.next_due().filter(|_| self.has_room_for_any(lane)))
        };
        Self::LANES.into_iter().flat_map(due_in).min()
    }

    pub(super) fn awaits_first_state(&self) -> bool {
        self.awaits_first_state
    }

    /// The events that a Wade server may be asked about together with `event`. The parents of our join keep
    /// to themselves, since other states may need the one at the join. The oldest searches come first: those
    /// are for the events beside the join, for which full state waits.
    pub(super) fn companions_of(&self, event: &OwnedEventId) -> Vec<OwnedEventId> {
        let is_alike = |other| other != event && self.is_at_join(other) == self.is_at_join(event);
        let mut others = Vec::from_iter(self.searches.iter().filter(|(other, _)| is_alike(other)));
        others.sort_unstable_by_key(|(_, search)| search.number);
        others.into_iter().map(|(other, _)| other.clone()).collect()
    }

    /// Whether the state before `event` has been denied so widely that it is worth seeking further back too.
    pub(super) fn is_widely_denied(&self, event: &EventId, sources: &Sources) -> bool {
        self.searches.get(event).is_some_and(|search| search.is_widely_denied(sources))
    }

    pub(super) fn step(
        &mut self,
        now: Instant,
        input: Input,
        sources: &mut Sources,
    ) -> Vec<Effect> {
        let mut effects = Vec::new();
        match input {
            Input::Resyncing(resync) => self.set_resync(now, resync),
            // Whether to ask about the join is decided here alone.
            Input::Needed { event, .. } | Input::Closed(event) if self.is_join(&event) => {}
            Input::Needed { event, origin } => self.add(now, event, origin),
            Input::Closed(event) => self.close(&event),
            Input::Ended(request, outcome) => {
                effects.extend(self.end(now, request, outcome, sources))
            }
            Input::Called { server, has_answered } => {
                self.roll_calls.iter_mut().for_each(|it| it.record(&server, has_answered));
            }
            Input::Sounded { server, event, has_begun } => {
                for lane in Self::LANES.map(|lane| lane as usize) {
                    if self.roll_calls[lane].sounding.record(&server, has_begun)
                        && self.searches.contains_key(&event)
                        && !self.in_flight[lane].contains(&event)
                    {
                        self.agendas[lane].set(&event, now);
                    }
                }
            }
            Input::Woke => {}
        }
        sources.goes_by_rank &= !self.searches.is_empty();
        sources.goes_by_rank |= self.resync.is_none() && self.searches.len() >= CROWD;
        // The first state's events are needed whichever event it was asked for.
        if !self.awaits_first_state {
            let is_closed = |event: &OwnedEventId| !self.searches.contains_key(event);
            let closed = self.in_flight.iter_mut().flat_map(|lane| lane.extract_if(.., is_closed));
            effects.extend(closed.map(Effect::Cancel));
            self.roll_calls = Default::default();
        }
        for lane in Self::LANES {
            let calls = std::iter::from_fn(|| self.roll_calls[lane as usize].next());
            effects.extend(calls.map(Effect::Call));
            let soundings = std::iter::from_fn(|| self.roll_calls[lane as usize].sounding.next());
            effects.extend(soundings.map(|(server, event)| Effect::Sound(server, event)));
            while let Some(event) = self.pop_due(now, lane) {
                effects.extend(self.attempt(now, lane, event, sources).map(Effect::Ask));
            }
        }
        effects
    }

    /// For the first state the join and its parents get every second turn, but not all. If nobody knows
    /// their state, it may yet be worked out from an older one. After that they get every turn that is due.
    fn pop_due(&mut self, now: Instant, lane: Lane) -> Option<OwnedEventId> {
        let goes_first = self.has_room_at_join(lane)
            && (self.is_joins_turn[lane as usize] || !self.awaits_first_state);
        let may_be_any = self.has_room_for_any(lane);
        let at_join = self.resync.iter().filter(|_| goes_first).flat_map(events_at_join);
        let agenda = &mut self.agendas[lane as usize];
        agenda.pop_due_among(now, at_join).or_else(|| may_be_any.then(|| agenda.pop_due(now))?)
    }

    fn at_once(&self, lane: Lane) -> usize {
        if lane == Lane::Plain && !self.awaits_first_state { AT_ONCE } else { 1 }
    }

    /// Requests about other events do not count, since those may be waiting for the state at the join.
    fn has_room_at_join(&self, lane: Lane) -> bool {
        let counts = |event: &&OwnedEventId| self.awaits_first_state || self.is_at_join(event);
        self.in_flight[lane as usize].iter().filter(counts).count() < self.at_once(lane)
    }

    /// After the first state, other events wait while that of a parent of the join is likely to come.
    fn has_room_for_any(&self, lane: Lane) -> bool {
        let parents = self.resync.iter().flat_map(|it| &it.join_parents);
        let mut searches = parents.filter_map(|parent| self.searches.get(parent));
        self.in_flight[lane as usize].len() < self.at_once(lane)
            && (self.awaits_first_state || !searches.any(Search::is_promising))
    }

    fn seeks_state_at_join(&self, now: Instant) -> bool {
        let mut searches = self.events_at_join().filter_map(|event| self.searches.get(event));
        searches.any(|search| !search.is_overdue(now))
    }

    fn is_join(&self, event: &EventId) -> bool {
        self.resync.as_ref().is_some_and(|resync| resync.join == event)
    }

    fn is_join_parent(&self, event: &OwnedEventId) -> bool {
        self.resync.as_ref().is_some_and(|resync| resync.join_parents.contains(event))
    }

    fn events_at_join(&self) -> impl Iterator<Item = &OwnedEventId> {
        self.resync.iter().flat_map(events_at_join)
    }

    fn is_at_join(&self, event: &OwnedEventId) -> bool {
        self.events_at_join().any(|it| it == event)
    }

    /// Whether the state before `event` would be the first, though it is not the one at the join.
    fn is_premature(&self, event: &OwnedEventId) -> bool {
        self.awaits_first_state && !self.is_at_join(event)
    }

    /// Whether it is of no use to wait for the state at the join, which only an older one can then give.
    fn is_denied_at_join(&self, sources: &Sources) -> bool {
        let is_denied =
            |event| self.searches.get(event).is_some_and(|it| it.is_known_to_nobody(sources));
        self.resync.as_ref().is_some_and(|it| it.join_parents.iter().all(is_denied))
    }

    fn set_resync(&mut self, now: Instant, resync: Option<Resync>) {
        if let Some(ended) = std::mem::replace(&mut self.resync, resync) {
            self.close(&ended.join);
        }
        self.awaits_first_state = self.resync.is_some();
        self.is_joins_turn = [self.awaits_first_state; 2];
        self.others_wait_until[Lane::Wade as usize] = Some(now + JOIN_PARENTS_MAY_COME);
        self.unseen = self.resync.iter().flat_map(|resync| resync.join_parents.clone()).collect();
        self.ask_about_join(now + JOIN_PARENTS_MAY_COME);
    }

    fn ask_about_join(&mut self, due: Instant) {
        if let Some(Resync { join, resident, .. }) = self.resync.clone() {
            self.open(join, resident, [due; 2]);
        }
    }

    fn add(&mut self, now: Instant, event: OwnedEventId, origin: OwnedServerName) {
        let was_unseen = self.unseen.extract_if(.., |parent| *parent == event).count() > 0;
        // The first parent to turn up takes the next turn anyway.
        let seen = self.resync.as_ref().map(|it| it.join_parents.len() - self.unseen.len());
        if was_unseen && seen == Some(1) {
            self.others_wait_until[Lane::Wade as usize] = None;
        }
        let later = now + PARENTS_MAY_COME;
        let due = match (was_unseen, self.awaits_first_state) {
            (true, _) => [now, now],
            (false, true) => [later, later],
            (false, false) => [now, later],
        };
        self.open(event, origin, due);
        if let Some(join) = self.resync.as_ref().map(|resync| resync.join.clone())
            && was_unseen
            && self.unseen.is_empty()
            && self.in_flight.iter().all(|lane| !lane.contains(&join))
        {
            self.close(&join);
        }
    }

    /// `due` is by [`Lane`].
    fn open(&mut self, event: OwnedEventId, origin: OwnedServerName, due: [Instant; 2]) {
        if !self.searches.contains_key(&event) {
            self.agendas.iter_mut().zip(due).for_each(|(agenda, due)| agenda.set(&event, due));
            self.opened += 1;
            self.searches.insert(event, Search::new(self.opened, origin, due[Lane::Wade as usize]));
        }
    }

    fn close(&mut self, event: &EventId) {
        self.searches.remove(event);
        self.agendas.iter_mut().for_each(|agenda| agenda.remove(event));
    }

    /// Whether `lane` must leave `search` to the other lane for now.
    fn must_wait(&self, now: Instant, lane: Lane, search: &Search, sources: &Sources) -> bool {
        let resident = self.resync.as_ref().map(|resync| &resync.resident);
        let head_start =
            if self.awaits_first_state { HEAD_START_FOR_THE_FIRST_STATE } else { HEAD_START };
        // A resync begins on the resident, even a plain one, as other servers expect.
        let is_plain_residents_turn = self.awaits_first_state
            && resident
                .is_some_and(|it| !(self.speaks_wade)(it) && sources.favourites().contains(it))
            && !search.has_been_denied();
        match lane {
            Lane::Wade => is_plain_residents_turn && now < search.began + head_start,
            Lane::Plain => {
                let is_plain = |it: &OwnedServerName| !(self.speaks_wade)(it);
                !is_plain_residents_turn
                    && (resident.is_some() || !search.witnesses_to_come(sources).any(is_plain))
                    && self.last_wade_failure < Some(search.began + head_start)
                    && search.has_hope_in(&self.speaks_wade, sources)
            }
        }
    }

    fn attempt(
        &mut self,
        now: Instant,
        lane: Lane,
        event: OwnedEventId,
        sources: &mut Sources,
    ) -> Option<Request> {
        let search = self.searches.get(&event)?;
        if self.resync.is_none() && sources.deserve_a_rest(now, search.last_asked[lane as usize]) {
            self.pause(now, lane, &event, 1);
            return None;
        }
        // Of those that wait together the least tried goes first, and not always the same.
        let look_again = now + LOOK_AGAIN + Duration::from_nanos(search.failures() as u64);
        if self.must_wait(now, lane, search, sources)
            || self.is_premature(&event)
                && Some(now) < self.others_wait_until[lane as usize]
                && !self.is_denied_at_join(sources)
        {
            self.agendas[lane as usize].set(&event, look_again);
            return None;
        }
        let (search, call) = (self.searches.get_mut(&event)?, &mut self.roll_calls[lane as usize]);
        let resident = self.resync.as_ref().map(|resync| &resync.resident);
        let is_in_lane = |server: &ServerName| (self.speaks_wade)(server) == (lane == Lane::Wade);
        let mut pass = std::mem::take(search.pass(lane));
        let may_be_asked = |server: &OwnedServerName| {
            Some(server) == resident || search.may_ask(server, lane, sources)
        };
        let choice =
            call.choose(&mut pass, may_be_asked, |it| search.goes_out_of_turn(lane, it), sources);
        *search.pass(lane) = pass;
        // A resync needs a hundred states, which are too many to ask a plain witness for.
        let awaits_other_lane = resident.is_none()
            && now < search.began + HEAD_START_FOR_WITNESSES
            && search.witnesses_to_come(sources).next().is_some()
            && !search.witnesses_to_come(sources).any(|it| is_in_lane(it));
        let server = match choice {
            Choice::Present(server) => {
                search.has_had_its_turn(lane, &server);
                Some(server)
            }
            Choice::NextInTurn if self.awaits_first_state => {
                search.choose(lane, is_in_lane, resident, sources)
            }
            Choice::NextInTurn if !awaits_other_lane => (search
                .choose_witness(lane, is_in_lane, sources))
            .or_else(|| search.choose(lane, is_in_lane, resident, sources)),
            Choice::NextInTurn | Choice::NobodyYet => {
                self.agendas[lane as usize].set(&event, look_again);
                return None;
            }
        };
        let Some(server) = server else {
            self.pause(now, lane, &event, 1);
            return None;
        };
        let timeout = search.timeout(lane);
        if search.last_asked[lane as usize].replace(now).is_none() {
            sources.last_hope = Some(now);
        }
        call.sounding.has_had_its_turn(&server);
        self.is_joins_turn[lane as usize] = self.is_premature(&event);
        self.in_flight[lane as usize].insert(event.clone());
        Some(Request { event, server, lane, timeout })
    }

    /// Sets the time of the next attempt in `lane`. The longest pause is shared among `servers`.
    fn pause(&mut self, now: Instant, lane: Lane, event: &EventId, servers: usize) {
        let Some(search) = self.searches.get_mut(event) else { return };
        let mut pause = search.pause(now, lane, servers);
        if lane == Lane::Wade && !self.in_flight[Lane::Plain as usize].is_empty() {
            pause = pause.min(LONGEST_PAUSE_DURING_A_RESYNC);
        }
        self.agendas[lane as usize].set(event, now + pause);
    }

    /// `server` has given an unusable state for `event`.
    fn turn_all_to_witnesses(
        &mut self,
        now: Instant,
        event: &EventId,
        server: &OwnedServerName,
        sources: &mut Sources,
    ) {
        sources.goes_by_rank = true;
        if let Some(search) = self.searches.get_mut(event).filter(|_| !sources.is_witness(server)) {
            search.recall_witnesses();
        }
        // Silent witnesses must leave the others some time.
        if self.last_witness_timeout.is_some_and(|last| now >= last + FIRST_TIMEOUT) {
            self.silent_witnesses.clear();
        }
        sources.forget_failures_above(server, &self.silent_witnesses);
    }

    fn end(
        &mut self,
        now: Instant,
        Request { event, server, lane, .. }: Request,
        outcome: Outcome,
        sources: &mut Sources,
    ) -> Option<Effect> {
        self.in_flight[lane as usize].remove(&event);
        if !matches!(outcome, Outcome::Denied | Outcome::DeniedThoughAllowed) {
            sources.last_hope = Some(now);
        }
        match outcome {
            Outcome::Supplied => {
                sources.answered(&server);
                if std::mem::take(&mut self.awaits_first_state) {
                    // The rest have only been waiting for their turn.
                    self.searches.values_mut().for_each(|it| it.began = it.began.max(now));
                }
                self.close(&event);
                return None;
            }
            // That need not be the server's fault.
            Outcome::Unusable if self.is_premature(&event) => {
                self.others_wait_until[lane as usize] = Some(now + AFTER_A_WASTED_DOWNLOAD);
            }
            // Nor does it count against the event, or bring in the plain lane with its whole lists.
            Outcome::Unusable if !self.is_at_join(&event) && self.seeks_state_at_join(now) => {
                self.pause(now, lane, &event, 1);
                return None;
            }
            Outcome::Unusable | Outcome::TimedOut | Outcome::Failed => sources.failed(&server),
            Outcome::GaveParents | Outcome::Denied | Outcome::DeniedThoughAllowed => {}
        }
        if outcome == Outcome::TimedOut && sources.is_witness(&server) {
            self.silent_witnesses.insert(server.clone());
            self.last_witness_timeout = Some(now);
        } else if outcome == Outcome::Unusable && self.resync.is_none() {
            self.turn_all_to_witnesses(now, &event, &server, sources);
        }
        if lane == Lane::Wade && outcome != Outcome::GaveParents {
            self.last_wade_failure = Some(now);
        }
        // Any one server may have the first state, so the pause is for each and not between two.
        let is_cheap =
            matches!(outcome, Outcome::Denied | Outcome::DeniedThoughAllowed | Outcome::Failed);
        let in_lane =
            sources.members().iter().filter(|it| (self.speaks_wade)(it) == (lane == Lane::Wade));
        let servers = if self.awaits_first_state && is_cheap { in_lane.clone().count() } else { 1 };
        let has_stalled = self.awaits_first_state && outcome == Outcome::TimedOut;
        if has_stalled {
            self.roll_calls[lane as usize].record_stall(&server, &event);
            self.roll_calls[lane as usize].record_timeout(in_lane.cloned(), sources);
        }
        self.pause(now, lane, &event, servers);
        let is_at_join = self.awaits_first_state && !self.is_premature(&event);
        let search = self.searches.get_mut(&event)?;
        if is_at_join && outcome == Outcome::Unusable {
            search.turn_to_witnesses(lane, &server, sources);
        } else if self.awaits_first_state && outcome == Outcome::Unusable {
            // It waits with the others. Its own pause could end just as their wait does, each time.
            self.agendas[lane as usize].set(&event, now);
        }
        if has_stalled && !self.roll_calls[lane as usize].sounding.ready().is_empty() {
            self.agendas[lane as usize].set(&event, now);
        }
        if outcome != Outcome::GaveParents && sources.is_witness(&server) {
            search.has_asked_witness(&server);
        }
        search.record(now, lane, server, outcome);
        // Without the first state there is nothing to go on with.
        let is_overdue = !self.awaits_first_state && search.is_overdue(now);
        if !(is_overdue || search.is_hopeless(now, sources)) || self.is_join(&event) {
            return None;
        }
        // The room sets a parent of the join aside only once it knows the state at the join.
        if self.is_join_parent(&event) {
            self.ask_about_join(now);
        }
        Some(Effect::SetAside(event))
    }
}
