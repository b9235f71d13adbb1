//! Who has been heard on one supplied state, who is left, and when their turns come.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use ruma::OwnedServerName;
use wade_graph::Trust;
use wade_tasks::Backoff;

/// In a small room a plain peer expects no such request sooner (ruling 10). The wait also gathers
/// the states that are told about the same time, so that one question covers them all.
pub(super) const PLAIN_PEERS_WAIT: Duration = Duration::from_secs(30);
/// The same for a state that holds up nothing and is confirmed, where the answer is a whole list.
pub(super) const CONFIRMED_STATES_WAIT: Duration = Duration::from_mins(5);

/// How many servers are heard first on each supplied state. At least one is a live sender, since a
/// resident that lies about the state may lie about who the moderators are.
const PANEL: usize = 3;
const VOUCHED_ON_PANEL: usize = 2;

/// They may all be the liar's accomplices, so then every other witness is heard, and this many
/// senders in all whose answers are short. Plain ones take turns, one for each wait.
const MAX_SENDERS: usize = 32;

/// A state is confirmed once so many witnesses have given it, its source among them (ruling 24,
/// checking has an end).
pub const TO_CONFIRM: usize = 2;

/// After this many strangers have failed, the rest of them wait for the next round.
const MAX_FAILURES: usize = 12;

pub(super) const BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_hours(1));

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
    pub(super) fn is_witness(&self) -> bool {
        self.role == Role::Vouched
    }

    pub(super) fn trust(&self) -> Trust {
        if self.is_witness() { Trust::Vouched } else { Trust::Stranger }
    }
}

/// What a hearing has come to on one state.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outcome {
    Answered,
    /// The server agrees with us elsewhere, and was spared a list for this state.
    Spared,
    Failed,
}

/// A hearing that is under way.
struct Asked {
    who: Candidate,
    /// Whether it gives a list for this very state, if its first does not cover that.
    is_in_full: bool,
}

pub(super) struct Case {
    pub(super) supplied_by: OwnedServerName,
    /// The same server, whose word the state is, until a witness has changed it.
    pub(super) source: Option<OwnedServerName>,
    /// Whether the room has awaited the witnesses' word on it.
    pub(super) is_awaited: bool,
    /// Whether somebody who was heard differs from us and cannot prove it.
    pub(super) is_unresolved: bool,
    since: Instant,
    plain_strangers_turn: Instant,
    asking: Vec<Asked>,
    heard: Vec<Candidate>,
    /// Those that have changed the state.
    correctors: Vec<Candidate>,
    /// They count as heard once the state is confirmed.
    spared: Vec<Candidate>,
    /// Those that have failed since the last pause.
    failed: Vec<Candidate>,
    pause: Duration,
    pub(super) paused_until: Option<Instant>,
}

/// How a round has ended in which everybody was asked.
pub(super) enum Round {
    Checked,
    /// Another follows after a pause. Plain peers may be asked for the history if it `is_ripe`.
    InDoubt {
        is_ripe: bool,
    },
}

fn has(list: &[Candidate], who: &Candidate) -> bool {
    list.iter().any(|it| it.server == who.server)
}

impl Case {
    pub(super) fn new(now: Instant, source: &OwnedServerName) -> Self {
        Self {
            supplied_by: source.clone(),
            source: Some(source.clone()),
            is_awaited: false,
            is_unresolved: false,
            since: now,
            plain_strangers_turn: now + PLAIN_PEERS_WAIT,
            asking: Vec::new(),
            heard: Vec::new(),
            correctors: Vec::new(),
            spared: Vec::new(),
            failed: Vec::new(),
            pause: Duration::ZERO,
            paused_until: None,
        }
    }

    fn is_source(&self, who: &Candidate) -> bool {
        self.source.as_ref() == Some(&who.server)
    }

    pub(super) fn awaits(&self, witness: &Candidate) -> bool {
        witness.is_witness() && !self.is_source(witness) && !has(&self.heard, witness)
    }

    /// Where witnesses have differed one of them is wrong, and no two are enough.
    fn is_contested(&self) -> bool {
        !self.correctors.is_empty() || self.is_unresolved
    }

    pub(super) fn is_confirmed(&self, candidates: &[Candidate]) -> bool {
        !self.is_contested() && self.has_two_witnesses(candidates)
    }

    pub(super) fn has_two_witnesses(&self, candidates: &[Candidate]) -> bool {
        let agreeing = candidates.iter().filter(|it| it.is_witness() && !self.awaits(it));
        let agreeing = agreeing.filter(|it| !it.is_later || self.is_source(it));
        let apart = BTreeSet::from_iter(agreeing.map(|it| (!it.is_via).then_some(&it.server)));
        apart.len() >= TO_CONFIRM
    }

    /// A server that only the state source has named, or that came later, proves nothing while there are better ones to await.
    pub(super) fn is_proven(&self, candidates: &[Candidate]) -> bool {
        let counts =
            |it: &Candidate| it.role != Role::Listed && !it.is_later && !self.is_source(it);
        self.heard.iter().any(counts) || !self.heard.is_empty() && !candidates.iter().any(counts)
    }

    /// Those in `role` that have yet to be asked in this round, or to be asked in full.
    fn fresh<'a>(
        &self,
        candidates: &'a [Candidate],
        role: Role,
    ) -> impl Iterator<Item = &'a Candidate> {
        let strangers_failed = self.failed.iter().filter(|it| !it.is_witness()).count();
        let has_turn = role == Role::Vouched || strangers_failed < MAX_FAILURES;
        candidates.iter().filter(move |it| {
            has_turn
                && it.role == role
                && !self.is_source(it)
                && !has(&self.heard, it)
                && !has(&self.failed, it)
                && self.asking.iter().all(|asked| asked.who.server != it.server)
        })
    }

    /// How many senders are on the [`PANEL`], and how many have been asked in all.
    fn senders_seats(&self, candidates: &[Candidate]) -> (usize, usize) {
        let may_sit =
            |it: &&Candidate| it.is_witness() && !self.is_source(it) && !has(&self.failed, it);
        let seated = candidates.iter().filter(may_sit).take(VOUCHED_ON_PANEL).count();
        let asked =
            self.heard.iter().chain(&self.spared).chain(self.asking.iter().map(|it| &it.who));
        (PANEL - seated, asked.filter(|it| it.role == Role::Sender).count())
    }

    /// Every witness, and the senders on the panel. The others come once no witness is answering.
    pub(super) fn still_to_hear<'a>(&self, candidates: &'a [Candidate]) -> Vec<&'a Candidate> {
        let (on_panel, asked) = self.senders_seats(candidates);
        // One that joined after us is asked only to find out whether it can stand in for a witness.
        let needs_no_later = self.is_confirmed(candidates);
        let senders =
            self.fresh(candidates, Role::Sender).filter(|it| !(it.is_later && needs_no_later));
        let (spared, senders): (Vec<_>, Vec<_>) = senders.partition(|it| has(&self.spared, it));

        let mut next = Vec::from_iter(self.fresh(candidates, Role::Vouched).chain(spared));
        if asked < on_panel {
            next.extend(senders.into_iter().take(on_panel - asked));
        } else if self.asking.is_empty() {
            let cheap = senders.into_iter().filter(|it| !it.is_costly);
            next.extend(cheap.take(MAX_SENDERS.saturating_sub(asked)));
        }
        if next.is_empty() && self.heard.is_empty() && self.asking.is_empty() {
            next.extend(self.fresh(candidates, Role::Listed).take(1));
        }
        next
    }

    /// From when `who` may be asked, unless somebody is in a hurry.
    pub(super) fn turn_of(&self, who: &Candidate, candidates: &[Candidate]) -> Instant {
        if who.has_digests || who.is_costly && self.is_awaited {
            self.since
        } else if who.is_costly && self.is_confirmed(candidates) {
            self.since + CONFIRMED_STATES_WAIT
        } else if who.is_witness() {
            self.since + PLAIN_PEERS_WAIT
        } else {
            self.plain_strangers_turn
        }
    }

    /// Whether a list for this very state would tell us anything. A hearing under way may confirm it.
    fn is_worth_a_list(&self, who: &Candidate, candidates: &[Candidate]) -> bool {
        let may_confirm = |it: &Asked| !who.is_witness() || it.who.is_witness() && it.is_in_full;
        self.is_contested()
            || !self.has_two_witnesses(candidates) && !self.asking.iter().any(may_confirm)
    }

    /// Whether `who` is to wait for a hearing that is under way. Only the first lists that the room awaits come side by side.
    pub(super) fn holds_back(&self, who: &Candidate, candidates: &[Candidate]) -> bool {
        who.is_costly
            && (!self.is_awaited || has(&self.spared, who))
            && !self.is_confirmed(candidates)
            && !self.is_worth_a_list(who, candidates)
    }

    pub(super) fn ask(&mut self, now: Instant, who: &Candidate, candidates: &[Candidate]) {
        let is_in_full = !who.is_costly || self.is_worth_a_list(who, candidates);
        self.spared.retain(|it| it.server != who.server);
        self.asking.push(Asked { who: who.clone(), is_in_full });
        let (on_panel, asked) = self.senders_seats(candidates);
        let has_panel = asked >= on_panel && self.heard.len() + self.asking.len() >= PANEL;
        if has_panel && !who.is_witness() && !who.has_digests {
            self.plain_strangers_turn = now + PLAIN_PEERS_WAIT;
        }
    }

    pub(super) fn is_asking_in_full(&self, who: &Candidate) -> bool {
        self.asking.iter().any(|it| it.who.server == who.server && it.is_in_full)
    }

    /// An answer counts only if the state has stayed the same since it was asked for.
    pub(super) fn hear(&mut self, who: &Candidate, outcome: Outcome, candidates: &[Candidate]) {
        if self.asking.extract_if(.., |it| it.who.server == who.server).count() == 0 {
            return;
        }
        match outcome {
            Outcome::Answered => self.heard.push(who.clone()),
            Outcome::Spared => self.spared.push(who.clone()),
            Outcome::Failed => return self.failed.push(who.clone()),
        }
        // Only an answer ends a pause, or two cases could end each other's for ever.
        self.paused_until = self.paused_until.and(Some(self.since));
        self.excuse_the_spared(candidates);
    }

    pub(super) fn excuse_the_spared(&mut self, candidates: &[Candidate]) {
        if !self.spared.is_empty() && self.is_confirmed(candidates) {
            self.heard.append(&mut self.spared);
        }
    }

    pub(super) fn forgive(&mut self, server: &OwnedServerName) {
        self.failed.retain(|it| it.server != *server);
    }

    /// `witness` may have been lied to itself, so all the others are heard again, the state source too.
    pub(super) fn corrected_by(&mut self, witness: &Candidate) {
        if !has(&self.correctors, witness) {
            self.correctors.push(witness.clone());
            self.heard.retain(|it| has(&self.correctors, it));
            self.asking.retain(|it| has(&self.correctors, &it.who));
            self.spared.clear();
            self.source = None;
        }
    }

    /// Begins the next round if its pause is over, and ends this one if nobody is left to hear.
    pub(super) fn advance(&mut self, now: Instant, candidates: &[Candidate]) -> Option<Round> {
        if self.paused_until.take_if(|until| *until <= now).is_some() {
            // It may have come along with another meanwhile, which does not use up this round.
            self.failed.clear();
        }
        if self.paused_until.is_some()
            || !self.asking.is_empty()
            || !self.still_to_hear(candidates).is_empty()
        {
            return None;
        } else if self.is_proven(candidates) && !self.awaits_somebody() {
            return Some(Round::Checked);
        }
        self.failed.clear();
        self.spared.clear();
        self.pause = BACKOFF.after(self.pause);
        self.paused_until = Some(now + self.pause);
        Some(Round::InDoubt { is_ripe: self.since + PLAIN_PEERS_WAIT <= now })
    }

    /// One that has failed may be the honest one, so it has about an hour to do better. So have
    /// those who hold the history that would resolve a difference.
    fn awaits_somebody(&self) -> bool {
        let has_failed = self.failed.iter().any(|failed| failed.role != Role::Listed);
        self.pause < BACKOFF.longest && (has_failed || self.is_unresolved)
    }
}
