//! The search for the state before one event: whom to ask next, and when to stop hoping.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use ruma::{OwnedServerName, ServerName};

use super::{Lane, Outcome, roll_call::Pass};
use crate::fetch::Sources;

/// Synapse builds an answer whole before it sends any of it, which in a huge room takes minutes.
/// Only once servers have run out of time do we assume that, since a silent one looks the same.
pub(crate) const FIRST_TIMEOUT: Duration = Duration::from_secs(45);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(300);

const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(120);
/// After this many servers it is the resident's turn again.
const ROUND: usize = 8;
/// An event is set aside when this many servers have been denying its state for this long.
const DENIALS: usize = 3;
pub(crate) const DENYING: Duration = Duration::from_secs(60);
/// Or when one has for this long, since the others may all be dead.
const LONE_DENYING: Duration = Duration::from_secs(300);
/// Or when every request has failed for this long. It leaves time to turn full within ten minutes.
pub(crate) const FAILING: Duration = Duration::from_secs(300);

pub(super) struct Search {
    /// Its place in the order in which the searches were opened.
    pub(super) number: u64,
    pub(super) began: Instant,
    /// By [`Lane`].
    pub(super) last_asked: [Option<Instant>; 2],
    origin: OwnedServerName,
    /// By [`Lane`].
    attempts: [Attempts; 2],
    failures: usize,
    first_denied: Option<Instant>,
    deniers: BTreeSet<OwnedServerName>,
    /// Whether our own state allowed the event when its state was last denied.
    is_allowed: bool,
    /// The witnesses that have had their turn ahead of the members.
    witnesses_asked: Vec<OwnedServerName>,
    /// Whether those have been given a second turn.
    has_recalled_witnesses: bool,
    /// Whether a server has told a state that we could not use.
    was_told: bool,
}

#[derive(Default)]
struct Attempts {
    /// The servers that have been asked in this round.
    tried: Vec<OwnedServerName>,
    /// Each is asked once, out of turn.
    witnesses: Vec<OwnedServerName>,
    /// The servers whose unusable states have had us turn to those.
    unusable: BTreeSet<OwnedServerName>,
    /// Where it is in the room's turns. It keeps its own place only during a resync.
    place: Option<usize>,
    pass: Pass,
    timeouts: u32,
    first_failed: Option<Instant>,
}

impl Search {
    pub(super) fn new(number: u64, origin: OwnedServerName, began: Instant) -> Self {
        let (attempts, failures, first_denied, deniers, is_allowed, witnesses_asked) =
            Default::default();
        Self {
            number,
            began,
            last_asked: [None; 2],
            origin,
            attempts,
            failures,
            first_denied,
            deniers,
            is_allowed,
            witnesses_asked,
            has_recalled_witnesses: false,
            was_told: false,
        }
    }

    /// The witnesses that are yet to be asked before any mere member is (ruling 17).
    pub(super) fn witnesses_to_come<'a>(
        &self,
        sources: &'a Sources,
    ) -> impl Iterator<Item = &'a OwnedServerName> {
        let may_ask =
            |it: &OwnedServerName| *it != self.origin || sources.is_via(it) || sources.goes_by_rank;
        sources
            .witnesses_in_reach()
            .filter(move |it| may_ask(it) && !self.witnesses_asked.contains(it))
    }

    /// The next of those that is `in_lane`.
    pub(super) fn choose_witness(
        &mut self,
        lane: Lane,
        in_lane: impl Fn(&ServerName) -> bool,
        sources: &Sources,
    ) -> Option<OwnedServerName> {
        let goes_last = |it: &&OwnedServerName| {
            **it == self.origin && !sources.goes_by_rank && !self.may_ask_origin(lane, sources)
        };
        let witness =
            self.witnesses_to_come(sources).filter(|it| in_lane(it)).min_by_key(goes_last)?.clone();
        self.attempts[lane as usize].tried.push(witness.clone());
        Some(witness)
    }

    pub(super) fn has_asked_witness(&mut self, witness: &OwnedServerName) {
        if !self.witnesses_asked.contains(witness) {
            self.witnesses_asked.push(witness.clone());
        }
    }

    /// Gives the witnesses a second turn, but no third, or a liar could keep the other members from theirs.
    pub(super) fn recall_witnesses(&mut self) {
        if !std::mem::replace(&mut self.has_recalled_witnesses, true) {
            self.witnesses_asked.clear();
        }
    }

    /// The server to ask next, among those that are `in_lane`: the resident, then whoever has been
    /// answering, and then the others in turn.
    pub(super) fn choose(
        &mut self,
        lane: Lane,
        in_lane: impl Fn(&ServerName) -> bool,
        resident: Option<&OwnedServerName>,
        sources: &mut Sources,
    ) -> Option<OwnedServerName> {
        let origin = self.may_ask_origin(lane, sources).then_some(&self.origin);
        let may_ask =
            |it: &OwnedServerName| in_lane(it) && (*it != self.origin || origin.is_some());
        let Attempts { tried, witnesses, place, .. } = &mut self.attempts[lane as usize];
        if let Some(position) = witnesses.iter().position(may_ask) {
            return Some(witnesses.remove(position));
        }
        *place = place.filter(|_| resident.is_some());
        // A resident that has failed waits for the next round, or each of a wide graph's boundary
        // events would sit out the same time-out in turn.
        let if_in_favour = resident.filter(|resident| sources.favourites().contains(resident));
        let mut untried = |resident: Option<&OwnedServerName>, tried: &[OwnedServerName]| {
            let will_do = |server: &OwnedServerName| in_lane(server) && !tried.contains(server);
            let first = resident.into_iter().chain(origin).find(|server| will_do(server));
            first
                .cloned()
                .or_else(|| sources.find_from(place, |it| *it != self.origin && will_do(it)))
        };
        let in_this_round = (tried.len() < ROUND).then(|| untried(if_in_favour, tried)).flatten();
        let server = in_this_round.or_else(|| {
            tried.clear();
            untried(resident, &[])
        })?;
        tried.push(server.clone());
        Some(server)
    }

    /// `server` has given an unusable state. If it is no witness, the witnesses may do better. The other
    /// lane is left alone, or it might begin with the first of them again and again. So might this one,
    /// if the same server could have us begin twice.
    pub(super) fn turn_to_witnesses(
        &mut self,
        lane: Lane,
        server: &OwnedServerName,
        sources: &Sources,
    ) {
        let attempts = &mut self.attempts[lane as usize];
        if !sources.is_witness(server) && attempts.unusable.insert(server.clone()) {
            attempts.witnesses = sources.witnesses().to_vec();
        }
    }

    pub(super) fn goes_out_of_turn(&self, lane: Lane, server: &OwnedServerName) -> bool {
        self.attempts[lane as usize].witnesses.contains(server)
    }

    /// For a server that a roll call has chosen.
    pub(super) fn has_had_its_turn(&mut self, lane: Lane, server: &OwnedServerName) {
        self.attempts[lane as usize].witnesses.retain(|witness| witness != server);
    }

    pub(super) fn pass(&mut self, lane: Lane) -> &mut Pass {
        &mut self.attempts[lane as usize].pass
    }

    pub(super) fn failures(&self) -> usize {
        self.failures
    }

    /// Whether `server` is still in the room, and its word would be taken.
    pub(super) fn may_ask(&self, server: &OwnedServerName, lane: Lane, sources: &Sources) -> bool {
        sources.members().binary_search(server).is_ok()
            && (*server != self.origin || self.may_ask_origin(lane, sources))
    }

    /// An event's origin could make up a state to suit it, so its word is taken only when nobody
    /// else can be asked, and never against a denial. There are three exceptions. Our user chose the
    /// servers of the join's `via`. A witness may be the only one old enough to know. And an event that
    /// our own state allows gains nothing by such a state, while its origin may be the last to know it.
    fn may_ask_origin(&self, lane: Lane, sources: &Sources) -> bool {
        sources.members().iter().all(|server| *server == self.origin)
            || sources.is_via(&self.origin) && (lane == Lane::Wade || self.failures > 0)
            || self.failures >= ROUND
                && (self.deniers.is_empty() || self.is_allowed || sources.is_witness(&self.origin))
    }

    /// Whether it is still worth waiting for one of the servers that are `preferred`.
    pub(super) fn has_hope_in(
        &self,
        preferred: impl Fn(&ServerName) -> bool,
        sources: &Sources,
    ) -> bool {
        let may_know = |server: &OwnedServerName| {
            !self.deniers.contains(server) && (*server != self.origin || sources.is_via(server))
        };
        self.deniers.len() < DENIALS
            && sources.members().iter().any(|it| preferred(it) && may_know(it))
    }

    /// Whether it has met no denial, and few failures.
    pub(super) fn is_promising(&self) -> bool {
        !self.has_been_denied() && self.failures < DENIALS
    }

    pub(super) fn has_been_denied(&self) -> bool {
        self.first_denied.is_some()
    }

    /// How long the next server has to begin its answer.
    pub(super) fn timeout(&self, lane: Lane) -> Duration {
        (FIRST_TIMEOUT * (1 + self.attempts[lane as usize].timeouts)).min(LONGEST_TIMEOUT)
    }

    /// The pause after an attempt that has come to nothing.
    pub(super) fn pause(&mut self, now: Instant, lane: Lane, servers: usize) -> Duration {
        let longest = LONGEST_PAUSE / servers.max(1) as u32;
        let first_failed = *self.attempts[lane as usize].first_failed.get_or_insert(now);
        ((now - first_failed) / 4).max(SHORTEST_PAUSE).min(longest)
    }

    pub(super) fn record(
        &mut self,
        now: Instant,
        lane: Lane,
        server: OwnedServerName,
        outcome: Outcome,
    ) {
        self.failures += 1;
        let attempts = &mut self.attempts[lane as usize];
        match outcome {
            Outcome::Denied => self.is_allowed = false,
            Outcome::DeniedThoughAllowed => self.is_allowed = true,
            Outcome::TimedOut => attempts.timeouts += 1,
            // It has helped in another way, and has not been asked for the state yet.
            Outcome::GaveParents => attempts.tried.retain(|tried| *tried != server),
            Outcome::Unusable => self.was_told = true,
            Outcome::Supplied | Outcome::Failed => {}
        }
        if outcome.is_denial() {
            self.first_denied.get_or_insert(now);
            self.deniers.extend((self.deniers.len() < DENIALS).then_some(server));
        }
    }

    /// Whether it has got nowhere for long, whatever the failures were.
    pub(super) fn is_overdue(&self, now: Instant) -> bool {
        self.failures > 1 && now >= self.began + FAILING
    }

    fn has_enough_deniers(&self, sources: &Sources) -> bool {
        let others = sources.members().iter().filter(|server| **server != self.origin);
        self.deniers.len() >= others.take(DENIALS).count()
    }

    /// Whether the witnesses in reach have had their turn, and enough servers have denied the state.
    pub(super) fn is_widely_denied(&self, sources: &Sources) -> bool {
        self.has_been_denied()
            && self.has_enough_deniers(sources)
            && self.witnesses_to_come(sources).next().is_none()
    }

    pub(super) fn is_known_to_nobody(&self, sources: &Sources) -> bool {
        !self.was_told && self.is_widely_denied(sources)
    }

    pub(super) fn is_hopeless(&self, now: Instant, sources: &Sources) -> bool {
        let timeout = if self.has_enough_deniers(sources) { DENYING } else { LONE_DENYING };
        self.first_denied.is_some_and(|first| now >= first + timeout)
    }
}
