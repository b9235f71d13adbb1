//! What is remembered for a few minutes.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// Nothing is forgotten early. So whatever adds an entry must be held to a rate.
pub struct Expiring<V> {
    lifetime: Duration,
    entries: Mutex<HashMap<String, (V, Instant)>>,
}

impl<V> Expiring<V> {
    pub fn new(lifetime: Duration) -> Self {
        Self { lifetime, entries: Mutex::default() }
    }

    /// Returns whether `key` is new.
    pub fn insert(&self, key: String, value: V) -> bool {
        let mut entries = self.entries.lock();
        // Expired entries are removed just before the map would grow.
        if entries.len() == entries.capacity() {
            entries.retain(|_, (_, since)| since.elapsed() < self.lifetime);
        }
        entries.insert(key, (value, Instant::now())).is_none()
    }

    /// `None` if there is no such entry.
    pub fn update<T>(&self, key: &str, change: impl FnOnce(&mut V) -> T) -> Option<T> {
        let mut entries = self.entries.lock();
        let (value, since) = entries.get_mut(key)?;
        (since.elapsed() < self.lifetime).then(|| change(value))
    }

    pub fn take(&self, key: &str) -> Option<V> {
        let (value, since) = self.entries.lock().remove(key)?;
        (since.elapsed() < self.lifetime).then_some(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_expired_entry_cannot_be_taken_and_is_not_kept() {
        let entries = Expiring::new(Duration::ZERO);
        (0..1000).for_each(|key| assert!(entries.insert(key.to_string(), ())));
        assert_eq!(entries.take("999"), None);
        assert!(entries.entries.lock().len() < 10);
    }
}
