//! The search for the state before one event: whom to ask next, and when to stop hoping.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use ruma::OwnedServerName;

use crate::fetch::Sources;

/// Synapse builds an answer whole before it sends any of it, which in a huge room takes minutes.
/// Only once servers have run out of time do we assume that, since a silent one looks the same.
pub(crate) const FIRST_TIMEOUT: Duration = Duration::from_secs(45);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(300);

const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(120);
/// After this many servers it is the resident's turn again.
const ROUND: usize = 8;
/// An edge is set aside when this many servers have been denying it for this long.
const DENIALS: usize = 3;
pub(crate) const DENYING: Duration = Duration::from_secs(60);
/// Or when one has for this long, since the others may all be dead.
const LONE_DENYING: Duration = Duration::from_secs(300);

pub(super) struct Inquiry {
    origin: OwnedServerName,
    tried: Vec<OwnedServerName>,
    failures: usize,
    timeouts: u32,
    first_failed: Option<Instant>,
    first_denied: Option<Instant>,
    deniers: BTreeSet<OwnedServerName>,
}

impl Inquiry {
    pub(super) fn new(origin: OwnedServerName) -> Self {
        let (tried, deniers) = (Vec::new(), BTreeSet::new());
        Self {
            origin,
            tried,
            failures: 0,
            timeouts: 0,
            first_failed: None,
            first_denied: None,
            deniers,
        }
    }

    /// The server to ask next, and how long it has to begin its answer.
    pub(super) fn attempt(
        &mut self,
        resident: Option<&OwnedServerName>,
        sources: &mut Sources,
    ) -> Option<(OwnedServerName, Duration)> {
        let server = self.choose(resident, sources)?;
        self.tried.push(server.clone());
        Some((server, (FIRST_TIMEOUT * (1 + self.timeouts)).min(LONGEST_TIMEOUT)))
    }

    /// The resident first (ruling 10). An event's origin could make up a state to suit it, so its
    /// word is taken only when nobody else can be asked, and never against a denial (ruling 9).
    /// A witness is excepted: it may be the only one old enough to know (journal/the-join-boundary.md).
    fn choose(
        &mut self,
        resident: Option<&OwnedServerName>,
        sources: &mut Sources,
    ) -> Option<OwnedServerName> {
        let is_alone = sources.members().iter().all(|server| *server == self.origin);
        let is_last_resort = is_alone
            || self.failures >= ROUND
                && (self.deniers.is_empty() || sources.is_witness(&self.origin))
            || self.failures > 0 && sources.is_via(&self.origin);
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
    pub(super) fn fail(&mut self, now: Instant) -> Duration {
        self.failures += 1;
        ((now - *self.first_failed.get_or_insert(now)) / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
    }

    /// It has helped in another way, and has not been asked for the state yet.
    pub(super) fn give_another_turn(&mut self, server: &OwnedServerName) {
        self.tried.retain(|tried| tried != server);
    }

    pub(super) fn time_out(&mut self) {
        self.timeouts += 1;
    }

    pub(super) fn deny(&mut self, now: Instant, server: OwnedServerName) {
        self.first_denied.get_or_insert(now);
        if self.deniers.len() < DENIALS {
            self.deniers.insert(server);
        }
    }

    pub(super) fn is_hopeless(&self, now: Instant, sources: &Sources) -> bool {
        let others = sources.members().iter().filter(|server| **server != self.origin);
        let are_enough = self.deniers.len() >= others.take(DENIALS).count();
        let timeout = if are_enough { DENYING } else { LONE_DENYING };
        self.first_denied.is_some_and(|first| now >= first + timeout)
    }
}
