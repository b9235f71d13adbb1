//! A whole state, cheap to copy and to compare.

use imbl::{OrdMap, ordmap::DiffItem};
use sha2::{Digest, Sha256};

use super::graph::{Ix, Key};

#[derive(Clone, Default)]
pub(crate) struct State {
    entries: OrdMap<Key, Ix>,
    digest: u128,
}

impl State {
    /// Equal for equal states.
    pub(crate) fn digest(&self) -> u128 {
        self.digest
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn get(&self, key: Key) -> Option<Ix> {
        self.entries.get(&key).copied()
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = (Key, Ix)> {
        self.entries.iter().map(|(&key, &ix)| (key, ix))
    }

    pub(crate) fn events(&self) -> impl Iterator<Item = Ix> {
        self.entries.values().copied()
    }

    pub(super) fn set(&mut self, key: Key, event: Option<Ix>) {
        if self.get(key) == event {
            return;
        }
        let old = match event {
            Some(ix) => self.entries.insert(key, ix),
            None => self.entries.remove(&key),
        };
        for ix in old.into_iter().chain(event) {
            let hash = Sha256::digest(ix.0.to_le_bytes());
            self.digest ^= hash[..16].iter().fold(0, |bits, &byte| bits << 8 | u128::from(byte));
        }
    }

    pub(super) fn keys_differing_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Key> {
        self.entries.diff(&other.entries).map(|item| match item {
            DiffItem::Add(key, _) | DiffItem::Remove(key, _) => *key,
            DiffItem::Update { new: (key, _), .. } => *key,
        })
    }
}
