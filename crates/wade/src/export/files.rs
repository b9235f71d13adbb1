//! An export's files, which only their owner may read.

use std::{
    fs::{self, DirBuilder, File},
    io::{BufWriter, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::Path,
};

use anyhow::{Context, Result};
use serde::Serialize;
use wade_graph::escaping::unescape;

/// Has `fill` make a file or a folder, which gets its name only once it is whole.
pub(super) fn all_or_nothing(path: &Path, fill: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let draft = path.with_added_extension(format!("draft-{:08x}", rand::random::<u32>()));
    let outcome = fill(&draft).and_then(|()| Ok(fs::rename(&draft, path)?));
    if outcome.is_err() {
        _ = if draft.is_dir() { fs::remove_dir_all(&draft) } else { fs::remove_file(&draft) };
    }
    // The operator may well delete the server next.
    rustix::fs::sync();
    outcome.context("nothing was exported")
}

/// Makes the folders that it needs.
pub(super) fn create<T>(path: &Path, fill: impl FnOnce(&mut dyn Write) -> Result<T>) -> Result<T> {
    let open = || {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(path.parent().unwrap_or(Path::new("")))?;
        File::options().write(true).create_new(true).mode(0o600).open(path)
    };
    let cannot_write = || format!("cannot write {}", path.display());
    let mut file = BufWriter::new(open().with_context(cannot_write)?);
    let filled = fill(&mut file)?;
    file.flush().with_context(cannot_write).map(|()| filled)
}

pub(super) fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    create(path, |out| Ok(writeln!(out, "{}", unescape(&serde_json::to_string_pretty(value)?))?))
}
