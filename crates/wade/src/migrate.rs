//! `wade migrate`: moves a stopped server from SQLite to PostgreSQL.

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use wade_store::{
    Sqlite, SqliteFile, Store,
    postgres::{Copied, Progress},
};

use crate::{
    data_dir::{DataDir, LASTING_SECRETS, MIGRATED_FILE, ON_POSTGRES_FILE},
    settings::Settings,
    storage::{Storage, open_postgres},
};

pub(crate) fn migrate(settings: &Settings, without_long_keys: bool) -> Result<()> {
    let address =
        settings.postgres.as_ref().context("set `storage.url` to the database to move to")?;
    let path = settings.data_dir.join(Sqlite::FILE);
    let migrated = settings.data_dir.join(MIGRATED_FILE);
    if !path.try_exists()? && migrated.try_exists()? {
        let storage = Storage::open(DataDir::open(&settings.data_dir)?, Some(address))?;
        ensure!(storage.has_run()?, "this server has been moved, but not to {address}");
        println!("{} has been moved already", settings.server_name);
        return Ok(());
    }
    if !path.try_exists()? && settings.data_dir.join(ON_POSTGRES_FILE).try_exists()? {
        println!("{} is in PostgreSQL already", settings.server_name);
        return Ok(());
    }
    ensure!(path.try_exists()?, "there is no {} to move", path.display());
    let folder = DataDir::open(&settings.data_dir)?;
    crate::damaged_log::check(&folder)?;
    let cannot_read = || format!("cannot use {}", path.display());
    let file = SqliteFile::open(&path).with_context(cannot_read)?;
    crate::damaged_log::check_last_commit(folder.path(), &file).with_context(cannot_read)?;
    drop(file);
    // Opening the store brings the schema up to date, and closing it empties SQLite's log.
    let owner = Store::open_in(folder.path()).and_then(|store| store.owner());
    let Some(owner) = owner.with_context(cannot_read)? else {
        // A first start was interrupted before it had saved anything.
        remove_log(&folder)?;
        folder.remove(Sqlite::FILE)?;
        folder.mark_as_on_postgres();
        println!(
            "{} held no server, and is removed. The next start uses {address}",
            path.display()
        );
        return Ok(());
    };
    ensure!(owner == settings.server_name, "{} belongs to {owner}", path.display());
    let source = SqliteFile::open(&path).with_context(cannot_read)?;

    let postgres = open_postgres(address)?;
    let is_our_copy =
        postgres.unfinished_move()?.is_some_and(|it| it == settings.server_name.as_str());
    ensure!(
        is_our_copy || !postgres.has_owner()?,
        "{address} already holds a server, and is not overwritten"
    );
    postgres.begin_move(settings.server_name.as_str())?;
    // These come first, so that a process that finds the server there also finds its key.
    for name in LASTING_SECRETS {
        if folder.path().join(name).try_exists()? {
            postgres.set_secret(name, &folder.secret(name, String::new)?)?;
        }
    }

    let style = ProgressStyle::with_template("{wide_bar} {percent:>3}%, {eta} left  {msg:24}")?;
    let bar = ProgressBar::no_length().with_style(style);
    let mut current = String::new();
    let copied =
        postgres.copy_from(&source, without_long_keys, |Progress { table, done, total }| {
            if table != current {
                table.clone_into(&mut current);
                bar.set_length(total);
                bar.set_message(current.clone());
            }
            bar.set_position(done);
        });
    bar.finish_and_clear();
    let copied = copied.map_err(|error| match error {
        wade_store::Error::Refused(why) => anyhow!("{why}; `--without-long-keys` gives them up"),
        error => error.into(),
    });
    let Copied { rows, left_behind } =
        copied.context("the server was not moved, and is still on SQLite")?;

    drop(source);
    // Before this the server starts only on SQLite, and after it only on PostgreSQL.
    folder.rename(Sqlite::FILE, MIGRATED_FILE)?;
    remove_log(&folder)?;
    Storage::on_postgres(folder, postgres)
        .context("run `wade migrate` again to finish the move")?;
    println!("Moved {} to {address}: {rows} rows copied and verified", settings.server_name);
    for (table, rows) in left_behind {
        println!("Left behind {rows} of the rows of `{table}`, whose keys are kilobytes long");
    }
    println!("{} is no longer used", migrated.display());
    Ok(())
}

/// Those files hold nothing once the database is closed.
fn remove_log(folder: &DataDir) -> Result<()> {
    folder.remove(Sqlite::LOG_FILE)?;
    folder.remove(Sqlite::LOG_INDEX_FILE)
}
