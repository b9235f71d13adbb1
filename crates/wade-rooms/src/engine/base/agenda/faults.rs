//! One event that we cannot handle must not stop its room (ruling 14).
//!
//! A turn that fails is thrown away, and the engine is loaded again. A pending event is on disk, so
//! if it was the cause it would fail every later turn too. It stays pending, and is passed over.

use std::{
    collections::HashMap,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use ruma::{EventId, OwnedEventId};

use crate::{Error, Result};

const RETRY_AFTER: Duration = Duration::from_mins(10);

/// The events that are passed over, each with when it failed. Clones share them, so that they
/// outlast the engine.
#[derive(Clone, Default)]
pub(crate) struct Faults(Arc<Mutex<HashMap<OwnedEventId, Instant>>>);

impl Faults {
    /// Does `work` on `event`, unless that has lately failed by any fault but the store's.
    pub(crate) fn unless_failing(
        &self,
        event: &EventId,
        work: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        if self.0.lock().get(event).is_some_and(|failed| failed.elapsed() < RETRY_AFTER) {
            return Ok(());
        }
        let outcome = catch_unwind(AssertUnwindSafe(work));
        if !matches!(outcome, Ok(Ok(()) | Err(Error::Store(_)))) {
            tracing::error!(%event, "this event cannot be handled, and the room goes on without it");
            let mut faults = self.0.lock();
            faults.retain(|_, failed| failed.elapsed() < RETRY_AFTER);
            faults.insert(event.to_owned(), Instant::now());
        }
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    }
}
