//! State resolution, always by ruma's `resolve`: on whole states, and on their differences.
//!
//! A run at full size has thousands of different merges, and a whole one takes seconds. So each is
//! first worked out from its differences, and [`Resolver::confirm`] repeats on whole states those
//! that decide a server's final state and a seeded sample of the rest: in a small room, all of them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    iter,
};

use parking_lot::{Mutex, RwLock};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use rayon::prelude::*;
use ruma::{
    OwnedEventId,
    events::StateEventType,
    state_res::{self, StateMap, auth_types_for_event, utils::event_id_set::EventIdSet},
};
use serde::Serialize;

use super::{
    graph::{Graph, Ix, Key},
    state::State,
};
use crate::{Error, history::Id};

/// How many state entries the sample of whole merges may read in all.
const SAMPLE_ENTRIES: usize = 8_000_000;
/// Whole merges at once. At full size each takes hundreds of megabytes.
const THREADS: usize = 6;

struct Merge {
    inputs: Vec<State>,
    result: State,
    role: Role,
}

impl Merge {
    fn confirm(&self, graph: &Graph) -> Result<(), Error> {
        let whole = on_whole_states(graph, &self.inputs)?;
        let same = whole.len() == self.result.len()
            && whole.iter().all(|&(key, ix)| self.result.get(key) == Some(ix));
        same.then_some(()).ok_or(Error::Oracle("whole states resolve differently".into()))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    /// It gives a state that a server must end with.
    Final,
    Intermediate,
}

/// How much of the oracle's work was done on whole states.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Confirmation {
    /// Merges of unequal states, each counted once.
    pub merges: usize,
    pub on_whole_states: usize,
}

#[derive(Default)]
pub(super) struct Resolver {
    merges: Mutex<BTreeMap<Vec<u128>, Merge>>,
    /// Events that ruma's rules refuse and Synapse's allow.
    pub disputed: RwLock<HashSet<Ix>>,
}

impl Resolver {
    pub(super) fn resolve(
        &self,
        graph: &Graph,
        mut inputs: Vec<State>,
        role: Role,
    ) -> Result<State, Error> {
        inputs.sort_by_key(State::digest);
        inputs.dedup_by_key(|state| state.digest());
        if inputs.len() < 2 {
            return Ok(inputs.pop().unwrap_or_default());
        }
        let name: Vec<u128> = inputs.iter().map(State::digest).collect();
        if let Some(merge) = self.merges.lock().get_mut(&name) {
            merge.role = merge.role.min(role);
            return Ok(merge.result.clone());
        }
        let result = self.on_differences(graph, &inputs)?;
        let mut merges = self.merges.lock();
        let merge = merges.entry(name).or_insert(Merge { inputs, result, role });
        merge.role = merge.role.min(role);
        Ok(merge.result.clone())
    }

    pub(super) fn confirm(&self, graph: &Graph, seed: u64) -> Result<Confirmation, Error> {
        let merges = self.merges.lock();
        let mut sample: Vec<&Merge> = merges.values().collect();
        sample.shuffle(&mut StdRng::seed_from_u64(seed));
        let mut entries = 0;
        sample.retain(|merge| {
            let within_budget = entries < SAMPLE_ENTRIES;
            entries += merge.inputs.iter().map(State::len).sum::<usize>();
            within_budget || merge.role == Role::Final
        });
        // The widest first, so that no thread is left with one of those when the others are done.
        sample.sort_by_key(|merge| Reverse(merge.inputs.len()));
        let queue = Mutex::new(sample.iter());
        let next = || queue.lock().next();
        let work = |_| iter::from_fn(next).try_for_each(|merge| merge.confirm(graph));
        (0..THREADS).into_par_iter().try_for_each(work)?;
        Ok(Confirmation { merges: merges.len(), on_whole_states: sample.len() })
    }

    fn on_differences(&self, graph: &Graph, inputs: &[State]) -> Result<State, Error> {
        let first = &inputs[0];
        let conflicts: BTreeSet<Key> =
            inputs[1..].iter().flat_map(|state| first.keys_differing_from(state)).collect();
        let conflicted = |state: &State| -> Vec<Ix> {
            conflicts.iter().filter_map(|&key| state.get(key)).collect()
        };
        let unconflicted = |ix: Ix| {
            graph[ix].key.is_some_and(|key| !conflicts.contains(&key) && first.get(key) == Some(ix))
        };

        let chains: Vec<_> =
            inputs.iter().map(|state| graph.auth_chain(conflicted(state))).collect();
        let mut difference: HashSet<Ix> = chains.iter().flatten().copied().collect();
        difference.retain(|ix| !chains.iter().all(|chain| chain.contains(ix)));
        difference.retain(|&ix| !is_in_auth_chain_of(graph, ix, unconflicted));

        let subgraph = conflicted_subgraph(graph, inputs.iter().flat_map(conflicted).collect());
        let mut keys = BTreeSet::from_iter(graph.key(&StateEventType::RoomCreate, ""));
        for &ix in difference.union(&subgraph) {
            if self.disputed.read().contains(&ix) {
                let event = graph.describe(ix);
                return Err(Error::Oracle(format!("ruma cannot resolve {event} as Synapse would")));
            }
            keys.extend(graph[ix].key.into_iter().chain(auth_keys(graph, ix)));
        }
        let parts = inputs
            .iter()
            .map(|state| state_map(graph, keys.iter().filter_map(|&key| state.get(key))));

        let mut result = first.clone();
        conflicts.iter().for_each(|&key| result.set(key, None));
        for (key, ix) in ruma_resolve(graph, parts.collect(), vec![difference, HashSet::new()])? {
            result.set(key, Some(ix));
        }
        Ok(result)
    }
}

/// The auth chains are walked whole. What is in all of them is then left out, as the first thing
/// that ruma does with them is the same, at the cost of a string for each event of each.
fn on_whole_states(graph: &Graph, inputs: &[State]) -> Result<Vec<(Key, Ix)>, Error> {
    let chains: Vec<_> = inputs.iter().map(|state| graph.whole_auth_chain(state)).collect();
    let is_common = |ix: Ix| chains.iter().all(|chain| chain[ix.at()]);
    let uncommon: Vec<Ix> = graph.all().filter(|&ix| !is_common(ix)).collect();
    let rest = |chain: &Vec<bool>| uncommon.iter().copied().filter(|ix| chain[ix.at()]).collect();
    let maps = inputs.iter().map(|state| state_map(graph, state.events())).collect();
    ruma_resolve(graph, maps, chains.iter().map(rest).collect())
}

fn ruma_resolve(
    graph: &Graph,
    states: Vec<StateMap<OwnedEventId>>,
    auth_chains: Vec<HashSet<Ix>>,
) -> Result<Vec<(Key, Ix)>, Error> {
    let find = |id: &OwnedEventId| graph.find(Id::of(id.as_str()));
    let ids = |events: HashSet<Ix>| -> EventIdSet<OwnedEventId> {
        events.into_iter().map(|ix| graph[ix].event.id.clone()).collect()
    };
    let rules = graph.rules.state_res.v2_rules();
    let resolved = state_res::resolve(
        &graph.rules.authorization,
        rules.ok_or(Error::Oracle("version 1 of state resolution is not supported".into()))?,
        &states,
        auth_chains.into_iter().map(ids).collect(),
        |id| graph.fetch(id),
        |conflicts| {
            Some(ids(conflicted_subgraph(
                graph,
                conflicts.values().flatten().filter_map(find).collect(),
            )))
        },
    )
    .map_err(|error| Error::Oracle(error.to_string()))?;
    Ok(resolved.values().filter_map(find).filter_map(|ix| Some((graph[ix].key?, ix))).collect())
}

fn state_map(graph: &Graph, events: impl Iterator<Item = Ix>) -> StateMap<OwnedEventId> {
    let entry = |ix| Some((graph.named(graph[ix].key?).clone(), graph[ix].event.id.clone()));
    // Collected first, so that the map knows its size and never has to grow.
    events.filter_map(entry).collect::<Vec<_>>().into_iter().collect()
}

/// The keys that the authorization of an event reads.
fn auth_keys(graph: &Graph, ix: Ix) -> impl Iterator<Item = Key> {
    let pdu = &graph[ix].event.pdu;
    let (state_key, rules) = (pdu.state_key.as_deref(), &graph.rules.authorization);
    let types = auth_types_for_event(&pdu.kind, &pdu.sender, state_key, &pdu.content, rules);
    types.unwrap_or_default().into_iter().filter_map(|(kind, key)| graph.key(&kind, &key))
}

fn is_in_auth_chain_of(graph: &Graph, event: Ix, wanted: impl Fn(Ix) -> bool) -> bool {
    let mut visited = HashSet::new();
    let mut stack = vec![event];
    while let Some(ix) = stack.pop() {
        if visited.insert(ix) {
            if wanted(ix) || graph[ix].authorizes.iter().any(|&next| wanted(next)) {
                return true;
            }
            stack.extend(&graph[ix].authorizes);
        }
    }
    false
}

/// The events on `auth_events` paths between conflicted events, ends included.
fn conflicted_subgraph(graph: &Graph, conflicted: Vec<Ix>) -> HashSet<Ix> {
    let mut citers: HashMap<Ix, Vec<Ix>> = HashMap::new();
    for ix in graph.auth_chain(conflicted.iter().copied()) {
        graph[ix].auth.iter().for_each(|&cited| citers.entry(cited).or_default().push(ix));
    }
    let mut subgraph = HashSet::new();
    let mut stack = conflicted;
    while let Some(ix) = stack.pop() {
        if subgraph.insert(ix) {
            stack.extend(citers.remove(&ix).unwrap_or_default());
        }
    }
    subgraph
}
