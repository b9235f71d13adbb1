//! The rows of a log that are filed under a name.

use std::ops::Range;

use crate::{
    Batch, Result, Store, Value,
    rooms::{LogIndex, RoomNumber},
    value::{Key, params},
};

impl Store {
    pub fn mentions(
        &self,
        room: RoomNumber,
        name: &str,
        rows: Range<LogIndex>,
    ) -> Result<Vec<LogIndex>> {
        // Earlier builds filed long names whole.
        let names = [Some(Key(name).into()), Key(name).is_shortened().then(|| Value::from(name))];
        let sql = "SELECT log_index FROM mentions
                   WHERE room = ?1 AND name = ?2 AND log_index >= ?3 AND log_index < ?4";
        let mut filed = Vec::new();
        for name in names.into_iter().flatten() {
            filed.extend(self.values::<LogIndex>(sql, params![room, name, rows.start, rows.end])?);
        }
        Ok(filed)
    }
}

impl Batch {
    pub fn add_mention(&mut self, room: RoomNumber, name: &str, row: LogIndex) {
        let sql = "INSERT INTO mentions VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING";
        self.push(sql, params![room, Key(name), row]);
    }
}
