//! The sums in the write-ahead log, which SQLite itself checks only at a start.
//!
//! After the log's header come frames, each a header and a page. Every header ends in a sum that goes on
//! from the one before, so a frame can be checked alone (SQLite's "Database File Format", 4.1 and 4.2).

pub(super) const HEADER: usize = 24;
pub(super) const SUM: usize = 8;
pub(super) const LOG_HEADER: i64 = 32;

/// If `size` bytes `at` some place are a page: where its frame's header is, and the sum before that.
pub(super) fn places_for(size: i64, at: i64) -> Option<(i64, i64)> {
    let header_at = at - HEADER as i64;
    let is_page = size >= 512 && size.count_ones() == 1 && header_at >= LOG_HEADER;
    let page_before = if header_at == LOG_HEADER { 0 } else { size };
    (is_page && (header_at - LOG_HEADER) % (size + HEADER as i64) == 0)
        .then_some((header_at, header_at - page_before - SUM as i64))
}

pub(super) fn is_sound(sum_before: [u8; SUM], header: [u8; HEADER], page: &[u8]) -> bool {
    ends_in_sum(&header, sum_before, [&header[..8], page])
}

pub(super) fn is_sound_log_header(header: &[u8; LOG_HEADER as usize]) -> bool {
    header[..3] == [0x37, 0x7f, 0x06] && ends_in_sum(header, [0; SUM], [&header[..24], &[]])
}

fn ends_in_sum(header: &[u8], sum_before: [u8; SUM], summed: [&[u8]; 2]) -> bool {
    let sum_with = |word: fn([u8; 4]) -> u32| {
        let before = u64::from_be_bytes(sum_before);
        let (mut first, mut second) = ((before >> 32) as u32, before as u32);
        for bytes in summed {
            for &[a, b] in bytes.as_chunks::<4>().0.as_chunks::<2>().0 {
                first = first.wrapping_add(word(a)).wrapping_add(second);
                second = second.wrapping_add(word(b)).wrapping_add(first);
            }
        }
        (u64::from(first) << 32 | u64::from(second)).to_be_bytes()
    };
    // The words are in the order of the machine that began the log.
    header.ends_with(&sum_with(u32::from_le_bytes))
        || header.ends_with(&sum_with(u32::from_be_bytes))
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::FileExt, thread};

    use crate::{Database, Error, Sqlite, Transaction, Value};

    const READ: &str = "SELECT text FROM notes WHERE id = 0";
    const WRITE: &str = "INSERT OR REPLACE INTO notes VALUES (?1, ?2)";

    fn with_notes() -> (tempfile::TempDir, Sqlite) {
        let folder = tempfile::tempdir().unwrap();
        let database = Sqlite::open(&folder.path().join(Sqlite::FILE)).unwrap();
        let script = "CREATE TABLE notes (id INTEGER PRIMARY KEY, text TEXT)";
        database.transaction(&mut |it| it.define(script)).unwrap();
        (folder, database)
    }

    #[test]
    fn a_bit_that_flips_in_the_log_of_an_open_database_is_not_served() {
        let (folder, database) = with_notes();
        let note = [Value::Integer(0), "Pay 100".into()];
        database.transaction(&mut |it| it.execute(WRITE, &note)).unwrap();

        let log = folder.path().join("wade.sqlite-wal");
        let at = fs::read(&log).unwrap().windows(7).rposition(|it| it == b"Pay 100").unwrap();
        let log = fs::File::options().write(true).open(log).unwrap();
        log.write_all_at(b"9", at as u64 + 4).unwrap();

        // The writer has the sound page in its cache.
        crate::read_slowly_on_this_thread();
        assert!(matches!(database.query(READ, &[]), Err(Error::Damaged(_))));
    }

    #[test]
    fn savepoints_and_checkpoints_beside_a_reader_leave_every_sum_sound() {
        let (_folder, database) = with_notes();
        let fill = |to: &mut dyn Transaction, notes: i64, letter: &str| {
            let note = |id| [Value::Integer(id), letter.repeat(3000).as_str().into()];
            (0..notes).try_for_each(|id| to.execute(WRITE, &note(id)))
        };
        let write = || {
            // 1,500 notes outgrow the cache, so they reach the log before the commit.
            for (before, undone, after) in
                [(0, 1500, 1), (1500, 1500, 1), (1, 1500, 1500), (1500, 3000, 0), (1, 1, 1)]
            {
                database.transaction(&mut |to| {
                    fill(to, before, "a")?;
                    to.execute("SAVEPOINT batch", &[])?;
                    ["b", "c"].into_iter().try_for_each(|letter| fill(to, undone, letter))?;
                    to.execute("ROLLBACK TO SAVEPOINT batch", &[])?;
                    fill(to, after, "d")
                })?;
            }
            database.reclaim().map(drop)
        };
        thread::scope(|scope| {
            let writer = scope.spawn(write);
            crate::read_slowly_on_this_thread();
            while !writer.is_finished() {
                let undone = "SELECT id FROM notes WHERE text LIKE '%b' OR text LIKE '%c'";
                assert!(database.query(undone, &[]).unwrap().is_empty());
            }
            writer.join().unwrap().unwrap();
        });
    }

    #[test]
    fn a_transaction_that_outgrows_the_cache_reads_back_what_it_has_overwritten_in_the_log() {
        let (_folder, database) = with_notes();
        for is_committed in [false, true, true] {
            let outcome = database.transaction(&mut |transaction| {
                for letter in ["a", "b", "c"] {
                    for id in 0..2000 {
                        let note = [Value::Integer(id), letter.repeat(3000).as_str().into()];
                        transaction.execute(WRITE, &note)?;
                    }
                }
                if is_committed { Ok(()) } else { Err(Error::Conflict) }
            });
            assert!(matches!(
                (outcome, is_committed),
                (Ok(()), true) | (Err(Error::Conflict), false)
            ));
            assert_eq!(database.query(READ, &[]).unwrap().len(), usize::from(is_committed));
        }
    }
}
