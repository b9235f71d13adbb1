//! What an operator has asked of a restore, from the command until the first start has done it.

use std::path::PathBuf;

use crate::{Batch, Result, Store, StreamPosition, ledger::Line, value::params};

/// Every pending restore has this row. Its name is from when that was all that it stood for.
const IS_PENDING: &str = "close registration";
const END_SESSIONS: &str = "end sessions";
const END_PASSWORDS: &str = "end passwords";
const RESET_PASSWORDS: &str = "reset passwords";
const UNDO_REMOVALS: &str = "undo removals";
const HAS_BACKUP: &str = "has backup";
const HAS_LEDGER: &str = "has ledger";

#[derive(Clone, Copy, Default)]
pub struct PendingRestore {
    pub credentials: Credentials,
    /// Whether what was purged or redacted after the copy is to come back.
    pub undoes_removals: bool,
    /// Whether the database was made from a backup that stays as it is.
    pub has_backup: bool,
    /// Whether the command has found a complete ledger, and [recorded](Store::record_lost_entries) it.
    pub has_ledger: bool,
}

/// What becomes of the sessions and passwords that the ledger does not end.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Credentials {
    #[default]
    EndAllWithoutLedger,
    EndSessionsWithoutLedger,
    Keep,
    Reset,
}

impl Store {
    pub fn pending_restore(&self) -> Result<Option<PendingRestore>> {
        let names: Vec<String> = self.values("SELECT name FROM precautions", params![])?;
        let has = |name| names.iter().any(|it| it == name);
        let credentials = match (has(RESET_PASSWORDS), has(END_PASSWORDS), has(END_SESSIONS)) {
            (true, ..) => Credentials::Reset,
            (_, true, _) => Credentials::EndAllWithoutLedger,
            (.., true) => Credentials::EndSessionsWithoutLedger,
            _ => Credentials::Keep,
        };
        Ok(has(IS_PENDING).then(|| PendingRestore {
            credentials,
            undoes_removals: has(UNDO_REMOVALS),
            has_backup: has(HAS_BACKUP),
            has_ledger: has(HAS_LEDGER),
        }))
    }

    /// `None` says that it is done.
    pub fn set_pending_restore(&self, pending: Option<PendingRestore>, batch: &mut Batch) {
        if pending.is_none() {
            batch.push("DELETE FROM pending_entries", params![]);
        }
        let is = |test: fn(PendingRestore) -> bool| pending.is_some_and(test);
        for (name, is_set) in [
            (IS_PENDING, pending.is_some()),
            (END_SESSIONS, is(|it| it.credentials == Credentials::EndSessionsWithoutLedger)),
            (END_PASSWORDS, is(|it| it.credentials == Credentials::EndAllWithoutLedger)),
            (RESET_PASSWORDS, is(|it| it.credentials == Credentials::Reset)),
            (UNDO_REMOVALS, is(|it| it.undoes_removals)),
            (HAS_BACKUP, is(|it| it.has_backup)),
            (HAS_LEDGER, is(|it| it.has_ledger)),
        ] {
            if is_set {
                let sql = "INSERT INTO precautions VALUES (?1, ?2) ON CONFLICT DO NOTHING";
                batch.push(sql, params![name, self.runs[self.runs.len() - 1].start]);
            } else {
                batch.push("DELETE FROM precautions WHERE name = ?1", params![name]);
            }
        }
    }

    /// Keeps what the ledgers in `folders` have and the database lacks. The process that starts first may
    /// be another, with a ledger of its own.
    pub fn record_lost_entries(&self, folders: &[PathBuf], batch: &mut Batch) -> Result<()> {
        let row = |line: &Line| {
            params![line.0, serde_json::to_string(line).expect("entries are plain data")]
        };
        let mut lines = self.lost_lines(folders)?;
        self.place_acknowledgements(folders, &mut lines);
        let rows = lines.iter().map(row).collect();
        batch.push_each("INSERT INTO pending_entries VALUES (?1, ?2) ON CONFLICT DO NOTHING", rows);
        Ok(())
    }

    pub(crate) fn recorded_lines(&self) -> Result<Vec<Line>> {
        let lines: Vec<String> = self.values("SELECT line FROM pending_entries", params![])?;
        Ok(lines.iter().flat_map(|it| serde_json::from_str(it)).collect())
    }

    /// The last position from before this run, and before the commands of a pending restore.
    pub(crate) fn last_served_position(&self) -> Result<StreamPosition> {
        let sql = "SELECT since FROM precautions WHERE name = ?1 AND since IS NOT NULL";
        let since = self.value(sql, params![IS_PENDING])?;
        Ok(StreamPosition(since.unwrap_or(self.runs[self.runs.len() - 1].start).0 - 1))
    }
}
