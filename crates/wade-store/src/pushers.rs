//! Where each user's notifications are pushed to, and how far that has come.

use ruma::{DeviceId, OwnedUserId, UserId};

use crate::{Batch, Result, Store, StreamPosition, change_index::Kind, value::params};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PusherKey {
    pub user_id: OwnedUserId,
    pub app_id: String,
    pub pushkey: String,
}

#[derive(Clone, Debug)]
pub struct PusherRecord {
    pub key: PusherKey,
    pub json: String,
    /// When it was last set, in seconds since the Unix epoch.
    pub time: u64,
    pub position: StreamPosition,
    /// The highest number of unread rooms that the app's icon may be showing.
    pub badge: u64,
}

impl Store {
    pub fn pushers(&self, user: &UserId) -> Result<Vec<PusherRecord>> {
        let sql = "SELECT user_id, app_id, pushkey, json, time, position, badge FROM pushers
                   WHERE user_id = ?1 ORDER BY app_id, pushkey";
        let record = |(user_id, app_id, pushkey, json, time, position, badge)| PusherRecord {
            key: PusherKey { user_id, app_id, pushkey },
            json,
            time,
            position,
            badge,
        };
        Ok(self.rows(sql, params![user])?.into_iter().map(record).collect())
    }

    pub fn users_with_pushers(&self) -> Result<Vec<OwnedUserId>> {
        self.values("SELECT DISTINCT user_id FROM pushers", params![])
    }

    pub fn users_with_pushkey(&self, app_id: &str, pushkey: &str) -> Result<Vec<OwnedUserId>> {
        let sql = "SELECT user_id FROM pushers WHERE app_id = ?1 AND pushkey = ?2";
        self.values(sql, params![app_id, pushkey])
    }
}

impl Batch {
    /// A new pusher starts at this batch's position, and one that exists keeps its own.
    pub fn set_pusher(&mut self, key: &PusherKey, device: &DeviceId, json: String, time: u64) {
        self.push_at_position(
            "INSERT INTO pushers VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, 0)
             ON CONFLICT (user_id, app_id, pushkey) DO UPDATE SET
                device_id = excluded.device_id, json = excluded.json, time = excluded.time",
            params![&*key.user_id, &*key.app_id, &*key.pushkey, device, json, time],
        );
        // A logout that has overtaken the request would never remove it.
        self.push(
            "DELETE FROM pushers WHERE user_id = ?1 AND device_id = ?2
             AND NOT EXISTS (SELECT 1 FROM devices WHERE user_id = ?1 AND device_id = ?2)",
            params![&*key.user_id, device],
        );
        self.touch(&*key.user_id, Kind::Pushers);
    }

    pub fn advance_pusher(&mut self, key: &PusherKey, position: StreamPosition) {
        self.push(
            "UPDATE pushers SET position = ?4
             WHERE user_id = ?1 AND app_id = ?2 AND pushkey = ?3 AND position < ?4",
            params![&*key.user_id, &*key.app_id, &*key.pushkey, position],
        );
    }

    pub fn set_badge(&mut self, key: &PusherKey, badge: u64) {
        self.push(
            "UPDATE pushers SET badge = ?4 WHERE user_id = ?1 AND app_id = ?2 AND pushkey = ?3",
            params![&*key.user_id, &*key.app_id, &*key.pushkey, badge],
        );
    }

    pub fn remove_pusher(&mut self, key: &PusherKey) {
        let sql = "DELETE FROM pushers WHERE user_id = ?1 AND app_id = ?2 AND pushkey = ?3";
        self.push(sql, params![&*key.user_id, &*key.app_id, &*key.pushkey]);
        self.touch(&*key.user_id, Kind::Pushers);
    }

    pub(crate) fn remove_pushers_of(&mut self, user: &UserId, device: &DeviceId) {
        let sql = "DELETE FROM pushers WHERE user_id = ?1 AND device_id = ?2";
        self.push(sql, params![user, device]);
        self.touch(user, Kind::Pushers);
    }
}
