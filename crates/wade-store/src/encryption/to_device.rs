//! The messages that wait for our users' devices.
//!
//! A device's messages are in the order of their numbers. Each belongs to the first sync at or after
//! the highest position among it and those before it, so that postponing one postpones all later ones.

use std::collections::BTreeMap;

use ruma::{DeviceId, OwnedDeviceId, OwnedUserId, UserId};
use sha2::{Digest, Sha256};

use crate::{
    Batch, Moment, Result, Store, StreamPosition, Value, change_index::Kind, value::params,
};

/// A page takes no further message once it has this much.
const PAGE_BYTES: u64 = 2 << 20;
/// A shorter message is copied for each device.
const WORTH_SHARING: usize = 128;
/// The source of the messages that have their numbers from Synapse's stream.
const IMPORTED: &str = "imported with its number";

#[derive(Clone, Debug)]
pub struct ToDevice {
    pub number: u64,
    /// It belongs to the first sync at or after this position.
    pub position: StreamPosition,
    pub json: String,
}

/// The messages that a device has received: those of the syncs up to a position.
#[derive(Clone, Copy, Debug, Default)]
pub struct Received {
    pub until: StreamPosition,
    /// The number of the first that the last of those syncs left out.
    pub unsent_from: Option<u64>,
    /// How far it had come in Synapse's stream, if its token is from before an import.
    pub imported_until: Option<u64>,
    /// The moment of a sync that was lost with a disk, and the number of the last message that came with it.
    pub in_lost_sync: Option<(Moment, u64)>,
}

impl From<StreamPosition> for Received {
    fn from(until: StreamPosition) -> Self {
        Self { until, ..Self::default() }
    }
}

/// What one request leaves for devices: at most one message for each.
#[derive(Default)]
pub struct Inboxes {
    bodies: BTreeMap<(OwnedUserId, Vec<u8>), String>,
    rows: BTreeMap<(OwnedUserId, OwnedDeviceId), Vec<Value>>,
}

impl Inboxes {
    pub fn add(&mut self, user: &UserId, devices: &[OwnedDeviceId], source: &str, json: &str) {
        let (mut body, mut own_json) = (Vec::new(), json);
        if devices.len() > 1 && json.len() >= WORTH_SHARING {
            (body, own_json) = (Sha256::digest(json).to_vec(), "");
            self.bodies.insert((user.to_owned(), body.clone()), json.to_owned());
        }
        for device in devices {
            let row = params![user, &**device, source, json.len() as u64, own_json, &*body];
            self.rows.insert((user.to_owned(), device.clone()), row);
        }
    }
}

/// Some messages, and the number and position of the first that is not among them.
type Page = (Vec<ToDevice>, Option<(u64, StreamPosition)>);

/// One statement reads a whole page, since another sync may be removing messages meanwhile.
macro_rules! page_by {
    ($position:literal) => {
        concat!("SELECT number, position,
                       CASE WHEN earlier_bytes < ?5 THEN COALESCE(
                           (SELECT json FROM to_device_bodies b WHERE user_id = ?1 AND b.body = page.body),
                           (SELECT json FROM to_device m
                               WHERE user_id = ?1 AND device_id = ?2 AND m.number = page.number)) END
                   FROM (SELECT number, position, body,
                           CAST(SUM(size) OVER (ORDER BY number) AS BIGINT) - size AS earlier_bytes
                       FROM (SELECT number, ", $position, " AS position, body,
                               CASE WHEN body IS NULL THEN LENGTH(json) ELSE total END AS size
                           FROM to_device WHERE user_id = ?1 AND device_id = ?2
                           AND number >= (SELECT number FROM to_device
                               WHERE user_id = ?1 AND device_id = ?2 AND (", $position, " > ?3 OR number >= ?6)
                               ORDER BY number LIMIT 1)
                           ORDER BY number LIMIT ?4) AS oldest) AS page
                   ORDER BY number")
    };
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

    /// Whether [`Batch::remove_imported_to_device`] would remove any.
    pub fn has_imported_to_device(
        &self,
        user: &UserId,
        device: &DeviceId,
        number: u64,
    ) -> Result<bool> {
        let sql = "SELECT number FROM to_device
                   WHERE user_id = ?1 AND device_id = ?2 AND source = ?3 AND number <= ?4 LIMIT 1";
        Ok(self.value::<u64>(sql, params![user, device, IMPORTED, number])?.is_some())
    }

    /// The devices with a message whose position is after `since`. No index serves this.
    pub fn devices_with_messages(
        &self,
        since: StreamPosition,
    ) -> Result<Vec<(OwnedUserId, OwnedDeviceId)>> {
        let sql = "SELECT DISTINCT user_id, device_id FROM to_device WHERE position > ?1";
        self.rows(sql, params![since])
    }

    /// The oldest messages that have not been `received`.
    pub fn to_device(
        &self,
        user: &UserId,
        device: &DeviceId,
        received: Received,
        limit: u32,
    ) -> Result<Page> {
        self.to_device_within(user, device, received, limit, PAGE_BYTES)
    }

    /// [`Self::to_device`] with a page of about that many `bytes`.
    pub fn to_device_within(
        &self,
        user: &UserId,
        device: &DeviceId,
        received: Received,
        limit: u32,
        bytes: u64,
    ) -> Result<Page> {
        self.to_device_page(page_by!("position"), (user, device), received, limit, bytes)
    }

    /// The oldest messages that came after `since`, at the positions which they had before any was postponed.
    pub fn to_device_as_it_came(
        &self,
        user: &UserId,
        device: &DeviceId,
        since: StreamPosition,
        limit: u32,
    ) -> Result<Page> {
        let sql = page_by!("COALESCE(first_position, position)");
        self.to_device_page(sql, (user, device), since.into(), limit, PAGE_BYTES)
    }

    fn to_device_page(
        &self,
        sql: &'static str,
        (user, device): (&UserId, &DeviceId),
        Received { until: since, unsent_from, .. }: Received,
        limit: u32,
        bytes: u64,
    ) -> Result<Page> {
        let rows: Vec<(u64, StreamPosition, Option<String>)> =
            self.rows(sql, params![user, device, since, limit + 1, bytes, unsent_from])?;
        let (mut page, mut position) = (Vec::new(), since);
        for (number, own_position, json) in rows {
            position = position.max(own_position);
            match json.filter(|_| page.len() < limit as usize) {
                Some(json) => page.push(ToDevice { number, position, json }),
                None => return Ok((page, Some((number, position)))),
            }
        }
        Ok((page, None))
    }

    /// The bytes that wait for a device from each source whose name begins with `prefix`.
    pub fn to_device_bytes(
        &self,
        user: &UserId,
        device: &DeviceId,
        prefix: &str,
    ) -> Result<Vec<(String, u64)>> {
        let sql = "SELECT source, CAST(SUM(total) AS BIGINT) FROM to_device
                   WHERE user_id = ?1 AND device_id = ?2 AND source LIKE ?3 GROUP BY source";
        self.rows(sql, params![user, device, format!("{prefix}%")])
    }

    /// How many strangers other than `source` have sent a message since that time, in milliseconds.
    pub fn other_to_device_strangers(&self, source: &str, since: u64) -> Result<u64> {
        let sql = "SELECT COUNT(*) FROM to_device_strangers WHERE source <> ?1 AND time >= ?2";
        Ok(self.value(sql, params![source, since])?.unwrap_or(0))
    }

    pub fn has_to_device_id(&self, source: &str, digest: &[u8]) -> Result<bool> {
        let sql = "SELECT number FROM to_device_ids WHERE source = ?1 AND digest = ?2";
        Ok(self.value::<u64>(sql, params![source, digest])?.is_some())
    }
}

impl Batch {
    /// Adds the message of each device that exists.
    pub fn add_to_device(&mut self, Inboxes { bodies, rows }: Inboxes) {
        self.push_each(
            "INSERT INTO to_device_bodies VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING",
            bodies.into_iter().map(|((user, body), json)| params![user, body, json]).collect(),
        );
        rows.keys().for_each(|(user, device)| self.touch((&**user, &**device), Kind::ToDevice));
        self.push_each_at_position(
            "INSERT INTO to_device SELECT column1, column2,
                1 + COALESCE((SELECT MAX(number) FROM to_device
                    WHERE user_id = column1 AND device_id = column2), 0),
                column3, CAST(column4 AS INTEGER), column5, CAST(column7 AS INTEGER),
                CASE WHEN LENGTH(column6) > 0 THEN CAST(column6 AS BLOB) END, NULL
             FROM (VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)) AS added
             WHERE (SELECT 1 FROM devices WHERE user_id = column1 AND device_id = column2) = 1",
            rows.into_values().collect(),
        );
    }

    /// Adds a message under its `number` in Synapse's stream, or under the next free one.
    pub fn add_imported_to_device(
        &mut self,
        user: &UserId,
        device: &DeviceId,
        number: u64,
        json: &str,
    ) {
        self.touch((user, device), Kind::ToDevice);
        self.push_at_position(
            "INSERT INTO to_device SELECT user_id, device_id,
                COALESCE((SELECT MAX(number) + 1 FROM to_device
                    WHERE user_id = ?1 AND device_id = ?2 AND number >= ?6), ?6),
                ?3, ?4, ?5, ?7, NULL, NULL
             FROM devices WHERE user_id = ?1 AND device_id = ?2",
            params![user, device, IMPORTED, json.len() as u64, json, number],
        );
    }

    /// Removes the messages that Synapse had delivered, which are those up to `number`.
    pub fn remove_imported_to_device(&mut self, user: &UserId, device: &DeviceId, number: u64) {
        self.touch((user, device), Kind::ToDevice);
        self.push(
            "DELETE FROM to_device
             WHERE user_id = ?1 AND device_id = ?2 AND source = ?3 AND number <= ?4",
            params![user, device, IMPORTED, number],
        );
    }

    /// Moves the messages from `number` on to this batch's position, and so to a later sync.
    pub fn postpone_to_device(&mut self, user: &UserId, device: &DeviceId, number: u64) {
        self.touch((user, device), Kind::ToDevice);
        self.push_at_position(
            "UPDATE to_device SET first_position = COALESCE(first_position, position), position = ?4
             WHERE user_id = ?1 AND device_id = ?2 AND number = ?3",
            params![user, device, number],
        );
    }

    /// Removes the messages that have been `received`.
    pub fn remove_to_device(&mut self, user: &UserId, device: &DeviceId, received: Received) {
        self.touch((user, device), Kind::ToDevice);
        self.push(
            "DELETE FROM to_device WHERE user_id = ?1 AND device_id = ?2
             AND number < COALESCE((SELECT number FROM to_device
                WHERE user_id = ?1 AND device_id = ?2 AND (position > ?3 OR number >= ?4)
                ORDER BY number LIMIT 1), 9223372036854775807)",
            params![user, device, received.until, received.unsent_from],
        );
        self.remove_unused_to_device_bodies(user);
    }

    pub(crate) fn remove_unused_to_device_bodies(&mut self, user: &UserId) {
        self.push(
            "DELETE FROM to_device_bodies WHERE user_id = ?1 AND NOT EXISTS (
                SELECT 1 FROM to_device m WHERE m.user_id = ?1 AND m.body = to_device_bodies.body)",
            params![user],
        );
    }

    /// Counts `source` among the strangers at the end of `recent`, which is in milliseconds. The last `kept`
    /// keep their IDs, and so do all that are recent. Two others lose them, so that a crowd goes again.
    pub fn add_to_device_stranger(
        &mut self,
        source: &str,
        kept: u32,
        recent: std::ops::Range<u64>,
    ) {
        self.push_at_position(
            "INSERT INTO to_device_strangers VALUES (?1, ?3, ?2)
             ON CONFLICT (source) DO UPDATE SET position = excluded.position, time = excluded.time",
            params![source, recent.end],
        );
        macro_rules! delete_oldest_from {
            ($table:literal) => {
                concat!("DELETE FROM ", $table, " WHERE source IN (SELECT source
                    FROM (SELECT * FROM to_device_strangers ORDER BY position, source LIMIT 2) AS oldest
                    WHERE time < ?2 AND position <= (SELECT position FROM to_device_strangers
                        ORDER BY position DESC, source DESC LIMIT 1 OFFSET ?1))")
            };
        }
        for sql in
            [delete_oldest_from!("to_device_ids"), delete_oldest_from!("to_device_strangers")]
        {
            self.push(sql, params![kept, recent.start]);
        }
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
