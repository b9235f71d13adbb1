//! How much of SQLite's file is in use, and giving the rest back to the file system.

use std::{path::Path, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use rusqlite::Connection;

use crate::{Error, Result};

/// Each step moves this many pages at most, and then lets a commit pass.
const PAGES_AT_ONCE: usize = 512;

/// Moving a page writes it to the log, with those that point to it.
const LOG_BYTES_PER_MOVED_PAGE: u64 = 16 << 10;
/// A freed page is overwritten, by way of the log. This is twice the largest event.
const LOG_BYTES_PER_DELETED_ROW: u64 = 128 << 10;

/// How long commits wait for readers to leave the write-ahead log. A backup may not for minutes.
const WAIT_FOR_READERS: Duration = Duration::from_millis(50);
/// What a connection is opened with.
const USUAL_WAIT: Duration = Duration::from_secs(5);

/// Only a file that was made so can shrink. In any other, free pages are just used again.
pub(super) fn make_shrinkable_if_new(connection: &Connection) -> Result<()> {
    if pragma(connection, "page_count")? == 0 {
        connection.execute_batch("PRAGMA auto_vacuum = INCREMENTAL")?;
    }
    Ok(())
}

pub(super) fn bytes_in_use(connection: &Connection) -> Result<u64> {
    let pages = pragma(connection, "page_count")?.saturating_sub(free_pages(connection)?);
    Ok(pages * pragma(connection, "page_size")?)
}

pub(super) fn bytes_beside(connection: &Connection, tables: &[&str]) -> Result<u64> {
    let sql = "SELECT SUM((SELECT pgsize FROM dbstat WHERE name = trees.name AND aggregate = TRUE))
               FROM sqlite_schema AS trees WHERE rootpage > 0 AND instr(?1, ' ' || tbl_name || ' ') = 0";
    let names = format!(" {} ", tables.join(" "));
    Ok(connection.query_one(sql, [names], |row| row.get::<_, i64>(0))?.unsigned_abs())
}

/// Deleted content is overwritten where its page stays in use. Free pages and the write-ahead log
/// still have it, so both are cut off.
pub(super) fn reclaim(writer: &Mutex<Connection>, file: Option<&Path>) -> Result<bool> {
    let (mut writer, mut free) = (writer.lock(), u64::MAX);
    while let left @ 1.. = free_pages(&writer)?
        && left < std::mem::replace(&mut free, left)
    {
        let pages = room_for(file, PAGES_AT_ONCE, LOG_BYTES_PER_MOVED_PAGE)?;
        let step = format!("PRAGMA incremental_vacuum({pages})");
        // It frees one page for each row that is asked for.
        writer.prepare(&step)?.query(())?.mapped(|_| Ok(())).try_for_each(|row| row)?;
        if pages < PAGES_AT_ONCE {
            cut_off_log(&writer)?;
        }
        MutexGuard::bump(&mut writer);
    }
    cut_off_log(&writer)
}

pub(super) fn make_room_to_delete(
    writer: &Mutex<Connection>,
    file: Option<&Path>,
    most: usize,
) -> Result<usize> {
    let rows = || room_for(file, most, LOG_BYTES_PER_DELETED_ROW);
    if rows()? < most {
        reclaim(writer, file)?;
    }
    rows()
}

/// How many times `bytes` fit on the disk of `file`, from one to `most`.
fn room_for(file: Option<&Path>, most: usize, bytes: u64) -> Result<usize> {
    let Some(file) = file else { return Ok(most) };
    let disk = rustix::fs::statvfs(file)
        .map_err(|error| Error::Failed(format!("cannot measure its disk: {error}")))?;
    Ok((disk.f_bavail * disk.f_frsize / bytes).max(1).min(most as u64) as usize)
}

/// Says false if a reader is in the way.
fn cut_off_log(writer: &Connection) -> Result<bool> {
    writer.busy_timeout(WAIT_FOR_READERS)?;
    let is_busy =
        writer.query_one("PRAGMA wal_checkpoint(TRUNCATE)", (), |row| row.get::<_, bool>(0));
    Ok(!writer.busy_timeout(USUAL_WAIT).and(is_busy)?)
}

fn free_pages(connection: &Connection) -> Result<u64> {
    pragma(connection, "freelist_count")
}

fn pragma(connection: &Connection, name: &str) -> Result<u64> {
    Ok(connection.pragma_query_value(None, name, |row| row.get::<_, i64>(0))?.unsigned_abs())
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, fs};

    use crate::{Database, Sqlite, Value, value::params};

    /// Of 400 rows of about `most_words` at most, replaces `count` by `filler`. Says how many of those the
    /// file still has a word of.
    fn traces_of_replaced_rows(most_words: u32, round: u32, count: u32, filler: &str) -> usize {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(Sqlite::FILE);
        let database = Sqlite::open(&path).unwrap();
        let run = |sql, params: Vec<Value>| {
            database.transaction(&mut |it| it.execute(sql, &params)).unwrap()
        };
        let word = |row: u32| format!("<row {row:05}>");
        let put = |row: u32, word: &str| {
            let words =
                8 + crc32fast::hash(format!("{round} {row} {word}").as_bytes()) % most_words;
            let key = i64::from(row % 4 * 1000 + row);
            run("REPLACE INTO texts VALUES (?1, ?2)", params![key, &*word.repeat(words as usize)]);
        };
        database.writer.lock().execute_batch("PRAGMA synchronous = OFF").unwrap();
        run("CREATE TABLE texts (key INTEGER PRIMARY KEY, text TEXT)", params![]);
        (0..400).for_each(|row| put(row, &word(row)));
        let replaced = (0..count).map(|nth| nth * 37 % 400);
        replaced.clone().for_each(|row| put(row, filler));

        database.reclaim().unwrap();

        let (bytes, words) = (
            fs::read(path).unwrap(),
            BTreeSet::from_iter(replaced.map(|row| word(row).into_bytes())),
        );
        BTreeSet::from_iter(
            bytes.windows(word(0).len()).filter(|it| it[0] == b'<' && words.contains(*it)),
        )
        .len()
    }

    #[test]
    fn a_page_that_is_used_again_keeps_nothing_of_a_long_row() {
        for round in 0..4 {
            assert_eq!(traces_of_replaced_rows(800, round, 100, "<  erased >"), 0);
        }
    }

    #[test]
    fn a_page_keeps_nothing_of_a_row_that_was_erased_after_it_had_moved() {
        let traces: usize =
            (0..8).map(|round| traces_of_replaced_rows(60, round, 400, "---")).sum();
        assert_eq!(traces, 0);
    }
}
