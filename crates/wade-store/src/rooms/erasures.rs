//! The events that a redaction names, from then until their content is erased.

use wade_graph::{Body, Event, EventHash, EventIndex};

use super::{
    RoomNumber,
    record::{AuthNumbers, Record},
};
use crate::{Batch, Result, Store, StreamPosition, tables::Table, value::params};

impl Store {
    /// The rooms with an erasure that was added at or before `until`.
    pub fn rooms_with_erasures(&self, until: StreamPosition) -> Result<Vec<RoomNumber>> {
        self.values("SELECT DISTINCT room FROM erasures WHERE position <= ?1", params![until])
    }

    /// The oldest of them, each with the position at which it was added.
    pub fn erasures(
        &self,
        room: RoomNumber,
        until: StreamPosition,
        limit: usize,
    ) -> Result<Vec<(EventHash, StreamPosition)>> {
        let sql = "SELECT target, position FROM erasures WHERE room = ?1 AND position <= ?2
                   ORDER BY position LIMIT ?3";
        self.rows(sql, params![room, until, limit as u64])
    }

    /// What a redaction names. The event itself does not say once it is redacted in its turn.
    pub fn target_of(&self, room: RoomNumber, redaction: EventIndex) -> Result<Option<EventHash>> {
        self.value("SELECT target FROM redactions WHERE key = ?1", params![room.key(redaction.0)])
    }
}

impl Batch {
    pub fn add_erasure(&mut self, room: RoomNumber, target: EventHash) {
        let sql = "INSERT INTO erasures VALUES (?1, ?3, ?2) ON CONFLICT DO NOTHING";
        self.push_at_position(sql, params![room, target]);
    }

    pub fn remove_erasure(&mut self, room: RoomNumber, target: EventHash, at: StreamPosition) {
        let sql = "DELETE FROM erasures WHERE room = ?1 AND position = ?2 AND target = ?3";
        self.push(sql, params![room, at, target]);
    }

    /// Replaces an event with its `redacted` copy. That counts as intact from now on, so that no
    /// peer's copy brings the content back.
    pub fn erase_event(&mut self, room: RoomNumber, redacted: &Event, numbers: AuthNumbers) {
        self.note_changed_event(room, redacted.hash());
        let record = Record::pack(redacted, Body::Intact, numbers, &[]);
        self.changes.put(Table::Events, room, redacted.index.0.into(), record);
        self.changes.removals.has_erased = true;
    }
}
