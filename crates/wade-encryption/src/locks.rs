//! Letting one change to a user's keys finish before the next reads them.

use std::{
    array,
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use ruma::UserId;
use tokio::sync::{Mutex, MutexGuard};

/// Users share this many locks, so that their number is bounded and few users wait for another.
const LOCKS: usize = 256;

/// Clones share the locks. Nobody may hold two, since they may be the same.
#[derive(Clone)]
pub(crate) struct UserLocks {
    locks: Arc<[Mutex<()>; LOCKS]>,
    hasher: RandomState,
}

impl UserLocks {
    pub(crate) fn new() -> Self {
        Self { locks: Arc::new(array::from_fn(|_| Mutex::default())), hasher: RandomState::new() }
    }

    pub(crate) async fn lock(&self, user: &UserId) -> MutexGuard<'_, ()> {
        self.locks[self.hasher.hash_one(user) as usize % LOCKS].lock().await
    }
}
