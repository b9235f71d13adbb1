//! A note outside the database of how far that had come, by which the next start can tell that it has
//! gone back. The data folder has one, and so has the ledger, in case that whole folder goes back.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use wade_store::{Moment, SqliteFile, Store, StreamPosition};

use crate::{data_dir::LAST_COMMIT_FILE, storage::Storage};

pub(crate) struct LastCommit(PathBuf);

impl LastCommit {
    pub(crate) fn of(storage: &Storage) -> Self {
        Self(storage.folder.path().join(LAST_COMMIT_FILE))
    }

    pub(crate) fn in_folder(folder: &Path) -> Self {
        Self(folder.join(LAST_COMMIT_FILE))
    }

    pub(crate) fn in_ledger(folder: &Path, store: &Store) -> Self {
        Self(folder.join(format!("{}.{LAST_COMMIT_FILE}", store.lineage())))
    }

    /// Makes the file for the folder's owner if it is missing, or if an earlier build has left it to root.
    pub(crate) fn writable(storage: &Storage) -> Self {
        let this = Self::of(storage);
        if File::options().read(true).write(true).open(&this.0).is_err()
            && let Err(error) = storage.folder.create(LAST_COMMIT_FILE, |_| Ok(()))
        {
            tracing::warn!("a loss of commits may go unnoticed: {error:#}");
        }
        this
    }

    /// Whether it shows a loss that no process has dealt with. A standby's note may be from before a restore.
    pub(crate) fn shows_new_loss(&self, store: &Store) -> wade_store::Result<bool> {
        self.read().map_or(Ok(false), |moment| store.has_newly_lost(moment))
    }

    /// For a database on which a server may be running. A note that is just being written can be
    /// misread, but not twice.
    pub(crate) fn is_ahead_of(&self, database: &SqliteFile) -> wade_store::Result<bool> {
        let has_it = || self.read().map_or(Ok(true), |moment| database.has_seen(moment));
        Ok(!has_it()? && !has_it()?)
    }

    pub(crate) fn read(&self) -> Option<Moment> {
        let text = fs::read_to_string(&self.0).ok()?;
        let (position, run) = text.trim().split_once(' ')?;
        Some(Moment { position: StreamPosition(position.parse().ok()?), run: run.parse().ok()? })
    }

    pub(crate) fn note(&self, store: &Store) {
        self.write(store.moment(store.position()));
    }

    /// It is not synced, and a failure is no reason to stop: an old note only misses a loss.
    fn write(&self, Moment { position, run }: Moment) {
        let file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.0);
        let text = format!("{:020} {run:020}\n", position.0);
        if let Err(error) = file.and_then(|file| file.write_all_at(text.as_bytes(), 0)) {
            tracing::debug!("cannot write {LAST_COMMIT_FILE}: {error}");
        }
    }

    /// The second is the ledger's. The next start copies entries from where that one says.
    pub(crate) async fn follow(mut notes: [Self; 2], store: Store) {
        loop {
            let (head, noted) = (store.changes().head(), store.clone());
            let note = move || {
                let (moment, [in_folder, in_ledger]) = (noted.moment(noted.position()), &notes);
                in_folder.write(moment);
                if noted.complete_ledger() {
                    in_ledger.write(moment);
                }
                notes
            };
            let Ok(written) = wade_tasks::blocking(note).await else { return };
            notes = written;
            store.changes().head_after(head).await;
        }
    }
}
