//! The messages that wait for our users' devices.

use ruma::{DeviceId, OwnedDeviceId, OwnedUserId, UserId};

use crate::{Batch, Result, Store, StreamPosition, change_index::Kind, value::params};

#[derive(Clone, Debug)]
pub struct ToDevice {
    /// Its place among the device's messages.
    pub number: u64,
    /// It belongs to the first sync at or after this position.
    pub position: StreamPosition,
    pub json: String,
}

impl Store {
    /// The position of the oldest message that waits for a device.
    pub fn oldest_to_device(
        &self,
        user: &UserId,
        device: &DeviceId,
    ) -> Result<Option<StreamPosition>> {
        let sql = "SELECT position FROM to_device WHERE user_id = ?1 AND device_id = ?2
                   ORDER BY number LIMIT 1";
        self.value(sql, params![user, device])
    }

    /// The devices with a message whose position is after `since`. No index serves this.
    pub fn devices_with_messages(
        &self,
        since: StreamPosition,
    ) -> Result<Vec<(OwnedUserId, OwnedDeviceId)>> {
        let sql = "SELECT DISTINCT user_id, device_id FROM to_device WHERE position > ?1";
        self.rows(sql, params![since])
    }

    /// The oldest messages whose positions are after `since`.
    pub fn to_device(
        &self,
        user: &UserId,
        device: &DeviceId,
        since: StreamPosition,
        limit: u32,
    ) -> Result<Vec<ToDevice>> {
        let sql = "SELECT number, position, json FROM to_device
                   WHERE user_id = ?1 AND device_id = ?2 AND position > ?3 ORDER BY number LIMIT ?4";
        let message = |(number, position, json)| ToDevice { number, position, json };
        Ok(self.rows(sql, params![user, device, since, limit])?.into_iter().map(message).collect())
    }
}

impl Batch {
    /// Does nothing if there is no such device. Of the messages from `source` for the device, only
    /// those among the last `quota` bytes are kept.
    pub fn add_to_device(
        &mut self,
        user: &UserId,
        device: &DeviceId,
        source: &str,
        quota: u64,
        json: &str,
    ) {
        self.touch((user, device), Kind::ToDevice);
        self.push_at_position(
            "INSERT INTO to_device SELECT user_id, device_id,
                1 + COALESCE((SELECT MAX(number) FROM to_device
                    WHERE user_id = ?1 AND device_id = ?2), 0),
                ?3,
                ?4 + COALESCE((SELECT MAX(total) FROM to_device
                    WHERE user_id = ?1 AND device_id = ?2 AND source = ?3), 0),
                ?5, ?6
             FROM devices WHERE user_id = ?1 AND device_id = ?2",
            params![user, device, source, json.len() as u64, json],
        );
        self.push(
            "DELETE FROM to_device WHERE user_id = ?1 AND device_id = ?2 AND source = ?3
             AND total <= (SELECT MAX(total) FROM to_device
                WHERE user_id = ?1 AND device_id = ?2 AND source = ?3) - ?4",
            params![user, device, source, quota],
        );
    }

    /// Moves the messages from `number` on to this batch's position, and so to a later sync.
    pub fn postpone_to_device(&mut self, user: &UserId, device: &DeviceId, number: u64) {
        self.touch((user, device), Kind::ToDevice);
        self.push_at_position(
            "UPDATE to_device SET position = ?4 WHERE user_id = ?1 AND device_id = ?2 AND number >= ?3",
            params![user, device, number],
        );
    }

    /// Removes the messages whose positions are at or before `until`.
    pub fn remove_to_device(&mut self, user: &UserId, device: &DeviceId, until: StreamPosition) {
        self.touch((user, device), Kind::ToDevice);
        self.push(
            "DELETE FROM to_device WHERE user_id = ?1 AND device_id = ?2 AND position <= ?3",
            params![user, device, until],
        );
    }

    /// The batch ends in a conflict if `digest` is among the last `kept` of `source`.
    pub fn add_to_device_id(&mut self, source: &str, digest: &[u8], kept: u32) {
        self.push(
            "INSERT INTO to_device_ids VALUES (?1, ?2,
                1 + COALESCE((SELECT MAX(number) FROM to_device_ids WHERE source = ?1), 0))",
            params![source, digest],
        );
        self.push(
            "DELETE FROM to_device_ids WHERE source = ?1
             AND number <= (SELECT MAX(number) FROM to_device_ids WHERE source = ?1) - ?2",
            params![source, kept],
        );
    }
}
