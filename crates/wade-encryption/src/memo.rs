//! Sparing each sync a query for something about its device that seldom changes.

use std::sync::Arc;

use quick_cache::sync::Cache;
use wade_limits::encryption as limits;
use wade_store::{
    Result, Store,
    change_index::{Cursor, Kind, Subject},
};

/// Keeps a value for each device until the index of changes says that it may be out of date.
#[derive(Clone)]
pub(crate) struct Memo<T> {
    kind: Kind,
    values: Arc<Cache<Subject, (Cursor, T)>>,
}

impl<T: Clone> Memo<T> {
    /// Whatever changes a value must touch its device with `kind`.
    pub(crate) fn new(kind: Kind) -> Self {
        Self { kind, values: Arc::new(Cache::new(limits::DEVICES_REMEMBERED)) }
    }

    pub(crate) fn get(
        &self,
        store: &Store,
        device: Subject,
        read: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        if let Some((read_at, value)) = self.values.get(&device)
            && !store.changes().changed(&device, read_at).has(self.kind)
        {
            return Ok(value);
        }
        let (read_at, value) = (store.changes().head(), read()?);
        self.values.insert(device, (read_at, value.clone()));
        Ok(value)
    }
}
