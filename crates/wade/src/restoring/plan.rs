//! What the next start will do about a pending restore. That start follows it, and the commands print it.

use std::path::PathBuf;

use anyhow::Result;
use wade_store::{Credentials, PendingRestore};

use crate::{home::Home, last_commit::LastCommit, ledger};

pub(super) struct Plan {
    pub asked: PendingRestore,
    /// The ledgers that can be read. Their entries are redone, whether they are trusted or not.
    pub ledgers: Vec<PathBuf>,
    /// Those that tell all that has happened since the copy. Without one, any session may have been
    /// ended in that time, and any name taken.
    pub trusted: Vec<PathBuf>,
}

impl Plan {
    pub(super) fn of(Home { store, storage, .. }: &Home, asked: PendingRestore) -> Result<Self> {
        let ledgers = ledger::readable(&storage.folder);
        // Every start makes a folder, but only one that goes on to serve writes this note.
        let has_served = |it: &&PathBuf| LastCommit::in_ledger(it, store).read().is_some();
        let mut trusted = Vec::from_iter(ledgers.iter().filter(has_served).cloned());
        if !store.is_known_to_ledgers(&trusted)? {
            trusted.clear();
        }
        Ok(Self { asked, ledgers, trusted })
    }

    pub(super) fn closes_registration(&self) -> bool {
        !self.has_ledger()
    }

    pub(super) fn has_ledger(&self) -> bool {
        self.asked.has_ledger || !self.trusted.is_empty()
    }

    pub(super) fn ends_sessions(&self) -> bool {
        match self.asked.credentials {
            Credentials::EndAllWithoutLedger | Credentials::EndSessionsWithoutLedger => {
                !self.has_ledger()
            }
            Credentials::Keep => false,
            Credentials::Reset => true,
        }
    }

    pub(super) fn removes_passwords(&self) -> bool {
        match self.asked.credentials {
            Credentials::EndAllWithoutLedger => !self.has_ledger(),
            Credentials::EndSessionsWithoutLedger | Credentials::Keep => false,
            Credentials::Reset => true,
        }
    }

    pub(super) fn print(&self, Home { store, storage, .. }: &Home) -> Result<()> {
        for place in self.trusted.iter().map(|it| it.display()) {
            println!(
                "The ledger in {place} is trusted. If it has gone back too, remove it and run `wade restored`"
            );
        }
        let again = store.lost_precautions(&self.ledgers)?;
        if self.closes_registration() {
            let [beside, _] = ledger::places(storage.folder.path());
            let place = self.ledgers.last().unwrap_or(&beside).display();
            println!(
                "The ledger in {place} is missing, or lacks some of what this copy has. Unless you copy it there \
                 before the first start, nobody can register until you run `wade users open-registration`"
            );
        } else if again.closes_registration {
            println!("Nobody can register until you run `wade users open-registration`");
        }

        if self.asked.credentials == Credentials::Reset {
            println!(
                "Everybody is logged out, and needs a new password: by email, or from `wade users reset-password`"
            );
        } else if self.ends_sessions() {
            println!(
                "Without it, that start also logs out all users and bots, who keep their encryption keys"
            );
            if self.removes_passwords() {
                println!(
                    "IT ALSO REMOVES ALL PASSWORDS, since any may have been changed. Everybody then needs a new \
                     password: by email, or from `wade users reset-password`. To choose otherwise, run \
                     `wade restored` with `--keep-passwords` or `--keep-sessions`"
                );
            } else {
                println!("Passwords that were changed after this copy was made work again");
            }
        }
        if again.ends_sessions {
            println!("An earlier restore logged everybody out, and those sessions stay ended");
        }
        if again.removes_passwords {
            println!("An earlier restore removed all passwords, and those stay removed");
        }

        let lost = store.lost_removals(&self.ledgers)?;
        let (mut rooms, events) = (lost.purged.len(), lost.redacted.values().flatten().count());
        let fate = if self.asked.undoes_removals {
            rooms += store.closed_rooms()?.len();
            "brings back"
        } else {
            "takes away again, unless you first run `wade restored --undo-removals`,"
        };
        if self.asked.undoes_removals || rooms + events > 0 {
            println!("The first start {fate} {rooms} purged rooms and {events} redacted events");
        }
        Ok(())
    }
}
