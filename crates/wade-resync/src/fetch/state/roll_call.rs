//! Finding the servers that are up, when those that we ask for the first state stay silent.
//!
//! A server has minutes to begin its answer, since Synapse builds it whole first, and only one is
//! asked at a time, since the answer is huge. So after two silent ones we ask them all for their
//! version, many at once, which takes seconds and costs next to nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ruma::{EventId, OwnedServerName, ServerName};

use super::sounding::Sounding;
use crate::fetch::Sources;

/// A call of 2,400 silent servers then takes a little over three minutes.
const AT_ONCE: usize = 128;
pub(crate) const TIME_TO_ANSWER: Duration = Duration::from_secs(10);

pub(super) enum Choice {
    Present(OwnedServerName),
    NobodyYet,
    /// As if there had been no call.
    NextInTurn,
}

#[derive(Default)]
pub(super) struct RollCall {
    has_timed_out: bool,
    uncalled: Vec<OwnedServerName>,
    awaited: BTreeSet<OwnedServerName>,
    present: BTreeMap<OwnedServerName, Presence>,
    /// It counts answers and choices, to put them in order.
    clock: usize,
    /// When a call last ended.
    ended: usize,
    pub(super) sounding: Sounding,
}

/// Both are by [`RollCall::clock`].
struct Presence {
    answered: usize,
    /// When it first answered, or was last chosen.
    waits_since: usize,
}

/// One search's pass over those present. It asks each once, and then one server in its usual turn,
/// which may only be slow to tell its version. Neither a server nor another search can take those turns.
#[derive(Default)]
pub(super) struct Pass {
    began: usize,
    asked: BTreeSet<OwnedServerName>,
}

impl RollCall {
    fn is_under_way(&self) -> bool {
        !self.uncalled.is_empty() || !self.awaited.is_empty()
    }

    /// Whom to ask for the state: of those present that `may_be_asked`, one that is ready to tell it, one that
    /// `goes_first`, a favourite, or else the one that has waited longest.
    pub(super) fn choose(
        &mut self,
        pass: &mut Pass,
        may_be_asked: impl Fn(&OwnedServerName) -> bool,
        goes_first: impl Fn(&OwnedServerName) -> bool,
        sources: &Sources,
    ) -> Choice {
        let due = self.present.iter_mut().filter(|(server, it)| {
            it.answered > pass.began && !pass.asked.contains(*server) && may_be_asked(server)
        });
        let first = due.min_by_key(|(server, it)| {
            let (is_ready, is_favourite) =
                (self.sounding.ready().contains(*server), sources.favourites().contains(server));
            (!is_ready, !goes_first(server), !is_favourite, it.waits_since)
        });
        if let Some((server, presence)) = first {
            self.clock += 1;
            presence.waits_since = self.clock;
            pass.asked.insert(server.clone());
            Choice::Present(server.clone())
        } else if self.is_under_way() && self.ended <= pass.began {
            Choice::NobodyYet
        } else {
            *pass = Pass { began: self.clock, asked: BTreeSet::new() };
            Choice::NextInTurn
        }
    }

    /// Each timeout but the first begins a call of `servers`, unless the last is still under way.
    /// Witnesses are called first, since the resident may have listed any number of silent names.
    pub(super) fn record_timeout(
        &mut self,
        servers: impl Iterator<Item = OwnedServerName>,
        sources: &Sources,
    ) {
        if std::mem::replace(&mut self.has_timed_out, true) && !self.is_under_way() {
            self.uncalled.extend(servers);
            self.uncalled.sort_by_cached_key(|it| sources.is_via(it) || sources.is_witness(it));
        }
    }

    /// If `server` is up though it has not told the state before `event`, the others that are get sounded.
    pub(super) fn record_stall(&mut self, server: &ServerName, event: &EventId) {
        if self.present.contains_key(server) {
            self.sounding.go_on(event.to_owned(), self.present.keys().filter(|it| *it != server));
        }
    }

    /// A server to call now.
    pub(super) fn next(&mut self) -> Option<OwnedServerName> {
        let server = self.uncalled.pop_if(|_| self.awaited.len() < AT_ONCE)?;
        self.awaited.insert(server.clone());
        Some(server)
    }

    pub(super) fn record(&mut self, server: &ServerName, has_answered: bool) {
        let Some(server) = self.awaited.take(server) else { return };
        self.clock += 1;
        if has_answered {
            let new = Presence { answered: self.clock, waits_since: self.clock };
            self.present.entry(server).or_insert(new).answered = self.clock;
        } else {
            self.present.remove(&server);
        }
        if !self.is_under_way() {
            self.ended = self.clock;
        }
    }
}
