//! Collections that mostly grow, and whose additions are saved by themselves.
//!
//! While some senders' keys cannot be had, every commit of a busy room adds to lists of tens of thousands.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Deref, DerefMut},
};

use serde::{Serialize, de::DeserializeOwned};
use wade_store::Batch;

use super::saved::Part;
use crate::{Result, cache::ReadCache};

/// A piece is written again by each commit that adds to it, until it has this many items.
const ITEMS_IN_A_PIECE: usize = 128;

pub(crate) trait Collection: Default + Serialize + DeserializeOwned {
    type Item: Clone;

    /// Says whether that has changed it.
    fn put(&mut self, item: Self::Item) -> bool;

    fn into_items(self) -> impl Iterator<Item = Self::Item>;
}

impl<T: Clone + Ord + Serialize + DeserializeOwned> Collection for BTreeSet<T> {
    type Item = T;

    fn put(&mut self, item: T) -> bool {
        self.insert(item)
    }

    fn into_items(self) -> impl Iterator<Item = T> {
        self.into_iter()
    }
}

impl<K, V> Collection for BTreeMap<K, V>
where
    K: Clone + Ord + Serialize + DeserializeOwned,
    V: Clone + Eq + Serialize + DeserializeOwned,
{
    type Item = (K, V);

    fn put(&mut self, (key, value): (K, V)) -> bool {
        self.insert(key, value.clone()) != Some(value)
    }

    fn into_items(self) -> impl Iterator<Item = (K, V)> {
        self.into_iter()
    }
}

/// Like [`Saved`](super::Saved), and in the same field. What is [added](Self::add) goes into further fields of
/// the same type, the *pieces*. Borrowing it mutably has it saved whole again.
pub(crate) struct PiecewiseSaved<T> {
    name: &'static str,
    value: T,
    is_rewritten: bool,
    /// How many pieces take no more items. The open one has this number.
    closed: usize,
    open: T,
    in_open: usize,
    has_grown: bool,
}

fn piece_field(name: &str, number: usize) -> String {
    format!("{name} +{number}")
}

impl<T: Collection> PiecewiseSaved<T> {
    pub(crate) fn load(cache: &ReadCache, name: &'static str) -> Result<Self> {
        let read = |field: &str| cache.store.room_field::<T>(cache.number, field);
        let (mut value, mut closed) = (read(name)?.unwrap_or_default(), 0);
        while let Some(piece) = read(&piece_field(name, closed))? {
            piece.into_items().for_each(|item| _ = value.put(item));
            closed += 1;
        }
        let open = T::default();
        Ok(Self { name, value, is_rewritten: false, closed, open, in_open: 0, has_grown: false })
    }

    pub(crate) fn add(&mut self, items: impl IntoIterator<Item = T::Item>) {
        for item in items {
            if self.value.put(item.clone()) {
                self.open.put(item);
                self.in_open += 1;
                self.has_grown = true;
            }
        }
    }
}

impl<T: Collection> Part for PiecewiseSaved<T> {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        let has_grown = std::mem::take(&mut self.has_grown);
        if std::mem::take(&mut self.is_rewritten) {
            batch.set_room_field(cache.number, self.name, &self.value);
            for number in 0..self.closed + usize::from(self.in_open > 0) {
                batch.remove_room_field(cache.number, &piece_field(self.name, number));
            }
            (self.closed, self.open, self.in_open) = Default::default();
        } else if has_grown {
            batch.set_room_field(cache.number, &piece_field(self.name, self.closed), &self.open);
            if self.in_open >= ITEMS_IN_A_PIECE {
                (self.closed, self.open, self.in_open) = (self.closed + 1, T::default(), 0);
            }
        }
    }
}

impl<T> Deref for PiecewiseSaved<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for PiecewiseSaved<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.is_rewritten = true;
        &mut self.value
    }
}
