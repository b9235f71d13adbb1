//! Users' backups of their room keys, which only they can decrypt.

use ruma::{OwnedRoomId, RoomId, UserId};

use crate::{Batch, Result, Store, StreamPosition, value::params};

#[derive(Clone, Debug)]
pub struct Backup {
    pub version: u64,
    /// `algorithm` and `auth_data`, as a JSON object. `None` once the backup is deleted.
    pub algorithm: Option<String>,
    /// When its keys last changed.
    pub etag: StreamPosition,
    pub key_count: u32,
}

#[derive(Clone, Debug)]
pub struct BackedUpKey {
    pub room_id: OwnedRoomId,
    pub session_id: String,
    pub json: String,
}

/// Some of the keys in one backup.
#[derive(Clone, Debug)]
pub enum Selection {
    All,
    Room(OwnedRoomId),
    Session(OwnedRoomId, String),
}

impl Store {
    /// Oldest first.
    pub fn key_backups(&self, user: &UserId) -> Result<Vec<Backup>> {
        let sql = "SELECT version, algorithm, etag, key_count FROM key_backups WHERE user_id = ?1
                   ORDER BY version";
        let backup =
            |(version, algorithm, etag, key_count)| Backup { version, algorithm, etag, key_count };
        Ok(self.rows(sql, params![user])?.into_iter().map(backup).collect())
    }

    /// The rooms that have keys in a backup.
    pub fn backed_up_rooms(&self, user: &UserId, version: u64) -> Result<Vec<OwnedRoomId>> {
        let sql = "SELECT DISTINCT room_id FROM backed_up_keys WHERE user_id = ?1 AND version = ?2";
        self.values(sql, params![user, version])
    }

    /// The next few keys of a room, by session ID, from `first` on.
    pub fn backed_up_keys(
        &self,
        user: &UserId,
        version: u64,
        room: &RoomId,
        first: &str,
        limit: u32,
    ) -> Result<Vec<BackedUpKey>> {
        let sql = "SELECT room_id, session_id, json FROM backed_up_keys
                   WHERE user_id = ?1 AND version = ?2 AND room_id = ?3 AND session_id >= ?4
                   ORDER BY session_id LIMIT ?5";
        let key = |(room_id, session_id, json)| BackedUpKey { room_id, session_id, json };
        Ok(self
            .rows(sql, params![user, version, room, first, limit])?
            .into_iter()
            .map(key)
            .collect())
    }
}

impl Batch {
    /// The batch ends in a conflict if the version exists.
    pub fn add_key_backup(&mut self, user: &UserId, version: u64, algorithm: String) {
        self.push(
            "DELETE FROM key_backups WHERE user_id = ?1 AND algorithm IS NULL",
            params![user],
        );
        let sql = "INSERT INTO key_backups VALUES (?1, ?2, ?3, ?4, 0)";
        self.push_at_position(sql, params![user, version, algorithm]);
    }

    pub fn update_key_backup(&mut self, user: &UserId, version: u64, algorithm: String) {
        self.push(
            "UPDATE key_backups SET algorithm = ?3
             WHERE user_id = ?1 AND version = ?2 AND algorithm IS NOT NULL",
            params![user, version, algorithm],
        );
    }

    pub fn remove_key_backup(&mut self, user: &UserId, version: u64) {
        self.remove_backed_up_keys(user, version, &Selection::All);
        let sql = "UPDATE key_backups SET algorithm = NULL WHERE user_id = ?1 AND version = ?2";
        self.push(sql, params![user, version]);
    }

    /// Each key comes with its inferiority, and replaces only a copy whose own is higher. Does
    /// nothing if the backup has been deleted meanwhile.
    pub fn back_up_keys(&mut self, user: &UserId, version: u64, keys: Vec<(BackedUpKey, u64)>) {
        for (key, inferiority) in keys {
            self.push_at_position(
                "UPDATE key_backups SET etag = ?6
                 WHERE user_id = ?1 AND version = ?2 AND etag <> ?6 AND NOT EXISTS (
                    SELECT 1 FROM backed_up_keys
                    WHERE user_id = ?1 AND version = ?2 AND room_id = ?3 AND session_id = ?4
                    AND inferiority <= ?5)",
                params![user, version, &*key.room_id, &*key.session_id, inferiority],
            );
            self.push(
                "UPDATE key_backups SET key_count = key_count + 1
                 WHERE user_id = ?1 AND version = ?2 AND NOT EXISTS (
                    SELECT 1 FROM backed_up_keys
                    WHERE user_id = ?1 AND version = ?2 AND room_id = ?3 AND session_id = ?4)",
                params![user, version, &*key.room_id, &*key.session_id],
            );
            self.push(
                "INSERT INTO backed_up_keys
                 SELECT user_id, version, ?3, ?4, ?5, ?6 FROM key_backups
                 WHERE user_id = ?1 AND version = ?2 AND algorithm IS NOT NULL
                 ON CONFLICT (user_id, version, room_id, session_id) DO UPDATE
                 SET inferiority = excluded.inferiority, json = excluded.json
                 WHERE excluded.inferiority < backed_up_keys.inferiority",
                params![user, version, key.room_id, key.session_id, inferiority, key.json],
            );
        }
    }

    pub fn remove_backed_up_keys(&mut self, user: &UserId, version: u64, selection: &Selection) {
        match selection.clone() {
            Selection::All => self.push(
                "DELETE FROM backed_up_keys WHERE user_id = ?1 AND version = ?2",
                params![user, version],
            ),
            Selection::Room(room) => self.push(
                "DELETE FROM backed_up_keys WHERE user_id = ?1 AND version = ?2 AND room_id = ?3",
                params![user, version, room],
            ),
            Selection::Session(room, session) => self.push(
                "DELETE FROM backed_up_keys
                 WHERE user_id = ?1 AND version = ?2 AND room_id = ?3 AND session_id = ?4",
                params![user, version, room, session],
            ),
        }
        self.push_at_position(
            "UPDATE key_backups SET etag = ?3, key_count = kept.count
             FROM (SELECT COUNT(*) AS count FROM backed_up_keys
                   WHERE user_id = ?1 AND version = ?2) AS kept
             WHERE user_id = ?1 AND version = ?2 AND key_count <> kept.count",
            params![user, version],
        );
    }
}
