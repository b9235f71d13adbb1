//! `wade backup` and `wade restore`. A backup is a folder with the database and the secrets.

use std::{fs, path::Path};

use anyhow::{Context, Result, bail, ensure};
use ruma::ServerName;
use wade_store::{Sqlite, SqliteFile};

use crate::{
    data_dir::{DataDir, LASTING_SECRETS, RESTORED_FILE},
    settings::Settings,
};

pub(crate) fn backup(settings: &Settings, folder: &Path) -> Result<()> {
    if let Some(database) = &settings.postgres {
        bail!(
            "all of this server is in {database}, its signing key too; \
             back that up with `pg_dump` or your usual tools, as docs/postgresql.md describes"
        );
    }
    copy(&settings.data_dir, folder, &settings.server_name, Purpose::Backup)?;
    println!("Backed up {} to {}", settings.server_name, folder.display());
    Ok(())
}

pub(crate) fn restore(settings: &Settings, folder: &Path) -> Result<()> {
    if let Some(database) = &settings.postgres {
        bail!(
            "this server uses {database}; stop all its processes and restore that with \
             `pg_restore` and run `wade restored`, or restore a SQLite backup without `storage.url` and run `wade migrate`"
        );
    }
    copy(folder, &settings.data_dir, &settings.server_name, Purpose::Restore)?;
    println!("Restored {} from {}", settings.server_name, folder.display());
    Ok(())
}

#[derive(PartialEq, Eq)]
enum Purpose {
    Backup,
    Restore,
}

/// Overwrites nothing. The database comes last, so a folder that has one is complete.
fn copy(from: &Path, to: &Path, server_name: &ServerName, purpose: Purpose) -> Result<()> {
    let path = from.join(Sqlite::FILE);
    let cannot_use = || format!("cannot use {}", path.display());
    let database = SqliteFile::open(&path).with_context(cannot_use)?;
    let owner = database.owner().with_context(cannot_use)?;
    ensure!(owner == server_name.as_str(), "{} belongs to {owner}", from.display());

    let to = DataDir::open(to)?;
    // Even a log without its database would be played into the new one.
    for name in [Sqlite::FILE, &format!("{}-wal", Sqlite::FILE)] {
        let old = to.path().join(name);
        ensure!(!old.try_exists()?, "{} exists, and is not overwritten", old.display());
    }
    database.check().with_context(cannot_use)?;
    for name in LASTING_SECRETS {
        let (secret, kept) = (from.join(name), to.path().join(name));
        if secret.try_exists()? && !kept.try_exists()? {
            to.create(name, |draft| Ok(fs::copy(&secret, draft).map(drop)?))?;
        }
    }
    if purpose == Purpose::Restore {
        to.create(RESTORED_FILE, |_| Ok(()))?;
    }
    to.create(Sqlite::FILE, |draft| Ok(database.copy_to(draft)?))
}
