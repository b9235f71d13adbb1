//! Whom to ask about which of a room's supplied states, and when.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use ruma::OwnedServerName;
use wade_graph::{EventIndex, Trust};
use wade_tasks::Backoff;

/// A plain peer expects no such request sooner (ruling 10). The wait also gathers the boundary events
/// of a join, so that one question covers them all.
pub(super) const PLAIN_PEERS_WAIT: Duration = Duration::from_secs(30);

/// How many servers are heard first on each supplied state. At least one is a live sender, since a
/// resident that lies about the state may lie about who the moderators are.
const PANEL: usize = 3;
const VOUCHED_ON_PANEL: usize = 2;

/// They may all be the liar's accomplices, so then every other witness is heard, and this many
/// senders in all whose answers are short. Plain ones take turns, one for each wait.
const MAX_SENDERS: usize = 32;

/// A state is confirmed once so many witnesses have given it, its source among them (ruling 24,
/// checking has an end).
const TO_CONFIRM: usize = 2;

/// After this many strangers have failed, the rest of them wait for the next round.
const MAX_FAILURES: usize = 12;

pub(super) const BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_hours(1));

/// Of strangers, who can have any number of names. Each witness has a place.
const MAX_WAITING_DISPUTES: usize = 8;

/// Why we think that a server is in the room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// Our user named it, or it has a moderator.
    Vouched,
    /// It has lately signed an event.
    Sender,
    /// Only the state that is in question says so.
    Listed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Candidate {
    pub(super) server: OwnedServerName,
    pub(super) role: Role,
    pub(super) has_digests: bool,
    /// Whether each of its answers is the whole list of a large state.
    pub(super) is_costly: bool,
    /// Whoever chose the join's `via` may have chosen all of it, so together they count as one witness.
    pub(super) is_via: bool,
    /// Whether it joined after us. Its word on a state at our join may then be our own, so it confirms nothing.
    pub(super) is_later: bool,
}

impl Candidate {
    pub(super) fn trust(&self) -> Trust {
        if self.role == Role::Vouched { Trust::Vouched } else { Trust::Stranger }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Effect {
    /// Nothing else is to be done until [`Machine::heard`].
    Hear(Candidate, Vec<EventIndex>),
    /// The same about every supplied state, checked or not, until [`Machine::settled`].
    Settle(Candidate),
    /// The witnesses have left some supplied state in doubt.
    SettleByHistory,
    MarkChecked(Vec<EventIndex>),
    WakeAt(Instant),
    Backoff,
}

struct Case {
    supplied_by: OwnedServerName,
    /// The same server, whose word the state is, until a witness has changed it.
    source: Option<OwnedServerName>,
    /// When the wait for plain peers began.
    since: Instant,
    due: Instant,
    heard: Vec<Candidate>,
    /// Those among them that have changed the state.
    correctors: Vec<Candidate>,
    /// Whether one of them differs from us and cannot prove it.
    is_unresolved: bool,
    /// Those that have failed since the last pause.
    failed: Vec<Candidate>,
    pause: Duration,
    /// Whether it is `due` at the end of that pause.
    is_pausing: bool,
}

/// Peers that have shown a different state. Strangers have a queue of their own, so that however
/// many of them cry wolf they neither delay a witness nor get more of our time.
#[derive(Default)]
struct Disputes {
    waiting: VecDeque<Candidate>,
    backoff_until: Option<Instant>,
    pause: Duration,
}

#[derive(Default)]
pub(super) struct Machine {
    cases: BTreeMap<EventIndex, Case>,
    suspects: Arc<BTreeSet<EventIndex>>,
    /// By [`Trust`].
    disputes: [Disputes; 2],
    is_hurried: bool,
}

impl Machine {
    /// Takes the events whose supplied states are unchecked, each with its state source.
    pub(super) fn observe(
        &mut self,
        now: Instant,
        unchecked: &BTreeMap<EventIndex, OwnedServerName>,
    ) {
        // A state that has a new source is checked afresh.
        self.cases.retain(|event, case| unchecked.get(event) == Some(&case.supplied_by));
        for (&event, source) in unchecked {
            self.cases.entry(event).or_insert_with(|| Case {
                supplied_by: source.clone(),
                source: Some(source.clone()),
                since: now,
                due: now,
                heard: Vec::new(),
                correctors: Vec::new(),
                is_unresolved: false,
                failed: Vec::new(),
                pause: Duration::ZERO,
                is_pausing: false,
            });
        }
    }

    /// Takes the states that must be compared by themselves. What was heard of one until then counts for nothing.
    pub(super) fn observe_suspects(&mut self, suspects: &Arc<BTreeSet<EventIndex>>) {
        let known = std::mem::replace(&mut self.suspects, suspects.clone());
        self.cases.retain(|event, _| known.contains(event) || !suspects.contains(event));
    }

    pub(super) fn suspects(&self) -> Arc<BTreeSet<EventIndex>> {
        self.suspects.clone()
    }

    pub(super) fn dispute(&mut self, peer: Candidate) {
        let waiting = &mut self.disputes[peer.trust() as usize].waiting;
        let has_a_place = peer.trust() == Trust::Vouched || waiting.len() < MAX_WAITING_DISPUTES;
        if has_a_place && !waiting.contains(&peer) {
            waiting.push_back(peer);
        }
    }

    /// Somebody waits for the witnesses to be heard, so plain ones are asked at once too.
    pub(super) fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// Nobody waits any more, so the remaining plain witnesses take their turns.
    pub(super) fn stop_hurrying(&mut self) {
        self.is_hurried = false;
    }

    /// Whether some witness among `candidates` has yet to have its say on some supplied state.
    pub(super) fn awaits_a_witness(&self, candidates: &[Candidate]) -> bool {
        candidates.iter().any(|witness| self.cases.values().any(|case| case.awaits(witness)))
    }

    /// Whether two witnesses have had their say on each supplied state as it is now.
    pub(super) fn has_two_witnesses(&self, candidates: &[Candidate]) -> bool {
        self.cases.values().all(|case| case.has_two_witnesses(candidates))
    }

    /// The supplied states that are not yet [confirmed](TO_CONFIRM).
    pub(super) fn unconfirmed(&self, candidates: &[Candidate]) -> BTreeSet<EventIndex> {
        let open = self.cases.iter().filter(|(_, case)| !case.is_confirmed(candidates));
        open.map(|(&event, _)| event).collect()
    }

    /// The supplied states on which nobody but their source has been heard.
    pub(super) fn unproven(&self, candidates: &[Candidate]) -> Vec<EventIndex> {
        let open = self.cases.iter().filter(|(_, case)| !case.is_proven(candidates));
        open.map(|(&event, _)| event).collect()
    }

    /// The hearing of a witness that has yet to have its say, and has not failed lately.
    pub(super) fn next_witness(&self, candidates: &[Candidate]) -> Option<Effect> {
        for witness in candidates {
            let open = |case: &Case| case.awaits(witness) && !case.failed.contains(witness);
            let events = self.cases.iter().filter_map(|(&event, case)| open(case).then_some(event));
            let events = Vec::from_iter(events);
            if !events.is_empty() {
                return Some(Effect::Hear(witness.clone(), events));
            }
        }
        None
    }

    /// Each witness that has not failed lately, and then the history in place of the others.
    fn next_in_a_hurry(&mut self, candidates: &[Candidate]) -> Option<Effect> {
        if let Some(hearing) = self.next_witness(candidates) {
            return Some(hearing);
        }
        self.is_hurried = false;
        self.awaits_a_witness(candidates).then_some(Effect::SettleByHistory)
    }

    /// `witness` has answered about some of the supplied states that it was `asked` about.
    pub(super) fn heard(
        &mut self,
        witness: &Candidate,
        asked: &[EventIndex],
        answered: &[EventIndex],
    ) {
        for event in asked {
            match self.cases.get_mut(event) {
                Some(case) if answered.contains(event) => {
                    case.heard.push(witness.clone());
                    if case.is_pausing {
                        case.due = case.since;
                    }
                }
                Some(case) => case.failed.push(witness.clone()),
                None => {}
            }
        }
    }

    /// `witness` has changed the state at some of `events`. It may have been lied to itself, so all
    /// the others are heard again, the state source too. A stranger's changes need no such check,
    /// since our own state has had to allow them.
    pub(super) fn corrected(&mut self, witness: &Candidate, events: &[EventIndex]) {
        for (_, case) in self.cases.iter_mut().filter(|(event, _)| events.contains(event)) {
            if witness.trust() == Trust::Vouched && !case.correctors.contains(witness) {
                case.correctors.push(witness.clone());
                case.heard.retain(|heard| case.correctors.contains(heard));
                case.source = None;
            }
        }
    }

    /// A witness differs from us at some of `events`, and cannot prove it.
    pub(super) fn left_unresolved(&mut self, events: &[EventIndex]) {
        for (event, case) in &mut self.cases {
            case.is_unresolved |= events.contains(event);
        }
    }

    /// A state that `is_disputed` is not its source's word, though it was changed before a restart or during the resync.
    pub(super) fn observe_disputes(&mut self, is_disputed: impl Fn(EventIndex) -> bool) {
        for (&event, case) in &mut self.cases {
            case.source.take_if(|_| is_disputed(event));
        }
    }

    /// A dispute with `peer` has ended, and `corrected` so many of our entries.
    pub(super) fn settled(&mut self, now: Instant, peer: &Candidate, corrected: usize) {
        let disputes = &mut self.disputes[peer.trust() as usize];
        // A stranger can always mint an event that passes, so that earns it no more of our time.
        let is_forgiven = corrected > 0 && peer.trust() == Trust::Vouched;
        let has_been_quiet =
            disputes.backoff_until.is_some_and(|until| until + BACKOFF.longest < now);
        disputes.pause = BACKOFF.after(if is_forgiven || has_been_quiet {
            Duration::ZERO
        } else {
            disputes.pause
        });
        disputes.backoff_until = Some(now + disputes.pause);
    }

    /// What to do next. `candidates` are in the order in which they should be asked.
    pub(super) fn poll(&mut self, now: Instant, candidates: &[Candidate]) -> Effect {
        if self.is_hurried
            && let Some(effect) = self.next_in_a_hurry(candidates)
        {
            return effect;
        }
        let (mut checked, mut next, mut is_in_doubt) = (Vec::new(), None, false);
        for (&event, case) in self.cases.iter_mut().filter(|(_, case)| case.due <= now) {
            if std::mem::take(&mut case.is_pausing) {
                // It may have come along with another meanwhile, which does not use up this round.
                case.failed.clear();
            }
            let (panel, ripe) = (case.still_to_hear(candidates), case.since + PLAIN_PEERS_WAIT);
            match panel.iter().find(|witness| witness.has_digests || ripe <= now) {
                Some(&witness) => next = next.or(Some((event, witness))),
                None if !panel.is_empty() => case.due = ripe,
                None if case.is_proven(candidates) && !case.awaits_somebody() => {
                    checked.push(event)
                }
                None => {
                    is_in_doubt |= ripe <= now;
                    case.failed.clear();
                    case.pause = BACKOFF.after(case.pause);
                    (case.due, case.is_pausing) = (now + case.pause, true);
                }
            }
        }
        if is_in_doubt {
            return Effect::SettleByHistory;
        } else if !checked.is_empty() {
            return Effect::MarkChecked(checked);
        }
        let rested = self.disputes.iter_mut().filter(|d| d.backoff_until <= Some(now));
        if let Some(peer) = rested.filter_map(|disputes| disputes.waiting.pop_front()).next() {
            return Effect::Settle(peer);
        }
        if let Some((first, witness)) = next {
            // Those that are not yet due come along, since one question is likely to cover all.
            let others = self.cases.iter_mut().filter(|(event, case)| {
                **event != first && case.still_to_hear(candidates).contains(&witness)
            });
            let others = others.map(|(&event, case)| {
                // Only an answer ends a pause, or two cases could end each other's for ever.
                if !case.is_pausing {
                    case.due = case.due.min(now);
                }
                event
            });
            let events = Vec::from_iter([first].into_iter().chain(others));
            for (_, case) in self.cases.iter_mut().filter(|(event, _)| events.contains(event)) {
                if !witness.has_digests
                    && case.heard.len() + 1 >= PANEL
                    && case.panel(candidates).len() <= 1
                {
                    case.since = now;
                }
            }
            return Effect::Hear(witness.clone(), events);
        }
        let resting = self.disputes.iter().filter(|disputes| !disputes.waiting.is_empty());
        let times = resting.filter_map(|disputes| disputes.backoff_until);
        times
            .chain(self.cases.values().map(|case| case.due))
            .min()
            .map_or(Effect::Backoff, Effect::WakeAt)
    }
}

impl Case {
    fn awaits(&self, witness: &Candidate) -> bool {
        witness.role == Role::Vouched
            && self.source.as_ref() != Some(&witness.server)
            && self.heard.iter().all(|heard| heard.server != witness.server)
    }

    /// Where witnesses have differed one of them is wrong, and no two are enough.
    fn is_confirmed(&self, candidates: &[Candidate]) -> bool {
        self.has_two_witnesses(candidates) && self.correctors.is_empty() && !self.is_unresolved
    }

    fn has_two_witnesses(&self, candidates: &[Candidate]) -> bool {
        let agreeing = candidates.iter().filter(|it| it.role == Role::Vouched && !self.awaits(it));
        let agreeing =
            agreeing.filter(|it| !it.is_later || self.source.as_ref() == Some(&it.server));
        let apart = BTreeSet::from_iter(agreeing.map(|it| (!it.is_via).then_some(&it.server)));
        apart.len() >= TO_CONFIRM
    }

    /// Those in `role` that have not been asked in this round.
    fn fresh<'a>(
        &self,
        candidates: &'a [Candidate],
        role: Role,
    ) -> impl Iterator<Item = &'a Candidate> {
        let strangers_failed = self.failed.iter().filter(|f| f.role != Role::Vouched).count();
        let has_turn = role == Role::Vouched || strangers_failed < MAX_FAILURES;
        candidates.iter().filter(move |Candidate { server, role: its, .. }| {
            let is_asked = self.heard.iter().chain(&self.failed).any(|c| c.server == *server);
            has_turn && *its == role && self.source.as_ref() != Some(server) && !is_asked
        })
    }

    fn count_heard(&self, role: Role) -> usize {
        self.heard.iter().filter(|heard| heard.role == role).count()
    }

    /// Who is left of the [`PANEL`]. Every further Wade witness is heard with it, and takes nobody's seat.
    fn panel<'a>(&self, candidates: &'a [Candidate]) -> Vec<&'a Candidate> {
        let may_sit = |it: &&Candidate| {
            it.role == Role::Vouched
                && self.source.as_ref() != Some(&it.server)
                && self.failed.iter().all(|failed| failed.server != it.server)
        };
        let seated = Vec::from_iter(candidates.iter().filter(may_sit).take(VOUCHED_ON_PANEL));
        let witnesses = self.fresh(candidates, Role::Vouched);
        let witnesses = witnesses.filter(|it| it.has_digests || seated.contains(it));
        let seats = PANEL.saturating_sub(seated.len() + self.count_heard(Role::Sender));
        witnesses.chain(self.fresh(candidates, Role::Sender).take(seats)).collect()
    }

    fn still_to_hear<'a>(&self, candidates: &'a [Candidate]) -> Vec<&'a Candidate> {
        let (mut next, fresh) = (self.panel(candidates), |role| self.fresh(candidates, role));
        if next.is_empty() {
            let seats = MAX_SENDERS.saturating_sub(self.count_heard(Role::Sender));
            let senders = fresh(Role::Sender).filter(|it| !it.is_costly).take(seats);
            next.extend(fresh(Role::Vouched).chain(senders));
        }
        if next.is_empty() && self.heard.is_empty() {
            next.extend(fresh(Role::Listed).take(1));
        }
        next
    }

    /// One that has failed may be the honest one, so it has about an hour to do better. So have
    /// those who hold the history that would resolve a difference.
    fn awaits_somebody(&self) -> bool {
        let has_failed = self.failed.iter().any(|failed| failed.role != Role::Listed);
        self.pause < BACKOFF.longest && (has_failed || self.is_unresolved)
    }

    /// A server that only the state source has named, or that came later, proves nothing while there are better ones to await.
    fn is_proven(&self, candidates: &[Candidate]) -> bool {
        let is_witness = |other: &Candidate| {
            other.role != Role::Listed
                && !other.is_later
                && self.source.as_ref() != Some(&other.server)
        };
        self.heard.iter().any(is_witness)
            || !self.heard.is_empty() && !candidates.iter().any(is_witness)
    }
}
