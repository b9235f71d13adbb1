//! What the [walks over parents](crate::ancestry) read through a view.

use std::sync::Arc;

use ruma::OwnedEventId;
use wade_graph::{Event, EventHash, EventIndex, Graph};
use wade_store::rooms::{EventMeta, LogIndex};

use crate::{
    Link, Result, View,
    ancestry::{Next, StoredEvents, walk},
};

impl View {
    /// A page for a [`crate::LongWalk`]: the nearest that we hold of the events `from` and their ancestors.
    pub fn stored_links(&self, from: &[OwnedEventId]) -> Result<Vec<Link>> {
        let mut links = Vec::new();
        walk(self, from.iter().filter_map(|id| EventHash::of(id)), |_, event, _| {
            links.push(Link::of(event));
            Ok(Next::Parents)
        })?;
        Ok(links)
    }
}

impl StoredEvents for &View {
    const MOST_READ: usize = 4096;

    fn index_of(&mut self, hash: EventHash) -> Result<Option<EventIndex>> {
        Ok(self.store().index_of(self.number(), hash)?)
    }

    fn read(&mut self, index: EventIndex) -> Result<(Arc<Event>, EventMeta)> {
        Ok((self.event(index)?, self.meta(index)?))
    }

    fn meta_of(&mut self, index: EventIndex) -> Result<EventMeta> {
        self.meta(index)
    }

    fn event_in(&mut self, row: LogIndex) -> Result<Option<EventIndex>> {
        Ok(self.store().log_row(self.number(), row)?.map(|row| row.event))
    }
}
