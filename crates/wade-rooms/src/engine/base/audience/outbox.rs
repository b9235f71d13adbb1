//! The outbox: the events that we must push, and the servers to which each stretch of it is owed.

use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};
use wade_graph::EventHash;
use wade_store::rooms::OutboxIndex;

use crate::{
    Destinations, Result,
    cache::ReadCache,
    engine::base::saved::{Saved, impl_part},
};

pub(crate) struct Outbox {
    pub(crate) extent: Saved<Extent>,
    /// Each server's entry is written when it changes.
    pub(crate) destinations: Destinations,
    /// The last join that we made through another server while in the room, and that server.
    pub(crate) taken: Option<(EventHash, OwnedServerName)>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub(crate) end: OutboxIndex,
    floor: OutboxIndex,
}

impl Outbox {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let destinations = cache.store.destinations(cache.number)?.into_iter().collect();
        Ok(Self { extent: Saved::load(cache, "outbox")?, destinations, taken: None })
    }

    pub(crate) fn end(&self) -> OutboxIndex {
        self.extent.end
    }

    /// Where it ended when the present participation began.
    pub(crate) fn floor(&self) -> OutboxIndex {
        self.extent.floor
    }

    pub(crate) fn destinations(&self) -> &Destinations {
        &self.destinations
    }

    /// Notes that `resident` has taken our `join`, and so need not be pushed it.
    pub(crate) fn note_taken(&mut self, join: EventHash, resident: OwnedServerName) {
        self.taken = Some((join, resident));
    }

    pub(crate) fn begin_participation(&mut self) {
        self.extent.floor = self.extent.end;
    }
}

impl_part!(Outbox { parts: [extent], rest: [destinations, taken] });
