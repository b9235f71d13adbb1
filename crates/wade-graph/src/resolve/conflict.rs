//! The split into conflicted and unconflicted state, without visiting the latter.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use fixedbitset::FixedBitSet;

use crate::{Edits, Entry, EventIndex, Graph, Prefix, Resolution, Slot, State};

/// Some of the states that are being resolved, by number. A bit each, since one server can make
/// thousands of heads that each conflict with all the others.
pub(super) type Inputs = FixedBitSet;

pub(super) struct Conflict<'a> {
    states: &'a [State],
    /// For each conflicted slot, which states have what there. Absence is a conflict too.
    holders: BTreeMap<(Slot, Option<EventIndex>), Inputs>,
}

impl<'a> Conflict<'a> {
    pub(super) fn between<G: Graph>(graph: &G, states: &'a [State]) -> Result<Self, G::Error> {
        let mut conflict = Self { states, holders: BTreeMap::new() };
        let (all, none) = (conflict.all_inputs(), Inputs::with_capacity(states.len()));
        // The oldest may be that of a server which lags far behind, and so differ much from all the rest.
        let typical = states.get(states.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        for (input, &state) in states.iter().enumerate() {
            typical.visit_diff(graph, state, Prefix::ALL, &mut |change| {
                let (old, new) =
                    (holding(change.slot, change.old), holding(change.slot, change.new));
                conflict.holders.entry(old).or_insert_with(|| all.clone()).remove(input);
                conflict.holders.entry(new).or_insert_with(|| none.clone()).insert(input);
            })?;
        }
        Ok(conflict)
    }

    fn all_inputs(&self) -> Inputs {
        let mut all = Inputs::with_capacity(self.states.len());
        all.insert_range(..);
        all
    }

    /// Each conflicted event, with the inputs that have it.
    pub(super) fn holdings(&self) -> impl Iterator<Item = (EventIndex, &Inputs)> {
        self.holders.iter().filter_map(|(&(_, event), inputs)| Some((event?, inputs)))
    }

    pub(super) fn slots(&self) -> BTreeSet<Slot> {
        self.holders.keys().map(|&(slot, _)| slot).collect()
    }

    /// Those of the [holdings](Self::holdings) that are in `slot`.
    pub(super) fn holdings_in(
        &self,
        slot: Slot,
    ) -> impl Iterator<Item = (EventIndex, &Inputs)> + Clone {
        let from_slot = self.holders.range((slot, None)..);
        let in_slot = from_slot.take_while(move |((its, _), _)| *its == slot);
        in_slot.filter_map(|(&(_, event), inputs)| Some((event?, inputs)))
    }

    /// The conflicted state set.
    pub(super) fn events(&self) -> BTreeSet<EventIndex> {
        self.holdings().map(|(event, _)| event).collect()
    }

    pub(super) fn unconflicted<G: Graph>(
        &self,
        graph: &G,
        slot: Slot,
    ) -> Result<Option<Entry>, G::Error> {
        let next = self.holders.range((slot, None)..).next();
        let is_conflicted = next.is_some_and(|(&(next, _), _)| next == slot);
        if is_conflicted { Ok(None) } else { self.states[0].get(graph, slot) }
    }

    /// The last step: the replayed state, with the unconflicted state laid on top.
    pub(super) fn settle<G: Graph>(
        &self,
        graph: &G,
        replayed: HashMap<Slot, Entry>,
    ) -> Result<Resolution, G::Error> {
        let mut edits: Edits = self.holders.keys().map(|&(slot, _)| (slot, None)).collect();
        for (slot, entry) in replayed {
            if self.unconflicted(graph, slot)?.is_none() {
                edits.insert(slot, Some(entry));
            }
        }
        // Starting from the closest input writes the fewest nodes. Usually it simply wins.
        let holders = |slot, entry| self.holders.get(&holding(slot, entry));
        let mut agreements = vec![0_isize; self.states.len()];
        for inputs in edits.iter().filter_map(|(&slot, &entry)| holders(slot, entry)) {
            // Counted from the other side where that is shorter, which shifts all counts alike.
            if 2 * inputs.count_ones(..) <= inputs.len() {
                inputs.ones().for_each(|input| agreements[input] += 1);
            } else {
                inputs.zeroes().for_each(|input| agreements[input] -= 1);
            }
        }
        let closest = (0..self.states.len()).min_by_key(|&input| -agreements[input]).unwrap_or(0);
        edits.retain(|&slot, &mut entry| holders(slot, entry).is_none_or(|i| !i.contains(closest)));
        Ok(Resolution { base: self.states[closest], edits })
    }
}

fn holding(slot: Slot, entry: Option<Entry>) -> (Slot, Option<EventIndex>) {
    (slot, entry.map(|entry| entry.event))
}
