//! Finding the servers that are up, when those that we ask for the first state stay silent.
//!
//! A server has minutes to begin its answer, since Synapse builds it whole first, and only one is
//! asked at a time, since the answer is huge. So after two silent ones we ask them all for their
//! version, many at once, which takes seconds and costs next to nothing.

use std::{collections::BTreeSet, time::Duration};

use ruma::{OwnedServerName, ServerName};

/// A call of 2,400 silent servers then takes a little over three minutes.
const AT_ONCE: usize = 128;
pub(crate) const TIME_TO_ANSWER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct RollCall {
    has_timed_out: bool,
    uncalled: Vec<OwnedServerName>,
    awaited: BTreeSet<OwnedServerName>,
    /// Those that have answered, and have not been asked for the state since.
    pub(super) present: BTreeSet<OwnedServerName>,
}

impl RollCall {
    pub(super) fn is_under_way(&self) -> bool {
        !self.uncalled.is_empty() || !self.awaited.is_empty()
    }

    /// Each timeout but the first begins a call of `servers`, unless the last is still under way.
    pub(super) fn record_timeout(&mut self, servers: impl Iterator<Item = OwnedServerName>) {
        if std::mem::replace(&mut self.has_timed_out, true) && !self.is_under_way() {
            self.uncalled.extend(servers);
        }
    }

    /// A server to call now.
    pub(super) fn next(&mut self) -> Option<OwnedServerName> {
        let server = self.uncalled.pop_if(|_| self.awaited.len() < AT_ONCE)?;
        self.awaited.insert(server.clone());
        Some(server)
    }

    pub(super) fn record(&mut self, server: &ServerName, has_answered: bool) {
        if let Some(server) = self.awaited.take(server) {
            self.present.remove(&server);
            self.present.extend(has_answered.then_some(server));
        }
    }
}
