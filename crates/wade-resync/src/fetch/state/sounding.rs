//! Finding a server that tells the first state, when those that answer a [roll call](super::roll_call) stall.
//!
//! Such a server looks like a Synapse that is building its answer, and costs minutes in its turn. So many are
//! asked for their list at once. We hang up as soon as an answer is well under way, and that server has the next turn.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use ruma::{OwnedEventId, OwnedServerName, ServerName};

const AT_ONCE: usize = 64;
/// Each server that is sounded in vain makes room for two more that have never been, up to this many.
const MOST_AT_ONCE: usize = 512;
pub(crate) const TIME_TO_BEGIN: Duration = Duration::from_secs(90);

#[derive(Default)]
pub(super) struct Sounding {
    unasked: VecDeque<OwnedServerName>,
    awaited: BTreeSet<OwnedServerName>,
    sounded_in_vain: BTreeSet<OwnedServerName>,
    /// Those whose answers have begun, and that have not had a turn since.
    ready: BTreeSet<OwnedServerName>,
    /// The event to ask about. A list is costly to make, so there is none from an answer until the next timeout.
    event: Option<OwnedEventId>,
}

impl Sounding {
    /// A server that is up has not told the state before `event` in time.
    pub(super) fn go_on<'a>(
        &mut self,
        event: OwnedEventId,
        others: impl Iterator<Item = &'a OwnedServerName>,
    ) {
        self.event = Some(event);
        if self.unasked.is_empty() && self.awaited.is_empty() {
            self.unasked.extend(others.filter(|it| !self.ready.contains(*it)).cloned());
        }
    }

    /// A server to ask now, and about which event.
    pub(super) fn next(&mut self) -> Option<(OwnedServerName, OwnedEventId)> {
        let at_once = match self.sounded_in_vain.contains(self.unasked.front()?) {
            true => AT_ONCE,
            false => MOST_AT_ONCE.min(AT_ONCE + 2 * self.sounded_in_vain.len()),
        };
        let event = self.event.as_ref().filter(|_| self.awaited.len() < at_once)?;
        let server = self.unasked.pop_front()?;
        self.awaited.insert(server.clone());
        Some((server, event.clone()))
    }

    /// Says whether `server` has become ready.
    pub(super) fn record(&mut self, server: &ServerName, has_begun: bool) -> bool {
        let Some(server) = self.awaited.take(server) else { return false };
        if !has_begun {
            self.sounded_in_vain.insert(server);
            return false;
        }
        self.event = None;
        self.ready.insert(server)
    }

    pub(super) fn ready(&self) -> &BTreeSet<OwnedServerName> {
        &self.ready
    }

    pub(super) fn has_had_its_turn(&mut self, server: &ServerName) {
        self.ready.remove(server);
    }
}
