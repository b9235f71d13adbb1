//! What the [walks over parents](crate::ancestry) read through a view.

use std::sync::Arc;

use wade_graph::{Event, EventHash, EventIndex, Graph};
use wade_store::rooms::EventMeta;

use crate::{Result, View, ancestry::StoredEvents};

impl StoredEvents for &View {
    const MOST_READ: usize = 4096;

    fn index_of(&mut self, hash: EventHash) -> Result<Option<EventIndex>> {
        Ok(self.store().index_of(self.number(), hash)?)
    }

    fn read(&mut self, index: EventIndex) -> Result<(Arc<Event>, EventMeta)> {
        Ok((self.event(index)?, self.meta(index)?))
    }
}
