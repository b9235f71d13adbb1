//! Resolving one slot, given that all which it depends on is unconflicted.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

use super::Stop;
use crate::{
    Entry, EventIndex, Graph, Slot, State,
    resolve::{conflict::Inputs, difference::Frontier, memo::Reader, replay::replay},
};

/// The slot is replayed with every subset of its doubtful versions, so they must be few.
const MAX_DOUBTFUL: usize = 4;

/// What the unconflicted state has in one slot.
pub(super) type Assumption = (Slot, Option<EventIndex>);

/// The authorities of one merge. They are unconflicted, so any of its states will do to read them.
pub(super) struct Surroundings {
    state: State,
    join_depth: u64,
    read: RefCell<BTreeMap<Slot, Option<EventIndex>>>,
}

impl Surroundings {
    pub(super) fn new(state: State, join_depth: u64) -> Self {
        Self { state, join_depth, read: RefCell::default() }
    }

    pub(super) fn join_depth(&self) -> u64 {
        self.join_depth
    }

    fn get<G: Graph>(&self, graph: &G, slot: Slot) -> Result<Option<EventIndex>, G::Error> {
        if let Some(&event) = self.read.borrow().get(&slot) {
            return Ok(event);
        }
        let event = self.state.get(graph, slot)?.map(|entry| entry.event);
        self.read.borrow_mut().insert(slot, event);
        Ok(event)
    }

    pub(super) fn bear_out<G: Graph>(
        &self,
        graph: &G,
        assumptions: &BTreeSet<Assumption>,
    ) -> Result<bool, G::Error> {
        for &(slot, event) in assumptions {
            if self.get(graph, slot)? != event {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// What wins among the `versions` of `slot`. Adds to `assumptions` what that rests on.
    ///
    /// An earlier version that only some of them descend from is *doubtful*: it is replayed unless
    /// some event anywhere in the unconflicted state has it in its auth chain. To ask would tie the
    /// outcome to the whole state. Instead we check that the answer makes no difference.
    pub(super) fn resolve<'a, G: Graph>(
        &self,
        reader: &Reader<'_, G>,
        slot: Slot,
        versions: impl Iterator<Item = (EventIndex, &'a Inputs)> + Clone,
        assumptions: &mut BTreeSet<Assumption>,
    ) -> Result<Option<Entry>, Stop<G::Error>> {
        let conflicted = BTreeSet::from_iter(versions.clone().map(|(event, _)| event));
        let (mut frontier, mut doubtful) = (Frontier::new(&reader.late), Vec::new());
        versions.for_each(|(event, inputs)| frontier.reach(event, inputs));
        while let Some((event, inputs)) = frontier.pop() {
            if !inputs.is_full() && !conflicted.contains(&event) {
                doubtful.push(event);
            }
            if doubtful.len() > MAX_DOUBTFUL {
                return Err(Stop::Entangled);
            }
            for &cited in &reader.summary(event)?.auth {
                let summary = reader.summary(cited)?;
                let its_slot = summary.entry.ok_or(Stop::Entangled)?.slot;
                if its_slot == slot {
                    frontier.reach(cited, &inputs);
                } else if !inputs.is_full() && summary.depth >= self.join_depth {
                    // Unless every state has it, it may be in the auth difference.
                    if self.get(reader.graph, its_slot)? != Some(cited) {
                        return Err(Stop::Entangled);
                    }
                    assumptions.insert((its_slot, Some(cited)));
                }
            }
        }

        let assumptions = RefCell::new(assumptions);
        let unconflicted = |other| {
            if other == slot {
                return Ok(None);
            }
            let event = self.get(reader.graph, other)?;
            assumptions.borrow_mut().insert((other, event));
            Ok(event)
        };
        let winner_with = |subset: usize| {
            let chosen = doubtful.iter().enumerate().filter(|(nth, _)| subset >> nth & 1 == 1);
            let events = conflicted.iter().chain(chosen.map(|(_, event)| event)).copied();
            replay(reader, &unconflicted, events.collect()).map(|mut passed| passed.remove(&slot))
        };
        let winner = winner_with(0)?;
        for subset in 1..1 << doubtful.len() {
            if winner_with(subset)? != winner {
                return Err(Stop::Entangled);
            }
        }
        Ok(winner)
    }
}
