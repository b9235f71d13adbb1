//! One process's folder: its secrets, its temporary files and, on SQLite, the database.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use rustix::process::geteuid;
use wade_store::Sqlite;

use crate::{secrets::key_version, text_file};

/// Says that the database has been put back to an earlier copy. It goes once the rooms have heard of that.
/// `wade restore` names its backup there, so that it can go on after an interruption. No server starts unless it is empty.
pub(crate) const RESTORED_FILE: &str = "restored";
/// What `wade restored` writes there.
pub(crate) const BY_RESTORED: &str = "wade restored";
/// Says that a database which holds no server yet is meant for an import from Synapse.
pub(crate) const IMPORTING_FILE: &str = "importing";
/// Says that the server is in PostgreSQL, so that a command which lacks its URL does not turn to SQLite.
pub(crate) const ON_POSTGRES_FILE: &str = "on-postgresql";
/// What `wade migrate` leaves of the database.
pub(crate) const MIGRATED_FILE: &str = "migrated.sqlite";
pub(crate) const LAST_COMMIT_FILE: &str = "last-commit";
pub(crate) const SIGNING_KEY_FILE: &str = "signing.key";
/// Says that the signing key has had no database yet. It has that key's version, so that it does not
/// speak for another which is put in its place. Whoever brings a new key of their own makes an empty one.
pub(crate) const UNUSED_KEY_FILE: &str = "key-is-unused";
pub(crate) const REGISTRATION_TOKEN_FILE: &str = "registration.token";
/// What Synapse added to passwords before hashing them. Only a server that was imported may have it.
pub(crate) const PEPPER_FILE: &str = "password.pepper";
/// The notaries that Synapse trusted. Only a server that was imported has it.
pub(crate) const NOTARIES_FILE: &str = "notaries.json";
/// The files that go wherever the database goes.
pub(crate) const LASTING_SECRETS: [&str; 4] =
    [SIGNING_KEY_FILE, REGISTRATION_TOKEN_FILE, PEPPER_FILE, NOTARIES_FILE];
/// A registration token that makes one admin. Deleting the file gets a new one at the next start.
pub(crate) const ADMIN_TOKEN_FILE: &str = "admin.token";
/// What the command line shows to the admin API. Deleting the file gets a new one at the next start.
pub(crate) const OPERATOR_TOKEN_FILE: &str = "operator.token";

/// A data folder that no other process is using, for as long as this value lives.
pub(crate) struct DataDir {
    path: PathBuf,
    /// The kernel lets go of the lock however the process ends, so a crash leaves nothing stale.
    locked: File,
}

impl DataDir {
    pub(crate) fn open(path: &Path) -> Result<Self> {
        let cannot_open = || format!("cannot open the data folder {}", path.display());
        let locked = create_folder(path).with_context(cannot_open)?;
        match locked.try_lock() {
            Ok(()) => Ok(Self { path: path.to_owned(), locked }),
            Err(TryLockError::WouldBlock) => {
                bail!("the data folder {} is already in use by another process", path.display())
            }
            Err(TryLockError::Error(error)) => Err(error).with_context(cannot_open),
        }
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Reads the secret in the file `name`, first creating it if it is missing.
    pub(crate) fn secret(&self, name: &str, generate: impl FnOnce() -> String) -> Result<String> {
        let path = self.path.join(name);
        let cannot_read = || format!("cannot read {}", path.display());
        if !path.try_exists().with_context(cannot_read)? {
            self.create(name, |draft| Ok(fs::write(draft, generate() + "\n")?))?;
        }
        let secret = text_file::read(&path).with_context(cannot_read)?;
        if secret.trim().is_empty() {
            bail!("{} is empty", path.display());
        }
        Ok(secret.trim().to_owned())
    }

    /// Call it before `key` may become the first signing key. See [`UNUSED_KEY_FILE`].
    pub(crate) fn note_if_keyless(&self, key: &str) -> Result<()> {
        match self.path.join(SIGNING_KEY_FILE).try_exists()? {
            true => Ok(()),
            false => self.create(UNUSED_KEY_FILE, |draft| Ok(fs::write(draft, key_version(key))?)),
        }
    }

    /// What [`UNUSED_KEY_FILE`] says.
    pub(crate) fn unused_key_version(&self) -> Option<String> {
        Some(text_file::read(self.path.join(UNUSED_KEY_FILE)).ok()?.trim().to_owned())
    }

    /// Removes the secrets that `wade init` has made, for a server that turns out to have its own.
    pub(crate) fn discard_unused_secrets(&self) -> Result<()> {
        let key = text_file::read(self.path.join(SIGNING_KEY_FILE)).unwrap_or_default();
        if self.unused_key_version().is_some_and(|it| !it.is_empty() && it == key_version(&key)) {
            for name in [REGISTRATION_TOKEN_FILE, SIGNING_KEY_FILE, UNUSED_KEY_FILE] {
                self.remove(name)?;
            }
        }
        Ok(())
    }

    /// The file need not exist.
    pub(crate) fn remove(&self, name: &str) -> Result<()> {
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome.with_context(|| format!("cannot remove {name}")),
        }
    }

    /// See [`ON_POSTGRES_FILE`]. A full disk must not keep a process from taking over.
    pub(crate) fn mark_as_on_postgres(&self) {
        if !self.path.join(ON_POSTGRES_FILE).exists()
            && let Err(error) = self.create(ON_POSTGRES_FILE, |_| Ok(()))
        {
            tracing::warn!("{error:#}");
        }
    }

    /// Renames a file, in a way that survives a power cut.
    pub(crate) fn rename(&self, from: &str, to: &str) -> Result<()> {
        let renamed = fs::rename(self.path.join(from), self.path.join(to));
        renamed
            .and_then(|()| self.locked.sync_all())
            .with_context(|| format!("cannot rename {from}"))
    }

    /// Makes a private file, which `fill` writes under another name. After a power cut the file is
    /// whole or absent, and once this returns it is whole.
    pub(crate) fn create(&self, name: &str, fill: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        self.create_at(&self.path.join(name), fill)
    }

    /// [`Self::create`] for a file anywhere, with the folders that it needs.
    pub(crate) fn create_at(
        &self,
        path: &Path,
        fill: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<()> {
        let draft = path.with_added_extension("draft");
        let create = || -> Result<()> {
            let folder = self.own_folder(path.parent().context("it is no file")?)?;
            let file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
            self.adopt(&file)?;
            fill(&draft)?;
            file.sync_all()?;
            fs::rename(&draft, path)?;
            Ok(folder.sync_all()?)
        };
        // A draft that filled the disk must not keep it full.
        let created = create().inspect_err(|_| drop(fs::remove_file(&draft)));
        created.with_context(|| format!("cannot create {}", path.display()))
    }

    fn own_folder(&self, path: &Path) -> io::Result<File> {
        if path.as_os_str().is_empty() || path.try_exists()? {
            return File::open(path.join("."));
        }
        path.parent().map(|parent| self.own_folder(parent)).transpose()?;
        let folder = create_folder(path)?;
        self.adopt(&folder).map(|()| folder)
    }

    /// Root may be running a command for a server that has a user of its own.
    fn adopt(&self, file: &File) -> io::Result<()> {
        if geteuid().is_root() {
            fchown(file, Some(self.locked.metadata()?.uid()), None).ok();
        }
        Ok(())
    }
}

/// Fails if the server of the data folder at `path` is known to be in PostgreSQL.
pub(crate) fn ensure_on_sqlite(path: &Path) -> Result<()> {
    let has = |name| path.join(name).exists();
    let sign = [ON_POSTGRES_FILE, MIGRATED_FILE].into_iter().find(|&name| has(name));
    match sign.filter(|&name| name == ON_POSTGRES_FILE || !has(Sqlite::FILE)) {
        None => Ok(()),
        Some(name) => bail!(
            "this server is in PostgreSQL, and neither `storage.url` nor WADE_STORAGE__URL is set; \
             if it really is to be on SQLite, move {} away",
            path.join(name).display()
        ),
    }
}

fn create_folder(path: &Path) -> io::Result<File> {
    if !path.try_exists()? {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        File::open(path.join(".."))?.sync_all()?;
    }
    File::open(path.join("."))
}
