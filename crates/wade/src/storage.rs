//! Where a server keeps things: in its data folder alone, or in PostgreSQL.

use std::fmt;

use anyhow::{Context, Result, anyhow, bail, ensure};
use wade_store::{
    Sqlite, Store, StreamPosition,
    postgres::{Address, Lease, Postgres},
};

use crate::data_dir::{DataDir, LAST_COMMIT_FILE, MIGRATED_FILE, ensure_on_sqlite};

/// No other process uses it for as long as this value lives. It is displayed as its database.
pub(crate) struct Storage {
    pub folder: DataDir,
    postgres: Option<Postgres>,
}

impl Storage {
    /// For a command that needs the server to be stopped.
    pub(crate) fn open(folder: DataDir, postgres: Option<&Address>) -> Result<Self> {
        match postgres {
            None => Self::local(folder),
            Some(address) => Self::on_postgres(folder, open_postgres(address)?),
        }
    }

    pub(crate) fn local(folder: DataDir) -> Result<Self> {
        ensure_on_sqlite(folder.path())?;
        let storage = Self { folder, postgres: None };
        if !storage.has_run()? {
            storage.folder.remove(LAST_COMMIT_FILE)?;
        }
        Ok(storage)
    }

    pub(crate) fn on_postgres(folder: DataDir, postgres: Postgres) -> Result<Self> {
        let sqlite = folder.path().join(Sqlite::FILE);
        let storage = Self { folder, postgres: Some(postgres.clone()) };
        let is_copy = postgres.unfinished_move().with_context(|| storage.cannot_use())?.is_some();
        // Starting afresh or on an old copy, under the same name and key, would be a lost disk.
        if sqlite.exists() {
            let sqlite = sqlite.display();
            ensure!(
                storage.has_run()? && !is_copy,
                "this server is in {sqlite}, and not yet in {storage}; move it with `wade migrate`"
            );
            bail!(
                "both {storage} and {sqlite} hold a server; if the former is the one in use, move \
                 the latter away, or else run `wade migrate` with a new, empty database"
            );
        }
        if is_copy {
            // `wade migrate` renames the file once the copy is whole, and that is what moves the server.
            ensure!(
                storage.folder.path().join(MIGRATED_FILE).exists() && storage.has_run()?,
                "the move to {storage} is not complete; run `wade migrate` again, where it was begun"
            );
            postgres.finish_move().with_context(|| storage.cannot_use())?;
        }
        storage.folder.mark_as_on_postgres();
        Ok(storage)
    }

    pub(crate) fn open_store(&self) -> wade_store::Result<Store> {
        match &self.postgres {
            Some(postgres) => Store::new(postgres.clone()),
            None => Store::open_in(self.folder.path()),
        }
    }

    /// See [`Store::reserving`].
    pub(crate) fn open_store_reserving(&self, last: StreamPosition) -> wade_store::Result<Store> {
        match &self.postgres {
            Some(postgres) => Store::reserving(postgres.clone(), last),
            None => Store::reserving(Sqlite::open(&self.folder.path().join(Sqlite::FILE))?, last),
        }
    }

    /// `None` on SQLite, where the lock on the data folder keeps other processes out.
    pub(crate) fn lease(&self) -> Option<Lease> {
        self.postgres.as_ref().map(Postgres::lease)
    }

    /// Whether a server has been started on it before.
    pub(crate) fn has_run(&self) -> Result<bool> {
        match &self.postgres {
            Some(postgres) => postgres.has_owner().with_context(|| self.cannot_use()),
            None => Ok(self.folder.path().join(Sqlite::FILE).exists()),
        }
    }

    /// Whether a process has found that the database went back in time, and nothing has been done about it.
    pub(crate) fn has_lost_commits(&self) -> Result<bool> {
        let found = self.postgres.as_ref().map_or(Ok(false), Postgres::has_lost_commits);
        found.with_context(|| self.cannot_use())
    }

    pub(crate) fn forget_lost_commits(&self) -> Result<()> {
        let outcome = self.postgres.as_ref().map_or(Ok(()), Postgres::forget_lost_commits);
        outcome.with_context(|| self.cannot_use())
    }

    /// The secret that the processes share, or else the one in the file `name`, or else a new one.
    /// A missing file is created, so that the secret also survives the loss of the database.
    pub(crate) fn secret(&self, name: &str, generate: impl FnOnce() -> String) -> Result<String> {
        let Some(shared) = self.shared_secret(name)? else {
            return self.folder.secret(name, generate);
        };
        // A standby that is taking over must not fail because of its copy.
        match self.folder.secret(name, || shared.clone()) {
            Ok(copy) if copy == shared => {}
            Ok(_) => tracing::warn!("ignoring the file {name}, which differs from {self}"),
            Err(error) => tracing::warn!("{error:#}"),
        }
        Ok(shared)
    }

    /// [`Self::secret`] for one that need not exist.
    pub(crate) fn secret_if_any(&self, name: &str) -> Result<Option<String>> {
        let exists =
            self.folder.path().join(name).try_exists()? || self.shared_secret(name)?.is_some();
        exists.then(|| self.secret(name, String::new)).transpose()
    }

    /// Makes [`Self::secret`] return `secret` in the server's other processes too.
    pub(crate) fn share_secret(&self, name: &str, secret: &str) -> Result<()> {
        match &self.postgres {
            Some(postgres) if self.shared_secret(name)?.is_none() => {
                postgres.set_secret(name, secret).with_context(|| self.cannot_use())
            }
            _ => Ok(()),
        }
    }

    /// The database comes first, since its copy is the one that counts.
    pub(crate) fn replace_secret(&self, name: &str, secret: &str) -> Result<()> {
        if let Some(postgres) = &self.postgres {
            postgres.set_secret(name, secret).with_context(|| self.cannot_use())?;
        }
        self.folder.create(name, |draft| Ok(std::fs::write(draft, format!("{secret}\n"))?))
    }

    pub(crate) fn shared_secret(&self, name: &str) -> Result<Option<String>> {
        let secret = self.postgres.as_ref().map_or(Ok(None), |postgres| postgres.secret(name));
        secret.with_context(|| self.cannot_use())
    }

    /// What to say before an error of the database.
    pub(crate) fn cannot_use(&self) -> String {
        format!("cannot use {self}")
    }
}

impl fmt::Display for Storage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.lease() {
            Some(lease) => lease.address().fmt(f),
            None => self.folder.path().join(Sqlite::FILE).display().fmt(f),
        }
    }
}

impl Drop for Storage {
    /// Background tasks may still hold the store, and a standby should not wait for them.
    fn drop(&mut self) {
        self.lease().inspect(Lease::release);
    }
}

/// Opens the database for a command that needs the server to be stopped.
pub(crate) fn open_postgres(address: &Address) -> Result<Postgres> {
    Postgres::open(address).map_err(|error| match error {
        wade_store::Error::NotActive => anyhow!("{address} is already in use by another process"),
        error => anyhow!("cannot use {address}: {error}"),
    })
}
