//! State resolution in time proportional to what has changed since a similar one.
//!
//! Nearly every conflict is over a slot that no other event depends on, such as an ordinary user's
//! membership. While only such slots conflict, the algorithm decides each from its own versions and
//! from the unconflicted [authorities](Authorities), so each subtree of the state can be resolved
//! alone and the outcome kept. The next merge of a fork then pays only for the subtrees that are
//! new, however far apart its sides are.
//!
//! Whenever that cannot be shown to give the exact result, no result is given.

mod authorities;
mod slot;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, sync::Arc};

use quick_cache::unsync::Cache;

use self::{
    authorities::Authorities,
    slot::{Assumption, Surroundings},
};
use super::{Memo, conflict::Conflict, distinct, memo::Reader};
use crate::{GraphMut, RoomVersion, State, state::Aligned};

/// A fork with 100,000 conflicts has about this many subtrees that differ.
const SUBTREES_KEPT: usize = 16_384;
/// Each use of a kept subtree checks its assumptions. There is one for each moderator involved.
const MAX_ASSUMPTIONS: usize = 128;

/// Resolves one room's states slot by slot, and keeps what it has resolved. It must
/// [forget](Self::forget) when a redacted event gets its content back.
pub struct SlotResolver {
    version: RoomVersion,
    authorities: Authorities,
    /// By the sorted subtrees that were resolved, and the depth of a partial join.
    subtrees: Cache<(Vec<State>, u64), Resolved>,
}

#[derive(Clone)]
struct Resolved {
    state: State,
    /// It holds for any merge whose unconflicted state is as these say.
    assumptions: Arc<BTreeSet<Assumption>>,
}

/// Why a merge was not resolved.
enum Stop<E> {
    /// The outcome in one slot may depend on a conflict in another.
    Entangled,
    Failed(E),
}

impl<E> From<E> for Stop<E> {
    fn from(error: E) -> Self {
        Self::Failed(error)
    }
}

impl SlotResolver {
    pub fn new(version: RoomVersion) -> Self {
        Self { version, authorities: Authorities::default(), subtrees: Cache::new(SUBTREES_KEPT) }
    }

    pub fn forget(&mut self) {
        *self = Self::new(self.version);
    }

    /// What [`resolve_partial`](super::resolve_partial) would give, or `None` if it takes that to
    /// tell. If `graph` fails, the work done until then is kept for the next call.
    pub fn resolve<G: GraphMut>(
        &mut self,
        graph: &mut G,
        states: &[State],
        join_depth: u64,
    ) -> Result<Option<State>, G::Error> {
        if self.authorities.is_too_large() {
            self.forget();
        } else if self.authorities.take_back_mistakes() {
            self.subtrees.clear();
        }
        let any = states.first().copied().unwrap_or_default();
        let surroundings = Surroundings::new(any, join_depth);
        let mut assumptions = BTreeSet::new();
        match self.subtree(graph, states.to_vec(), &surroundings, &mut assumptions) {
            Ok(state) => Ok(Some(state)),
            Err(Stop::Entangled) => Ok(None),
            Err(Stop::Failed(error)) => Err(error),
        }
    }

    /// Resolves subtrees that cover the same slots, and adds to `assumptions` what that rests on.
    fn subtree<G: GraphMut>(
        &mut self,
        graph: &mut G,
        mut states: Vec<State>,
        surroundings: &Surroundings,
        assumptions: &mut BTreeSet<Assumption>,
    ) -> Result<State, Stop<G::Error>> {
        states.sort_unstable();
        states.dedup();
        if states.len() < 2 {
            return Ok(states.pop().unwrap_or_default());
        }
        let key = (states, surroundings.join_depth());
        let resolved = match self.subtrees.get(&key) {
            Some(kept) if surroundings.bear_out(graph, &kept.assumptions)? => kept.clone(),
            _ => {
                let mut own = BTreeSet::new();
                let state = self.work_out(graph, &key.0, surroundings, &mut own)?;
                let resolved = Resolved { state, assumptions: own.into() };
                self.subtrees.insert(key, resolved.clone());
                resolved
            }
        };
        assumptions.extend(&*resolved.assumptions);
        if assumptions.len() > MAX_ASSUMPTIONS { Err(Stop::Entangled) } else { Ok(resolved.state) }
    }

    fn work_out<G: GraphMut>(
        &mut self,
        graph: &mut G,
        states: &[State],
        surroundings: &Surroundings,
        assumptions: &mut BTreeSet<Assumption>,
    ) -> Result<State, Stop<G::Error>> {
        if let Some(aligned) = Aligned::of(graph, states)? {
            let mut parts = [State::EMPTY; 16];
            for (nth, part) in parts.iter_mut().enumerate() {
                *part =
                    self.subtree(graph, aligned.part(nth).collect(), surroundings, assumptions)?;
            }
            return Ok(aligned.join(graph, parts)?);
        }

        let states = distinct(graph, states)?;
        let conflict = Conflict::between(graph, &states)?;
        let memo = Memo::default();
        let reader = &Reader::new(&*graph, self.version, &memo)?;
        let mut winners = Vec::new();
        for slot in conflict.slots() {
            let versions = conflict.holdings_in(slot);
            self.authorities.admit(reader, slot, versions.clone().map(|(event, _)| event))?;
            winners.extend(surroundings.resolve(reader, slot, versions, assumptions)?);
        }
        let winners = winners.into_iter().map(|entry| (entry.slot, entry)).collect();
        Ok(conflict.settle(graph, winners)?.write(graph)?)
    }
}
