//! What a client believes after adding up its syncs.

use std::collections::{BTreeSet, HashMap};

use crate::{
    Error,
    history::{History, Id, RoomUpdate, Time},
    oracle::{Ix, Key, Oracle},
};

#[derive(Default)]
pub(super) struct View {
    /// Each entry, with the number of gaps that came before it.
    state: HashMap<Key, (Ix, u32)>,
    gaps: u32,
    /// When each entry that the run changed took its present value.
    changed: HashMap<Key, Time>,
    /// The rejected events in its state.
    pub counting: BTreeSet<Ix>,
    /// The rejected events in its timeline that no notice has withdrawn.
    pub showing: BTreeSet<Ix>,
    /// How many more it had there, until a notice withdrew them.
    pub withdrawn: usize,
    /// Events it was given that the history has no PDU of.
    pub unknown: Vec<Id>,
}

impl View {
    pub(super) fn apply(
        &mut self,
        history: &History,
        oracle: &Oracle,
        at: Time,
        update: &RoomUpdate,
    ) -> Result<(), Error> {
        let graph = &oracle.graph;
        self.gaps += u32::from(update.limited);
        for ix in update.withdrawn_events.iter().filter_map(|&id| graph.find(id)) {
            self.withdrawn += usize::from(self.showing.remove(&ix));
            if let Some(key) = graph[ix].key.filter(|&key| self.get(key) == Some(ix)) {
                self.remove(key);
            }
        }
        for (kind, state_key) in &update.withdrawn_state {
            graph
                .key(&kind.as_str().into(), state_key)
                .into_iter()
                .for_each(|key| self.remove(key));
        }
        for &id in history.expand(update.state_after.as_ref().unwrap_or(&update.state))?.iter() {
            match graph.find(id) {
                Some(ix) => self.insert(oracle, ix, at),
                None => self.unknown.push(id),
            }
        }
        for &id in &update.timeline {
            let Some(ix) = graph.find(id) else {
                self.unknown.push(id);
                continue;
            };
            if oracle.is_rejected(ix) {
                self.showing.insert(ix);
            }
            if update.state_after.is_none() {
                self.insert(oracle, ix, at);
            }
        }
        Ok(())
    }

    fn insert(&mut self, oracle: &Oracle, ix: Ix, at: Time) {
        if let Some(key) = oracle.graph[ix].key {
            if oracle.graph.is_live(ix) && self.get(key) != Some(ix) {
                self.changed.insert(key, at);
            }
            self.remove(key);
            self.state.insert(key, (ix, self.gaps));
            if oracle.is_rejected(ix) {
                self.counting.insert(ix);
            }
        }
    }

    fn remove(&mut self, key: Key) {
        if let Some((ix, _)) = self.state.remove(&key) {
            self.counting.remove(&ix);
        }
    }

    fn get(&self, key: Key) -> Option<Ix> {
        self.state.get(&key).map(|&(ix, _)| ix)
    }

    pub(super) fn changed_at(&self, key: Key) -> Option<Time> {
        self.changed.get(&key).copied()
    }

    pub(super) fn events(&self) -> impl Iterator<Item = Ix> {
        self.state.values().map(|&(ix, _)| ix)
    }

    /// The entries it was told of since its last gap, across which lazy loading may leave a member
    /// out of date.
    pub(super) fn fresh(&self) -> impl Iterator<Item = (Key, Ix)> {
        let fresh = self.state.iter().filter(|(_, (_, gaps))| *gaps == self.gaps);
        fresh.map(|(&key, &(ix, _))| (key, ix))
    }
}
