//! This server's name, and its users with their profiles and filters.

use ruma::{OwnedMxcUri, OwnedServerName, OwnedUserId, ServerName, UserId};
use serde::Serialize;

use crate::{
    Batch, Result, Store,
    change_index::Kind,
    devices::TokenHash,
    ledger_entry::Entry,
    value::{Row, params},
};

/// The sender of server notices, whose name nobody may take.
pub const NOTICES_LOCALPART: &str = "_server";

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

#[derive(Clone, Debug)]
pub struct Account {
    pub password_hash: Option<String>,
    pub is_admin: bool,
    pub is_deactivated: bool,
}

/// All about an account that an admin is shown.
#[derive(Clone, Debug)]
pub struct AccountSummary {
    pub user_id: OwnedUserId,
    pub profile: Profile,
    pub is_admin: bool,
    pub is_deactivated: bool,
    pub is_suspended: bool,
    pub is_locked: bool,
    pub is_exempt: bool,
    pub is_erased: bool,
    /// In milliseconds since 1970, or 0 if it is not known.
    pub created: u64,
    /// When one of its devices was last used, in milliseconds since 1970.
    pub last_seen: Option<u64>,
}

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

    /// Each account's display name, and whether it is neither deactivated nor locked.
    pub fn all_listings(&self) -> Result<Vec<(OwnedUserId, Option<String>, bool)>> {
        let sql =
            "SELECT user_id, displayname, (1 - is_deactivated) * (1 - is_locked) FROM accounts";
        self.rows(sql, params![])
    }

    /// The same for some `users`.
    pub fn listings(
        &self,
        users: &[OwnedUserId],
    ) -> Result<Vec<(OwnedUserId, Option<String>, bool)>> {
        let sql =
            "SELECT user_id, displayname, (1 - is_deactivated) * (1 - is_locked) FROM accounts
                   WHERE user_id = ?1";
        let each = Vec::from_iter(users.iter().map(|user| params![&**user]));
        self.database.query_each(sql, &each)?.into_iter().map(Row::read).collect()
    }

    pub fn account(&self, user: &UserId) -> Result<Option<Account>> {
        let sql = "SELECT password_hash, is_admin, is_deactivated FROM accounts WHERE user_id = ?1";
        let account = |(password_hash, is_admin, is_deactivated)| Account {
            password_hash,
            is_admin,
            is_deactivated,
        };
        Ok(self.row(sql, params![user])?.map(account))
    }

    /// Whether an account is suspended. `None` if there is none, or it is deactivated.
    pub fn is_suspended(&self, user: &UserId) -> Result<Option<bool>> {
        let sql = "SELECT is_suspended FROM accounts WHERE user_id = ?1 AND is_deactivated = 0";
        self.value(sql, params![user])
    }

    /// Those who have yet to be joined to their first rooms.
    pub fn new_users(&self) -> Result<Vec<OwnedUserId>> {
        self.values("SELECT user_id FROM new_users", params![])
    }

    pub fn is_locked(&self, user: &UserId) -> Result<bool> {
        let sql = "SELECT is_locked FROM accounts WHERE user_id = ?1";
        Ok(self.value(sql, params![user])? == Some(true))
    }

    pub fn erased_users(&self) -> Result<Vec<OwnedUserId>> {
        self.values("SELECT user_id FROM accounts WHERE is_erased = 1", params![])
    }

    /// The accounts whose IDs differ from `user` at most in the case of letters, and whether each
    /// has a password.
    pub fn namesakes(&self, user: &UserId) -> Result<Vec<(OwnedUserId, bool)>> {
        let sql = "SELECT user_id, CASE WHEN password_hash IS NULL THEN 0 ELSE 1 END FROM accounts
                   WHERE LOWER(user_id) = ?1";
        self.rows(sql, params![user.as_str().to_ascii_lowercase()])
    }

    /// Every account in the order of their IDs, or only that of `user`.
    pub fn account_summaries(&self, user: Option<&UserId>) -> Result<Vec<AccountSummary>> {
        let sql = "SELECT user_id, displayname, avatar_url, is_admin, is_deactivated, is_suspended,
                      is_locked, is_exempt, is_erased, created,
                      (SELECT MAX(last_seen) FROM devices WHERE devices.user_id = accounts.user_id)
                   FROM accounts WHERE user_id = ?1 OR ?1 = '' ORDER BY user_id";
        let summary = |(
            user_id,
            displayname,
            url,
            is_admin,
            is_deactivated,
            is_suspended,
            is_locked,
            is_exempt,
            is_erased,
            created,
            last_seen,
        )| {
            let profile =
                Profile { displayname, avatar_url: Option::<String>::map(url, Into::into) };
            AccountSummary {
                user_id,
                profile,
                is_admin,
                is_deactivated,
                is_suspended,
                is_locked,
                is_exempt,
                is_erased,
                created,
                last_seen,
            }
        };
        let rows = self.rows(sql, params![user.map_or("", UserId::as_str)])?;
        Ok(rows.into_iter().map(summary).collect())
    }

    pub fn admins(&self) -> Result<Vec<OwnedUserId>> {
        self.values("SELECT user_id FROM accounts WHERE is_admin = 1 ORDER BY user_id", params![])
    }

    pub fn is_admin_token_spent(&self, token: TokenHash) -> Result<bool> {
        let sql = "SELECT 1 FROM spent_admin_tokens WHERE token_hash = ?1";
        Ok(self.value::<i64>(sql, params![&token.0[..]])?.is_some())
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
    pub fn add_account(&mut self, user: &UserId, account: Account, displayname: &str) {
        self.entries.push(Entry::Created(user.to_owned()));
        self.touch(user, Kind::Listing);
        let Account { password_hash, is_admin, is_deactivated } = account;
        let params = params![user, password_hash, displayname, is_admin, is_deactivated];
        let sql =
            "INSERT INTO accounts (user_id, password_hash, displayname, is_admin, is_deactivated)
                   VALUES (?1, ?2, ?3, ?4, ?5)";
        self.push(sql, params);
    }

    pub fn set_admin(&mut self, user: &UserId, is_admin: bool) {
        self.entries.push(Entry::Admin(user.to_owned(), is_admin));
        let sql = "UPDATE accounts SET is_admin = ?2 WHERE user_id = ?1 AND is_deactivated = 0";
        self.push(sql, params![user, is_admin]);
    }

    pub fn set_suspended(&mut self, user: &UserId, is_suspended: bool) {
        self.entries.push(Entry::Suspended(user.to_owned(), is_suspended));
        let sql = "UPDATE accounts SET is_suspended = ?2 WHERE user_id = ?1";
        self.push(sql, params![user, is_suspended]);
    }

    pub fn set_locked(&mut self, user: &UserId, is_locked: bool) {
        self.entries.push(Entry::Locked(user.to_owned(), is_locked));
        self.touch(user, Kind::Listing);
        self.push(
            "UPDATE accounts SET is_locked = ?2 WHERE user_id = ?1",
            params![user, is_locked],
        );
    }

    pub fn set_exempt(&mut self, user: &UserId, is_exempt: bool) {
        self.push(
            "UPDATE accounts SET is_exempt = ?2 WHERE user_id = ?1",
            params![user, is_exempt],
        );
    }

    pub fn set_erased(&mut self, user: &UserId, is_erased: bool) {
        self.entries.push(Entry::Erased(user.to_owned(), is_erased));
        self.push(
            "UPDATE accounts SET is_erased = ?2 WHERE user_id = ?1",
            params![user, is_erased],
        );
    }

    pub fn set_created(&mut self, user: &UserId, created: u64) {
        self.push("UPDATE accounts SET created = ?2 WHERE user_id = ?1", params![user, created]);
    }

    pub fn reactivate_account(&mut self, user: &UserId) {
        self.entries.push(Entry::Reactivated(user.to_owned()));
        self.touch(user, Kind::Listing);
        self.push("UPDATE accounts SET is_deactivated = 0 WHERE user_id = ?1", params![user]);
    }

    /// The batch ends in a conflict if the token is spent already.
    pub fn spend_admin_token(&mut self, token: TokenHash) {
        self.entries.push(Entry::AdminTokenSpent(token.0));
        self.push("INSERT INTO spent_admin_tokens VALUES (?1)", params![&token.0[..]]);
    }

    pub fn add_new_user(&mut self, user: &UserId) {
        self.push("INSERT INTO new_users VALUES (?1)", params![user]);
    }

    pub fn remove_new_user(&mut self, user: &UserId) {
        self.push("DELETE FROM new_users WHERE user_id = ?1", params![user]);
    }

    pub fn set_password_hash(&mut self, user: &UserId, hash: String) {
        self.entries.push(Entry::PasswordHash(user.to_owned(), Some(hash.clone())));
        let sql =
            "UPDATE accounts SET password_hash = ?2 WHERE user_id = ?1 AND is_deactivated = 0";
        self.push(sql, params![user, hash]);
    }

    /// Also removes the user's profile, and what they have stored for their own use.
    pub fn deactivate_account(&mut self, user: &UserId) {
        self.entries.push(Entry::Deactivated(user.to_owned()));
        self.touch(user, Kind::Listing);
        self.entries.push(Entry::PasswordHash(user.to_owned(), None));
        for sql in [
            "UPDATE accounts SET is_deactivated = 1, is_admin = 0, password_hash = NULL,
                displayname = NULL, avatar_url = NULL
             WHERE user_id = ?1",
            "DELETE FROM account_data WHERE user_id = ?1",
            "DELETE FROM backed_up_keys WHERE user_id = ?1",
            "DELETE FROM carried_settings WHERE user_id = ?1",
            "DELETE FROM delayed_events WHERE user_id = ?1",
            "DELETE FROM earlier_push_settings WHERE user_id = ?1",
            "DELETE FROM emails WHERE user_id = ?1",
            "DELETE FROM filters WHERE user_id = ?1",
            "DELETE FROM key_backups WHERE user_id = ?1",
            "DELETE FROM profile_fields WHERE user_id = ?1",
            "DELETE FROM user_signatures WHERE signer = ?1",
            "UPDATE seen_users SET status = NULL WHERE user_id = ?1",
        ] {
            self.push(sql, params![user]);
        }
    }

    pub fn change_profile(&mut self, user: &UserId, change: ProfileChange) {
        let (sql, value) = match change {
            ProfileChange::Displayname(name) => {
                self.touch(user, Kind::Listing);
                ("UPDATE accounts SET displayname = ?2 WHERE user_id = ?1", name)
            }
            ProfileChange::AvatarUrl(url) => {
                ("UPDATE accounts SET avatar_url = ?2 WHERE user_id = ?1", url.map(String::from))
            }
        };
        self.push(sql, params![user, value]);
    }

    /// Does nothing if the user already has a filter with this ID.
    pub fn add_filter(&mut self, user: &UserId, filter_id: &str, json: String) {
        let sql = "INSERT INTO filters VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING";
        self.push(sql, params![user, filter_id, json]);
    }
}
