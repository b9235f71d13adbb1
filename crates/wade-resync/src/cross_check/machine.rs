//! Whom to ask about which of a room's supplied states, and when.
//!
//! The witnesses are heard side by side, so that none waits for a silent one. Strangers are heard one at a time.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use ruma::OwnedServerName;
use wade_graph::{EventIndex, Trust};

use super::case::{BACKOFF, Candidate, Case, Outcome, Round};

/// How many witnesses give us a whole list at a time. Each takes over 10 MB to hold.
pub(super) const LISTS_AT_ONCE: usize = 3;

/// Of strangers, who can have any number of names. Each witness has a place.
const MAX_WAITING_DISPUTES: usize = 8;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Effect {
    /// That server is asked nothing else until [`Machine::heard`].
    Hear(Summons),
    /// A hearing on every supplied state, checked or not, which ends in [`Machine::settled`].
    Settle(Candidate),
    /// The witnesses have left some supplied state in doubt.
    SettleByHistory,
    MarkChecked(Vec<EventIndex>),
    WakeAt(Instant),
    Backoff,
}

/// What one server is to be heard on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Summons {
    pub(super) who: Candidate,
    pub(super) events: Vec<EventIndex>,
    /// The states that are worth a further whole list, or `None` if its answers are short.
    pub(super) worth_a_list: Option<BTreeSet<EventIndex>>,
}

/// Peers that have shown a different state. Strangers have a queue of their own, so that however
/// many of them cry wolf they neither delay a witness nor get more of our time.
#[derive(Default)]
struct Disputes {
    waiting: VecDeque<Candidate>,
    is_settling: bool,
    backoff_until: Option<Instant>,
    pause: Duration,
}

/// When to ask again a witness that has failed while the room awaits it. A round of strangers can take minutes.
#[derive(Default)]
struct Retry {
    at: Option<Instant>,
    pause: Duration,
}

#[derive(Default)]
pub(super) struct Machine {
    cases: BTreeMap<EventIndex, Case>,
    suspects: Arc<BTreeSet<EventIndex>>,
    /// Those whose hearings are under way.
    busy: Vec<Candidate>,
    /// The witnesses that have missed the roll call.
    absent: BTreeSet<OwnedServerName>,
    retries: BTreeMap<OwnedServerName, Retry>,
    /// By [`Trust`].
    disputes: [Disputes; 2],
    is_awaited: bool,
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
            let case = self.cases.entry(event).or_insert_with(|| Case::new(now, source));
            case.is_awaited |= self.is_awaited;
        }
    }

    /// Takes whether the room awaits its witnesses, and which of them are `absent`.
    pub(super) fn observe_wait(&mut self, is_awaited: bool, absent: BTreeSet<OwnedServerName>) {
        (self.is_awaited, self.absent) = (is_awaited, absent);
        if !is_awaited {
            self.is_hurried = false;
            self.retries.clear();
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

    /// Whether some witness among `candidates` has yet to have its say on some supplied state.
    pub(super) fn awaits_a_witness(&self, candidates: &[Candidate]) -> bool {
        candidates.iter().any(|witness| self.cases.values().any(|case| case.awaits(witness)))
    }

    /// Whether a witness that has shown a different state is being heard.
    pub(super) fn is_settling_with_a_witness(&self) -> bool {
        self.disputes[Trust::Vouched as usize].is_settling
    }

    /// Whether two witnesses have had their say on each supplied state as it is now.
    pub(super) fn has_two_witnesses(&self, candidates: &[Candidate]) -> bool {
        self.cases.values().all(|case| case.has_two_witnesses(candidates))
    }

    /// The supplied states on which nobody but their source has been heard.
    pub(super) fn unproven(&self, candidates: &[Candidate]) -> Vec<EventIndex> {
        let open = self.cases.iter().filter(|(_, case)| !case.is_proven(candidates));
        open.map(|(&event, _)| event).collect()
    }

    /// The server of `summons` has `answered` about some of its states, and been `spared` a list for some.
    /// Report its corrections and differences first.
    pub(super) fn heard(
        &mut self,
        now: Instant,
        Summons { who, events, .. }: &Summons,
        (answered, spared): (&[EventIndex], &[EventIndex]),
        candidates: &[Candidate],
    ) {
        self.busy.retain(|it| it.server != who.server);
        let mut has_failed = false;
        for (event, case) in self.cases.iter_mut().filter(|(event, _)| events.contains(event)) {
            let outcome = match (answered.contains(event), spared.contains(event)) {
                (true, _) => Outcome::Answered,
                (false, true) => Outcome::Spared,
                (false, false) => Outcome::Failed,
            };
            has_failed |= outcome == Outcome::Failed;
            case.hear(who, outcome, candidates);
        }
        if has_failed && who.is_witness() && self.is_awaited {
            let retry = self.retries.entry(who.server.clone()).or_default();
            retry.pause = BACKOFF.after(retry.pause);
            retry.at = Some(now + retry.pause);
        }
    }

    /// `witness` has changed the state at some of `events`, so the others are heard again. A stranger's
    /// changes need no such check, since our own state has had to allow them.
    pub(super) fn corrected(&mut self, witness: &Candidate, events: &[EventIndex]) {
        for (event, case) in &mut self.cases {
            if witness.is_witness() && events.contains(event) {
                case.corrected_by(witness);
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
        disputes.is_settling = false;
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
        for (server, retry) in &mut self.retries {
            if retry.at.take_if(|at| *at <= now).is_some() && !self.absent.contains(server) {
                self.cases.values_mut().for_each(|case| case.forgive(server));
            }
        }
        let (mut checked, mut is_in_doubt) = (Vec::new(), false);
        for (&event, case) in &mut self.cases {
            case.excuse_the_spared(candidates);
            match case.advance(now, candidates) {
                Some(Round::Checked) => checked.push(event),
                // In a hurry each witness is asked once, and then the history in place of the others.
                Some(Round::InDoubt { is_ripe }) => {
                    is_in_doubt |= std::mem::take(&mut self.is_hurried) || is_ripe;
                }
                None => {}
            }
        }
        if is_in_doubt {
            return Effect::SettleByHistory;
        } else if !checked.is_empty() {
            return Effect::MarkChecked(checked);
        }
        for disputes in self.disputes.iter_mut().filter(|it| !it.is_settling) {
            if let Some(peer) =
                disputes.waiting.pop_front_if(|_| disputes.backoff_until <= Some(now))
            {
                disputes.is_settling = true;
                return Effect::Settle(peer);
            }
        }

        let turns = self.turns(now, candidates);
        // What a Wade witness confirms, no plain one needs to list.
        let due = turns.iter().filter(|(turn, _)| *turn <= now).map(|&(_, who)| who);
        if let Some(who) =
            due.min_by_key(|it| (!it.is_witness(), it.is_witness() && !it.has_digests))
        {
            return Effect::Hear(self.summon(now, who, candidates));
        }
        if self.is_hurried && !self.busy.iter().any(Candidate::is_witness) {
            self.is_hurried = false;
            if self.awaits_a_witness(candidates) {
                return Effect::SettleByHistory;
            }
        }
        let resting = self.disputes.iter().filter(|it| !it.waiting.is_empty() && !it.is_settling);
        (turns.into_iter().map(|(turn, _)| turn))
            .chain(resting.filter_map(|disputes| disputes.backoff_until))
            .chain(self.cases.values().filter_map(|case| case.paused_until))
            .chain(self.retries.values().filter_map(|retry| retry.at))
            .min()
            .map_or(Effect::Backoff, Effect::WakeAt)
    }

    /// Who could be asked but for the clock, and from when.
    fn turns<'a>(
        &self,
        now: Instant,
        candidates: &'a [Candidate],
    ) -> Vec<(Instant, &'a Candidate)> {
        let mut turns = Vec::new();
        for case in
            self.cases.values().filter(|case| self.is_hurried || case.paused_until.is_none())
        {
            for who in case.still_to_hear(candidates) {
                if !self.has_a_seat(who) || case.holds_back(who, candidates) {
                    continue;
                } else if self.is_hurried && who.is_witness() {
                    turns.push((now, who));
                } else if case.paused_until.is_none() {
                    turns.push((case.turn_of(who, candidates), who));
                }
            }
        }
        turns
    }

    /// An absent witness takes no seat, since it is unlikely to send anything.
    fn has_a_seat(&self, who: &Candidate) -> bool {
        let lists = |it: &Candidate| it.is_costly && !self.absent.contains(&it.server);
        let listing = self.busy.iter().filter(|it| it.is_witness() && lists(it)).count();
        self.busy.iter().all(|it| it.server != who.server && (it.is_witness() || who.is_witness()))
            && (!lists(who) || listing < LISTS_AT_ONCE)
    }

    /// The states that are not yet due come along, since one question is likely to cover all. So do those on which
    /// a witness has failed.
    fn summon(&mut self, now: Instant, who: &Candidate, candidates: &[Candidate]) -> Summons {
        if who.is_witness() {
            self.cases.values_mut().for_each(|case| case.forgive(&who.server));
        }
        let is_open = |case: &Case| case.still_to_hear(candidates).contains(&who);
        let events = self.cases.iter().filter(|(_, case)| is_open(case)).map(|(&event, _)| event);
        self.ask(now, who, events.collect(), candidates)
    }

    pub(super) fn ask(
        &mut self,
        now: Instant,
        who: &Candidate,
        events: Vec<EventIndex>,
        candidates: &[Candidate],
    ) -> Summons {
        let mut in_full = BTreeSet::new();
        for (&event, case) in self.cases.iter_mut().filter(|(event, _)| events.contains(event)) {
            case.ask(now, who, candidates);
            in_full.extend(case.is_asking_in_full(who).then_some(event));
        }
        self.busy.push(who.clone());
        Summons { who: who.clone(), events, worth_a_list: who.is_costly.then_some(in_full) }
    }
}
