//! Device keys, cross-signing keys, and users' signatures on each other.

use std::collections::BTreeMap;

use ruma::{DeviceId, OwnedDeviceId, OwnedUserId, UserId};

use crate::{Batch, Result, Store, value::params};

#[derive(Clone, Debug)]
pub struct DeviceIdentity {
    pub user_id: OwnedUserId,
    pub device_id: OwnedDeviceId,
    pub display_name: Option<String>,
    /// `None` until the device has uploaded its keys.
    pub keys: Option<String>,
}

#[derive(Clone, Debug, Default)]
pub struct CrossSigningKeys {
    pub master: Option<String>,
    pub self_signing: Option<String>,
    pub user_signing: Option<String>,
}

#[derive(Clone, Debug)]
pub struct UserSignature {
    /// The public key that was signed.
    pub master_key: String,
    /// The ID of the user-signing key that signed it.
    pub key_id: String,
    pub signature: String,
}

impl Store {
    pub fn device_identities(&self, users: &[&UserId]) -> Result<Vec<DeviceIdentity>> {
        let sql = "SELECT user_id, device_id, display_name, (SELECT json FROM device_keys k
                       WHERE k.user_id = ?1 AND k.device_id = devices.device_id)
                   FROM devices WHERE user_id = ?1";
        let rows = self.rows_of_each(sql, users.iter().map(|&user| params![user]))?;
        let device = |(user_id, device_id, display_name, keys)| DeviceIdentity {
            user_id,
            device_id,
            display_name,
            keys,
        };
        Ok(rows.into_iter().map(device).collect())
    }

    pub fn cross_signing_keys(&self, user: &UserId) -> Result<CrossSigningKeys> {
        Ok(self.cross_signing_keys_of(&[user])?.remove(user).unwrap_or_default())
    }

    /// For those of `users` who have any.
    pub fn cross_signing_keys_of(
        &self,
        users: &[&UserId],
    ) -> Result<BTreeMap<OwnedUserId, CrossSigningKeys>> {
        let sql = "SELECT user_id, master, self_signing, user_signing FROM cross_signing_keys
                   WHERE user_id = ?1";
        let rows = self.rows_of_each(sql, users.iter().map(|&user| params![user]))?;
        let keys = |(user, master, self_signing, user_signing)| {
            (user, CrossSigningKeys { master, self_signing, user_signing })
        };
        Ok(rows.into_iter().map(keys).collect())
    }

    /// For those of `users` whom `signer` has signed.
    pub fn user_signatures<'u>(
        &self,
        signer: &UserId,
        users: impl IntoIterator<Item = &'u UserId>,
    ) -> Result<Vec<(OwnedUserId, UserSignature)>> {
        let sql = "SELECT user_id, master_key, key_id, signature FROM user_signatures
                   WHERE signer = ?1 AND user_id = ?2";
        let rows = self.rows_of_each(sql, users.into_iter().map(|user| params![signer, user]))?;
        let signed = |(user, master_key, key_id, signature)| {
            (user, UserSignature { master_key, key_id, signature })
        };
        Ok(rows.into_iter().map(signed).collect())
    }

    pub fn count_user_signatures(&self, signer: &UserId) -> Result<u64> {
        let sql = "SELECT COUNT(*) FROM user_signatures WHERE signer = ?1";
        Ok(self.value(sql, params![signer])?.unwrap_or(0))
    }
}

impl Batch {
    /// Does nothing if the device has been deleted meanwhile.
    pub fn set_device_keys(&mut self, user: &UserId, device: &DeviceId, json: String) {
        self.push(
            "INSERT INTO device_keys
             SELECT user_id, device_id, ?3 FROM devices WHERE user_id = ?1 AND device_id = ?2
             ON CONFLICT (user_id, device_id) DO UPDATE SET json = excluded.json",
            params![user, device, json],
        );
    }

    pub fn set_cross_signing_keys(&mut self, user: &UserId, keys: CrossSigningKeys) {
        self.push(
            "INSERT INTO cross_signing_keys VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT (user_id) DO UPDATE SET master = excluded.master,
                self_signing = excluded.self_signing, user_signing = excluded.user_signing",
            params![user, keys.master, keys.self_signing, keys.user_signing],
        );
    }

    pub fn set_user_signature(&mut self, signer: &UserId, user: &UserId, signed: UserSignature) {
        self.push(
            "INSERT INTO user_signatures VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (signer, user_id) DO UPDATE SET master_key = excluded.master_key,
                key_id = excluded.key_id, signature = excluded.signature",
            params![signer, user, signed.master_key, signed.key_id, signed.signature],
        );
    }
}
