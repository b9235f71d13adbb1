//! What the engine's parts keep across a restart.

use std::ops::{Deref, DerefMut};

use serde::{Serialize, de::DeserializeOwned};
use wade_store::Batch;

use crate::{Result, cache::ReadCache};

/// A part of the engine that has something to write in each commit.
pub(crate) trait Part {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch);
}

/// A value that is kept in one of the room's fields on disk. Borrowing it mutably is what gets it
/// saved, so no change can be forgotten.
pub(crate) struct Saved<T> {
    name: String,
    value: T,
    changed: bool,
}

impl<T: Default + Serialize + DeserializeOwned> Saved<T> {
    pub(super) fn load(cache: &ReadCache, name: &str) -> Result<Self> {
        let value = cache.store.room_field(cache.number, name)?.unwrap_or_default();
        Ok(Self { name: name.to_owned(), value, changed: false })
    }

    /// For a field that an earlier build stored in a shorter layout, which `upgrade` converts.
    pub(super) fn load_or_upgrade<Earlier: DeserializeOwned>(
        cache: &ReadCache,
        name: &str,
        upgrade: impl FnOnce(Earlier) -> T,
    ) -> Result<Self> {
        let value = cache.store.room_field_or_earlier(cache.number, name, upgrade)?;
        Ok(Self { name: name.to_owned(), value: value.unwrap_or_default(), changed: false })
    }
}

impl<T: Serialize> Part for Saved<T> {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        if std::mem::take(&mut self.changed) {
            batch.set_room_field(cache.number, &self.name, &self.value);
        }
    }
}

impl<T> Deref for Saved<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Saved<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.changed = true;
        &mut self.value
    }
}
