//! What can happen to a data folder while its server is not running.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tempfile::TempDir;

/// How a server's disk behaves. The default is the machine's own disk, untouched.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DiskModel {
    pub unsynced: Unsynced,
    pub fsync: Fsync,
}

/// What becomes of writes that were not yet synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unsynced {
    /// They are not tracked, which costs nothing, and the server cannot lose power.
    #[default]
    Kept,
    /// What each one overwrote is remembered until the next fsync, so that power loss can undo it.
    Losable,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fsync {
    /// Flushes the machine's disk, which all its servers share.
    #[default]
    Real,
    /// Takes this long and flushes nothing, as if the server had a disk to itself. Power loss
    /// honours it all the same.
    Takes(Duration),
}

/// What a power loss dropped. Scratch files count too: SQLite's `-shm` is never synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    pub files: u64,
    pub writes: u64,
}

/// A data folder as it once was. Dropping it deletes the copy.
#[derive(Debug)]
pub struct DiskCopy(pub(crate) TempDir);

#[derive(Clone, Debug)]
pub(crate) struct Disk {
    pub(crate) data_dir: PathBuf,
    /// Holds an undo log for each file with unsynced writes, named by its inode.
    pub(crate) undo_dir: PathBuf,
}

impl Disk {
    /// Puts every file back as it was at its last fsync.
    pub(crate) fn drop_unsynced(&self) -> io::Result<Lost> {
        let mut lost = Lost::default();
        for path in files_under(&self.data_dir)? {
            let log = match fs::read(self.undo_dir.join(path.metadata()?.ino().to_string())) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                log => log?,
            };
            let undos = Undo::parse(&log);
            for undo in undos.iter().rev() {
                undo.apply(&File::options().write(true).open(&path)?)?;
            }
            lost.files += u64::from(!undos.is_empty());
            lost.writes += undos.len() as u64;
        }
        remove_all_but(&self.undo_dir, &[])?;
        Ok(lost)
    }

    pub(crate) fn copy_to(&self, copy: &Path) -> io::Result<()> {
        copy_folder(&self.data_dir, copy)
    }

    pub(crate) fn restore_from(&self, copy: &Path) -> io::Result<()> {
        self.empty(&[])?;
        copy_folder(copy, &self.data_dir)
    }

    pub(crate) fn empty(&self, keep: &[&str]) -> io::Result<()> {
        // It is on the same disk, and would tell the server of the loss.
        let ledger = self.data_dir.with_added_extension("ledger");
        if ledger.exists() {
            fs::remove_dir_all(ledger)?;
        }
        remove_all_but(&self.undo_dir, &[])?;
        remove_all_but(&self.data_dir, keep)
    }
}

/// How to take back one write or truncation: `struct undo` in `shim/disk.c`, and its bytes.
struct Undo<'a> {
    file_size: u64,
    offset: u64,
    bytes: &'a [u8],
}

impl<'a> Undo<'a> {
    /// Ignores a torn last record, whose write never began.
    fn parse(mut log: &'a [u8]) -> Vec<Self> {
        std::iter::from_fn(|| Self::take(&mut log)).collect()
    }

    fn take(log: &mut &'a [u8]) -> Option<Self> {
        let mut word = || Some(u64::from_ne_bytes(log.split_off(..8)?.try_into().ok()?));
        let (file_size, offset, length) = (word()?, word()?, word()?);
        Some(Self { file_size, offset, bytes: log.split_off(..usize::try_from(length).ok()?)? })
    }

    fn apply(&self, file: &File) -> io::Result<()> {
        file.write_all_at(self.bytes, self.offset)?;
        file.set_len(self.file_size)
    }
}

fn files_under(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            files.extend(files_under(&entry.path())?);
        } else {
            files.push(entry.path());
        }
    }
    Ok(files)
}

/// The length of all the files in a folder, which may be changing or missing.
pub fn folder_bytes(folder: &Path) -> u64 {
    let files = files_under(folder).unwrap_or_default();
    files.iter().filter_map(|file| file.metadata().ok()).map(|it| it.len()).sum()
}

/// Syncs the copy, so that no server's next fsync has to pay for it.
pub fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            let copy = to.join(entry.file_name());
            fs::copy(entry.path(), &copy)?;
            File::open(copy)?.sync_all()?;
        }
    }
    Ok(())
}

fn remove_all_but(dir: &Path, keep: &[&str]) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if keep.iter().any(|name| entry.file_name() == *name) {
            continue;
        }
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())?;
        } else {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
