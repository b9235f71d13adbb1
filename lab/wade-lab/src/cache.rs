//! Folders that took long to make, kept for later runs. Several runs may use one cache at once.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use wade_lab_faults::{copy_folder, folder_bytes};

/// What is in it besides the newest entry. Beyond that, the entries unused for longest go.
/// A folder that is larger by itself is not kept.
const CAPACITY: u64 = 8 << 30;
const LOCK: &str = "lock";

#[derive(Clone)]
pub(crate) struct Cache {
    folder: PathBuf,
    capacity: u64,
}

impl Cache {
    pub(crate) fn open(folder: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        Ok(Self { folder, capacity: CAPACITY })
    }

    /// Fills the folder `to` from the entry `name`, or else by `make`, and then keeps a copy. Whoever
    /// wants that entry meanwhile waits for it. This blocks.
    pub(crate) fn fill(
        &self,
        name: &str,
        to: &Path,
        make: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let entry = self.folder.join(name);
        let lock = File::create(entry.with_extension(LOCK))?;
        lock.lock()?;
        lock.set_modified(SystemTime::now())?;
        if entry.exists() {
            return Ok(copy_folder(&entry, to)?);
        }
        make()?;
        if folder_bytes(to) > CAPACITY {
            return Ok(());
        }
        self.make_room()?;
        let draft = discard(&entry)?;
        copy_folder(to, &draft)?;
        Ok(fs::rename(draft, entry)?)
    }

    fn make_room(&self) -> io::Result<()> {
        let mut entries = Vec::new();
        for file in fs::read_dir(&self.folder)? {
            let path = file?.path();
            if path.extension().is_some_and(|extension| extension == LOCK) {
                entries.push((path.metadata()?.modified()?, path));
            }
        }
        entries.sort_unstable();
        let mut kept = 0;
        for (_, lock) in entries.iter().rev() {
            let (entry, lock) = (lock.with_extension(""), File::open(lock)?);
            kept += folder_bytes(&entry);
            if kept > self.capacity && lock.try_lock().is_ok() {
                discard(&entry)?;
            }
        }
        Ok(())
    }
}

/// Removes an entry, and returns its draft's name. A run that is killed leaves only a draft half done.
fn discard(entry: &Path) -> io::Result<PathBuf> {
    let draft = entry.with_extension("draft");
    if draft.exists() {
        fs::remove_dir_all(&draft)?;
    }
    if entry.exists() {
        fs::rename(entry, &draft)?;
        fs::remove_dir_all(&draft)?;
    }
    Ok(draft)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_is_made_once_until_it_has_been_unused_for_longest() {
        let folder = tempfile::tempdir().unwrap();
        let cache = Cache { folder: folder.path().to_owned(), capacity: 0 };
        let is_made = |name: &str| {
            let (to, mut made) = (tempfile::tempdir().unwrap(), false);
            let make = || {
                made = true;
                Ok(fs::write(to.path().join("data"), name)?)
            };
            cache.fill(name, to.path(), make).unwrap();
            assert_eq!(fs::read_to_string(to.path().join("data")).unwrap(), name);
            made
        };
        assert_eq!(["a", "a", "b", "b", "a"].map(is_made), [true, false, true, false, true]);
    }

    #[test]
    fn a_failure_is_not_kept() {
        let [folder, to] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let cache = Cache::open(folder.path().to_owned()).unwrap();
        for _ in 0..2 {
            assert!(cache.fill("a", to.path(), || anyhow::bail!("no")).is_err());
        }
    }
}
