//! Holds each room to its [share of the disk](wade_limits::disk).

use ruma::OwnedServerName;
use wade_limits::{
    RateLimiter, RateLimits,
    disk::{Growth, SLOWED_ROOM_BYTES, may_fetch},
};
use wade_store::Store;

use crate::{Error, Result, Room, Rooms};

impl Rooms {
    /// Measures each room against `free_bytes`. It blocks.
    pub fn share_disk(&self, store: &Store, free_bytes: u64) -> Result<()> {
        let beside = store.bytes_beside_graphs()?;
        for room in self.all() {
            let cache = room.cache();
            let bytes = store.room_size(cache.number)?.bytes + beside.get(room.id()).unwrap_or(&0);
            if may_fetch(bytes, free_bytes, self.disk_shares().spare()) {
                cache.caches.without_space.write().remove(&cache.number);
            } else if cache.caches.without_space.write().insert(cache.number) {
                let room = room.id().as_str();
                tracing::warn!(
                    room,
                    bytes,
                    free_bytes,
                    "no space to fetch a room's state and history"
                );
            }
            let (growth, mut over) =
                (Growth::of(bytes, free_bytes), cache.caches.over_share.write());
            if growth == Growth::Free {
                over.remove(&cache.number);
                continue;
            }
            let new = || (Growth::Free, RateLimiter::new(SLOWED_ROOM_BYTES, RateLimits::Enforced));
            let (before, _) = over.entry(cache.number).or_insert_with(new);
            if std::mem::replace(before, growth) != growth {
                let advice = "free some space, give it a retention policy, or delete it";
                let room = room.id().as_str();
                tracing::warn!(
                    room,
                    bytes,
                    free_bytes,
                    ?growth,
                    "a room is filling the disk: {advice}"
                );
            }
        }
        Ok(())
    }
}

impl Room {
    pub fn is_over_its_disk_share(&self) -> bool {
        self.cache().caches.over_share.read().contains_key(&self.cache().number)
    }

    /// Fails as on a full disk if the room may fetch no more of the state and history that our users ask for.
    pub fn check_space_to_fetch(&self) -> Result<()> {
        match self.cache().caches.without_space.read().contains(&self.cache().number) {
            true => Err(wade_store::Error::Full.into()),
            false => Ok(()),
        }
    }

    /// Fails with [`Error::Busy`] if the room may not grow by `bytes` from `origin` now.
    pub fn check_disk(&self, origin: &OwnedServerName, bytes: usize) -> Result<()> {
        let cache = self.cache();
        match cache.caches.over_share.read().get(&cache.number) {
            _ if cache.caches.unmeasured.is_too_much() => Err(Error::Busy),
            None => Ok(()),
            Some((Growth::Stopped, _)) => Err(Error::Busy),
            Some((_, rate)) => rate.check_up_to_a_share(origin, bytes).or(Err(Error::Busy)),
        }
    }

    pub fn charge_disk(&self, origin: &OwnedServerName, bytes: usize) {
        self.cache().caches.unmeasured.add(bytes);
        if let Some((_, rate)) = self.cache().caches.over_share.read().get(&self.cache().number) {
            rate.charge(origin, bytes);
        }
    }

    pub fn spend_disk(&self, origin: &OwnedServerName, bytes: usize) -> Result<()> {
        self.check_disk(origin, bytes).map(|()| self.charge_disk(origin, bytes))
    }
}
