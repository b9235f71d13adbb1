//! The receipts of our users that other servers have yet to take.

use ruma::{OwnedServerName, ServerName};

use crate::{Batch, Result, Store, StreamPosition, receipts::Receipt, value::params};

impl Store {
    /// Those that are owed a receipt from `until` or before.
    pub fn servers_owed_receipts(&self, until: StreamPosition) -> Result<Vec<OwnedServerName>> {
        self.values(
            "SELECT DISTINCT destination FROM owed_receipts WHERE position <= ?1",
            params![until],
        )
    }

    /// The oldest first, each with its position.
    pub fn owed_receipts(
        &self,
        destination: &ServerName,
        until: StreamPosition,
        limit: u32,
    ) -> Result<Vec<(StreamPosition, Receipt)>> {
        let sql = "SELECT position, room_id, user_id, thread, event_id, time FROM owed_receipts
                   WHERE destination = ?1 AND position <= ?2 ORDER BY position LIMIT ?3";
        let owed = |(position, room_id, user_id, thread, event_id, time)| {
            let thread = Some(thread).filter(|it: &String| !it.is_empty());
            let (is_private, log_index) = (false, None);
            (position, Receipt { room_id, user_id, is_private, thread, event_id, log_index, time })
        };
        Ok(self.rows(sql, params![destination, until, limit])?.into_iter().map(owed).collect())
    }
}

impl Batch {
    /// For the one public receipt that this batch has [set](Self::set_receipt). It replaces its reader's
    /// last, unless it has not counted.
    pub fn add_owed_receipt(&mut self, destination: &ServerName, receipt: &Receipt) {
        let thread = receipt.thread.as_deref().unwrap_or_default();
        self.push_at_position(
            "INSERT INTO owed_receipts
             SELECT ?1, room_id, user_id, thread, time, event_id, position FROM receipts
             WHERE user_id = ?2 AND room_id = ?3 AND is_private = 0 AND thread = ?4 AND position = ?5
             ON CONFLICT (destination, room_id, user_id, thread) DO UPDATE SET
                time = excluded.time, event_id = excluded.event_id, position = excluded.position",
            params![destination, &*receipt.user_id, &*receipt.room_id, thread],
        );
    }

    pub fn remove_owed_receipt(&mut self, destination: &ServerName, position: StreamPosition) {
        let sql = "DELETE FROM owed_receipts WHERE destination = ?1 AND position = ?2";
        self.push(sql, params![destination, position]);
    }
}
