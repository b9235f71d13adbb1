//! What a server that has been put out of the room may still have (journal/who-is-in-the-room.md).

use ruma::ServerName;
use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, Graph, Prefix, State};
use wade_store::rooms::LogIndex;

use crate::{Result, cache::ReadCache};

/// With more former members than this, a server is not presumed to know that all have left.
const MAX_MEMBERS: usize = 64;

/// What a server that is no longer in the room may still have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Removal {
    /// The heads that it is shown in place of the present ones.
    pub heads: Vec<EventIndex>,
    /// Where the log ended then.
    pub log_end: LogIndex,
    /// It is served no event that we stored later.
    pub(crate) events_end: EventIndex,
    /// Where the log ended when it dropped out. Later rows it gets redacted.
    pub(crate) readable_until: LogIndex,
}

impl Removal {
    pub(crate) fn read(cache: &ReadCache, server: &ServerName) -> Result<Option<Self>> {
        let saved = cache.store.room_field::<Self>(cache.number, &Self::field(server))?;
        saved.map(|it| Ok(Self { heads: cache.still_stored(it.heads)?, ..it })).transpose()
    }

    pub(crate) fn field(server: &ServerName) -> String {
        format!("removal of {server}")
    }
}

/// Whether `state` has members on `server`, and each of them left of their own accord.
pub(crate) fn has_left_by_itself<G: Graph>(
    graph: &G,
    state: State,
    server: &ServerName,
) -> Result<bool, G::Error> {
    let mut members = 0;
    for entry in state.entries(graph, Prefix::server(server)) {
        let event = graph.event(entry?.event)?;
        members += 1;
        if members > MAX_MEMBERS || event.target() != Some(event.sender()) {
            return Ok(false);
        }
    }
    Ok(members > 0)
}
