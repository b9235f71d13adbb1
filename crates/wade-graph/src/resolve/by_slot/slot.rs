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

/// How many sets of its doubtful versions a slot is replayed with. Versions that replace one another in
/// a line need one replay each.
const MAX_REPLAYS: usize = 128;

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
            if doubtful.len() >= MAX_REPLAYS {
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
        let winner_with = |chosen: &[EventIndex]| {
            let events = conflicted.iter().chain(chosen).copied();
            replay(reader, &unconflicted, events.collect()).map(|mut passed| passed.remove(&slot))
        };
        let winner = winner_with(&[])?;
        for chosen in &possible_sets(reader, &doubtful)?[1..] {
            if winner_with(chosen)? != winner {
                return Err(Stop::Entangled);
            }
        }
        Ok(winner)
    }
}

/// The sets of the `doubtful` versions, which have the newest first, that the algorithm may replay. The
/// first is empty. An auth chain that has a version has all that it cites, so those are left out with it.
fn possible_sets<G: Graph>(
    reader: &Reader<'_, G>,
    doubtful: &[EventIndex],
) -> Result<Vec<Vec<EventIndex>>, Stop<G::Error>> {
    let (mut sets, mut citers) = (vec![Vec::new()], BTreeMap::<_, Vec<_>>::new());
    for &version in doubtful {
        let its_citers = citers.remove(&version).unwrap_or_default();
        for nth in 0..sets.len() {
            if its_citers.iter().all(|citer| sets[nth].contains(citer)) {
                sets.push([&sets[nth][..], &[version]].concat());
            }
        }
        if sets.len() > MAX_REPLAYS {
            return Err(Stop::Entangled);
        }
        for &cited in &reader.summary(version)?.auth {
            citers.entry(cited).or_default().push(version);
        }
    }
    Ok(sets)
}
