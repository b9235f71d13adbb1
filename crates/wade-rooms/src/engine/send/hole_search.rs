//! How far each plain peer has been searched for events that it lacks behind its heads.

use ruma::ServerName;
use wade_store::rooms::LogIndex;

use crate::engine::Engine;

pub(crate) fn hole_search_field(server: &ServerName) -> String {
    format!("searched for holes {server}")
}

impl Engine {
    pub(crate) fn record_search_for_holes(&mut self, server: &ServerName, end: LogIndex) {
        let room = self.cache().number;
        self.buffer.batch.set_room_field(room, &hole_search_field(server), &end);
    }
}
