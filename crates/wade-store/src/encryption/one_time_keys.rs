//! One-time keys, and the fallback keys that stand in when they run out.

use std::collections::BTreeMap;

use ruma::{DeviceId, UserId};
use sha2::{Digest, Sha256};

use crate::{Batch, Result, Store, change_index::Kind, value::params};

/// A key whose ID is `algorithm:name`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OneTimeKey {
    pub algorithm: String,
    pub name: String,
    pub json: String,
}

impl OneTimeKey {
    pub fn digest(&self) -> Vec<u8> {
        Sha256::digest(format!("{}:{} {}", self.algorithm, self.name, self.json))[..16].to_vec()
    }
}

fn key((algorithm, name, json): (String, String, String)) -> OneTimeKey {
    OneTimeKey { algorithm, name, json }
}

impl Store {
    pub fn one_time_keys(&self, user: &UserId, device: &DeviceId) -> Result<Vec<OneTimeKey>> {
        let sql = "SELECT algorithm, name, json FROM one_time_keys
                   WHERE user_id = ?1 AND device_id = ?2";
        Ok(self.rows(sql, params![user, device])?.into_iter().map(key).collect())
    }

    /// The [digests](OneTimeKey::digest) of the device's last keys that were claimed.
    pub fn claimed_keys(&self, user: &UserId, device: &DeviceId) -> Result<Vec<Vec<u8>>> {
        let sql = "SELECT digest FROM claimed_keys WHERE user_id = ?1 AND device_id = ?2";
        self.values(sql, params![user, device])
    }

    pub fn oldest_one_time_key(
        &self,
        user: &UserId,
        device: &DeviceId,
        algorithm: &str,
    ) -> Result<Option<OneTimeKey>> {
        let sql = "SELECT algorithm, name, json FROM one_time_keys
                   WHERE user_id = ?1 AND device_id = ?2 AND algorithm = ?3
                   ORDER BY position, name LIMIT 1";
        Ok(self.row(sql, params![user, device, algorithm])?.map(key))
    }

    /// By algorithm.
    pub fn one_time_key_counts(
        &self,
        user: &UserId,
        device: &DeviceId,
    ) -> Result<BTreeMap<String, u32>> {
        let sql = "SELECT algorithm, COUNT(*) FROM one_time_keys
                   WHERE user_id = ?1 AND device_id = ?2 GROUP BY algorithm";
        Ok(self.rows(sql, params![user, device])?.into_iter().collect())
    }

    pub fn fallback_key(
        &self,
        user: &UserId,
        device: &DeviceId,
        algorithm: &str,
    ) -> Result<Option<OneTimeKey>> {
        let sql = "SELECT algorithm, name, json FROM fallback_keys
                   WHERE user_id = ?1 AND device_id = ?2 AND algorithm = ?3";
        Ok(self.row(sql, params![user, device, algorithm])?.map(key))
    }

    /// Whether the fallback key of each algorithm has been handed out.
    pub fn fallback_key_use(
        &self,
        user: &UserId,
        device: &DeviceId,
    ) -> Result<BTreeMap<String, bool>> {
        let sql = "SELECT algorithm, is_used FROM fallback_keys
                   WHERE user_id = ?1 AND device_id = ?2";
        Ok(self.rows(sql, params![user, device])?.into_iter().collect())
    }
}

impl Batch {
    /// Does nothing if the device has a key with this ID, or has been deleted meanwhile.
    pub fn add_one_time_key(&mut self, user: &UserId, device: &DeviceId, key: OneTimeKey) {
        self.touch((user, device), Kind::OneTimeKeys);
        self.push_at_position(
            "INSERT INTO one_time_keys
             SELECT user_id, device_id, ?3, ?4, ?5, ?6 FROM devices
             WHERE user_id = ?1 AND device_id = ?2
             ON CONFLICT DO NOTHING",
            params![user, device, key.algorithm, key.name, key.json],
        );
    }

    /// Removes the key, and remembers it among the device's last `kept` that were claimed.
    pub fn claim_one_time_key(
        &mut self,
        user: &UserId,
        device: &DeviceId,
        key: &OneTimeKey,
        kept: u32,
    ) {
        self.touch((user, device), Kind::OneTimeKeys);
        self.push(
            "INSERT INTO claimed_keys SELECT user_id, device_id,
                1 + COALESCE((SELECT MAX(number) FROM claimed_keys
                    WHERE user_id = ?1 AND device_id = ?2), 0), ?3
             FROM devices WHERE user_id = ?1 AND device_id = ?2",
            params![user, device, key.digest()],
        );
        self.push(
            "DELETE FROM claimed_keys WHERE user_id = ?1 AND device_id = ?2 AND number <=
                (SELECT MAX(number) FROM claimed_keys WHERE user_id = ?1 AND device_id = ?2) - ?3",
            params![user, device, kept],
        );
        self.push(
            "DELETE FROM one_time_keys
             WHERE user_id = ?1 AND device_id = ?2 AND algorithm = ?3 AND name = ?4",
            params![user, device, &*key.algorithm, &*key.name],
        );
    }

    /// A key that is uploaded a second time stays used.
    pub fn set_fallback_key(&mut self, user: &UserId, device: &DeviceId, key: OneTimeKey) {
        self.touch((user, device), Kind::OneTimeKeys);
        self.push(
            "INSERT INTO fallback_keys
             SELECT user_id, device_id, ?3, ?4, ?5, 0 FROM devices
             WHERE user_id = ?1 AND device_id = ?2
             ON CONFLICT (user_id, device_id, algorithm) DO UPDATE
             SET name = excluded.name, json = excluded.json, is_used = 0
             WHERE fallback_keys.json <> excluded.json",
            params![user, device, key.algorithm, key.name, key.json],
        );
    }

    pub fn use_fallback_key(&mut self, user: &UserId, device: &DeviceId, key: &OneTimeKey) {
        self.touch((user, device), Kind::OneTimeKeys);
        self.push(
            "UPDATE fallback_keys SET is_used = 1
             WHERE user_id = ?1 AND device_id = ?2 AND algorithm = ?3 AND name = ?4",
            params![user, device, &*key.algorithm, &*key.name],
        );
    }
}
