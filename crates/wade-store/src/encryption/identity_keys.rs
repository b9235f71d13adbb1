//! Device keys, cross-signing keys, and users' signatures on each other.

use ruma::{DeviceId, OwnedDeviceId, UserId};

use crate::{Batch, Result, Store, value::params};

#[derive(Clone, Debug)]
pub struct DeviceIdentity {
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
    pub fn device_identities(&self, user: &UserId) -> Result<Vec<DeviceIdentity>> {
        let sql = "SELECT device_id, display_name, json
                   FROM devices LEFT JOIN device_keys USING (user_id, device_id)
                   WHERE user_id = ?1";
        let device =
            |(device_id, display_name, keys)| DeviceIdentity { device_id, display_name, keys };
        Ok(self.rows(sql, params![user])?.into_iter().map(device).collect())
    }

    pub fn cross_signing_keys(&self, user: &UserId) -> Result<CrossSigningKeys> {
        let sql = "SELECT master, self_signing, user_signing FROM cross_signing_keys
                   WHERE user_id = ?1";
        let (master, self_signing, user_signing) =
            self.row(sql, params![user])?.unwrap_or_default();
        Ok(CrossSigningKeys { master, self_signing, user_signing })
    }

    pub fn user_signature(&self, signer: &UserId, user: &UserId) -> Result<Option<UserSignature>> {
        let sql = "SELECT master_key, key_id, signature FROM user_signatures
                   WHERE signer = ?1 AND user_id = ?2";
        let row = self.row(sql, params![signer, user])?;
        Ok(row.map(|(master_key, key_id, signature)| UserSignature {
            master_key,
            key_id,
            signature,
        }))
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
