//! A restore or an empty disk of which no ledger tells (journal/a-restore-without-its-ledger.md).
//!
//! Any session may have been ended in the lost time, and any name taken. The operator may still copy the
//! ledger from another machine, so a command only notes what is due, and the first start does it.

use anyhow::{Context, Result};
use wade_store::{Batch, Precaution};

use crate::{data_dir::RESTORED_FILE, home::Home, last_commit::LastCommit, ledger};

/// What becomes of the sessions and passwords in a copy.
#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Credentials {
    /// Log nobody out though the ledger is missing, since nothing has happened since the copy was made.
    #[arg(long, conflicts_with = "reset_passwords")]
    keep_sessions: bool,
    /// Log everybody out and remove all passwords, since some may have been stolen and changed since.
    #[arg(long)]
    reset_passwords: bool,
}

impl Credentials {
    /// For a command that restores. Call it before the rooms are opened, which ends the restore.
    pub(crate) async fn prepare_first_start(self, home: &Home) -> Result<()> {
        let (is_missing, mut batch) = (!has_ledger(home)?, Batch::default());
        let ends_sessions = is_missing && !self.keep_sessions && !self.reset_passwords;
        batch.set_precaution(Precaution::EndSessions, ends_sessions);
        batch.set_precaution(Precaution::CloseRegistration, is_missing);
        if self.reset_passwords {
            home.store.revoke_all_sessions(&mut batch)?;
            batch.remove_all_passwords();
        }
        home.store.commit(batch).await.with_context(|| home.storage.cannot_use())?;

        let [place, _] = ledger::places(&home.storage.folder);
        let place = place.display();
        if is_missing {
            println!(
                "The ledger in {place} is missing, or is older than this copy. Unless you copy it there \
                 before the first start, nobody can register until you run `wade users open-registration`"
            );
        } else {
            println!(
                "The ledger in {place} is trusted. If it has gone back too, remove it and run `wade restored`"
            );
        }
        if ends_sessions {
            println!(
                "Without it, that start also logs out all users and bots, who keep their encryption keys, \
                 and old passwords work again. To choose otherwise, run `wade restored` with \
                 `--keep-sessions` or `--reset-passwords`"
            );
        } else if self.reset_passwords {
            println!(
                "Everybody is logged out, and needs a new password: by email, or from `wade users reset-password`"
            );
        }
        Ok(())
    }
}

/// Call it at each start, before anything is served and before the ledger notes how far this run has come.
pub(crate) async fn take_precautions(home: &Home) -> Result<()> {
    let Home { store, storage, .. } = home;
    // The command that restores was interrupted.
    let is_unprepared = storage.folder.path().join(RESTORED_FILE).try_exists()?;
    let ends_sessions = is_unprepared || store.has_precaution(Precaution::EndSessions)?;
    let closes = is_unprepared || store.has_precaution(Precaution::CloseRegistration)?;
    if ends_sessions || closes {
        let (is_missing, mut batch) = (!has_ledger(home)?, Batch::default());
        if is_missing && ends_sessions {
            tracing::warn!("the ledger is missing, so everybody must log in again");
            store.revoke_all_sessions(&mut batch)?;
        }
        if is_missing && closes {
            batch.set_precaution(Precaution::RegistrationIsClosed, true);
        }
        batch.set_precaution(Precaution::EndSessions, false);
        batch.set_precaution(Precaution::CloseRegistration, false);
        store.commit(batch).await.with_context(|| storage.cannot_use())?;
    }
    Ok(())
}

pub(crate) fn warn_if_registration_is_closed(home: &Home) -> Result<()> {
    if home.store.has_precaution(Precaution::RegistrationIsClosed)? {
        tracing::warn!(
            "nobody can register, since accounts may have been lost and no ledger has their names; give \
             those to their owners with `wade users create`, and then run `wade users open-registration`, \
             which is all that a new server needs"
        );
    }
    Ok(())
}

/// Whether a ledger has come at least as far as the database.
fn has_ledger(Home { store, storage, .. }: &Home) -> Result<bool> {
    for folder in ledger::readable(&storage.folder) {
        if let Some(moment) = LastCommit::in_ledger(&folder, store).read()
            && !store.has_outgrown_ledger(moment).with_context(|| storage.cannot_use())?
        {
            return Ok(true);
        }
    }
    Ok(false)
}
