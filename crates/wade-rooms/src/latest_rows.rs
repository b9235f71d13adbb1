//! Where each server's latest event is in each room's log.
//!
//! A peer that has restarted asks whether any of the events that it lacks are its own. This answers
//! that without reading them. It is kept only in memory, so it knows only the rows added since our start.

use std::collections::HashMap;

use parking_lot::Mutex;
use ruma::{OwnedEventId, OwnedServerName, ServerName};
use wade_store::rooms::{LogIndex, RoomNumber};

use crate::{Result, View};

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
}

impl View {
    /// Whether the log, `from` that row on, surely has no event of `server` that comes after its `heads`.
    pub fn has_nothing_later_by(
        &self,
        server: &ServerName,
        heads: &[OwnedEventId],
        from: LogIndex,
    ) -> Result<bool> {
        let latest = match self.cache.caches.latest_rows.0.lock().get(&self.number()) {
            Some(room) if room.since <= from => room.by_server.get(server).copied(),
            _ => return Ok(false),
        };
        let Some(latest) = latest.filter(|&row| row >= from) else { return Ok(true) };
        Ok(self.ids_from(latest, 1)?.first().is_some_and(|event| heads.contains(event)))
    }
}
