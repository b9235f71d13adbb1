//! One at a time in each room.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, RoomId};
use tokio::sync::OwnedMutexGuard;

type Lock = tokio::sync::Mutex<()>;

/// Clones share their turns.
#[derive(Clone, Default)]
pub struct RoomLocks(Arc<Mutex<HashMap<OwnedRoomId, Weak<Lock>>>>);

impl RoomLocks {
    /// Waits for those who came earlier.
    pub async fn take(&self, room: &RoomId) -> OwnedMutexGuard<()> {
        let lock = {
            let mut rooms = self.0.lock();
            rooms.retain(|_, lock| lock.strong_count() > 0);
            let lock = rooms.get(room).and_then(Weak::upgrade).unwrap_or_default();
            rooms.insert(room.to_owned(), Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }

    pub fn is_taken(&self, room: &RoomId) -> bool {
        self.0.lock().get(room).is_some_and(|lock| lock.strong_count() > 0)
    }
}
