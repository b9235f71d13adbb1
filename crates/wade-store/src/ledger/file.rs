//! A ledger's file, which has a line of JSON for each entry.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};

use super::{Entry, Line};
use crate::{Error, Result};

pub(crate) const EXTENSION: &str = "entries";

/// The lines of all the files, oldest first.
pub(crate) fn read_all(files: impl IntoIterator<Item = PathBuf>) -> Result<Vec<Line>> {
    let mut lines = Vec::new();
    for file in files {
        let unreadable = |error| Error::Failed(format!("cannot read {}: {error}", file.display()));
        lines.extend(read::<Line>(&file).map_err(unreadable)?);
    }
    Ok(in_order(lines))
}

/// Oldest first. Of the lines with one number, it keeps one that names a redaction's sender.
pub(crate) fn in_order(mut lines: Vec<Line>) -> Vec<Line> {
    lines.sort_by_key(|(number, entry)| (*number, matches!(entry, Entry::Redacted(.., None))));
    // The accounts from before the ledger are all at 0.
    lines.dedup_by(|one, other| one.0 == other.0 && one.0 > 0);
    lines
}

/// Gives the file, which has yet to be synced.
pub(crate) fn append_entries(file: &Path, lines: &[Line]) -> io::Result<File> {
    let earlier = lines.iter().filter_map(|(number, it)| Some((*number, it.in_earlier_shape()?)));
    let earlier = Vec::from_iter(earlier);
    append(file, &Vec::from_iter(lines.iter().chain(&earlier)))
}

/// The lines in its last 64 KiB.
pub(crate) fn read_end(file: &Path) -> io::Result<Vec<Line>> {
    let (mut file, mut end) = (File::open(file)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(64 << 10)))?;
    file.read_to_end(&mut end)?;
    Ok(end.split(|&it| it == b'\n').flat_map(serde_json::from_slice).collect())
}

pub(crate) fn read<L: DeserializeOwned>(file: &Path) -> io::Result<Vec<L>> {
    let mut lines = Vec::new();
    if file.try_exists()? {
        for line in BufReader::new(File::open(file)?).split(b'\n') {
            lines.extend(serde_json::from_slice::<L>(&line?));
        }
    }
    Ok(lines)
}

/// Gives the file, which has yet to be synced.
pub(crate) fn append(file: &Path, lines: &[impl Serialize]) -> io::Result<File> {
    let mut text = Vec::new();
    for line in lines {
        // First, so that a line which a crash has torn spoils no other.
        text.push(b'\n');
        serde_json::to_writer(&mut text, line)?;
    }
    let mut file = File::options().append(true).create(true).mode(0o600).open(file)?;
    file.write_all(&text)?;
    Ok(file)
}

/// Drops all but each device's latest refresh and acknowledgement, and each outdated invite or knock. Gives the new size.
pub(crate) fn compact(file: &Path) -> io::Result<u64> {
    let (mut lines, mut seen) = (in_order(read(file)?), HashSet::new());
    lines.reverse();
    let count = lines.len();
    lines.retain(|(_, it)| {
        seen.insert(it.subject())
            || !matches!(it, Entry::Refreshed(..) | Entry::Received(..) | Entry::Outside(..))
    });
    if lines.len() == count {
        return Ok(fs::metadata(file)?.len());
    }
    lines.reverse();
    let draft = file.with_added_extension("draft");
    fs::remove_file(&draft).ok();
    append_entries(&draft, &lines)?.sync_all()?;
    fs::rename(draft, file)?;
    File::open(file.with_file_name("."))?.sync_all()?;
    Ok(fs::metadata(file)?.len())
}
