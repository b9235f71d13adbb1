//! Finding the servers that are up, when those that we ask for the first state stay silent.
//!
//! A server has minutes to begin its answer, since Synapse builds it whole first, and only one is
//! asked at a time, since the answer is huge. So after two silent ones we ask them all for their
//! version, many at once, which takes seconds and costs next to nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ruma::{OwnedServerName, ServerName};

use crate::fetch::Sources;

/// A call of 2,400 silent servers then takes a little over three minutes.
const AT_ONCE: usize = 128;
pub(crate) const TIME_TO_ANSWER: Duration = Duration::from_secs(10);
/// After so many timeouts in a row, the usual turns go on for one request. A server that is always
/// present and never tells the state would otherwise keep out one that is slow to tell its version.
const TIMEOUTS_FOR_A_TURN: u32 = 4;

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
    /// Those that have answered and have not been asked for the state since, with their answers' numbers.
    present: BTreeMap<OwnedServerName, usize>,
    answers: usize,
    /// How many requests have timed out since one went to a server in its usual turn.
    timeouts: u32,
}

impl RollCall {
    fn is_under_way(&self) -> bool {
        !self.uncalled.is_empty() || !self.awaited.is_empty()
    }

    /// Whom to ask for the state: of those present that `may_be_asked`, one that `goes_first`, a
    /// favourite, or else the first to have answered.
    pub(super) fn choose(
        &mut self,
        may_be_asked: impl Fn(&OwnedServerName) -> bool,
        goes_first: impl Fn(&OwnedServerName) -> bool,
        sources: &Sources,
    ) -> Choice {
        if self.timeouts < TIMEOUTS_FOR_A_TURN {
            let present = self.present.iter().filter(|(server, _)| may_be_asked(server));
            let first = present
                .min_by_key(|&(it, n)| (!goes_first(it), !sources.favourites().contains(it), n));
            if let Some(server) = first.map(|(server, _)| server.clone()) {
                self.present.remove(&server);
                return Choice::Present(server);
            } else if self.is_under_way() {
                return Choice::NobodyYet;
            }
        }
        self.timeouts = 0;
        Choice::NextInTurn
    }

    /// Each timeout but the first begins a call of `servers`, unless the last is still under way.
    /// Witnesses are called first, since the resident may have listed any number of silent names.
    pub(super) fn record_timeout(
        &mut self,
        servers: impl Iterator<Item = OwnedServerName>,
        sources: &Sources,
    ) {
        self.timeouts += 1;
        if std::mem::replace(&mut self.has_timed_out, true) && !self.is_under_way() {
            self.uncalled.extend(servers);
            self.uncalled.sort_by_cached_key(|it| sources.is_via(it) || sources.is_witness(it));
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
        if has_answered {
            self.answers += 1;
            self.present.entry(server).or_insert(self.answers);
        } else {
            self.present.remove(&server);
        }
    }
}
