//! The pieces of state of which the newest version need not be the one that counts.
//!
//! The [graph](crate::graph) takes it that each change has seen the last, and is dated after it. A
//! real server in a partition, or with a wrong clock, breaks that. From then on every merge that
//! disagrees about such a piece is resolved, so that an honest stand-in tells the true state.

use std::{
    cell::RefCell,
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use ruma::{
    EventId, OwnedEventId,
    state_res::{self, Event as _, StateMap, utils::event_id_set::EventIdSet},
};

use super::received::{Received, id_of};
use crate::graph::{Ancestry, Graph, Index, StateKey};

/// A state: the newest versions among some events, except where those are contested.
#[derive(Clone, Default)]
pub(super) struct Past {
    pub(super) ancestry: Ancestry,
    /// By each key's number. A key beyond these had not been contested yet.
    versions: Arc<[Option<Index>]>,
}

#[derive(Default)]
pub(super) struct Contests {
    keys: Vec<StateKey>,
    numbers: HashMap<StateKey, usize>,
    before: HashMap<Index, Arc<[Option<Index>]>>,
}

impl Contests {
    /// Notes the state before an event that has just been kept.
    pub(super) fn note(&mut self, graph: &Graph, index: Index, before: Past) {
        let event = &graph[index];
        if let (Some(key), Some(replaced)) = (&event.key, graph.replaced_by(index))
            && (!before.ancestry.contains(graph[replaced].node.position)
                || event.origin_server_ts <= graph[replaced].origin_server_ts)
        {
            self.contest(key);
        }
        if !before.versions.is_empty() {
            self.before.insert(index, before.versions);
        }
    }

    pub(super) fn before(&self, graph: &Graph, event: Index) -> Past {
        let versions = self.before.get(&event).cloned().unwrap_or_default();
        Past { ancestry: graph[event].node.ancestry.clone(), versions }
    }

    pub(super) fn after(&self, graph: &Graph, event: Index) -> Past {
        let mut past = self.before(graph, event);
        past.ancestry.insert(graph[event].node.position);
        let number = graph[event].key.as_ref().and_then(|key| self.numbers.get(key));
        if let Some(&number) = number.filter(|&&number| number < past.versions.len()) {
            Arc::make_mut(&mut past.versions)[number] = Some(event);
        }
        past
    }

    pub(super) fn lookup(&self, graph: &Graph, past: &Past, key: &StateKey) -> Option<Index> {
        let version = self.numbers.get(key).and_then(|&number| past.versions.get(number));
        version.copied().unwrap_or_else(|| graph.lookup(key, &past.ancestry))
    }

    /// Oldest first.
    pub(super) fn state(&self, graph: &Graph, past: &Past) -> Vec<Index> {
        let mut state = graph.state_within(&past.ancestry);
        if !self.keys.is_empty() {
            let is_contested = |key: &StateKey| self.numbers.contains_key(key);
            state.retain(|&index| !graph[index].key.as_ref().is_some_and(is_contested));
            state.extend(self.keys.iter().filter_map(|key| self.lookup(graph, past, key)));
            state.sort_unstable();
        }
        state
    }

    /// The state before an event whose parents have left these.
    pub(super) fn merge(
        &mut self,
        graph: &Graph,
        parents: &[Past],
        read: impl Fn(Index) -> Received,
    ) -> Past {
        let mut merged = Past::default();
        parents.iter().for_each(|parent| merged.ancestry.merge(&parent.ancestry));
        let Some(first) = parents.first() else { return merged };

        let mut resolved = HashMap::new();
        if self.keys.iter().any(|key| self.is_conflicted(graph, parents, key)) {
            resolved = self.resolve(graph, parents, read);
            for (key, &version) in &resolved {
                if version != graph.lookup(key, &merged.ancestry) {
                    self.contest(key);
                }
            }
        }
        let version =
            |key| resolved.get(key).copied().unwrap_or_else(|| self.lookup(graph, first, key));
        let versions = Vec::from_iter(self.keys.iter().map(version));
        merged.versions =
            if *first.versions == *versions { first.versions.clone() } else { versions.into() };
        merged
    }

    fn contest(&mut self, key: &StateKey) {
        if !self.numbers.contains_key(key) {
            self.numbers.insert(key.clone(), self.keys.len());
            self.keys.push(key.clone());
        }
    }

    fn is_conflicted(&self, graph: &Graph, states: &[Past], key: &StateKey) -> bool {
        let mut versions = states.iter().map(|state| self.lookup(graph, state, key));
        versions.next().is_some_and(|first| versions.any(|version| version != first))
    }

    /// What becomes of the conflicted keys. ruma is given only the part of each state that it reads.
    fn resolve(
        &self,
        graph: &Graph,
        states: &[Past],
        read: impl Fn(Index) -> Received,
    ) -> HashMap<StateKey, Option<Index>> {
        let in_flight = graph.changed_between(states.iter().map(|state| &state.ancestry));
        let mut conflicts = BTreeSet::from_iter(in_flight.chain(&self.keys));
        conflicts.retain(|key| self.is_conflicted(graph, states, key));
        let conflicted = |state| conflicts.iter().filter_map(move |k| self.lookup(graph, state, k));

        let with_chain = |mut events: Vec<Index>| {
            events.extend(graph.auth_chain(&events));
            events
        };
        let chains = states.iter().map(|state| with_chain(conflicted(state).collect()));
        let chains = Vec::from_iter(chains.map(BTreeSet::from_iter));
        let all = BTreeSet::from_iter(chains.iter().flatten().copied());
        let mut difference = all.clone();
        difference.retain(|index| !chains.iter().all(|chain| chain.contains(index)));
        let mut subgraph = BTreeSet::from_iter(states.iter().flat_map(conflicted));
        let mut unconflicted = self.state(graph, &states[0]);
        unconflicted.retain(|index| !subgraph.contains(index));
        with_chain(unconflicted).iter().for_each(|index| _ = difference.remove(index));
        for index in all {
            if graph[index].auth_events.iter().any(|cited| subgraph.contains(cited)) {
                subgraph.insert(index);
            }
        }

        let events = RefCell::new(HashMap::new());
        let event = |index| {
            Arc::clone(events.borrow_mut().entry(index).or_insert_with(|| Arc::new(read(index))))
        };
        let (rules, mut keys) = (&graph.rules, BTreeSet::new());
        for event in difference.union(&subgraph).chain([&Index::CREATE]).copied().map(event) {
            let (kind, sender, content) = (event.event_type(), event.sender(), event.content());
            let (key, rules) = (event.state_key(), &rules.authorization);
            let authorizing = state_res::auth_types_for_event(kind, sender, key, content, rules);
            keys.extend(authorizing.into_iter().flatten().chain(event.key()));
        }
        let id = |index: &Index| OwnedEventId::from(graph[*index].node.id);
        let find = |id: &EventId| graph.find(id_of(id)?);
        let part = |state| -> StateMap<_> {
            let entry = |key: &StateKey| Some((key.clone(), id(&self.lookup(graph, state, key)?)));
            keys.iter().filter_map(entry).collect()
        };
        let resolved = state_res::resolve(
            &rules.authorization,
            rules.state_res.v2_rules().expect("the lab's room versions resolve by version 2"),
            &Vec::from_iter(states.iter().map(part)),
            vec![difference.iter().map(id).collect(), EventIdSet::new()],
            |id| find(id).map(event),
            |_| Some(subgraph.iter().map(id).collect()),
        )
        .expect("every auth event of a kept event is kept");
        let outcome = |key: &StateKey| (key.clone(), resolved.get(key).and_then(|id| find(id)));
        conflicts.into_iter().map(outcome).collect()
    }
}
