//! What stands in for the ledger after a loss of which none tells. Each is an entry of the ledger itself,
//! so that no later restore undoes it.

use ruma::{OwnedDeviceId, OwnedUserId};

use crate::{Batch, Result, Store, ledger_entry::Entry, value::params};

const REGISTRATION_IS_CLOSED: &str = "registration is closed";

impl Store {
    /// Whether nobody may pick a name of their own, since any may be that of a lost account.
    pub fn is_registration_closed(&self) -> Result<bool> {
        let sql = "SELECT 1 FROM precautions WHERE name = ?1";
        Ok(self.value::<i64>(sql, params![REGISTRATION_IS_CLOSED])?.is_some())
    }

    /// Adds to `batch` a soft logout of every device.
    pub fn end_all_sessions(&self, batch: &mut Batch) -> Result<()> {
        batch.entries.push(Entry::AllSessionsEnded);
        for (user, device) in self.all_devices()? {
            batch.revoke_session(&user, &device);
            // An earlier release, to which the operator may go back, reads only these.
            batch.entries.push(Entry::SessionRevoked(user, device));
        }
        batch.remove_all_email_links();
        Ok(())
    }

    pub(crate) fn all_devices(&self) -> Result<Vec<(OwnedUserId, OwnedDeviceId)>> {
        self.rows("SELECT user_id, device_id FROM devices", params![])
    }
}

impl Batch {
    pub fn set_registration_closed(&mut self, is_closed: bool) {
        self.entries.push(Entry::RegistrationClosed(is_closed));
        let sql = match is_closed {
            true => "INSERT INTO precautions (name) VALUES (?1) ON CONFLICT DO NOTHING",
            false => "DELETE FROM precautions WHERE name = ?1",
        };
        self.push(sql, params![REGISTRATION_IS_CLOSED]);
    }

    pub fn remove_all_passwords(&mut self) {
        self.entries.push(Entry::AllPasswordsRemoved);
        self.push("UPDATE accounts SET password_hash = NULL", params![]);
    }

    pub(crate) fn remove_all_email_links(&mut self) {
        self.push("DELETE FROM email_links", params![]);
    }
}
