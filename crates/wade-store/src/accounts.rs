//! This server's name, and its users with their profiles, devices and filters.

use ruma::{
    DeviceId, OwnedDeviceId, OwnedMxcUri, OwnedServerName, OwnedUserId, ServerName, UserId,
};
use serde::Serialize;

use crate::{Batch, Result, Store, value::params};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Profile {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub displayname: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub avatar_url: Option<OwnedMxcUri>,
}

/// One field at a time, so that two changes at once cannot undo each other.
#[derive(Clone, Debug)]
pub enum ProfileChange {
    Displayname(Option<String>),
    AvatarUrl(Option<OwnedMxcUri>),
}

/// All that is kept of an access token.
#[derive(Clone, Copy, Debug)]
pub struct TokenHash(pub [u8; 32]);

impl Store {
    /// The server name that this database was made for, unless it is new.
    pub fn owner(&self) -> Result<Option<OwnedServerName>> {
        self.value("SELECT server_name FROM owner", params![])
    }

    /// `None` if there is no such account.
    pub fn profile(&self, user: &UserId) -> Result<Option<Profile>> {
        let sql = "SELECT displayname, avatar_url FROM accounts WHERE user_id = ?1";
        let row: Option<(_, Option<String>)> = self.row(sql, params![user])?;
        Ok(row.map(|(displayname, url)| Profile { displayname, avatar_url: url.map(Into::into) }))
    }

    pub fn password_hash(&self, user: &UserId) -> Result<Option<String>> {
        let sql = "SELECT password_hash FROM accounts WHERE user_id = ?1";
        self.value(sql, params![user]).map(Option::flatten)
    }

    pub fn device_with_token(
        &self,
        token: TokenHash,
    ) -> Result<Option<(OwnedUserId, OwnedDeviceId)>> {
        let sql = "SELECT user_id, device_id FROM devices WHERE token_hash = ?1";
        self.row(sql, params![token.0.as_slice()])
    }

    pub fn filter(&self, user: &UserId, filter_id: &str) -> Result<Option<String>> {
        let sql = "SELECT json FROM filters WHERE user_id = ?1 AND filter_id = ?2";
        self.value(sql, params![user, filter_id])
    }
}

impl Batch {
    pub fn set_owner(&mut self, server_name: &ServerName) {
        self.push("INSERT INTO owner VALUES (?1)", params![server_name]);
    }

    /// The batch ends in a conflict if the user ID is taken.
    pub fn add_account(&mut self, user: &UserId, password_hash: Option<String>, displayname: &str) {
        let params = params![user, password_hash, displayname];
        self.push("INSERT INTO accounts VALUES (?1, ?2, ?3, NULL)", params);
    }

    pub fn change_profile(&mut self, user: &UserId, change: ProfileChange) {
        let (sql, value) = match change {
            ProfileChange::Displayname(name) => {
                ("UPDATE accounts SET displayname = ?2 WHERE user_id = ?1", name)
            }
            ProfileChange::AvatarUrl(url) => {
                ("UPDATE accounts SET avatar_url = ?2 WHERE user_id = ?1", url.map(String::from))
            }
        };
        self.push(sql, params![user, value]);
    }

    /// A device that exists keeps its name, and its earlier token stops working.
    pub fn log_in(
        &mut self,
        user: &UserId,
        device: &DeviceId,
        name: Option<String>,
        token: TokenHash,
    ) {
        self.push(
            "INSERT INTO devices VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT (user_id, device_id) DO UPDATE SET token_hash = excluded.token_hash",
            params![user, device, name, token.0.as_slice()],
        );
    }

    /// Also removes the device's keys.
    pub fn remove_device(&mut self, user: &UserId, device: &DeviceId) {
        for sql in [
            "DELETE FROM devices WHERE user_id = ?1 AND device_id = ?2",
            "DELETE FROM device_keys WHERE user_id = ?1 AND device_id = ?2",
            "DELETE FROM one_time_keys WHERE user_id = ?1 AND device_id = ?2",
            "DELETE FROM fallback_keys WHERE user_id = ?1 AND device_id = ?2",
        ] {
            self.push(sql, params![user, device]);
        }
    }

    /// Does nothing if the user already has a filter with this ID.
    pub fn add_filter(&mut self, user: &UserId, filter_id: &str, json: String) {
        let sql = "INSERT INTO filters VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING";
        self.push(sql, params![user, filter_id, json]);
    }
}
