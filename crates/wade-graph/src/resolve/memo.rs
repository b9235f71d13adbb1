//! What one resolution has read and checked, kept for the next.
//!
//! While a deep fork is being merged, one resolution follows another over nearly the same events.
//! Nearly all that the first costs is in loading those events and running the authorization rules
//! on them, and neither need be done twice.

use std::{collections::HashMap, hash::Hash, sync::Arc};

use parking_lot::Mutex;
use ruma::events::room::power_levels::UserPowerLevel;

use super::summary::Summary;
use crate::{AuthEvents, EventIndex, Graph, LateAuth, RoomVersion};

/// Facts about one room's events, which any number of threads may share. It never changes the
/// outcome of a resolution, but must be dropped when a redacted event gets its content back, or
/// a substitute is replaced.
#[derive(Default)]
pub struct Memo {
    summaries: Mutex<HashMap<EventIndex, Arc<Summary>>>,
    senders_power: Mutex<HashMap<EventIndex, UserPowerLevel>>,
    /// Only the latest check of each event, so that the size is bounded by the room's.
    checks: Mutex<HashMap<EventIndex, Check>>,
}

struct Check {
    against: Vec<EventIndex>,
    is_allowed: bool,
}

/// A room's events, read through a [`Memo`].
pub(super) struct Reader<'a, G> {
    pub(super) graph: &'a G,
    pub(super) version: RoomVersion,
    pub(super) late: Arc<LateAuth>,
    memo: &'a Memo,
}

impl<'a, G: Graph> Reader<'a, G> {
    pub(super) fn new(
        graph: &'a G,
        version: RoomVersion,
        memo: &'a Memo,
    ) -> Result<Self, G::Error> {
        Ok(Self { graph, version, late: graph.late_auth()?, memo })
    }

    pub(super) fn summary(&self, event: EventIndex) -> Result<Arc<Summary>, G::Error> {
        let load = || {
            let summary = self.graph.event(event)?.summary(self.version);
            if !self.late.may_affect(event) {
                return Ok(summary);
            }
            // A substitute that remains may descend from its own citer, which would make a cycle.
            let auth = self.late.corrected(event).unwrap_or(&summary.auth).iter().copied();
            let auth =
                auth.filter(|&cited| self.late.rank(cited) < self.late.rank(event)).collect();
            Ok(Arc::new(Summary { auth, ..Summary::clone(&summary) }))
        };
        get_or_load(&self.memo.summaries, event, load)
    }

    /// The power level of an event's sender, according to the event's own auth events.
    pub(super) fn senders_power(&self, event: EventIndex) -> Result<UserPowerLevel, G::Error> {
        get_or_load(&self.memo.senders_power, event, || {
            let event = self.graph.event(event)?;
            let cited = AuthEvents::load(self.graph, self.late.of(&event))?;
            Ok(cited.power_of(self.version, event.sender()))
        })
    }

    /// Whether the authorization rules allow `event`, with the events `against` as the state.
    pub(super) fn allows(
        &self,
        event: EventIndex,
        against: Vec<EventIndex>,
    ) -> Result<bool, G::Error> {
        if let Some(check) = self.memo.checks.lock().get(&event).filter(|it| it.against == against)
        {
            return Ok(check.is_allowed);
        }
        let state = AuthEvents::load(self.graph, &against)?;
        let is_allowed = state.check(self.version, &*self.graph.event(event)?).is_ok();
        self.memo.checks.lock().insert(event, Check { against, is_allowed });
        Ok(is_allowed)
    }
}

/// The lock is not held while `load` reads from the disk.
fn get_or_load<K: Copy + Eq + Hash, V: Clone, E>(
    known: &Mutex<HashMap<K, V>>,
    key: K,
    load: impl FnOnce() -> Result<V, E>,
) -> Result<V, E> {
    if let Some(value) = known.lock().get(&key) {
        return Ok(value.clone());
    }
    load().inspect(|value| drop(known.lock().insert(key, value.clone())))
}
