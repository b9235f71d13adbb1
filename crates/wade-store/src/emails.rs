//! Our users' email addresses.

use ruma::{OwnedUserId, UserId};

use crate::{Batch, Result, Store, value::params};

impl Store {
    /// Each with the time at which it was added.
    pub fn emails_of(&self, user: &UserId) -> Result<Vec<(String, u64)>> {
        self.rows(
            "SELECT address, added FROM emails WHERE user_id = ?1 ORDER BY address",
            params![user],
        )
    }

    pub fn owner_of_email(&self, address: &str) -> Result<Option<OwnedUserId>> {
        self.value("SELECT user_id FROM emails WHERE address = ?1", params![address])
    }
}

impl Batch {
    /// The batch ends in a conflict if somebody has the address.
    pub fn add_email(&mut self, user: &UserId, address: &str, now: u64) {
        self.push("INSERT INTO emails VALUES (?1, ?2, ?3)", params![address, user, now]);
    }

    pub fn remove_email(&mut self, user: &UserId, address: &str) {
        self.push("DELETE FROM emails WHERE address = ?1 AND user_id = ?2", params![address, user]);
    }
}
