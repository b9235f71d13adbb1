//! A ledger's file, which has a line of JSON for each entry.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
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
    lines.sort_by_key(|&(number, _)| number);
    Ok(lines)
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
    let (mut lines, mut seen) = (read::<Line>(file)?, HashSet::new());
    lines.sort_by_key(|&(number, _)| std::cmp::Reverse(number));
    let (count, mut devices) = (lines.len(), HashSet::new());
    lines.retain(|(_, it)| match it {
        Entry::Received(user, device, ..) => devices.insert((user.clone(), device.clone())),
        _ => seen.insert(it.subject()) || !matches!(it, Entry::Refreshed(..) | Entry::Outside(..)),
    });
    if lines.len() == count {
        return Ok(fs::metadata(file)?.len());
    }
    lines.reverse();
    let draft = file.with_added_extension("draft");
    fs::remove_file(&draft).ok();
    append(&draft, &lines)?.sync_all()?;
    fs::rename(draft, file)?;
    File::open(file.with_file_name("."))?.sync_all()?;
    Ok(fs::metadata(file)?.len())
}
