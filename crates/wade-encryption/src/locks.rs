//! Letting one change to a user's keys finish before the next reads them.

use std::{
    array,
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use ruma::UserId;
use tokio::sync::{Mutex, MutexGuard};

/// Users share this many locks, so that their number is bounded and few users wait for another.
const LOCKS: usize = 256;

/// Clones share the locks. Nobody may ask for one while holding another, since they may be the same.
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
        self.locks[self.place_of(user)].lock().await
    }

    /// Everybody takes them in the same order, so that no two wait for each other.
    pub(crate) async fn lock_each(&self, users: &[&UserId]) -> Vec<MutexGuard<'_, ()>> {
        let mut guards = Vec::new();
        for place in BTreeSet::from_iter(users.iter().map(|user| self.place_of(user))) {
            guards.push(self.locks[place].lock().await);
        }
        guards
    }

    fn place_of(&self, user: &UserId) -> usize {
        self.hasher.hash_one(user) as usize % LOCKS
    }
}
