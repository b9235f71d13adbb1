//! One-time keys, and the fallback keys that stand in when they run out.

use std::collections::BTreeMap;

use ruma::{DeviceId, OwnedDeviceId, OwnedUserId, UserId};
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

/// At most one key for each device.
pub type KeyByDevice<K = OneTimeKey> = BTreeMap<(OwnedUserId, OwnedDeviceId), K>;

/// A device, and the algorithm of the key that is wanted from it.
pub type WantedKey<'w> = (&'w UserId, &'w DeviceId, &'w str);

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

    /// Of those devices that have one.
    pub fn oldest_one_time_keys(&self, wanted: &[WantedKey]) -> Result<KeyByDevice> {
        let sql = "SELECT user_id, device_id, algorithm, name, json FROM one_time_keys
                   WHERE user_id = ?1 AND device_id = ?2 AND algorithm = ?3
                   ORDER BY position, name LIMIT 1";
        let each = wanted.iter().map(|&(user, device, algorithm)| params![user, device, algorithm]);
        let found = |(user, device, algorithm, name, json)| {
            ((user, device), OneTimeKey { algorithm, name, json })
        };
        Ok(self.rows_of_each(sql, each)?.into_iter().map(found).collect())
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

    /// Of those devices that have one, and whether it has been handed out.
    pub fn fallback_keys(&self, wanted: &[WantedKey]) -> Result<KeyByDevice<(OneTimeKey, bool)>> {
        let sql = "SELECT user_id, device_id, algorithm, name, json, is_used FROM fallback_keys
                   WHERE user_id = ?1 AND device_id = ?2 AND algorithm = ?3";
        let each = wanted.iter().map(|&(user, device, algorithm)| params![user, device, algorithm]);
        let found = |(user, device, algorithm, name, json, is_used)| {
            ((user, device), (OneTimeKey { algorithm, name, json }, is_used))
        };
        Ok(self.rows_of_each(sql, each)?.into_iter().map(found).collect())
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

    /// For a database that has been put back to an earlier copy. Any of them may have been handed out since,
    /// so all count as [claimed](Batch::claim_one_time_keys), and devices upload new ones. This blocks.
    pub fn discard_one_time_keys(&self, kept: u32) -> Result<()> {
        let sql = "SELECT user_id, device_id, algorithm, name, json FROM one_time_keys LIMIT 10000";
        loop {
            // A claim takes one key of each device.
            let (mut claims, mut batch) = (Vec::<KeyByDevice>::new(), Batch::default());
            for (user, device, algorithm, name, json) in self.rows(sql, params![])? {
                let owner = (user, device);
                let nth = claims.partition_point(|it| it.contains_key(&owner));
                claims.resize_with(claims.len().max(nth + 1), KeyByDevice::new);
                claims[nth].insert(owner, OneTimeKey { algorithm, name, json });
            }
            if claims.is_empty() {
                return Ok(());
            }
            claims.iter().for_each(|keys| batch.claim_one_time_keys(keys, kept));
            self.commit_blocking(batch)?;
        }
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

    /// Removes the keys, and remembers each among its device's last `kept` that were claimed.
    pub fn claim_one_time_keys(&mut self, keys: &KeyByDevice, kept: u32) {
        let (mut claimed, mut trimmed, mut removed) = (Vec::new(), Vec::new(), Vec::new());
        for ((user, device), key) in keys {
            let (user, device) = (&**user, &**device);
            self.touch((user, device), Kind::OneTimeKeys);
            claimed.push(params![user, device, key.digest()]);
            trimmed.push(params![user, device, kept]);
            removed.push(params![user, device, &*key.algorithm, &*key.name]);
        }
        self.push_each(
            "INSERT INTO claimed_keys SELECT column1, column2,
                1 + COALESCE((SELECT MAX(number) FROM claimed_keys
                    WHERE user_id = column1 AND device_id = column2), 0), CAST(column3 AS BLOB)
             FROM (VALUES (?1, ?2, ?3)) AS claimed
             WHERE (SELECT 1 FROM devices WHERE user_id = column1 AND device_id = column2) = 1",
            claimed,
        );
        self.push_each(
            "DELETE FROM claimed_keys WHERE (user_id, device_id, number) IN (
                SELECT column1, column2, (SELECT MAX(number) FROM claimed_keys c
                    WHERE c.user_id = column1 AND c.device_id = column2) - CAST(column3 AS INTEGER)
                FROM (VALUES (?1, ?2, ?3)) AS trimmed)",
            trimmed,
        );
        self.push_each(
            "DELETE FROM one_time_keys WHERE (user_id, device_id, algorithm, name) IN (
                SELECT column1, column2, column3, column4 FROM (VALUES (?1, ?2, ?3, ?4)) AS removed)",
            removed,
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
