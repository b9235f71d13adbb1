//! Keeping what has been worked out from a room for as long as the room stays as it is.

use std::sync::Arc;

use quick_cache::{Weighter, sync::Cache};
use tokio::sync::watch;
use wade_store::rooms::RoomNumber;

use super::Room;
use crate::{Result, Status, View};

/// About what an entry costs beside its value.
const OVERHEAD: usize = 160;

/// A value for each of many rooms, which lasts until that room's next commit. So a request that spans
/// a thousand rooms reads only those that have changed.
pub struct Derived<V> {
    entries: Cache<RoomNumber, Arc<Entry<V>>, ByBytes>,
    derive: fn(&View) -> Result<V>,
    weigh: fn(&V) -> usize,
}

struct Entry<V> {
    /// It last looked just before the value was worked out.
    status: watch::Receiver<Status>,
    value: Arc<V>,
    bytes: usize,
}

impl<V> Derived<V> {
    /// `weigh` gives roughly the memory that a value holds, of which `bytes` are kept.
    pub fn new(bytes: u64, derive: fn(&View) -> Result<V>, weigh: fn(&V) -> usize) -> Self {
        Self { entries: Cache::with_weighter(256, bytes, ByBytes), derive, weigh }
    }

    /// `None` unless it is at hand, and accounts for all that is on disk.
    pub fn current(&self, room: &Room) -> Option<Arc<V>> {
        // In this order, since the status is renewed by the time that it stops being behind.
        if room.writer.is_status_behind() {
            return None;
        }
        let entry = self.entries.get(&room.number())?;
        (!entry.status.borrow().has_changed()).then(|| entry.value.clone())
    }

    /// This blocks.
    pub fn of(&self, room: &Room) -> Result<Arc<V>> {
        if let Some(value) = self.current(room) {
            return Ok(value);
        }
        let mut status = room.watch();
        status.mark_unchanged();
        let value = Arc::new((self.derive)(&room.view())?);
        let bytes = OVERHEAD + size_of::<V>() + (self.weigh)(&value);
        self.entries.insert(room.number(), Arc::new(Entry { status, value: value.clone(), bytes }));
        Ok(value)
    }
}

#[derive(Clone)]
struct ByBytes;

impl<V> Weighter<RoomNumber, Arc<Entry<V>>> for ByBytes {
    fn weight(&self, _: &RoomNumber, entry: &Arc<Entry<V>>) -> u64 {
        entry.bytes as u64
    }
}
