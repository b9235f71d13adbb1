//! The users whose presence clients may have been shown, and what it was.

use ruma::{OwnedUserId, UserId, presence::PresenceState};

use crate::{Batch, Result, Store, value::params};

/// Times are in milliseconds since 1970.
#[derive(Clone, Debug)]
pub struct SeenUser {
    pub user_id: OwnedUserId,
    pub last_active: u64,
    pub state: PresenceState,
    pub status: Option<String>,
    /// When we last told other servers, or were last told.
    pub exchanged: u64,
}

type Columns = (OwnedUserId, u64, String, Option<String>, u64);

fn seen_user((user_id, last_active, state, status, exchanged): Columns) -> SeenUser {
    let status = status.and_then(|json| serde_json::from_str(&json).ok());
    SeenUser { user_id, last_active, state: state.into(), status, exchanged }
}

impl Store {
    pub fn seen_users(&self) -> Result<Vec<SeenUser>> {
        let sql = "SELECT user_id, last_active, state, status, exchanged FROM seen_users";
        Ok(self.rows(sql, params![])?.into_iter().map(seen_user).collect())
    }

    pub fn seen_user(&self, user: &UserId) -> Result<Option<SeenUser>> {
        let sql = "SELECT user_id, last_active, state, status, exchanged FROM seen_users
                   WHERE user_id = ?1";
        Ok(self.rows(sql, params![user])?.pop().map(seen_user))
    }
}

impl Batch {
    /// A deactivated account keeps no status.
    pub fn set_seen_user(&mut self, seen: SeenUser) {
        let SeenUser { user_id, last_active, state, status, exchanged } = seen;
        let status = status.map(|text| serde_json::Value::from(text).to_string());
        self.push(
            "INSERT INTO seen_users VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (user_id) DO UPDATE SET last_active = excluded.last_active,
                state = excluded.state, status = excluded.status, exchanged = excluded.exchanged",
            params![&*user_id, last_active, state.as_str(), status, exchanged],
        );
        self.push(
            "UPDATE seen_users SET status = NULL WHERE user_id = ?1
             AND EXISTS (SELECT 1 FROM accounts WHERE user_id = ?1 AND is_deactivated = 1)",
            params![user_id],
        );
    }

    pub fn remove_seen_user(&mut self, user: &UserId) {
        self.push("DELETE FROM seen_users WHERE user_id = ?1", params![user]);
    }
}
