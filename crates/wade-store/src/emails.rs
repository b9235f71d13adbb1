//! Our users' email addresses.

use ruma::{OwnedUserId, UserId};
use unicase::UniCase;

use crate::{
    Batch, Result, Store,
    ledger_entry::{Digest, Entry},
    value::params,
};

/// The form by which an address is known (Appendices, "3PID Types"). It may be another's mailbox, as
/// `ada@strasse.example` is beside `ada@straße.example`, so no mail is sent to it.
pub fn folded(address: &str) -> String {
    UniCase::new(address).to_folded_case()
}

impl Store {
    /// Each with the time at which it was added.
    pub fn emails_of(&self, user: &UserId) -> Result<Vec<(String, u64)>> {
        self.rows(
            "SELECT address, added FROM emails WHERE user_id = ?1 ORDER BY address",
            params![user],
        )
    }

    /// The owner of an address in lower case, and their spelling of it.
    pub fn owner_of_email(&self, address: &str) -> Result<Option<(OwnedUserId, String)>> {
        self.row(
            "SELECT user_id, COALESCE(mailbox, address) FROM emails WHERE address IN (?1, ?2)
             ORDER BY address = ?1 DESC LIMIT 1",
            params![address, folded(address)],
        )
    }

    /// The addresses that an import or an earlier version has left in a form other than [`folded`].
    pub fn unfolded_emails(&self) -> Result<Vec<String>> {
        let all: Vec<String> =
            self.values("SELECT address FROM emails WHERE mailbox IS NULL", params![])?;
        Ok(all.into_iter().filter(|address| folded(address) != *address).collect())
    }
}

impl Batch {
    /// The batch ends in a conflict if somebody has the address.
    pub fn add_email(&mut self, user: &UserId, mailbox: &str, now: u64) {
        self.entries.push(Entry::EmailAdded(user.to_owned(), Digest::of(&folded(mailbox))));
        let sql = "INSERT INTO emails VALUES (?1, ?2, ?3, ?4)";
        self.push(sql, params![folded(mailbox), user, now, mailbox]);
    }

    /// Leaves the address to [`Self::fold_email`], since another server may have told two spellings apart.
    pub fn import_email(&mut self, user: &UserId, address: &str, added: u64) {
        self.push("INSERT INTO emails VALUES (?1, ?2, ?3, NULL)", params![address, user, added]);
    }

    /// If the folded address is taken, this one stays, and is found by its own spelling alone.
    pub fn fold_email(&mut self, address: &str) {
        self.push(
            "UPDATE emails SET mailbox = address, address = ?2
             WHERE address = ?1 AND NOT EXISTS (SELECT 1 FROM emails WHERE address = ?2)",
            params![address, folded(address)],
        );
    }

    pub fn remove_email(&mut self, user: &UserId, address: &str) {
        self.entries.push(Entry::EmailRemoved(user.to_owned(), Digest::of(&folded(address))));
        self.push("DELETE FROM emails WHERE address = ?1 AND user_id = ?2", params![address, user]);
    }
}

#[cfg(test)]
mod tests {
    use ruma::user_id;

    use super::*;

    #[tokio::test]
    async fn folding_stored_addresses_changes_nobodys_mailbox() {
        let folder = tempfile::tempdir().unwrap();
        let (store, mut batch) = (Store::open_in(folder.path()).unwrap(), Batch::default());
        let (ada, bob) = (user_id!("@ada:a.test"), user_id!("@bob:a.test"));
        let stored = [(ada, "strauß@a.test"), (ada, "a@straße.test"), (bob, "a@strasse.test")];
        for (user, address) in stored {
            batch.import_email(user, address, 0);
        }
        store.commit(std::mem::take(&mut batch)).await.unwrap();
        store.unfolded_emails().unwrap().iter().for_each(|address| batch.fold_email(address));
        store.commit(batch).await.unwrap();

        let owner = |address| store.owner_of_email(address).unwrap().unwrap();
        for (user, address) in stored {
            assert_eq!(owner(address), (user.to_owned(), address.to_owned()));
        }
        assert_eq!(owner("strauss@a.test"), owner("strauß@a.test"));
    }
}
