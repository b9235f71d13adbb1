//! A part of the engine's memory that outlives a restart.

use std::ops::{Deref, DerefMut};

use serde::{Serialize, de::DeserializeOwned};
use wade_store::Batch;

use crate::{Result, archive::Archive};

/// Borrowing it mutably is what gets it saved, so no change can be forgotten.
pub(super) struct Note<T> {
    name: String,
    value: T,
    changed: bool,
}

impl<T: Default + Serialize + DeserializeOwned> Note<T> {
    pub(super) fn load(archive: &Archive, name: &str) -> Result<Self> {
        let value = archive.store.room_note(archive.number, name)?.unwrap_or_default();
        Ok(Self { name: name.to_owned(), value, changed: false })
    }

    pub(super) fn save(&mut self, archive: &Archive, batch: &mut Batch) {
        if std::mem::take(&mut self.changed) {
            batch.set_room_note(archive.number, &self.name, &self.value);
        }
    }
}

impl<T> Deref for Note<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Note<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.changed = true;
        &mut self.value
    }
}
