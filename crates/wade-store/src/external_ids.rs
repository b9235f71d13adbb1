//! Which account belongs to whom at the providers of single sign-on.

use ruma::{OwnedUserId, UserId};

use crate::{
    Batch, Result, Store,
    ledger_entry::{Digest, Entry},
    value::params,
};

impl Store {
    pub fn user_with_external_id(
        &self,
        provider: &str,
        subject: &str,
    ) -> Result<Option<OwnedUserId>> {
        let sql = "SELECT user_id FROM external_ids WHERE provider = ?1 AND subject = ?2";
        self.value(sql, params![provider, subject])
    }

    /// Each provider of `user`, with their subject there.
    pub fn external_ids_of(&self, user: &UserId) -> Result<Vec<(String, String)>> {
        self.rows("SELECT provider, subject FROM external_ids WHERE user_id = ?1", params![user])
    }

    /// The IDs of the providers through which `user` can log in.
    pub fn providers_of(&self, user: &UserId) -> Result<Vec<String>> {
        self.values("SELECT provider FROM external_ids WHERE user_id = ?1", params![user])
    }
}

impl Batch {
    /// The batch ends in a conflict if the subject has an account already.
    pub fn link_external_id(&mut self, user: &UserId, provider: &str, subject: &str) {
        self.entries.push(Entry::Linked(user.to_owned(), Digest::of_person(provider, subject)));
        self.push("INSERT INTO external_ids VALUES (?1, ?2, ?3)", params![provider, subject, user]);
    }
}
