//! What stands in for the ledger after a loss of which none tells.

use crate::{Batch, Moment, Result, Store, ledger_entry::Entry, value::params};

#[derive(Clone, Copy)]
pub enum Precaution {
    /// The next start ends all sessions, unless it finds a ledger.
    EndSessions,
    /// The next start closes registration, unless it finds a ledger.
    CloseRegistration,
    /// Nobody picks a name of their own, since any may be that of a lost account.
    RegistrationIsClosed,
}

impl Precaution {
    fn name(self) -> &'static str {
        match self {
            Self::EndSessions => "end sessions",
            Self::CloseRegistration => "close registration",
            Self::RegistrationIsClosed => "registration is closed",
        }
    }
}

impl Store {
    pub fn has_precaution(&self, precaution: Precaution) -> Result<bool> {
        let sql = "SELECT 1 FROM precautions WHERE name = ?1";
        Ok(self.value::<i64>(sql, params![precaution.name()])?.is_some())
    }

    /// Whether a ledger that had come as far as `moment` is older than this database, and so tells it nothing.
    pub fn has_outgrown_ledger(&self, moment: Moment) -> Result<bool> {
        let sql = "SELECT 1 FROM ledger_entries WHERE position > ?1 LIMIT 1";
        Ok(self.has_seen(moment) && self.value::<i64>(sql, params![moment.position])?.is_some())
    }

    /// Adds to `batch` a soft logout of every device, which no later restore undoes.
    pub fn revoke_all_sessions(&self, batch: &mut Batch) -> Result<()> {
        let devices: Vec<(ruma::OwnedUserId, ruma::OwnedDeviceId)> =
            self.rows("SELECT user_id, device_id FROM devices", params![])?;
        for (user, device) in devices {
            batch.revoke_session(&user, &device);
            batch.entries.push(Entry::SessionRevoked(user, device));
        }
        batch.push("DELETE FROM email_links", params![]);
        Ok(())
    }
}

impl Batch {
    pub fn set_precaution(&mut self, precaution: Precaution, is_set: bool) {
        if let Precaution::RegistrationIsClosed = precaution {
            self.entries.push(Entry::RegistrationClosed(is_set));
        }
        let sql = match is_set {
            true => "INSERT INTO precautions VALUES (?1) ON CONFLICT DO NOTHING",
            false => "DELETE FROM precautions WHERE name = ?1",
        };
        self.push(sql, params![precaution.name()]);
    }

    pub fn remove_all_passwords(&mut self) {
        self.push("UPDATE accounts SET password_hash = NULL", params![]);
    }
}
