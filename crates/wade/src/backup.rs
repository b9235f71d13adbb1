//! `wade backup` and `wade restore`. A backup is a folder with the database, the secrets and the uploads.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use ruma::ServerName;
use wade_store::{Sqlite, SqliteFile, media::UploadedFile};

use crate::{
    damaged_log,
    data_dir::{DataDir, LASTING_SECRETS, RESTORED_FILE, ensure_on_sqlite},
    settings::Settings,
    uploads,
};

/// In a backup.
const MEDIA_FOLDER: &str = "media";

#[derive(Args)]
pub(crate) struct Backup {
    folder: PathBuf,
    /// Leave out the users' uploads, since you back up the media folder with other tools.
    #[arg(long)]
    without_uploads: bool,
}

pub(crate) fn backup(
    settings: &Settings,
    Backup { folder, without_uploads }: Backup,
) -> Result<()> {
    let media = &settings.media;
    if let Some(database) = &settings.postgres {
        bail!(
            "this server is in {database}, its signing key too, and its uploads are in {}; \
             back up the former with `pg_dump` and then copy the latter, as docs/postgresql.md describes",
            media.folder.display()
        );
    }
    ensure_on_sqlite(&settings.data_dir)?;
    let copy_uploads = |to: &DataDir, uploads: &[UploadedFile]| {
        if without_uploads {
            println!("The {} uploads in {} are left out", uploads.len(), media.folder.display());
            return Ok(());
        }
        uploads::check(media, uploads)?;
        let missing = uploads::copy(uploads, &media.folder, &folder.join(MEDIA_FOLDER), to)?;
        if missing > 0 {
            println!("{missing} uploads are missing from {}", media.folder.display());
        }
        Ok(())
    };
    copy(&settings.data_dir, &folder, &settings.server_name, Purpose::Backup, copy_uploads)?;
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
    ensure_on_sqlite(&settings.data_dir)?;
    let media = &settings.media.folder;
    let copy_uploads = |to: &DataDir, uploads: &[UploadedFile]| {
        let missing = uploads::copy(uploads, &folder.join(MEDIA_FOLDER), media, to)?;
        if missing > 0 {
            println!("{missing} uploads are not in the backup; copy them into {}", media.display());
        }
        Ok(())
    };
    copy(folder, &settings.data_dir, &settings.server_name, Purpose::Restore, copy_uploads)?;
    println!("Restored {} from {}", settings.server_name, folder.display());
    Ok(())
}

#[derive(PartialEq, Eq)]
enum Purpose {
    Backup,
    Restore,
}

/// Overwrites nothing. The database comes last, so a folder that has one is complete.
fn copy(
    from: &Path,
    to: &Path,
    server_name: &ServerName,
    purpose: Purpose,
    copy_uploads: impl FnOnce(&DataDir, &[UploadedFile]) -> Result<()>,
) -> Result<()> {
    let path = from.join(Sqlite::FILE);
    let cannot_use = || format!("cannot use {}", path.display());
    let database = SqliteFile::open(&path).with_context(cannot_use)?;
    let owner = database.owner().with_context(cannot_use)?;
    ensure!(owner == server_name.as_str(), "{} belongs to {owner}", from.display());
    ensure!(
        !database.has_unfinished_import().with_context(cannot_use)?,
        "the import into {} is not complete; run `wade import-synapse` again",
        path.display()
    );

    let to = DataDir::open(to)?;
    let origin = format!("{:?} {:?}", fs::canonicalize(&path)?, fs::metadata(&path)?.modified()?);
    if purpose == Purpose::Restore
        && fs::read_to_string(to.path().join(RESTORED_FILE)).is_ok_and(|it| it == origin)
        && to.path().join(Sqlite::FILE).try_exists()?
    {
        // It was interrupted after it had copied everything.
        return Ok(());
    }
    // Even a log without its database would be played into the new one.
    for name in [Sqlite::FILE, Sqlite::LOG_FILE] {
        let old = to.path().join(name);
        ensure!(!old.try_exists()?, "{} exists, and is not overwritten", old.display());
    }
    // First, so that no server starts on what an interrupted restore has left.
    if purpose == Purpose::Restore {
        to.create(RESTORED_FILE, |draft| Ok(fs::write(draft, origin)?))?;
        to.discard_unused_secrets()?;
    }
    damaged_log::check_unlocked(from).with_context(cannot_use)?;
    database.check().with_context(cannot_use)?;
    if purpose == Purpose::Backup {
        damaged_log::check_last_commit(from, &database).with_context(cannot_use)?;
    }
    for name in LASTING_SECRETS {
        let (secret, kept) = (from.join(name), to.path().join(name));
        if secret.try_exists()? && !kept.try_exists()? {
            to.create(name, |draft| Ok(fs::copy(&secret, draft).map(drop)?))?;
        } else if purpose == Purpose::Backup && secret.try_exists()? {
            let is_same = fs::read(&secret)? == fs::read(&kept)?;
            ensure!(is_same, "{} is not this server's, and is not overwritten", kept.display());
        }
    }
    to.create(Sqlite::FILE, |draft| {
        database.copy_to(draft)?;
        // The server may be running, so it is the copy that says which uploads go with it.
        let uploads = SqliteFile::open(draft)?.uploads()?;
        copy_uploads(&to, &uploads)
    })
}
