//! Whom to ask for the parents and auth events that a room's events wait for, and when.
//!
//! The server that sent the waiting event is asked first. While no answer comes, another server is
//! asked every so often, at intervals that grow with the age of the want. The only copy may be on a
//! server that is no longer in the room, so after a while those take turns beside the members.

mod key_turns;
pub(crate) mod search;

use std::{
    collections::{HashMap, VecDeque},
    time::{Duration, Instant},
};

use quick_cache::unsync::Cache;
use ruma::{EventId, OwnedEventId, OwnedServerName};
use wade_limits::{RateLimiter, RateLimits, members};
use wade_rooms::{Lag, MissingEvent, NeededAs, SpoolFront};

use self::{
    key_turns::KeyTurns,
    search::{FIRST_PAGE, MEMBERS_ONLY, Search},
};
use super::{agenda::Agenda, sources::Sources};
use crate::peer_client::{Copies, Question, STEPS_BEFORE_ASKING_FOR_ALL};

/// One server that is slow on purpose must not slow the search at all the others.
const SLOWEST_SAMPLE: Duration = Duration::from_secs(2);
/// How long the room has to take an event that we found, before we look for it again.
pub(super) const STORING: Duration = Duration::from_secs(5);
pub(super) const MAX_PER_SERVER: usize = 24;
pub(super) const MAX_IN_FLIGHT: usize = 256;
/// When this many requests are open they are slow because of us, or of the keys that their answers
/// need. Asking a stranger as well would add a cold connection to each.
pub(super) const CROWD: usize = 16;
pub(super) const HEDGE_IN_A_CROWD: Duration = Duration::from_secs(1);
/// After an outage thousands of events lack parents, and their gaps are nearly all the same one.
/// Single events cannot overlap, so the rest are asked for singly. Auth chains count too, since
/// their answers can be as large.
pub(super) const MAX_GAPS_IN_FLIGHT: usize = 2;

/// A page that is not full was all that the server would give that way, so asking again soon is
/// of no use. Synapse never asks again (ruling 10).
const WALK_AFTER_A_SHORT_PAGE: u32 = 128;

/// A peer could serve an endless backlog of its own making.
const LONGEST_DEFERRAL: Duration = Duration::from_secs(60);

/// A keyless event is in no backlog, and holds up all that is. So for [`AMONG_THE_KEYLESS`] after a parent has
/// proved to be one, no search gives way for longer than this.
const DEFERRAL_AMONG_THE_KEYLESS: Duration = Duration::from_secs(1);
const AMONG_THE_KEYLESS: Duration = Duration::from_secs(10);

/// How soon a search that has given way to a backlog notices that the backlog has ended.
const LOOK_AGAIN: Duration = Duration::from_millis(400);

const REMEMBERED: usize = 4096;

/// What a fetched event lacks takes that event's place in the queue, or each step of a chain would wait for
/// the whole queue again. An endless chain must not keep the others waiting for longer than this.
const LONGEST_HEAD_START: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) enum Input {
    Wanted(OwnedEventId, MissingEvent),
    /// The room has the event, or no longer needs it.
    Met(OwnedEventId),
    /// The parents of our join are from before our time, so there is no gap to fill behind it.
    Joined(OwnedEventId),
    Ended(Request, Outcome),
    /// How long the room took over events that we gave it.
    Stored(Duration),
    Woke,
}

#[derive(Debug)]
pub(super) enum Outcome {
    /// The answer had `size` events, of which these are good and new. They go to the room.
    Answered {
        size: usize,
        brought: Vec<OwnedEventId>,
    },
    /// The answer had the event. The room goes on without it until this server's key comes.
    Keyless(OwnedServerName),
    Refused,
    Unreachable,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Effect {
    Ask(Request),
    /// Nobody serves this event's parent. The state before it may name events that lead back to ours.
    Stranded {
        event: OwnedEventId,
        origin: OwnedServerName,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Request {
    pub(super) server: OwnedServerName,
    pub(super) question: Question,
    /// The server has gone from the room. Its denial means nothing, and its help earns it no trust.
    pub(super) is_last_resort: bool,
    wanted: OwnedEventId,
    trail: Trail,
    sent: Instant,
}

/// How many events in a row, each cited by the last in the same way, we have had to ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Trail {
    need: NeededAs,
    steps: u32,
    /// After this many steps, the rest is asked for in one request.
    longest_walk: u32,
    began: Instant,
}

pub(super) struct Gaps {
    searches: HashMap<OwnedEventId, Search>,
    agenda: Agenda,
    /// Hunts that are due, and for which every server was too busy.
    crowded_out: VecDeque<OwnedEventId>,
    in_flight: HashMap<OwnedServerName, usize>,
    total_in_flight: usize,
    gaps_in_flight: usize,
    /// See [`members::SEARCHES_ELSEWHERE`].
    elsewhere: RateLimiter<OwnedServerName>,

    key_turns: KeyTurns,
    last_keyless_parent: Option<Instant>,
    trails: Cache<OwnedEventId, Trail>,
    /// The events for which all that they lack has been asked in one request.
    asked_for_all: Cache<(OwnedEventId, NeededAs), ()>,
    join: Option<OwnedEventId>,
    backlog_until: Option<Instant>,
    behind_until: Option<Instant>,
    spool_front: Option<SpoolFront>,
    pub(super) is_behind_a_witness: bool,
    /// Whether none of our users is in the room.
    is_out: bool,
    /// Peers refuse a server that is out nearly everything. So from a refusal until the next find, the searches
    /// that are past their eager attempts take turns at the pace of one. This is when the next may ask.
    next_shared_turn: Option<Instant>,
    /// Whether a search has had a use for [`Sources::former`] since this was last taken.
    pub(super) wants_former_servers: bool,

    /// A server that is overloaded finds everything late, and must not answer by asking for more.
    storing: Smoothed,
    answering: Smoothed,
    /// How many answers the room has been given and has yet to take. With none, `storing` is history.
    pub(super) unstored: usize,
}

/// A duration's recent average.
#[derive(Clone, Copy, Default)]
struct Smoothed(Duration);

impl Smoothed {
    fn add(&mut self, sample: Duration) {
        self.0 = (self.0 * 7 + sample) / 8;
    }
}

impl Gaps {
    pub(super) fn new() -> Self {
        Self {
            searches: HashMap::new(),
            agenda: Agenda::default(),
            crowded_out: VecDeque::new(),
            in_flight: HashMap::new(),
            total_in_flight: 0,
            gaps_in_flight: 0,
            elsewhere: RateLimiter::new(members::SEARCHES_ELSEWHERE, RateLimits::Enforced),
            key_turns: KeyTurns::default(),
            last_keyless_parent: None,
            trails: Cache::new(REMEMBERED),
            asked_for_all: Cache::new(REMEMBERED),
            join: None,
            backlog_until: None,
            behind_until: None,
            spool_front: None,
            is_behind_a_witness: false,
            is_out: false,
            next_shared_turn: None,
            wants_former_servers: false,
            storing: Smoothed::default(),
            answering: Smoothed::default(),
            unstored: 0,
        }
    }

    /// When to give [`Input::Woke`].
    pub(super) fn next_due(&self) -> Option<Instant> {
        self.agenda.next_due().filter(|_| self.total_in_flight < MAX_IN_FLIGHT)
    }

    /// A backlog is coming in from its oldest end, so no parent is asked for before `until`.
    pub(super) fn expect_backlog(&mut self, until: Option<Instant>) {
        self.backlog_until = until;
    }

    /// The room is [behind](Lag), so no parent is asked for before `until`.
    pub(super) fn expect_lag(&mut self, until: Option<Instant>) {
        self.behind_until = until;
    }

    /// No parent is asked for that the room is likely to find in its own spool.
    pub(super) fn expect_spooled(&mut self, front: Option<SpoolFront>) {
        self.spool_front = front;
    }

    pub(super) fn expect_refusals(&mut self, is_out: bool) {
        self.is_out = is_out;
        self.next_shared_turn.take_if(|_| !is_out);
    }

    /// The events that nobody seems to have, each with whether it has been denied for long. They are sought all the same.
    pub(super) fn lost(&self, now: Instant, sources: &Sources) -> Vec<(OwnedEventId, bool)> {
        let (members, is_behind) = (sources.members().len(), self.is_behind_a_witness);
        let lost = self.searches.iter().filter(|(_, it)| it.is_lost(now, members, is_behind));
        lost.map(|(event, it)| (event.clone(), it.is_hopeless(now))).collect()
    }

    pub(super) fn step(
        &mut self,
        now: Instant,
        input: Input,
        sources: &mut Sources,
    ) -> Vec<Effect> {
        match input {
            Input::Wanted(event, want) => {
                sources.last_hope = Some(now);
                self.begin(now, event, want);
            }
            Input::Met(event) => {
                self.searches.remove(&event);
                self.agenda.remove(&event);
            }
            Input::Joined(join) => self.join = Some(join),
            Input::Ended(request, outcome) => self.end(now, request, outcome, sources),
            Input::Stored(took) => self.storing.add(took),
            Input::Woke => {}
        }
        let mut effects = Vec::new();
        while self.total_in_flight < MAX_IN_FLIGHT
            && let Some(event) = self.agenda.pop_due(now)
        {
            if let Some(until) =
                self.put_off(now, &event).or_else(|| self.next_key_turn(now, &event))
            {
                self.agenda.set(&event, until);
                continue;
            }
            effects.extend(self.strand(now, &event));
            if let Some(search) = self.searches.get(&event)
                && sources.deserve_a_rest(now, search.last_asked)
            {
                self.agenda.set(&event, now + search.pause(now));
                continue;
            }
            if self.awaits_shared_turn(now, &event) {
                continue;
            }
            effects.extend(self.attempt(now, event.clone(), sources).map(Effect::Ask));
            effects.extend(self.last_resort(now, event, sources).map(Effect::Ask));
        }
        // A search that is given a place may not use it, and then no request is left to give one up.
        if self.total_in_flight == 0 {
            let waiting = self.crowded_out.drain(..).filter(|it| self.searches.contains_key(it));
            waiting.for_each(|event| self.agenda.set(&event, now));
        }
        effects
    }

    /// When to look again at a search for an event that is likely to come by itself.
    fn put_off(&mut self, now: Instant, event: &EventId) -> Option<Instant> {
        let search = self.searches.get_mut(event)?;
        let storing = if self.unstored > 0 { self.storing.0 } else { Duration::ZERO };
        if let Some(until) = search.goes_on_waiting(now, storing) {
            return Some(until);
        }
        let is_parent = search.want.needed_as == NeededAs::Parent;
        let holds = |until: Option<Instant>, longest| {
            until.filter(|&until| is_parent && now < until && now < search.since + longest)
        };
        let for_backlog = holds(self.backlog_until, LONGEST_DEFERRAL);
        let mut until = holds(self.behind_until, Lag::LONGEST_WAIT).or(for_backlog);
        if self.last_keyless_parent.is_some_and(|last| now < last + AMONG_THE_KEYLESS) {
            until = holds(until, DEFERRAL_AMONG_THE_KEYLESS);
        }
        let beyond = self.spool_front.filter(|front| front.depth < search.want.depth);
        holds(beyond.map(|front| front.until), Lag::LONGEST_WAIT)
            .or(until.map(|until| until.min(now + LOOK_AGAIN)))
    }

    /// `None` if the search may ask now. The room may have forgotten what it was told, so none is put off for good.
    fn next_key_turn(&mut self, now: Instant, event: &EventId) -> Option<Instant> {
        let search = self.searches.get(event)?;
        let latest = search.last_asked? + search.longest_pause();
        let next = self.key_turns.take(now, search.silent_signer.as_ref()?).err()?;
        Some(next.min(latest)).filter(|&next| now < next)
    }

    /// An event of `signer` has verified, so the others that lacked its key will too.
    fn end_key_turns(&mut self, now: Instant, signer: OwnedServerName) {
        if self.key_turns.note_verified(&signer) {
            for (event, search) in &mut self.searches {
                if search.silent_signer.take_if(|it| *it == signer).is_some() {
                    self.agenda.set(event, now);
                }
            }
        }
    }

    fn awaits_shared_turn(&mut self, now: Instant, event: &EventId) -> bool {
        let search = self.searches.get(event).filter(|it| !it.is_eager());
        let Some((search, turn)) = search.zip(self.next_shared_turn.as_mut()) else { return false };
        let (must_wait, next) = (now < *turn, now + search.pause(now));
        match must_wait {
            true => self.agenda.set(event, next),
            false => *turn = next,
        }
        must_wait
    }

    fn begin(&mut self, now: Instant, event: OwnedEventId, want: MissingEvent) {
        // The room has been told of it, unless it was only a hole then.
        if let Some(search) = self.searches.get_mut(&event)
            && search.silent_signer.is_some()
            && (want.needed_as == search.want.needed_as || want.needed_as == NeededAs::Hole)
        {
            (search.trail.need, search.want) = (want.needed_as, want);
            return;
        }
        let trail = self.trails.get(&want.cited_by);
        let head_start = trail.map_or(Duration::ZERO, |it| LONGEST_HEAD_START.min(now - it.began));
        let trail = trail.filter(|trail| trail.need == want.needed_as);
        let is_before_join =
            want.needed_as == NeededAs::Parent && self.join.as_ref() == Some(&want.cited_by);
        let trail = trail.copied().unwrap_or(Trail {
            need: want.needed_as,
            steps: is_before_join.into(),
            longest_walk: STEPS_BEFORE_ASKING_FOR_ALL,
            began: now - head_start,
        });
        let search = Search::new(now, want, trail, self.storing.0);
        self.agenda.set(&event, if search.since > now { search.since } else { now - head_start });
        self.searches.insert(event, search);
    }

    fn strand(&mut self, now: Instant, parent: &EventId) -> Option<Effect> {
        let search = self
            .searches
            .get_mut(parent)
            .filter(|it| it.is_hopeless(now) && it.silent_signer.is_none())?;
        let (want, is_news) = (&search.want, !std::mem::replace(&mut search.is_stranded, true));
        (is_news && want.needed_as == NeededAs::Parent)
            .then(|| Effect::Stranded { event: want.cited_by.clone(), origin: want.origin.clone() })
    }

    fn attempt(
        &mut self,
        now: Instant,
        wanted: OwnedEventId,
        sources: &mut Sources,
    ) -> Option<Request> {
        let search = self.searches.get_mut(&wanted)?;
        let mut question = search.question(&wanted);
        let for_all = (search.want.cited_by.clone(), search.want.needed_as);
        let least = if self.total_in_flight < CROWD { Duration::ZERO } else { HEDGE_IN_A_CROWD };
        self.agenda.set(&wanted, now + search.pause(now).max(2 * self.answering.0).max(least));
        match question {
            Question::Gap { .. } | Question::AuthChain(_)
                if self.asked_for_all.get(&for_all).is_some() =>
            {
                search.attempts += 1;
                return None;
            }
            Question::Gap { .. } | Question::AuthChain(_)
                if self.gaps_in_flight == MAX_GAPS_IN_FLIGHT =>
            {
                question = Question::Event(wanted.clone(), Copies::Intact);
            }
            _ => {}
        }

        let in_flight = |server: &_| self.in_flight.get(server).copied().unwrap_or(0);
        let Some(server) = search.choose(sources, in_flight) else {
            if search.outstanding.is_empty() {
                self.agenda.remove(&wanted);
                match now < search.trail.began + LONGEST_HEAD_START && search.trail.steps > 0 {
                    true => self.crowded_out.push_front(wanted),
                    false => self.crowded_out.push_back(wanted),
                }
            }
            return None;
        };
        let MissingEvent { origin, author, .. } = &search.want;
        if ![origin, author].contains(&&server) && self.elsewhere.spend_at(now, origin, 1).is_err()
        {
            return None;
        }
        match question {
            Question::Event(..) => search.tried.push(server.clone()),
            Question::Gap { .. } | Question::AuthChain(_) => self.asked_for_all.insert(for_all, ()),
        }
        self.gaps_in_flight += usize::from(!matches!(question, Question::Event(..)));
        search.attempts += 1;
        search.last_asked = Some(now);
        search.outstanding.push(server.clone());
        *self.in_flight.entry(server.clone()).or_default() += 1;
        self.total_in_flight += 1;
        Some(Request {
            server,
            question,
            is_last_resort: false,
            wanted,
            trail: search.trail,
            sent: now,
        })
    }

    /// Many of those that have gone are dead, so they are asked only while there are places to spare.
    fn last_resort(
        &mut self,
        now: Instant,
        wanted: OwnedEventId,
        sources: &Sources,
    ) -> Option<Request> {
        let search = self.searches.get_mut(&wanted)?;
        if now < *search.first_turn.get_or_insert(now) + MEMBERS_ONLY
            || search.silent_signer.is_some()
        {
            return None;
        }
        self.wants_former_servers = true;
        let server = sources.former[search.last_resorts.checked_rem(sources.former.len())?].clone();
        if self.total_in_flight >= CROWD / 2
            || self.elsewhere.spend_at(now, &search.want.origin, 1).is_err()
        {
            return None;
        }
        search.last_resorts += 1;
        *self.in_flight.entry(server.clone()).or_default() += 1;
        self.total_in_flight += 1;
        let question = Question::Event(wanted.clone(), Copies::Any);
        Some(Request {
            server,
            question,
            is_last_resort: true,
            wanted,
            trail: search.trail,
            sent: now,
        })
    }

    fn end(&mut self, now: Instant, request: Request, outcome: Outcome, sources: &mut Sources) {
        let Request { server, question, is_last_resort, wanted, trail, sent } = request;
        self.gaps_in_flight -= usize::from(!matches!(question, Question::Event(..)));
        self.release(now, &server);
        if is_last_resort {
            return;
        } else if !matches!(outcome, Outcome::Refused) {
            sources.last_hope = Some(now);
        }
        let mut was_silent = None;
        if let Some(search) = self.searches.get_mut(&wanted) {
            search.outstanding.retain(|asked| *asked != server);
            // One that is no longer served gives up its turns, or it might take them all.
            if matches!(question, Question::Event(..)) {
                was_silent = search.silent_signer.take();
            }
            // Silence denies nothing: when a partition heals, the gap must be filled and not skipped.
            if !matches!(outcome, Outcome::Unreachable) {
                search.first_denied.get_or_insert(now);
            }
            if matches!(question, Question::Event(..)) {
                let denier = matches!(outcome, Outcome::Refused).then_some(&server);
                search.is_denied_by_a_witness |= denier.is_some_and(|it| sources.is_witness(it));
                search.count_request(denier);
            }
            if search.is_eager() {
                search.for_the_room = None;
                self.agenda.set(&wanted, now);
            }
        }
        match outcome {
            Outcome::Answered { size, brought } => {
                sources.answered(&server);
                self.answering.add((now - sent).min(SLOWEST_SAMPLE));
                let (steps, longest_walk) = match question {
                    Question::Event(..) => (trail.steps + 1, trail.longest_walk),
                    Question::Gap { .. } if size >= FIRST_PAGE => (1, 1),
                    Question::Gap { .. } => (1, WALK_AFTER_A_SHORT_PAGE),
                    Question::AuthChain(_) => (1, STEPS_BEFORE_ASKING_FOR_ALL),
                };
                if let Some(signer) = was_silent.filter(|_| !brought.is_empty()) {
                    self.end_key_turns(now, signer);
                }
                for event in brought {
                    self.next_shared_turn = None;
                    if let Some(search) = self.searches.get_mut(&event) {
                        search.first_denied = None;
                        let due = search.wait_for_the_room(now + STORING, self.storing.0);
                        self.agenda.set(&event, due);
                    }
                    self.trails.insert(event, Trail { steps, longest_walk, ..trail });
                }
            }
            Outcome::Keyless(signer) => {
                sources.answered(&server);
                self.key_turns.note_keyless(now, &signer);
                if let Some(search) = self.searches.get_mut(&wanted) {
                    if was_silent.is_none() && trail.need == NeededAs::Parent {
                        self.last_keyless_parent = Some(now);
                    }
                    search.silent_signer = Some(signer);
                }
            }
            Outcome::Refused if self.is_out => _ = self.next_shared_turn.get_or_insert(now),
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
        // One that waits for the room is on the agenda already.
        let needs_it = |search: &Search| search.for_the_room.is_none();
        if let Some(event) = waiting.find(|event| self.searches.get(event).is_some_and(needs_it)) {
            self.agenda.set(&event, now);
        }
    }
}
