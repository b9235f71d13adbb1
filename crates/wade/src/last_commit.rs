//! A note outside the database of how far that had come, by which the next start can tell that it has
//! gone back. If the whole data folder goes back with the database, the note shows nothing.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::PathBuf,
};

use wade_store::{Moment, Store, StreamPosition};

use crate::{data_dir::LAST_COMMIT_FILE, storage::Storage};

pub(crate) struct LastCommit(PathBuf);

impl LastCommit {
    pub(crate) fn of(storage: &Storage) -> Self {
        Self(storage.folder.path().join(LAST_COMMIT_FILE))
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
        let read = || {
            let text = fs::read_to_string(&self.0).ok()?;
            let (position, run) = text.trim().split_once(' ')?;
            Some(Moment {
                position: StreamPosition(position.parse().ok()?),
                run: run.parse().ok()?,
            })
        };
        let Some(moment) = read() else { return Ok(false) };
        Ok(!store.has_seen(moment) && !store.has_noted_loss_of(moment)?)
    }

    /// It is not synced, and a failure is no reason to stop: an old note only misses a loss.
    pub(crate) fn note(&self, store: &Store) {
        let Moment { position, run } = store.moment(store.position());
        let file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.0);
        let text = format!("{:020} {run:020}\n", position.0);
        if let Err(error) = file.and_then(|file| file.write_all_at(text.as_bytes(), 0)) {
            tracing::debug!("cannot write {LAST_COMMIT_FILE}: {error}");
        }
    }

    pub(crate) async fn follow(mut self, store: Store) {
        loop {
            let (head, noted) = (store.changes().head(), store.clone());
            let note = move || {
                self.note(&noted);
                self
            };
            let Ok(this) = wade_tasks::blocking(note).await else { return };
            self = this;
            store.changes().head_after(head).await;
        }
    }
}
