//! Our users' devices, each of which exists for as long as it is logged in.

use std::collections::BTreeMap;

use ruma::{DeviceId, OwnedDeviceId, OwnedUserId, UserId};

use crate::{
    Batch, Result, Store,
    change_index::Kind,
    ledger_entry::Entry,
    value::{column_type, params},
};

/// All that is kept of an access token or a refresh token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TokenHash(pub [u8; 32]);

column_type!(TokenHash as Blob: |hash| hash.0.into(), |bytes| bytes.try_into().ok().map(Self));

/// What all the tokens of one device have in common, from its first login until its logout.
/// Unlike a token, it is also in a copy of the disk that is older than the last refresh.
#[derive(Clone, Copy, Debug)]
pub struct TokenFamily(pub [u8; 32]);

column_type!(TokenFamily as Blob: |it| it.0.into(), |bytes| bytes.try_into().ok().map(Self));

/// Times are in milliseconds since 1970.
#[derive(Clone, Debug)]
pub struct Device {
    pub user_id: OwnedUserId,
    pub device_id: OwnedDeviceId,
    pub display_name: Option<String>,
    pub last_seen: u64,
    pub last_address: Option<String>,
    pub token_expiry: Option<u64>,
    /// Whether the tokens came from a refresh, and have not been used since.
    pub has_unused_tokens: bool,
    /// These three are about its account.
    pub is_suspended: bool,
    pub is_locked: bool,
    pub is_exempt: bool,
    /// Changes with each login as this device, and not with a refresh.
    pub login: Option<TokenHash>,
}

#[derive(Clone, Copy, Debug)]
pub struct TokenHashes {
    pub family: TokenFamily,
    pub access: TokenHash,
    /// With the time at which the access token expires.
    pub refresh: Option<(TokenHash, u64)>,
}

type Columns = (
    OwnedUserId,
    OwnedDeviceId,
    Option<String>,
    u64,
    Option<String>,
    Option<u64>,
    Option<TokenHash>,
    bool,
    bool,
    bool,
    Option<TokenHash>,
);

fn device(columns: Columns) -> Device {
    let (
        user_id,
        device_id,
        display_name,
        last_seen,
        last_address,
        token_expiry,
        previous,
        is_suspended,
        is_locked,
        is_exempt,
        login,
    ) = columns;
    Device {
        user_id,
        device_id,
        display_name,
        last_seen,
        last_address,
        token_expiry,
        has_unused_tokens: previous.is_some(),
        is_suspended,
        is_locked,
        is_exempt,
        login,
    }
}

impl Store {
    /// Those that were seen most recently come first.
    pub fn devices(&self, user: &UserId) -> Result<Vec<Device>> {
        let sql = "SELECT user_id, device_id, display_name, last_seen, last_address, token_expiry,
                   previous_refresh_hash, is_suspended, is_locked, is_exempt, login
                   FROM devices JOIN accounts USING (user_id)
                   WHERE user_id = ?1 ORDER BY last_seen DESC";
        Ok(self.rows(sql, params![user])?.into_iter().map(device).collect())
    }

    /// All the devices of `users`. One who has none is left out.
    pub fn device_ids<'u>(
        &self,
        users: impl IntoIterator<Item = &'u UserId>,
    ) -> Result<BTreeMap<OwnedUserId, Vec<OwnedDeviceId>>> {
        let sql = "SELECT user_id, device_id FROM devices WHERE user_id = ?1";
        let mut ids = BTreeMap::<_, Vec<_>>::new();
        for (user, device) in self.rows_of_each(sql, users.into_iter().map(|it| params![it]))? {
            ids.entry(user).or_default().push(device);
        }
        Ok(ids)
    }

    /// The user's device that was seen longest ago, of those that have no keys and no messages.
    pub fn oldest_empty_device(&self, user: &UserId) -> Result<Option<OwnedDeviceId>> {
        let sql = "SELECT device_id FROM devices d WHERE user_id = ?1
                   AND NOT EXISTS (SELECT 1 FROM device_keys k
                       WHERE k.user_id = ?1 AND k.device_id = d.device_id)
                   AND NOT EXISTS (SELECT 1 FROM to_device m
                       WHERE m.user_id = ?1 AND m.device_id = d.device_id)
                   ORDER BY last_seen LIMIT 1";
        self.value(sql, params![user])
    }

    pub fn device_with_token(&self, token: TokenHash) -> Result<Option<Device>> {
        let sql = "SELECT user_id, device_id, display_name, last_seen, last_address, token_expiry,
                   previous_refresh_hash, is_suspended, is_locked, is_exempt, login
                   FROM devices JOIN accounts USING (user_id)
                   WHERE token_hash = ?1
                   UNION ALL
                   SELECT user_id, device_id, display_name, last_seen, last_address, expiry,
                   NULL, is_suspended, is_locked, is_exempt, login
                   FROM retired_tokens AS older JOIN devices USING (user_id, device_id, login)
                   JOIN accounts USING (user_id)
                   WHERE older.token_hash = ?1";
        Ok(self.row(sql, params![token])?.map(device))
    }

    pub fn owner_of_refresh_token(
        &self,
        token: TokenHash,
    ) -> Result<Option<(OwnedUserId, OwnedDeviceId, TokenFamily)>> {
        let sql = "SELECT user_id, device_id, family FROM devices
                   WHERE refresh_hash = ?1 OR previous_refresh_hash = ?1";
        self.row(sql, params![token])
    }

    pub fn device_with_either_token(
        &self,
        token: TokenHash,
    ) -> Result<Option<(OwnedUserId, OwnedDeviceId)>> {
        let sql = "SELECT user_id, device_id FROM devices
                   WHERE token_hash = ?1 OR refresh_hash = ?1 OR previous_refresh_hash = ?1
                   UNION ALL SELECT user_id, device_id
                   FROM retired_tokens AS older JOIN devices USING (user_id, device_id, login)
                   WHERE older.token_hash = ?1";
        self.row(sql, params![token])
    }

    pub fn token_family(&self, user: &UserId, device: &DeviceId) -> Result<Option<TokenFamily>> {
        let sql = "SELECT family FROM devices WHERE user_id = ?1 AND device_id = ?2";
        self.value(sql, params![user, device])
    }

    /// What stands for a device in the digests of its transactions. It never changes while the device
    /// exists, and a later device with the same ID has another.
    pub fn transaction_scope(&self, user: &UserId, device: &DeviceId) -> Result<String> {
        let sql = "SELECT family FROM devices
                   WHERE user_id = ?1 AND device_id = ?2 AND is_scoped_by_family <> 0";
        Ok(match self.value(sql, params![user, device])? {
            Some(TokenFamily(family)) => format!("{device} {}", hex::encode(family)),
            None => device.to_string(),
        })
    }

    /// Whether the device that was given `token`, which names `family`, is still logged in.
    pub fn has_device_of(&self, token: TokenHash, family: Option<TokenFamily>) -> Result<bool> {
        let sql = "SELECT user_id FROM retired_tokens WHERE token_hash IN (?1, ?2)
                   UNION SELECT user_id FROM devices WHERE family = ?2";
        Ok(self.value::<OwnedUserId>(sql, params![token, family])?.is_some())
    }
}

impl Batch {
    /// Remembers whose a token is that names no family, for when it has been replaced.
    pub fn add_foreign_token(&mut self, user: &UserId, device: &DeviceId, token: TokenHash) {
        let sql =
            "INSERT INTO retired_tokens VALUES (?1, ?2, ?3, 0, NULL, NULL) ON CONFLICT DO NOTHING";
        self.push(sql, params![token, user, device]);
    }

    /// Lets an imported access token work beside the device's own, until that session ends.
    pub fn add_older_token(
        &mut self,
        user: &UserId,
        device: &DeviceId,
        token: TokenHash,
        expiry: Option<u64>,
    ) {
        self.push(
            "INSERT INTO retired_tokens SELECT ?3, user_id, device_id, 0, login, ?4 FROM devices
             WHERE user_id = ?1 AND device_id = ?2 ON CONFLICT DO NOTHING",
            params![user, device, token, expiry],
        );
    }

    /// A device that exists keeps its name, and its earlier tokens stop working.
    pub fn log_in(
        &mut self,
        user: &UserId,
        device: &DeviceId,
        name: Option<String>,
        tokens: TokenHashes,
        now: u64,
        address: Option<String>,
    ) {
        self.entries.push(Entry::LoggedIn(user.to_owned(), device.to_owned()));
        let (refresh, expiry) = tokens.refresh.unzip();
        let sql = "DELETE FROM appservice_sessions WHERE user_id = ?1 AND device_id = ?2";
        self.push(sql, params![user, device]);
        // Two first logins at once have each drawn a family.
        self.push(
            "INSERT INTO retired_tokens SELECT family, user_id, device_id, 0, NULL, NULL FROM devices
             WHERE user_id = ?1 AND device_id = ?2 AND family <> ?3 ON CONFLICT DO NOTHING",
            params![user, device, tokens.family],
        );
        self.push(
            "INSERT INTO devices VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, NULL, ?9, ?4, 1)
             ON CONFLICT (user_id, device_id) DO UPDATE SET token_hash = excluded.token_hash,
                last_seen = excluded.last_seen, last_address = excluded.last_address,
                token_expiry = excluded.token_expiry, family = excluded.family, login = excluded.login,
                refresh_hash = excluded.refresh_hash, previous_refresh_hash = NULL",
            params![
                user,
                device,
                name,
                tokens.access,
                now,
                address,
                expiry,
                refresh,
                tokens.family
            ],
        );
    }

    /// A soft logout: the device stays, and no token opens it.
    pub(crate) fn end_tokens_of(&mut self, user: &UserId, device: &DeviceId) {
        self.push(
            "UPDATE devices SET token_hash = ?3, login = ?3, refresh_hash = NULL,
                previous_refresh_hash = NULL
             WHERE user_id = ?1 AND device_id = ?2",
            params![user, device, TokenHash(rand::random())],
        );
    }

    /// Gives new tokens to the device whose refresh token is `used`, if there is one.
    pub fn refresh_tokens(&mut self, used: TokenHash, tokens: TokenHashes) {
        let (refresh, expiry) = tokens.refresh.unzip();
        self.push(
            "UPDATE devices SET token_hash = ?2, token_expiry = ?3, refresh_hash = ?4,
                previous_refresh_hash = ?1
             WHERE refresh_hash = ?1 OR previous_refresh_hash = ?1",
            params![used, tokens.access, expiry, refresh],
        );
    }

    /// Keeps a restore from reviving the tokens that a refresh replaces.
    pub fn note_refresh(&mut self, user: &UserId, device: &DeviceId) {
        self.entries.push(Entry::Refreshed(user.to_owned(), device.to_owned()));
    }

    /// Has a restore end the sessions that only its backup has, too.
    pub fn note_logout_everywhere(&mut self, user: &UserId, spared: Option<&DeviceId>) {
        self.entries.push(Entry::LoggedOutEverywhere(user.to_owned(), spared.map(Into::into)));
    }

    /// Records that an access token was used, which ends the refresh token before it.
    pub fn see_device(&mut self, token: TokenHash, now: u64, address: String) {
        let sql =
            "UPDATE devices SET last_seen = ?2, last_address = ?3, previous_refresh_hash = NULL
             WHERE token_hash = ?1";
        self.push(sql, params![token, now, &*address]);
        let sql = "UPDATE devices SET last_seen = ?2, last_address = ?3
                   WHERE (user_id, device_id, login) IN
                       (SELECT user_id, device_id, login FROM retired_tokens WHERE token_hash = ?1)";
        self.push(sql, params![token, now, address]);
    }

    pub fn rename_device(&mut self, user: &UserId, device: &DeviceId, name: String) {
        let sql = "UPDATE devices SET display_name = ?3 WHERE user_id = ?1 AND device_id = ?2";
        self.push(sql, params![user, device, name]);
    }

    /// Ends a device's session, and keeps its keys and messages for its next login.
    pub fn revoke_session(&mut self, user: &UserId, device: &DeviceId) {
        self.remove_what_a_session_began(user, device);
        self.end_tokens_of(user, device);
    }

    fn remove_what_a_session_began(&mut self, user: &UserId, device: &DeviceId) {
        self.remove_pushers_of(user, device);
        for sql in [
            "DELETE FROM appservice_sessions WHERE user_id = ?1 AND device_id = ?2",
            "DELETE FROM delayed_events
             WHERE user_id = ?1 AND (device_id = ?2 OR device_id IS NULL) AND outcome IS NULL",
        ] {
            self.push(sql, params![user, device]);
        }
    }

    /// Also removes the device's keys, and the messages that wait for it.
    pub fn remove_device(&mut self, user: &UserId, device: &DeviceId) {
        self.entries.push(Entry::LoggedOut(user.to_owned(), device.to_owned()));
        self.touch((user, device), Kind::OneTimeKeys);
        self.touch((user, device), Kind::ToDevice);
        self.remove_what_a_session_began(user, device);
        self.remove_transactions_of(user, device);
        for sql in [
            "DELETE FROM devices WHERE user_id = ?1 AND device_id = ?2",
            "DELETE FROM retired_tokens WHERE user_id = ?1 AND device_id = ?2",
            "DELETE FROM sliding_connections WHERE user_id = ?1 AND device_id = ?2",
            "DELETE FROM device_keys WHERE user_id = ?1 AND device_id = ?2",
            "DELETE FROM one_time_keys WHERE user_id = ?1 AND device_id = ?2",
            "DELETE FROM claimed_keys WHERE user_id = ?1 AND device_id = ?2",
            "DELETE FROM fallback_keys WHERE user_id = ?1 AND device_id = ?2",
            "DELETE FROM to_device WHERE user_id = ?1 AND device_id = ?2",
        ] {
            self.push(sql, params![user, device]);
        }
        self.remove_unused_to_device_bodies(user);
    }
}
