//! What a server that had seen everything would conclude: a verdict on each event, and the state
//! that follows from any set of events.

mod authorize;
mod event;
mod graph;
mod resolve;
mod set_aside;
mod state;
mod whole_room;

use std::collections::{HashMap, HashSet};

use rayon::prelude::*;
use ruma::events::StateEventType;

use self::{
    authorize::Allowed,
    resolve::{Resolver, Role},
};
pub(crate) use self::{
    event::Event,
    graph::{Graph, Ix, Key},
    state::State,
};
pub use self::{
    resolve::Confirmation,
    whole_room::{GivenStates, NamedState, WholeRoom},
};
use crate::{
    Error,
    history::{History, Id},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Accepted,
    /// The state before it does not allow it.
    Unauthorized,
    /// The state before it allows it, but the auth events that its server chose do not.
    Miscited,
    /// The history lacks one of its ancestors.
    Pending,
}

struct Judged {
    verdict: Verdict,
    state_after: State,
    /// Its place in `Oracle::order`.
    place: usize,
}

pub(crate) struct Oracle {
    pub graph: Graph,
    /// The heads of the generated room.
    pub first_heads: Vec<Ix>,
    /// Generated events behind a known state are not judged again, and count as accepted.
    judged: HashMap<Ix, Judged>,
    /// The judged events, parents first.
    order: Vec<Ix>,
    resolver: Resolver,
    /// States that stand before these events, whatever their parents have.
    given: HashMap<Ix, State>,
}

impl Oracle {
    pub(crate) fn new(history: &History) -> Result<Self, Error> {
        Self::of(Graph::read(history)?, history, &GivenStates::new())
    }

    fn of(graph: Graph, history: &History, states: &GivenStates) -> Result<Self, Error> {
        let (first_heads, judged, order, resolver, given) = Default::default();
        let mut oracle = Self { graph, first_heads, judged, order, resolver, given };
        for (&id, state) in states {
            let given = oracle.graph.find(id).zip(oracle.state_of(state.iter().copied()));
            let why = || Error::Malformed(format!("what is given before {id} is no state"));
            oracle.given.extend([given.ok_or_else(why)?]);
        }
        oracle.adopt_known_states(history)?;

        let graph = &oracle.graph;
        let generated = || graph.all().filter(|&ix| !graph.is_live(ix));
        let cited: HashSet<Ix> = generated().flat_map(|ix| &graph[ix].parents).copied().collect();
        let trusting = !oracle.judged.is_empty();
        oracle.first_heads = generated()
            .filter(|ix| !cited.contains(ix) && (!trusting || oracle.judged.contains_key(ix)))
            .collect();

        // A raid has a merge for nearly every event, and those of one generation need nothing of each other.
        for generation in oracle.put_in_order(trusting) {
            let judge = |&(ix, place): &(Ix, usize)| {
                let (verdict, state_after) = oracle.judge(ix)?;
                Ok((ix, Judged { verdict, state_after, place }))
            };
            let judged = generation.par_iter().map(judge).collect::<Result<Vec<_>, Error>>()?;
            oracle.judged.extend(judged);
        }
        Ok(oracle)
    }

    /// Gives each event that is to be judged its place. An event is in a later generation than all that it cites.
    fn put_in_order(&mut self, trusting: bool) -> Vec<Vec<(Ix, usize)>> {
        let Self { graph, first_heads, judged, order, .. } = self;
        let mut ranks: HashMap<Ix, usize> = judged.keys().map(|&ix| (ix, 0)).collect();
        let mut generations = vec![Vec::new()];
        let mut stack: Vec<Ix> = first_heads.iter().copied().chain(graph.live()).collect();
        stack.reverse();
        while let Some(&ix) = stack.last() {
            if ranks.contains_key(&ix) {
                stack.pop();
                continue;
            }
            let (node, depth) = (&graph[ix], stack.len());
            let auth = node.auth.iter().filter(|&&cited| !trusting || graph.is_live(cited));
            let cited = node.parents.iter().chain(auth);
            stack.extend(cited.clone().filter(|ix| !ranks.contains_key(ix)));
            if stack.len() == depth {
                let rank = 1 + cited.map(|ix| ranks[ix]).max().unwrap_or(0);
                ranks.insert(ix, rank);
                generations.resize(generations.len().max(rank + 1), Vec::new());
                generations[rank].push((ix, order.len()));
                order.push(ix);
            }
        }
        generations
    }

    fn adopt_known_states(&mut self, history: &History) -> Result<(), Error> {
        // Each is made from the last, so that they share what they agree on.
        let mut state = State::default();
        for known in &history.known_states {
            let find = |id| {
                self.graph.find(id).ok_or_else(|| Error::Malformed(format!("the room lacks {id}")))
            };
            let events: HashSet<Ix> = history
                .expand(&known.state)?
                .iter()
                .copied()
                .map(find)
                .collect::<Result<_, _>>()?;
            for (key, _) in state.clone().entries().filter(|(_, ix)| !events.contains(ix)) {
                state.set(key, None);
            }
            for ix in events {
                self.graph[ix].key.into_iter().for_each(|key| state.set(key, Some(ix)));
            }
            self.conclude(find(known.after)?, Verdict::Accepted, state.clone());
        }
        Ok(())
    }

    fn conclude(&mut self, ix: Ix, verdict: Verdict, state_after: State) {
        self.judged.insert(ix, Judged { verdict, state_after, place: self.order.len() });
        self.order.push(ix);
    }

    fn judge(&self, ix: Ix) -> Result<(Verdict, State), Error> {
        let (graph, node) = (&self.graph, &self.graph[ix]);
        let mut cited = node.parents.iter().chain(&node.auth);
        if node.cites_unknown_events() || cited.any(|&ix| self.verdict(ix) == Verdict::Pending) {
            return Ok((Verdict::Pending, State::default()));
        }
        let mut state = match self.given.get(&ix) {
            Some(given) => given.clone(),
            None => self.resolve(&node.parents, Role::Intermediate)?,
        };
        let Ok(by_state) = authorize::by_state(graph, ix, &state) else {
            return Ok((Verdict::Unauthorized, state));
        };
        let cites_accepted =
            node.auth.iter().all(|&cited| self.verdict(cited) == Verdict::Accepted);
        let Some(Ok(by_auth)) = cites_accepted.then(|| authorize::by_auth_events(graph, ix)) else {
            return Ok((Verdict::Miscited, state));
        };
        if [by_state, by_auth].contains(&Allowed::BySynapseAlone) {
            self.resolver.disputed.write().insert(ix);
        }
        node.key.into_iter().for_each(|key| state.set(key, Some(ix)));
        Ok((Verdict::Accepted, state))
    }

    fn resolve(&self, events: &[Ix], role: Role) -> Result<State, Error> {
        let states = events.iter().filter_map(|&ix| self.state_after(ix)).cloned().collect();
        self.resolver.resolve(&self.graph, states, role)
    }

    pub(crate) fn verdict(&self, ix: Ix) -> Verdict {
        self.judged.get(&ix).map_or(Verdict::Accepted, |judged| judged.verdict)
    }

    pub(crate) fn is_rejected(&self, ix: Ix) -> bool {
        matches!(self.verdict(ix), Verdict::Unauthorized | Verdict::Miscited)
    }

    pub(crate) fn state_after(&self, ix: Ix) -> Option<&State> {
        self.judged.get(&ix).map(|judged| &judged.state_after)
    }

    /// The event in `state` that sets a user's membership.
    pub(crate) fn member(&self, state: &State, user: &str) -> Option<&Event> {
        let ix = state.get(self.graph.key(&StateEventType::RoomMember, user)?)?;
        Some(&self.graph[ix].event)
    }

    /// An event's place in an order where parents come first.
    pub(crate) fn place(&self, ix: Ix) -> usize {
        self.judged.get(&ix).map_or(0, |judged| judged.place)
    }

    /// The judged events, each before its parents.
    pub(crate) fn children_first(&self) -> impl Iterator<Item = Ix> {
        self.order.iter().rev().copied()
    }

    /// The state that consists of these events, if they are all state events of different slots.
    pub(crate) fn state_of(&self, events: impl IntoIterator<Item = Id>) -> Option<State> {
        let mut state = State::default();
        for id in events {
            let ix = self.graph.find(id)?;
            let key = self.graph[ix].key.filter(|&key| state.get(key).is_none())?;
            state.set(key, Some(ix));
        }
        Some(state)
    }

    /// The current state of a server that holds these events and has set none aside (ruling 3).
    pub(crate) fn current_state(&self, held: impl IntoIterator<Item = Ix>) -> Result<State, Error> {
        self.resolve(&self.heads(held), Role::Final)
    }

    /// Those of these events that are accepted and have no accepted descendant, hidden or not.
    pub(crate) fn heads(&self, held: impl IntoIterator<Item = Ix>) -> Vec<Ix> {
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
        enum Mark {
            Unknown,
            Held,
            Superseded,
        }

        let mut marks = vec![Mark::Unknown; self.graph.len()];
        held.into_iter().for_each(|ix| marks[ix.at()] = Mark::Held);
        let mut heads = Vec::new();
        for ix in self.children_first() {
            let mut mark = marks[ix.at()];
            if mark == Mark::Held && self.verdict(ix) == Verdict::Accepted {
                // Every other generated event lies behind one of the first heads.
                if self.graph.is_live(ix) || self.first_heads.contains(&ix) {
                    heads.push(ix);
                }
                mark = Mark::Superseded;
            }
            for parent in &self.graph[ix].parents {
                marks[parent.at()] = marks[parent.at()].max(mark);
            }
        }
        heads
    }

    pub(crate) fn descends(&self, later: Ix, earlier: Ix) -> bool {
        let floor = self.place(earlier);
        let mut visited = HashSet::new();
        let mut stack = vec![later];
        while let Some(ix) = stack.pop() {
            let parents = &self.graph[ix].parents;
            if parents.contains(&earlier) {
                return true;
            }
            stack
                .extend(parents.iter().filter(|&&ix| self.place(ix) > floor && visited.insert(ix)));
        }
        false
    }

    /// An event of the run, and those that it descends from.
    pub(crate) fn live_ancestry(&self, event: Ix) -> HashSet<Ix> {
        let (mut ancestry, mut stack) = (HashSet::new(), vec![event]);
        while let Some(ix) = stack.pop() {
            if self.graph.is_live(ix) && ancestry.insert(ix) {
                stack.extend(&self.graph[ix].parents);
            }
        }
        ancestry
    }

    /// Repeats the merges that matter on whole states, and fails if any comes out differently.
    pub(crate) fn confirm(&self, seed: u64) -> Result<Confirmation, Error> {
        self.resolver.confirm(&self.graph, seed)
    }
}
