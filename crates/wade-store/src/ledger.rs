//! What a restore must not undo, noted outside the database: which names are taken, and which sessions,
//! passwords, rights and delayed events have ended.
//!
//! Each database has a file of its own in the ledger's folder, with a line of JSON for each entry.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use ruma::{OwnedDeviceId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{Batch, Error, Moment, Result, Store, StreamPosition, value::params};

const EXTENSION: &str = "accounts";

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    Created(OwnedUserId),
    PasswordHash(OwnedUserId, String),
    LoggedIn(OwnedUserId, OwnedDeviceId),
    LoggedOut(OwnedUserId, OwnedDeviceId),
    Demoted(OwnedUserId),
    Suspended(OwnedUserId, bool),
    Locked(OwnedUserId, bool),
    Erased(OwnedUserId, bool),
    Deactivated(OwnedUserId),
    Reactivated(OwnedUserId),
    DelayedEventsDropped(OwnedUserId),
    /// Its ID, its outcome and the time.
    DelayedEventNotSent(String, String, u64),
}

impl Entry {
    fn redo(self, batch: &mut Batch) {
        match self {
            Self::Created(_) => {}
            Self::PasswordHash(user, hash) => batch.set_password_hash(&user, hash),
            Self::LoggedIn(user, device) => batch.end_tokens_of(&user, &device),
            Self::LoggedOut(user, device) => batch.remove_device(&user, &device),
            Self::Demoted(user) => batch.set_admin(&user, false),
            Self::Suspended(user, is_so) => batch.set_suspended(&user, is_so),
            Self::Locked(user, is_so) => batch.set_locked(&user, is_so),
            Self::Erased(user, is_so) => batch.set_erased(&user, is_so),
            Self::Deactivated(user) => batch.deactivate_account(&user),
            Self::Reactivated(user) => batch.reactivate_account(&user),
            Self::DelayedEventsDropped(user) => batch.drop_events_scheduled_by(&user),
            Self::DelayedEventNotSent(id, outcome, time) => batch.set_outcome(&id, outcome, time),
        }
    }
}

pub(crate) struct Ledger {
    folder: PathBuf,
    file: PathBuf,
    run: u64,
    /// Of every database that the folder knows. It is read at the first need.
    names: OnceLock<HashSet<OwnedUserId>>,
}

impl Ledger {
    /// Returns once they are on disk. Their commit cannot be taken back, so a failure is only logged.
    pub(crate) fn append(&self, entries: &[(StreamPosition, Entry)]) {
        let append = || -> io::Result<()> {
            let mut text = Vec::new();
            for (position, entry) in entries {
                // First, so that a line which a crash has torn spoils no other.
                text.push(b'\n');
                serde_json::to_writer(&mut text, &(position, self.run, entry))?;
            }
            let mut file =
                File::options().append(true).create(true).mode(0o600).open(&self.file)?;
            file.write_all(&text)?;
            file.sync_all()
        };
        if !entries.is_empty()
            && let Err(error) = append()
        {
            let file = self.file.display();
            tracing::warn!("a restore could undo a change to an account: {file}: {error}");
        }
    }

    fn read_names(&self) -> io::Result<HashSet<OwnedUserId>> {
        let mut names = HashSet::new();
        for file in fs::read_dir(&self.folder)? {
            let file = file?.path();
            if file.extension().is_some_and(|it| it == EXTENSION) {
                for (_, entry) in read(&file)? {
                    if let Entry::Created(user) = entry {
                        names.insert(user);
                    }
                }
            }
        }
        Ok(names)
    }
}

fn read(file: &Path) -> io::Result<Vec<(Moment, Entry)>> {
    let mut entries = Vec::new();
    if file.try_exists()? {
        for line in BufReader::new(File::open(file)?).split(b'\n') {
            if let Ok((position, run, entry)) = serde_json::from_slice(&line?) {
                entries.push((Moment { position, run }, entry));
            }
        }
    }
    Ok(entries)
}

fn unreadable(path: &Path, error: &io::Error) -> Error {
    Error::Failed(format!("cannot read {}: {error}", path.display()))
}

impl Store {
    /// What all copies of this database have in common, and no other database has.
    pub fn lineage(&self) -> u64 {
        self.runs[0].number
    }

    fn ledger_file(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{}.{EXTENSION}", self.lineage()))
    }

    /// From now on, each commit's entries are written to the ledger in `folder` before it returns.
    pub fn keep_ledger_in(&self, folder: PathBuf) -> Result<()> {
        let (file, run) = (self.ledger_file(&folder), self.runs[self.runs.len() - 1].number);
        let ledger = Ledger { folder, file, run, names: OnceLock::new() };
        if !ledger.file.exists() {
            let users = self.values("SELECT user_id FROM accounts", params![])?.into_iter();
            ledger.append(&Vec::from_iter(users.map(|it| (self.position(), Entry::Created(it)))));
        }
        self.committer.ledger.get_or_init(|| ledger);
        Ok(())
    }

    /// Adds to `batch` what the ledgers in `folders` have of the commits that are [lost](Self::has_newly_lost).
    pub fn redo_lost_entries(&self, folders: &[PathBuf], batch: &mut Batch) -> Result<()> {
        let mut entries = Vec::new();
        for file in folders.iter().filter(|it| it.is_dir()).map(|folder| self.ledger_file(folder)) {
            entries.extend(read(&file).map_err(|error| unreadable(&file, &error))?);
        }
        entries.sort_by_key(|(moment, _)| moment.run);
        for (moment, entry) in entries {
            if self.has_newly_lost(moment)? {
                entry.redo(batch);
            }
        }
        Ok(())
    }

    /// For a user who has no account: whether the ledger knows of one that was lost.
    pub fn has_lost_account(&self, user: &UserId) -> Result<bool> {
        let ledger = self.committer.ledger.get().filter(|it| it.folder.exists());
        let Some(ledger) = ledger else { return Ok(false) };
        if let Some(names) = ledger.names.get() {
            return Ok(names.contains(user));
        }
        let names = ledger.read_names().map_err(|error| unreadable(&ledger.folder, &error))?;
        Ok(ledger.names.get_or_init(|| names).contains(user))
    }
}
