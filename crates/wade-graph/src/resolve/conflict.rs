//! The split into conflicted and unconflicted state, without visiting the latter.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::{Edits, Entry, EventIndex, Graph, Prefix, Resolution, Slot, State};

pub(super) struct Conflict<'a> {
    states: &'a [State],
    /// For each conflicted slot, what each state has there. Absence is a conflict too.
    slots: BTreeMap<Slot, Vec<Option<Entry>>>,
}

impl<'a> Conflict<'a> {
    pub(super) fn between<G: Graph>(graph: &G, states: &'a [State]) -> Result<Self, G::Error> {
        let mut slots = BTreeMap::new();
        for (input, &state) in states.iter().enumerate().skip(1) {
            states[0].visit_diff(graph, state, Prefix::ALL, &mut |change| {
                let entries = slots.entry(change.slot);
                entries.or_insert_with(|| vec![change.old; states.len()])[input] = change.new;
            })?;
        }
        Ok(Self { states, slots })
    }

    pub(super) fn inputs(&self) -> usize {
        self.states.len()
    }

    /// Each conflicted event, with the number of an input that has it.
    pub(super) fn holdings(&self) -> impl Iterator<Item = (usize, EventIndex)> {
        let entries = self.slots.values().flat_map(|entries| entries.iter().enumerate());
        entries.filter_map(|(input, entry)| Some((input, entry.as_ref()?.event)))
    }

    /// The conflicted state set.
    pub(super) fn events(&self) -> BTreeSet<EventIndex> {
        self.holdings().map(|(_, event)| event).collect()
    }

    pub(super) fn unconflicted<G: Graph>(
        &self,
        graph: &G,
        slot: Slot,
    ) -> Result<Option<Entry>, G::Error> {
        if self.slots.contains_key(&slot) { Ok(None) } else { self.states[0].get(graph, slot) }
    }

    /// The last step: the replayed state, with the unconflicted state laid on top.
    pub(super) fn settle<G: Graph>(
        &self,
        graph: &G,
        replayed: HashMap<Slot, Entry>,
    ) -> Result<Resolution, G::Error> {
        let mut edits: Edits = self.slots.keys().map(|&slot| (slot, None)).collect();
        for (slot, entry) in replayed {
            if self.unconflicted(graph, slot)?.is_none() {
                edits.insert(slot, Some(entry));
            }
        }
        // Usually one input simply wins, and reusing its root makes the next merge free.
        let wins = |&input: &usize| {
            edits.len() == self.slots.len()
                && self.slots.iter().all(|(slot, entries)| entries[input] == edits[slot])
        };
        Ok(match (0..self.inputs()).find(wins) {
            Some(input) => self.states[input].into(),
            None => Resolution { base: self.states[0], edits },
        })
    }
}
