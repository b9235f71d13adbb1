//! The heads: accepted events with no accepted descendant, soft-failed ones included (ruling 3).

use std::collections::{BTreeMap, BTreeSet, HashSet};

use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventHash, EventIndex, Graph, State};
use wade_store::rooms::{Footing, LogIndex};

use super::{
    judge::{Basis, World},
    ledger::Ledger,
    merge::Merge,
};
use crate::Result;

/// The most parents that the specification allows.
pub(super) const MAX_PARENTS: usize = 20;
/// As many as Synapse cites. More are cited only to merge states that differ.
const USUAL_PARENTS: usize = 10;

/// With this many heads, no more hidden ones are taken in unasked. The peak makes 77 at most.
const CROWD: usize = 128;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Heads {
    tips: BTreeMap<EventIndex, (State, Footing)>,
    /// Citing these makes an event descend from every earlier event of our own users.
    own: BTreeSet<EventIndex>,
}

/// The parents of accepted edges. If one is placed later, it is not a head.
pub(super) type Behind = BTreeSet<EventHash>;

/// The accepted events that an event directly follows, looking through those that are never heads.
#[derive(Default)]
pub(super) struct Predecessors {
    placed: Vec<EventIndex>,
    pub(super) unplaced: Vec<EventHash>,
}

impl Predecessors {
    /// Only what is placed in `world` before `place` counts as placed.
    pub(super) fn of(
        ledger: &mut Ledger,
        world: World,
        event: &Event,
        place: LogIndex,
    ) -> Result<Self> {
        let mut found = Self::default();
        let parents = |event: &Event| {
            Vec::from_iter(event.prev_events().iter().filter_map(|id| EventHash::of(id)))
        };
        let (mut unvisited, mut seen) = (parents(event), BTreeSet::new());
        while let Some(hash) = unvisited.pop() {
            let held = ledger.find_standing_of(hash)?;
            match held.filter(|(_, standing)| {
                world.judgement(standing).is_some() && standing.place.is_some_and(|its| its < place)
            }) {
                Some((index, standing)) if seen.insert(index) => {
                    found.placed.push(index);
                    if world.rejects(&standing) || standing.presumed_past {
                        unvisited.extend(parents(&*ledger.event(index)?));
                    }
                }
                Some(_) => {}
                None => found.unplaced.push(hash),
            }
        }
        Ok(found)
    }
}

/// Who sent an event that becomes a head.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Author {
    Ours,
    Theirs,
}

impl Heads {
    pub(super) fn indexes(&self) -> impl Iterator<Item = EventIndex> {
        self.tips.keys().copied()
    }

    /// How many more there may be before they are a crowd.
    pub(super) fn vacancies(&self) -> usize {
        CROWD.saturating_sub(self.tips.len())
    }

    pub(super) fn merge(&self) -> Merge {
        self.tips.values().map(|&(state, _)| state).collect()
    }

    /// Notes that an accepted event follows `predecessors`.
    pub(super) fn supersede(&mut self, predecessors: &Predecessors) {
        for index in &predecessors.placed {
            self.tips.remove(index);
        }
    }

    pub(super) fn add(
        &mut self,
        event: EventIndex,
        after: Basis,
        author: Author,
        predecessors: &Predecessors,
    ) {
        self.tips.insert(event, (after.state, after.footing));
        let follows_own = predecessors.placed.iter().any(|index| self.own.contains(index));
        if author == Author::Ours || follows_own && after.footing == Footing::Join {
            self.own.retain(|index| !predecessors.placed.contains(index));
            self.own.insert(event);
        }
    }

    /// The least that a new event can cite, which merges no fork.
    pub(super) fn to_follow(&self) -> Vec<EventIndex> {
        let own = Vec::from_iter(self.own.iter().copied());
        if own.is_empty() { self.to_cite().into_iter().take(1).collect() } else { own }
    }

    /// The parents for a new event. It cites no guess that the resident has not built on: if nobody
    /// could tell us the state there, the event would be lost with it (ruling 5).
    pub(super) fn to_cite(&self) -> Vec<EventIndex> {
        let firm = || self.tips.iter().filter(|(_, (_, footing))| *footing == Footing::Join);
        let mut states = HashSet::new();
        let distinct = firm().rev().filter(|(_, (state, _))| states.insert(*state));
        let needed = self.own.iter().rev().chain(distinct.map(|(index, _)| index));
        // The newest keep the conversation in order, and the oldest keep the heads few.
        let useful = firm().rev().take(USUAL_PARENTS / 2).chain(firm()).map(|(index, _)| index);

        let mut parents = Vec::new();
        let limits = needed.map(|i| (i, MAX_PARENTS)).chain(useful.map(|i| (i, USUAL_PARENTS)));
        for (index, limit) in limits {
            if parents.len() < limit && !parents.contains(index) {
                parents.push(*index);
            }
        }
        parents
    }
}
