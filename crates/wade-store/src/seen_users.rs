//! The users whose presence clients may have been shown, and when each was last active.

use ruma::{OwnedUserId, UserId};

use crate::{Batch, Result, Store, value::params};

impl Store {
    pub fn seen_users(&self) -> Result<Vec<(OwnedUserId, u64)>> {
        self.rows("SELECT user_id, last_active FROM seen_users", params![])
    }
}

impl Batch {
    pub fn set_seen_user(&mut self, user: &UserId, last_active: u64) {
        self.push(
            "INSERT INTO seen_users VALUES (?1, ?2)
             ON CONFLICT (user_id) DO UPDATE SET last_active = excluded.last_active",
            params![user, last_active],
        );
    }

    pub fn remove_seen_user(&mut self, user: &UserId) {
        self.push("DELETE FROM seen_users WHERE user_id = ?1", params![user]);
    }
}
