//! Whether a ledger can answer for all that has happened since a copy of the database was made.

use std::{collections::HashSet, path::PathBuf};

use super::redo::Latest;
use crate::{
    Result, Store,
    ledger::{Line, file},
    ledger_entry::{Entry, RECEIVED},
    value::{Key, params},
};

/// What an earlier restore has done after this copy was made, and the ledger has noted.
#[derive(Default)]
pub struct LostPrecautions {
    pub ends_sessions: bool,
    pub removes_passwords: bool,
    pub closes_registration: bool,
}

impl Store {
    /// Whether the ledgers in `folders` have each of the database's entries, or a later one on its subject.
    /// Otherwise they are older than this copy, or began on another, and have missed what followed it.
    pub fn is_known_to_ledgers(&self, folders: &[PathBuf]) -> Result<bool> {
        let lines = self.lines_of_files_in(folders)?;
        let (noted, numbers) =
            (Latest::among(&lines), HashSet::<_>::from_iter(lines.iter().map(|it| it.0)));
        let is_noted = |(subject, number): (&String, &u64)| {
            // Acknowledgements are not synced, so a power cut may take some from a ledger.
            subject.starts_with(RECEIVED)
                || numbers.contains(number)
                || noted.0.get(subject).is_some_and(|it| it > number)
        };
        Ok(self.latest_stored()?.0.iter().all(is_noted))
    }

    /// Whether the database lacks the last entry of a ledger in `folders`. The ledger's note of the last commit
    /// is written after the answer, and so may not show that.
    pub fn lacks_last_entry(&self, folders: &[PathBuf]) -> Result<bool> {
        for folder in folders {
            let end = file::read_end(&self.ledger_file(folder)).unwrap_or_default();
            let is_copied =
                |(_, it): &&Line| it.subject().is_some() && !matches!(it, Entry::Received(..));
            let Some((number, entry)) = end.iter().rfind(is_copied) else { continue };
            let mut is_lost = *number > 0;
            for subject in entry.outdated_by() {
                let sql = "SELECT 1 FROM ledger_entries WHERE subject = ?1 AND number >= ?2";
                is_lost &= self.value::<i64>(sql, params![Key(&subject), *number])?.is_none();
            }
            if is_lost {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn lost_precautions(&self, folders: &[PathBuf]) -> Result<LostPrecautions> {
        let closes_registration = self.is_registration_closed()?;
        let mut lost = LostPrecautions { closes_registration, ..Default::default() };
        for (_, entry) in self.lost_lines(folders)? {
            match entry {
                Entry::AllSessionsEnded => lost.ends_sessions = true,
                Entry::AllPasswordsRemoved => lost.removes_passwords = true,
                Entry::RegistrationClosed(is_so) => lost.closes_registration = is_so,
                _ => {}
            }
        }
        Ok(lost)
    }
}
