//! An event's ID that many sets hold, in eight bytes each.
//!
//! Behind a run of events that cannot be stored, each pending event waits for every one of them. A few
//! hundred of each make half a million pairs (journal/what-a-pushed-event-costs.md).

use std::{borrow::Borrow, ops::Deref, sync::Arc};

use ruma::{EventId, OwnedEventId};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct SharedId(Arc<OwnedEventId>);

impl From<&EventId> for SharedId {
    fn from(id: &EventId) -> Self {
        Self(Arc::new(id.to_owned()))
    }
}

impl Deref for SharedId {
    type Target = OwnedEventId;

    fn deref(&self) -> &OwnedEventId {
        &self.0
    }
}

impl Borrow<EventId> for SharedId {
    fn borrow(&self) -> &EventId {
        &self.0
    }
}

impl Borrow<OwnedEventId> for SharedId {
    fn borrow(&self) -> &OwnedEventId {
        &self.0
    }
}
