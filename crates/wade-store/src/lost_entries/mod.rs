//! Keeping the [ledger](crate::ledger), and asking it what the database has lost.

mod acknowledgements;
mod bridged;
mod completeness;
mod names_and_rooms;
mod owed_redactions;
mod redo;
mod removals;
mod slots;
mod spent_invites;
#[cfg(test)]
mod tests;

use std::{
    fs,
    path::{Path, PathBuf},
};

pub use self::{
    bridged::BridgedEvent,
    completeness::LostPrecautions,
    names_and_rooms::{LostJoin, LostName},
    owed_redactions::LostRedaction,
    removals::{LostExit, LostRemovals},
};
use crate::{
    Batch, Moment, Result, Store, StreamPosition,
    ledger::{Ledger, Line, file, next_number},
    ledger_entry::{Digest, Entry},
    value::{Key, params},
};

impl Store {
    /// What all copies of this database have in common, and no other database has.
    pub fn lineage(&self) -> u64 {
        self.runs[0].number
    }

    fn ledger_file(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{}.{}", self.lineage(), file::EXTENSION))
    }

    /// From now on, each commit's entries are written to the ledger in `folder` before it returns.
    /// First it is given those that other processes have made since it was `last_kept`.
    pub fn keep_ledger_in(&self, folder: PathBuf, last_kept: Option<Moment>) -> Result<()> {
        let file = self.ledger_file(&folder);
        let size = fs::metadata(&file).map_or(0, |it| it.len());
        let (since, known) = match last_kept.filter(|&it| size > 0 && self.has_seen(it)) {
            Some(moment) => (moment.position.0, Vec::new()),
            None => (0, file::read_all([file.clone()])?),
        };
        let mut missed = self.copies_since(StreamPosition(since))?;
        missed.retain(|line| known.binary_search_by_key(&line.0, |it| it.0).is_err());
        if size == 0 {
            let users = self.values("SELECT user_id FROM accounts", params![])?;
            missed.extend(users.into_iter().map(|user| (0, Entry::Created(user))));
            let sql = "SELECT user_id, provider, subject FROM external_ids";
            missed.extend(self.rows(sql, params![])?.into_iter().map(
                |(user, provider, subject): (_, String, String)| {
                    (0, Entry::Linked(user, Digest::of_person(&provider, &subject)))
                },
            ));
        }
        let last_number = self.last_number_with(&known)?;
        if let Err(error) = self.note_runs_in(&folder) {
            tracing::warn!("a restore could repeat to-device messages: {error}");
        }
        let mut ledger = Ledger::new(folder, file, size, last_number);
        ledger.has_successors = self.is_remote();
        ledger.lacks_bridged_since = self.is_remote().then_some(StreamPosition(since)).into();
        // A takeover must not wait for the disk, but a restore may.
        let syncs = missed.iter().any(|(_, it)| matches!(it, Entry::AllSessionsEnded));
        if let Err(error) = ledger.write(&missed, syncs) {
            ledger.fall_behind(StreamPosition(since), &error);
        }
        self.committer.ledger.get_or_init(|| ledger);
        Ok(())
    }

    /// For a `batch` that is committed before [the ledger is kept](Self::keep_ledger_in), which then copies
    /// its entries from the database. They come after all that the ledgers in `folders` have.
    pub fn hold_entries_for_ledger(&self, folders: &[PathBuf], batch: &mut Batch) -> Result<()> {
        let mut last = self.last_number_with(&self.lines_in(folders)?)?;
        for entry in std::mem::take(&mut batch.entries) {
            batch.keep_copy_of(&(next_number(&mut last), entry));
        }
        Ok(())
    }

    fn last_number_with(&self, lines: &[Line]) -> Result<u64> {
        let stored: Option<Option<u64>> =
            self.value("SELECT MAX(number) FROM ledger_entries", params![])?;
        Ok(stored.flatten().max(lines.last().map(|it| it.0)).unwrap_or(0))
    }

    /// Writes the entries for which the disk had no room. Says whether the ledger has all of them now.
    pub fn complete_ledger(&self) -> bool {
        let Some(ledger) = self.committer.ledger.get() else { return true };
        let mut behind_since = ledger.behind_since.lock();
        behind_since.take_if(|&mut since| {
            self.copies_since(since).is_ok_and(|lines| ledger.write(&lines, true).is_ok())
        });
        behind_since.is_none()
    }

    fn copies_since(&self, since: StreamPosition) -> Result<Vec<Line>> {
        let sql = "SELECT line FROM ledger_entries WHERE position >= ?1";
        let copies: Vec<String> = self.values(sql, params![since])?;
        Ok(copies.iter().flat_map(|it| serde_json::from_str(it)).collect())
    }

    /// The database's latest entry on the subject of `entry`.
    fn copy_of(&self, entry: &Entry) -> Result<Option<Line>> {
        let sql = "SELECT line FROM ledger_entries WHERE subject = ?1 ORDER BY number DESC LIMIT 1";
        let copy: Option<String> =
            self.value(sql, params![Key(&entry.subject().unwrap_or_default())])?;
        Ok(copy.and_then(|it| serde_json::from_str(&it).ok()))
    }

    pub fn keeps_a_ledger(&self) -> bool {
        self.committer.ledger.get().is_some()
    }
}
