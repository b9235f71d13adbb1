//! Our users whose latest presence other servers have yet to take.

use ruma::{OwnedServerName, OwnedUserId, ServerName, UserId};

use crate::{Batch, Result, Store, StreamPosition, edus::EduKey, value::params};

impl Store {
    /// Those that are owed a change from `until` or before.
    pub fn servers_owed_presence(&self, until: StreamPosition) -> Result<Vec<OwnedServerName>> {
        let sql = "SELECT DISTINCT destination FROM owed_presence WHERE position <= ?1";
        self.values(sql, params![until])
    }

    /// The oldest changes first.
    pub fn owed_presence(
        &self,
        destination: &ServerName,
        until: StreamPosition,
        limit: u32,
    ) -> Result<Vec<(EduKey, OwnedUserId)>> {
        let sql = "SELECT position, number, user_id FROM owed_presence
                   WHERE destination = ?1 AND position <= ?2 ORDER BY position, number LIMIT ?3";
        let owed = |(position, number, user)| (EduKey { position, number }, user);
        Ok(self.rows(sql, params![destination, until, limit])?.into_iter().map(owed).collect())
    }
}

impl Batch {
    /// It replaces any earlier change of the `user`. No other user has that `number` in this batch.
    pub fn add_owed_presence(&mut self, destination: &ServerName, user: &UserId, number: u32) {
        self.push_at_position(
            "INSERT INTO owed_presence VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT (destination, user_id)
             DO UPDATE SET number = excluded.number, position = excluded.position",
            params![destination, user, number],
        );
    }

    pub fn remove_owed_presence(&mut self, destination: &ServerName, change: EduKey) {
        self.push(
            "DELETE FROM owed_presence WHERE destination = ?1 AND position = ?2 AND number = ?3",
            params![destination, change.position, change.number],
        );
    }
}
