//! The registration tokens that admins have made.

use crate::{
    Batch, Result, Store,
    ledger_entry::{Digest, Entry},
    value::params,
};

const REMOVE: &str = "DELETE FROM registration_tokens WHERE token = ?1";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RegistrationToken {
    pub token: String,
    pub uses_allowed: Option<u64>,
    /// How many accounts it has made.
    pub completed: u64,
    /// In milliseconds since 1970.
    pub expiry: Option<u64>,
}

impl Store {
    pub fn registration_tokens(&self) -> Result<Vec<RegistrationToken>> {
        let sql =
            "SELECT token, uses_allowed, completed, expiry FROM registration_tokens ORDER BY token";
        let token = |(token, uses_allowed, completed, expiry)| RegistrationToken {
            token,
            uses_allowed,
            completed,
            expiry,
        };
        Ok(self.rows(sql, params![])?.into_iter().map(token).collect())
    }
}

impl Batch {
    pub fn set_registration_token(&mut self, token: RegistrationToken) {
        let RegistrationToken { token, uses_allowed, completed, expiry } = token;
        self.entries.push(Entry::TokenLimited(Digest::of(&token), uses_allowed, expiry));
        self.entries.push(Entry::TokenUsed(Digest::of(&token), completed));
        self.push(REMOVE, params![&*token]);
        let sql = "INSERT INTO registration_tokens VALUES (?1, ?2, ?3, ?4)";
        self.push(sql, params![token, uses_allowed, completed, expiry]);
    }

    pub fn set_uses_of_registration_token(&mut self, token: &str, completed: u64) {
        self.entries.push(Entry::TokenUsed(Digest::of(token), completed));
        let sql = "UPDATE registration_tokens SET completed = ?2 WHERE token = ?1";
        self.push(sql, params![token, completed]);
    }

    pub fn remove_registration_token(&mut self, token: &str) {
        self.entries.push(Entry::TokenRemoved(Digest::of(token)));
        self.push(REMOVE, params![token]);
    }
}
