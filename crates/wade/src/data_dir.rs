//! The folder that holds everything a server keeps.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};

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
        let read = || {
            if !path.try_exists()? {
                self.write_durably(&path, &generate())?;
            }
            fs::read_to_string(&path)
        };
        let secret = read().with_context(|| format!("cannot read or create {}", path.display()))?;
        if secret.trim().is_empty() {
            bail!("{} is empty", path.display());
        }
        Ok(secret.trim().to_owned())
    }

    /// After a power cut the file is whole or absent, and once this returns it is whole.
    fn write_durably(&self, path: &Path, line: &str) -> io::Result<()> {
        let draft = path.with_added_extension("draft");
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        writeln!(file, "{line}")?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        self.locked.sync_all()
    }
}

fn create_folder(path: &Path) -> io::Result<File> {
    if !path.try_exists()? {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        File::open(path.join(".."))?.sync_all()?;
    }
    File::open(path.join("."))
}
