//! What a restore must not undo, noted outside the database: which names are taken, which rooms our users
//! are in, and which sessions, passwords, rights and delayed events have ended.
//!
//! Each database has a file of its own in the ledger's folder. The database also keeps the latest entry on
//! each subject. That tells whether an entry of the file is news to it, and lets a process that takes over
//! copy what the others have noted.

pub(crate) mod file;

use std::{
    collections::{HashMap, HashSet},
    io,
    path::PathBuf,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use ruma::{MilliSecondsSinceUnixEpoch, OwnedUserId};

use crate::{
    Batch, StreamPosition,
    ledger_entry::{Digest, Entry},
    value::{Key, params},
};

const RESTARTS_REMEMBERED: usize = 10_000;
const SMALLEST_TO_COMPACT: u64 = 1 << 20;

/// An entry after its number. That is higher than any which the process knows of, whatever its clock says.
/// It is at least the time in microseconds, which orders the entries of processes that knew nothing of each other.
pub(crate) type Line = (u64, Entry);

pub(crate) fn next_number(last: &mut u64) -> u64 {
    *last = (*last + 1).max(u64::from(MilliSecondsSinceUnixEpoch::now().get()) * 1000);
    *last
}

/// The accounts that it knows.
pub(crate) type Names = HashMap<OwnedUserId, Name>;

#[derive(Default)]
pub(crate) struct Name {
    /// Those whom single sign-on has let into it.
    pub(crate) people: Vec<Digest>,
    /// The number of that entry, or 0 if it is from before the ledger.
    pub(crate) first_created: u64,
}

pub(crate) struct Ledger {
    pub(crate) folder: PathBuf,
    pub(crate) file: PathBuf,
    /// Whether another process may take over, and so needs even the least entries in the database.
    pub(crate) has_successors: bool,
    /// Where it was last kept, until it has been given what bridges have taken since.
    pub(crate) lacks_bridged_since: Mutex<Option<StreamPosition>>,
    last_number: Mutex<u64>,
    /// The size at which the file is next compacted. It is locked while the file is written.
    size_limit: Mutex<u64>,
    /// The first commit whose entries could not be written.
    pub(crate) behind_since: Mutex<Option<StreamPosition>>,
    /// Whether the file may have an invite or a knock that a later entry has outdated.
    may_be_untidy: AtomicBool,
    /// It is read at the first need.
    pub(crate) names: OnceLock<Names>,
    /// The delayed events whose restarts need not be noted again.
    restarted: Mutex<HashSet<String>>,
}

impl Ledger {
    pub(crate) fn new(folder: PathBuf, file: PathBuf, size: u64, last_number: u64) -> Self {
        Self {
            folder,
            file,
            has_successors: false,
            lacks_bridged_since: Mutex::default(),
            last_number: last_number.into(),
            size_limit: size.next_power_of_two().max(SMALLEST_TO_COMPACT).into(),
            behind_since: Mutex::default(),
            may_be_untidy: (size > 0).into(),
            names: OnceLock::new(),
            restarted: Mutex::default(),
        }
    }

    /// Takes the entries of a batch that is about to be committed, and has it keep their copies.
    pub(crate) fn take_entries(&self, batch: &mut Batch) -> Vec<Line> {
        let mut lines = Vec::new();
        for entry in std::mem::take(&mut batch.entries) {
            if matches!(&entry, Entry::DelayedEventRestarted(id) if self.restarted.lock().contains(id))
            {
                continue;
            }
            lines.push((next_number(&mut self.last_number.lock()), entry));
        }
        let is_kept = |(_, it): &&Line| self.has_successors || !matches!(it, Entry::Received(..));
        lines.iter().filter(is_kept).for_each(|line| batch.keep_copy_of(line));
        lines
    }

    /// Returns once the entries of the commits `since` that position are on disk, or are known not to be.
    pub(crate) fn append(&self, lines: &[Line], since: StreamPosition) {
        for (_, entry) in lines {
            if let Entry::DelayedEventRestarted(id) = entry {
                let mut restarted = self.restarted.lock();
                if restarted.len() >= RESTARTS_REMEMBERED {
                    restarted.clear();
                }
                restarted.insert(id.clone());
            }
        }
        if let Err(error) = self.write(lines, true) {
            self.fall_behind(since, &error);
        }
    }

    /// Those commits cannot be taken back, so their entries are [written later](crate::Store::complete_ledger).
    pub(crate) fn fall_behind(&self, since: StreamPosition, error: &io::Error) {
        let file = self.file.display();
        tracing::warn!("a restore could undo a change until {file} can be written: {error}");
        self.behind_since.lock().get_or_insert(since);
    }

    pub(crate) fn write(&self, lines: &[Line], syncs: bool) -> io::Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let mut limit = self.size_limit.lock();
        if lines.iter().any(|(_, it)| matches!(it, Entry::Membership(..) | Entry::Outside(..))) {
            self.may_be_untidy.store(true, Ordering::Relaxed);
        }
        let file = file::append_entries(&self.file, lines)?;
        if syncs {
            // A message that comes twice is not worth a wait for the disk.
            if !lines.iter().all(|(_, it)| matches!(it, Entry::Received(..))) {
                file.sync_all()?;
            }
            let size = file.metadata()?.len();
            if size >= *limit {
                *limit = SMALLEST_TO_COMPACT.max(2 * self.compact().unwrap_or(size));
            }
        }
        Ok(())
    }

    /// Drops the outdated invites and knocks, whose text may have been redacted or purged since.
    pub(crate) fn tidy(&self) {
        let _writing = self.size_limit.lock();
        if self.may_be_untidy.load(Ordering::Relaxed) {
            self.compact();
        }
    }

    /// Gives the new size. If it fails, the file is whole, and the next attempt does its work.
    fn compact(&self) -> Option<u64> {
        let size = file::compact(&self.file);
        self.may_be_untidy.store(size.is_err(), Ordering::Relaxed);
        size.inspect_err(|it| tracing::warn!("cannot compact {}: {it}", self.file.display())).ok()
    }
}

impl Batch {
    pub(crate) fn keep_copy_of(&mut self, line @ (number, entry): &Line) {
        let Some(subject) = entry.subject() else { return };
        let line = serde_json::to_string(line).expect("entries are plain data");
        self.push_at_position(
            "INSERT INTO ledger_entries VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT (subject, is_end)
             DO UPDATE SET number = excluded.number, line = excluded.line, position = excluded.position",
            params![Key(&subject), entry.is_end(), *number, line],
        );
    }
}
