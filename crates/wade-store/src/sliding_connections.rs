//! What each of a device's sliding syncs has been sent.

use ruma::{DeviceId, UserId};
use serde_json::value::RawValue;

use crate::{Batch, Result, Store, value::params};

/// Each connection has two records, and a client has a few connections.
const MOST_PER_DEVICE: u64 = 16;

/// Names one record. The numbers are fingerprints of at most 63 bits.
#[derive(Clone, Copy)]
pub struct ConnectionKey<'k> {
    pub user: &'k UserId,
    pub device: &'k DeviceId,
    pub connection: u64,
    pub id: u64,
}

impl Store {
    pub fn sliding_connection(&self, key: ConnectionKey) -> Result<Option<Box<RawValue>>> {
        let sql = "SELECT content FROM sliding_connections
                   WHERE user_id = ?1 AND device_id = ?2 AND connection = ?3 AND id = ?4";
        self.value(sql, params![key.user, key.device, key.connection, key.id])
    }
}

impl Batch {
    /// Of the connection's other records it keeps only the `earlier` one, for a client whose answer is lost.
    pub fn set_sliding_connection(&mut self, key: ConnectionKey, content: &RawValue, earlier: u64) {
        let ConnectionKey { user, device, connection, id } = key;
        self.push(
            "DELETE FROM sliding_connections
             WHERE user_id = ?1 AND device_id = ?2 AND connection = ?3 AND id <> ?4",
            params![user, device, connection, earlier],
        );
        // A request can outlast its device.
        self.push_at_position(
            "INSERT INTO sliding_connections SELECT user_id, device_id, ?3, ?4, ?5, ?6 FROM devices
             WHERE user_id = ?1 AND device_id = ?2 ON CONFLICT DO NOTHING",
            params![user, device, connection, id, content.get()],
        );
        self.push(
            "DELETE FROM sliding_connections WHERE user_id = ?1 AND device_id = ?2
             AND position <= (SELECT position FROM sliding_connections
                WHERE user_id = ?1 AND device_id = ?2 ORDER BY position DESC LIMIT 1 OFFSET ?3)",
            params![user, device, MOST_PER_DEVICE],
        );
    }
}
