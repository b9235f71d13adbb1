//! The ways in which a stand-in can be a bad peer, and the proof that it was.
//!
//! Stand-ins misbehave only towards real servers, so that the shards stay in step.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use ruma::{CanonicalJsonObject, CanonicalJsonValue, OwnedServerName};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::graph::{Graph, Index, Membership};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Misbehaviour {
    /// Reads requests, and answers them only once this ends.
    Stall(Scope),
    /// Takes up each request only after a while, drawn anew each time, of up to this long.
    Crawl(Duration),
    /// Breaks the connection halfway through each answer.
    Truncate(Scope),
    /// Leaves this many memberships out of the full state: the newest bans first, then the newest
    /// of the rest.
    OmitState(usize),
    /// Leaves these out of a partial join's `servers_in_room`.
    OmitServers(Vec<OwnedServerName>),
    /// Serves the full state with this many of the newest changed memberships one version behind.
    StaleState(usize),
    /// Spoils the signature of the first event in each list that it serves or pushes, and of every
    /// hundredth after it.
    BadSignatures,
}

/// The requests that a misbehaviour applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    Everything,
    /// `/state` and `/state_ids`: a join goes through, and its resync does not.
    State,
}

/// A misbehaviour in force. Dropping it ends it.
#[must_use]
pub struct Mischief {
    conduct: Conduct,
    habit: Arc<Habit>,
}

impl Mischief {
    /// How many answers or transactions it has held up or altered. None means it had no effect.
    pub fn times(&self) -> u64 {
        self.habit.times.load(Ordering::Relaxed)
    }
}

impl Drop for Mischief {
    fn drop(&mut self) {
        self.conduct.0.send_modify(|habits| habits.retain(|it| !Arc::ptr_eq(it, &self.habit)));
    }
}

struct Habit {
    how: Misbehaviour,
    times: AtomicU64,
}

/// How one stand-in behaves at present. The default is well.
#[derive(Clone, Default)]
pub(super) struct Conduct(watch::Sender<Vec<Arc<Habit>>>);

impl Conduct {
    pub(super) fn begin(&self, how: Misbehaviour) -> Mischief {
        let habit = Arc::new(Habit { how, times: AtomicU64::new(0) });
        self.0.send_modify(|habits| habits.push(habit.clone()));
        Mischief { conduct: self.clone(), habit }
    }

    /// Waits for as long as a request of this scope is to be stalled.
    pub(super) async fn stall(&self, request: Scope) {
        let stalls =
            |how: &Misbehaviour| matches!(how, Misbehaviour::Stall(s) if s.covers(request));
        if self.apply(stalls) {
            let mut habits = self.0.subscribe();
            let ended = habits.wait_for(|habits| !habits.iter().any(|it| stalls(&it.how))).await;
            ended.expect("we hold the sender");
        }
    }

    pub(super) async fn crawl(&self) {
        let mut longest = Duration::ZERO;
        let crawls = self.apply(|how| match *how {
            Misbehaviour::Crawl(up_to) => {
                longest = longest.max(up_to);
                true
            }
            _ => false,
        });
        if crawls {
            // No delay outlasts the fault, which is all that the checker excuses.
            let is_crawl = |it: &Arc<Habit>| matches!(it.how, Misbehaviour::Crawl(_));
            let mut habits = self.0.subscribe();
            let ended = habits.wait_for(|habits| !habits.iter().any(is_crawl));
            _ = tokio::time::timeout(longest.mul_f64(rand::random()), ended).await;
        }
    }

    pub(super) fn truncates(&self, request: Scope) -> bool {
        self.apply(|how| matches!(how, Misbehaviour::Truncate(scope) if scope.covers(request)))
    }

    /// Tampers with a full state, given oldest first.
    pub(super) fn distort_state(&self, state: &mut Vec<Index>, graph: &Graph) {
        self.apply(|how| match *how {
            Misbehaviour::OmitState(count) => {
                let mut members: Vec<_> =
                    state.iter().copied().filter(|&it| graph[it].membership.is_some()).collect();
                members.sort_by_key(|&it| graph[it].membership == Some(Membership::Banned));
                let mut omitted = members.split_off(members.len().saturating_sub(count));
                omitted.sort_unstable();
                state.retain(|index| omitted.binary_search(index).is_err());
                !omitted.is_empty()
            }
            Misbehaviour::StaleState(count) => {
                let members = state.iter_mut().rev().filter(|it| graph[**it].membership.is_some());
                let changed = members.filter_map(|it| Some((graph.replaced_by(*it)?, it)));
                let mut stale = changed.take(count).peekable();
                let any = stale.peek().is_some();
                stale.for_each(|(older, it)| *it = older);
                any
            }
            _ => false,
        });
    }

    pub(super) fn distort_servers(&self, servers: &mut Vec<OwnedServerName>) {
        self.apply(|how| match how {
            Misbehaviour::OmitServers(omitted) => {
                servers.extract_if(.., |server| omitted.contains(server)).count() > 0
            }
            _ => false,
        });
    }

    /// Tampers with a list of events, and says whether it did, starting with the first.
    pub(super) fn distort_pdus(&self, pdus: &mut [Bytes]) -> bool {
        let forges =
            self.apply(|how| matches!(how, Misbehaviour::BadSignatures) && !pdus.is_empty());
        if forges {
            pdus.iter_mut().step_by(100).for_each(|pdu| *pdu = forged(pdu));
        }
        forges
    }

    /// Tries each habit, counts those that took effect, and says whether any did.
    fn apply(&self, mut takes_effect: impl FnMut(&Misbehaviour) -> bool) -> bool {
        let mut habits = self.0.borrow().clone();
        habits.retain(|habit| takes_effect(&habit.how));
        for habit in &habits {
            habit.times.fetch_add(1, Ordering::Relaxed);
        }
        !habits.is_empty()
    }
}

impl Scope {
    fn covers(self, request: Self) -> bool {
        self == Self::Everything || self == request
    }
}

/// The same event, with signatures that are well-formed and wrong.
fn forged(pdu: &[u8]) -> Bytes {
    fn spoil(value: &mut CanonicalJsonValue) {
        match value {
            CanonicalJsonValue::Object(fields) => fields.values_mut().for_each(spoil),
            CanonicalJsonValue::String(signature) => {
                let other = if signature.starts_with('A') { 'B' } else { 'A' };
                *signature = [other].into_iter().chain(signature.chars().skip(1)).collect();
            }
            _ => {}
        }
    }

    let mut event: CanonicalJsonObject = serde_json::from_slice(pdu).expect("held events parse");
    event.get_mut("signatures").into_iter().for_each(spoil);
    serde_json::to_vec(&event).expect("every key is a string").into()
}
