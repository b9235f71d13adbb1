//! The pieces of state of which the newest version need not be the one that counts.
//!
//! The [graph](crate::graph) takes it that each change has seen the last, and is dated after it. A
//! real server in a partition, or with a wrong clock, breaks that. From then on every merge that
//! disagrees about such a piece is resolved, so that an honest stand-in tells the true state.

use std::{
    cell::{LazyCell, RefCell},
    collections::{BTreeSet, HashMap},
    slice,
    sync::Arc,
};

use ruma::{
    EventId, OwnedEventId,
    events::StateEventType,
    state_res::{self, Event as _, StateMap, utils::event_id_set::EventIdSet},
};

use super::received::{Received, id_of};
use crate::graph::{Ancestry, Graph, Index, Membership, StateKey};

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
    /// After a partition, hundreds of merges have the same few.
    outcomes: HashMap<Dispute, Option<Index>>,
}

/// For each side of a merge, its version of one piece of state and of those that authorize it.
type Dispute = BTreeSet<Vec<Option<Index>>>;

/// One piece of state on each side of a merge.
type Versions = Vec<Option<Index>>;

fn differ(versions: &Versions) -> bool {
    versions.iter().any(|version| *version != versions[0])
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

    /// Where branches with different join rules meet, any join that one of them lacks may be undone,
    /// even if the newer rule descends from it.
    fn contest_joins_across_a_rule(&mut self, graph: &Graph, parents: &[Past]) {
        if !self.is_conflicted(graph, parents, &(StateEventType::RoomJoinRules, String::new())) {
            return;
        }
        let common = parents.iter().map(|parent| parent.ancestry.whole_until()).min();
        let newest_first = graph.since(Index::CREATE).rev().map(|index| &graph[index]);
        for event in newest_first.take_while(|event| Some(event.node.position) >= common) {
            let has_it = |parent: &Past| parent.ancestry.contains(event.node.position);
            if let (Some(key), Some(Membership::Joined)) = (&event.key, event.membership)
                && parents.iter().any(has_it)
                && !parents.iter().all(has_it)
            {
                self.contest(key);
            }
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
        self.versions(graph, slice::from_ref(past), key)[0]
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
        self.contest_joins_across_a_rule(graph, parents);

        let (mut versions, mut of_cited) = (Vec::new(), HashMap::new());
        for key in &self.keys {
            let own = self.versions(graph, parents, key);
            versions.push(if differ(&own) {
                let dispute = self.dispute(graph, parents, &own, &mut of_cited);
                let known = self.outcomes.get(&dispute).copied();
                let outcome = known.unwrap_or_else(|| self.resolve(graph, parents, key, &read));
                *self.outcomes.entry(dispute).or_insert(outcome)
            } else {
                own[0]
            });
        }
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
        differ(&self.versions(graph, states, key))
    }

    fn versions(&self, graph: &Graph, states: &[Past], key: &StateKey) -> Versions {
        let (number, newest) = (self.numbers.get(key), LazyCell::new(|| graph.newest(key)));
        let version = |state: &Past| match number.and_then(|&it| state.versions.get(it)) {
            Some(&resolved) => resolved,
            None => graph.version_within((*newest)?, &state.ancestry),
        };
        states.iter().map(version).collect()
    }

    /// `key`, and then the keys that its versions rest on. No other has a say in the lab's rooms.
    fn related<'g>(
        &self,
        graph: &'g Graph,
        states: &[Past],
        key: &'g StateKey,
    ) -> Vec<&'g StateKey> {
        let versions = states.iter().filter_map(|state| self.lookup(graph, state, key));
        let cited = versions.flat_map(|version| &graph[version].auth_events);
        let others = BTreeSet::from_iter(cited.filter_map(|&cited| graph[cited].key.as_ref()));
        [key].into_iter().chain(others.into_iter().filter(|&other| other != key)).collect()
    }

    /// The dispute over a key of which `states` have their `own` versions. A merge may have thousands,
    /// which all rest on the same few keys. So it keeps those keys' versions, by the event that is cited.
    fn dispute(
        &self,
        graph: &Graph,
        states: &[Past],
        own: &Versions,
        of_cited: &mut HashMap<Index, Versions>,
    ) -> Dispute {
        let cited =
            BTreeSet::from_iter(own.iter().flatten().flat_map(|&it| &graph[it].auth_events));
        for &&index in &cited {
            let key = graph[index].key.as_ref().expect("an auth event is state");
            of_cited.entry(index).or_insert_with(|| self.versions(graph, states, key));
        }
        let all = Vec::from_iter([own].into_iter().chain(cited.iter().map(|it| &of_cited[it])));
        (0..states.len()).map(|side| all.iter().map(|versions| versions[side]).collect()).collect()
    }

    /// What becomes of a conflicted key. ruma is given only the part of each state that it reads.
    fn resolve(
        &self,
        graph: &Graph,
        states: &[Past],
        key: &StateKey,
        read: impl Fn(Index) -> Received,
    ) -> Option<Index> {
        let (conflicts, agreed): (Vec<_>, Vec<_>) = (self.related(graph, states, key).into_iter())
            .partition(|key| self.is_conflicted(graph, states, key));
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
        let unconflicted = agreed.iter().filter_map(|key| self.lookup(graph, &states[0], key));
        with_chain(unconflicted.collect()).iter().for_each(|index| _ = difference.remove(index));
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
        find(resolved.get(key)?)
    }
}
