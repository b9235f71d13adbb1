//! State that clients may have from a lost time. A sync can take back only what it names.

use ruma::RoomId;

use crate::{Batch, Result, Store, ledger_entry::Entry, value::params};

impl Store {
    /// The types and state keys that our users first used in a lost time. Some have come back since.
    pub fn lost_slots(&self, room: &RoomId) -> Result<Vec<(String, String)>> {
        self.rows("SELECT type, state_key FROM lost_slots WHERE room_id = ?1", params![room])
    }
}

impl Batch {
    /// For one of our users' events that fills a slot which may have been empty.
    pub fn note_new_slot(&mut self, room: &RoomId, kind: &str, state_key: &str) {
        self.entries.push(Entry::NewSlot(room.to_owned(), kind.to_owned(), state_key.to_owned()));
    }

    pub(super) fn add_lost_slot(&mut self, room: &RoomId, kind: &str, state_key: &str) {
        let sql = "INSERT INTO lost_slots VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING";
        self.push(sql, params![room, kind, state_key]);
    }
}
