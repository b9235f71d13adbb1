//! Which devices load members lazily through `/v3/sync`.

use std::sync::Arc;

use quick_cache::sync::Cache;

use super::sent_members::{Device, device};
use crate::session::Session;

/// A device that is forgotten is known again at its next sync.
const MOST_REMEMBERED: usize = 20_000;

#[derive(Clone)]
pub(crate) struct LazyDevices(Arc<Cache<Device, bool>>);

impl Default for LazyDevices {
    fn default() -> Self {
        Self(Cache::new(MOST_REMEMBERED).into())
    }
}

impl LazyDevices {
    /// Whether the last `/v3/sync` of that device was lazy.
    pub(crate) fn includes(&self, session: &Session) -> bool {
        self.0.get(&device(session)) == Some(true)
    }

    pub(super) fn record_sync(&self, session: &Session, is_lazy: bool) {
        self.0.insert(device(session), is_lazy);
    }
}
