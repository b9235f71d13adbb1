//! SQLite drops a damaged commit of its log in silence, with all later ones. Only the operator may do that.

use std::{fs::File, path::Path};

use anyhow::{Context, Result, ensure};
use wade_store::{Sqlite, SqliteFile};

use crate::{
    data_dir::{DataDir, RESTORED_FILE},
    last_commit::LastCommit,
};

pub(crate) const ADVICE: &str =
    "restore a backup, or run `wade restored` to go on without the lost commits";

/// Call it before the database is opened.
pub(crate) fn check(folder: &DataDir) -> Result<()> {
    let (database, log) = (folder.path().join(Sqlite::FILE), folder.path().join(Sqlite::LOG_FILE));
    let cannot_use = || format!("cannot use {}", log.display());
    let Some(sound) = Sqlite::damage_in_log(&log).with_context(cannot_use)? else { return Ok(()) };
    ensure!(
        folder.path().join(RESTORED_FILE).try_exists()?,
        "{}: the database is damaged from byte {sound} of this file on; {ADVICE}",
        cannot_use()
    );
    // A checkpoint may have copied a part of the later commits.
    SqliteFile::open(&database).and_then(|it| it.check()).with_context(cannot_use)?;
    let file = File::options().write(true).open(&log).with_context(cannot_use)?;
    file.set_len(sound).and_then(|()| file.sync_all()).with_context(cannot_use)
}

/// For a command that copies the database, so that the copy does not pass for whole.
pub(crate) fn check_last_commit(folder: &Path, database: &SqliteFile) -> Result<()> {
    ensure!(
        folder.join(RESTORED_FILE).try_exists()?
            || !LastCommit::in_folder(folder).is_ahead_of(database)?,
        "it has lost commits; if its `-wal` file was left behind, put that back; otherwise {ADVICE}"
    );
    Ok(())
}

/// For a folder in which a server may be running. A frame that is just being written can pass for
/// damaged, but not twice.
pub(crate) fn check_unlocked(folder: &Path) -> Result<()> {
    let log = folder.join(Sqlite::LOG_FILE);
    let damage = Sqlite::damage_in_log(&log)?;
    ensure!(
        damage.is_none() || damage != Sqlite::damage_in_log(&log)?,
        "its `-wal` file is damaged"
    );
    Ok(())
}
