//! What the [walks over parents](crate::ancestry) read on the room's writer.

use std::sync::Arc;

use wade_graph::{Event, EventHash, EventIndex, Graph};
use wade_store::rooms::{EventMeta, LogIndex};

use super::buffer::WriteBuffer;
use crate::{Result, ancestry::StoredEvents};

impl StoredEvents for &mut WriteBuffer {
    /// The whole room waits meanwhile.
    const MOST_READ: usize = 1024;

    fn index_of(&mut self, hash: EventHash) -> Result<Option<EventIndex>> {
        self.find_hash(hash)
    }

    fn read(&mut self, index: EventIndex) -> Result<(Arc<Event>, EventMeta)> {
        Ok((self.event(index)?, self.meta(index)?))
    }

    fn meta_of(&mut self, index: EventIndex) -> Result<EventMeta> {
        self.meta(index)
    }

    fn event_in(&mut self, row: LogIndex) -> Result<Option<EventIndex>> {
        Ok(self.log_row(row)?.map(|row| row.event))
    }
}
