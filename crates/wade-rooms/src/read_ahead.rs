//! Reading what the writer will need for some events, before they are given to it.
//!
//! The writer makes about eight reads for a sender whom it has not met, each of which depends on the
//! last. With the database a millisecond away and nothing cached, as after a takeover, it would fall
//! behind a busy room. Here the reads of many events overlap, and leave their rows in the store's cache.

use wade_graph::{Graph, Pdu, Slot, Verified};

use crate::{Result, Room, View};

impl Room {
    /// Gives `events` back.
    pub(crate) async fn read_ahead(&self, events: Vec<Verified>) -> Result<Vec<Verified>> {
        if !self.cache().store.is_remote() {
            return Ok(events);
        }
        self.read(|view| {
            view.store().map_in_parallel(&events, |event| read_for(view, event))?;
            Ok(events)
        })
        .await
    }
}

fn read_for(view: &View, event: &Pdu) -> Result<()> {
    if view.has(event.hash())? {
        return Ok(());
    }
    for id in event.auth_events() {
        let Some(cited) = view.find(id)? else { continue };
        view.meta(cited.index)?;
        // Resolving a fork asks what else rests on the event that a new one replaces.
        if cited.slot() == event.slot() {
            view.citers(cited.index, cited.index)?;
        }
    }
    view.status().state.known().get(view, Slot::member(event.sender())).map(drop)
}
