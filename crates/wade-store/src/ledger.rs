//! What a restore must not undo, noted outside the database: which names are taken, which rooms our users
//! are in, and which sessions, passwords, rights and delayed events have ended.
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

use parking_lot::Mutex;
use ruma::{OwnedDeviceId, OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{Error, Moment, Result, StreamPosition};

pub(crate) const EXTENSION: &str = "entries";
const RESTARTS_REMEMBERED: usize = 10_000;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    Created(OwnedUserId),
    /// The new hash, and the one that it replaced.
    PasswordHash(OwnedUserId, String, Option<String>),
    LoggedIn(OwnedUserId, OwnedDeviceId),
    LoggedOut(OwnedUserId, OwnedDeviceId),
    Promoted(OwnedUserId),
    Demoted(OwnedUserId),
    Suspended(OwnedUserId, bool),
    Locked(OwnedUserId, bool),
    Erased(OwnedUserId, bool),
    Deactivated(OwnedUserId),
    Reactivated(OwnedUserId),
    DelayedEventsDropped(OwnedUserId),
    /// A call does that every few seconds, so not every time is noted.
    DelayedEventRestarted(String),
    /// Its ID, its outcome and the time.
    DelayedEventNotSent(String, String, u64),
    /// With the user's join, unless they are out.
    Membership(OwnedUserId, OwnedRoomId, Option<OwnedEventId>),
    Peer(OwnedRoomId, OwnedServerName),
}

pub(crate) struct Ledger {
    pub(crate) folder: PathBuf,
    pub(crate) file: PathBuf,
    pub(crate) run: u64,
    /// It is read at the first need.
    pub(crate) names: OnceLock<HashSet<OwnedUserId>>,
    /// The delayed events whose restarts need not be noted again.
    pub(crate) restarted: Mutex<HashSet<String>>,
}

impl Ledger {
    /// Returns once they are on disk.
    pub(crate) fn append(&self, mut entries: Vec<(StreamPosition, Entry)>) {
        entries.retain(|(_, entry)| self.is_news(entry));
        self.write(&entries, File::sync_all);
    }

    pub(crate) fn append_unsynced(&self, entries: &[(StreamPosition, Entry)]) {
        self.write(entries, |_| Ok(()));
    }

    fn is_news(&self, entry: &Entry) -> bool {
        let Entry::DelayedEventRestarted(id) = entry else { return true };
        let mut restarted = self.restarted.lock();
        if restarted.len() >= RESTARTS_REMEMBERED {
            restarted.clear();
        }
        restarted.insert(id.clone())
    }

    /// Their commit cannot be taken back, so a failure is only logged.
    fn write(&self, entries: &[(StreamPosition, Entry)], finish: fn(&File) -> io::Result<()>) {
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
            finish(&file)
        };
        if !entries.is_empty()
            && let Err(error) = append()
        {
            let file = self.file.display();
            tracing::warn!("a restore could undo a change to an account: {file}: {error}");
        }
    }

    /// Oldest first. The others are those of every other database that the folder knows.
    pub(crate) fn entries(&self, with_others: bool) -> Result<impl Iterator<Item = Entry>> {
        let mut entries = Vec::new();
        for file in fs::read_dir(&self.folder).into_iter().flatten().flatten().map(|it| it.path()) {
            if file == self.file
                || with_others && file.extension().is_some_and(|it| it == EXTENSION)
            {
                entries.extend(read(&file).map_err(|error| unreadable(&file, &error))?);
            }
        }
        entries.sort_by_key(|(moment, _)| moment.run);
        Ok(entries.into_iter().map(|(_, entry)| entry))
    }
}

pub(crate) fn read(file: &Path) -> io::Result<Vec<(Moment, Entry)>> {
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

pub(crate) fn unreadable(path: &Path, error: &io::Error) -> Error {
    Error::Failed(format!("cannot read {}: {error}", path.display()))
}
