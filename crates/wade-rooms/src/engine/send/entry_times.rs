//! When each server entered the room, by our own clock.
//!
//! Who may see an event whose state is unknown depends on who was in the room when it was sent. A
//! join's depth and time cannot say that, since the joiner chooses them. Our clock can be set back, so
//! our own events are told by their numbers instead.

use ruma::{MilliSecondsSinceUnixEpoch, ServerName};

use crate::engine::Engine;

pub(crate) fn entry_time_field(server: &ServerName) -> String {
    format!("entry of {server}")
}

/// The number that the next event would have had when the server entered.
pub(crate) fn entry_index_field(server: &ServerName) -> String {
    format!("events before the entry of {server}")
}

impl Engine {
    /// Call it at the end of each turn.
    pub(crate) fn record_entry_times(&mut self, now: MilliSecondsSinceUnixEpoch) {
        for server in self.outbox.take_newcomers() {
            let (room, first) = (self.buffer.cache.number, self.buffer.events_end());
            self.buffer.batch.set_room_field(room, &entry_index_field(&server), &first);
            self.buffer.batch.set_room_field(room, &entry_time_field(&server), &now);
        }
    }
}
