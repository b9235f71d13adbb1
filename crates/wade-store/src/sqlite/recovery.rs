//! Telling a damaged write-ahead log from one whose last commit a crash has torn.
//!
//! SQLite ends the log at the first frame that is not sound, in either case. But a commit is synced
//! before the next begins, so one that has a successor was once whole, with all before it.

use std::{
    fs::File,
    io::{self, ErrorKind, Read},
    path::Path,
};

use super::{
    Sqlite,
    frames::{self, HEADER, LOG_HEADER, SUM},
};

impl Sqlite {
    /// Where the damage begins, if it would cost commits that were complete. Nothing may be writing to the log.
    pub fn damage_in_log(path: &Path) -> io::Result<Option<u64>> {
        let mut log = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            log => log?,
        };
        let (length, mut start) = (log.metadata()?.len(), [0; LOG_HEADER as usize]);
        if length <= LOG_HEADER as u64 {
            return Ok(None);
        }
        log.read_exact(&mut start)?;
        // It is synced before any frame is written.
        if !frames::is_sound_log_header(&start) {
            return Ok(Some(0));
        }
        let mut page = vec![0; u32::from_be_bytes(start.as_chunks().0[2]) as usize];
        let (mut header, mut sum) = ([0; HEADER], start.as_chunks::<SUM>().0[3]);
        let (size, mut first_unsound, mut follows_a_commit) = (HEADER + page.len(), None, false);
        for at in (LOG_HEADER as u64..=length.saturating_sub(size as u64)).step_by(size) {
            match log.read_exact(&mut header).and_then(|()| log.read_exact(&mut page)) {
                // A running server has emptied it.
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => break,
                outcome => outcome?,
            }
            // Frames with another salt are left from before the log was last begun anew.
            let is_sound = header[8..16] == start[16..24] && frames::is_sound(sum, header, &page);
            if !is_sound {
                first_unsound.get_or_insert(at);
            } else if follows_a_commit && first_unsound.is_some() {
                return Ok(first_unsound);
            }
            (follows_a_commit, sum) = (header[4..8] != [0; 4], header.as_chunks().0[2]);
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use crate::{Database, Error, Sqlite};

    const FRAME: usize = 24 + 4096;

    #[test]
    fn a_bad_frame_is_damage_unless_it_is_in_the_last_commit_or_in_none() {
        let folder = tempfile::tempdir().unwrap();
        let database = Sqlite::open(&folder.path().join(Sqlite::FILE)).unwrap();
        let read = || fs::read(folder.path().join(Sqlite::LOG_FILE)).unwrap();
        for script in ["CREATE TABLE notes (text BLOB)", "INSERT INTO notes VALUES ('a')"] {
            database.transaction(&mut |it| it.define(script)).unwrap();
        }
        let last_commit = read().len();
        let script = "INSERT INTO notes VALUES (randomblob(9000))";
        // This outgrows the cache, and so leaves frames behind the end of the log.
        let undone = "INSERT INTO notes VALUES (randomblob(4300000))";
        database.transaction(&mut |it| it.define(undone).and(Err(Error::Conflict))).unwrap_err();
        database.transaction(&mut |it| it.define(script)).unwrap();
        let (log, copy) = (read(), folder.path().join("copy"));
        let damage_with_a_flip = |at: usize| {
            let mut log = log[..last_commit + 12 * FRAME].to_vec();
            log[at] ^= 1;
            fs::write(&copy, log).unwrap();
            Sqlite::damage_in_log(&copy).unwrap()
        };

        assert_eq!(damage_with_a_flip(17), Some(0));
        for frame in (32..last_commit + 10 * FRAME).step_by(FRAME) {
            for within in [0, 9, 2000] {
                let expected = (frame < last_commit).then_some(frame as u64);
                assert_eq!(damage_with_a_flip(frame + within), expected, "{frame} + {within}");
            }
        }
    }
}
