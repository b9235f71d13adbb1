//! The folder that shows what the database has lost, even if the whole data folder has gone back with it.
//!
//! It lies beside the data folder. Only a running server writes there, so it is that user's.

use std::{
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    path::{self, Path, PathBuf},
};

use rustix::fs::{Access, access};

use crate::data_dir::DataDir;

const NAME: &str = "ledger";

/// The second is for a server that cannot write beside its data folder.
pub(crate) fn places(data: &Path) -> [PathBuf; 2] {
    let data = path::absolute(data).unwrap_or_else(|_| data.to_owned());
    [data.with_added_extension(NAME), data.join(NAME)]
}

/// Those of the [`places`] that can be read. One may be left from when the server ran as another user.
pub(crate) fn readable(data: &DataDir) -> Vec<PathBuf> {
    let can_read = |folder: &PathBuf| {
        let outcome = access(folder, Access::READ_OK);
        outcome.inspect_err(|it| tracing::warn!("cannot read {}: {it}", folder.display())).is_ok()
    };
    places(data.path()).into_iter().filter(|it| it.is_dir()).filter(can_read).collect()
}

/// The first of the [`places`] that can be written to.
pub(crate) fn writable(data: &DataDir) -> PathBuf {
    let can_write = |folder: &PathBuf| {
        DirBuilder::new().mode(0o700).create(folder).ok();
        folder.is_dir() && access(folder, Access::WRITE_OK).is_ok()
    };
    let [beside, inside] = places(data.path());
    if can_write(&beside) {
        return beside;
    }
    tracing::info!("cannot write to {}, so the ledger is in the data folder", beside.display());
    can_write(&inside);
    inside
}
