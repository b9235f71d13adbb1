//! Where each server's latest event is in each room's log.
//!
//! A peer that has restarted asks whether any of the events that it lacks are its own. This answers
//! that without reading them. It is kept only in memory, so it knows only the rows added since our start.

use std::collections::HashMap;

use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName};
use wade_store::rooms::{LogIndex, RoomNumber};

/// Names are free, so with more than this a room's record begins anew.
const MOST_SERVERS: usize = 8192;

#[derive(Default)]
pub(crate) struct LatestRows(Mutex<HashMap<RoomNumber, InRoom>>);

struct InRoom {
    /// Every row from here on has been recorded.
    since: LogIndex,
    by_server: HashMap<OwnedServerName, LogIndex>,
}

impl LatestRows {
    pub(crate) fn record(&self, room: RoomNumber, server: &ServerName, row: LogIndex) {
        let (mut rooms, fresh) =
            (self.0.lock(), || InRoom { since: row, by_server: HashMap::new() });
        let room = rooms.entry(room).or_insert_with(fresh);
        if room.by_server.len() == MOST_SERVERS {
            *room = fresh();
        }
        match room.by_server.get_mut(server) {
            Some(latest) => *latest = row,
            None => drop(room.by_server.insert(server.to_owned(), row)),
        }
    }

    /// The last row of `server`, if that is `from` or later. `None` if the record begins after `from`.
    pub(crate) fn from(
        &self,
        room: RoomNumber,
        server: &ServerName,
        from: LogIndex,
    ) -> Option<Option<LogIndex>> {
        let rooms = self.0.lock();
        let room = rooms.get(&room).filter(|room| room.since <= from)?;
        Some(room.by_server.get(server).copied().filter(|&row| row >= from))
    }
}
