//! What a run occupies on its machine, and gives back however it ends.

use std::{
    fs::{self, File},
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow};
use wade_lab_check::history;

use crate::{machines::Machines, plan::Block};

/// Whoever listens here on `127.N.0.0` has block `N`.
const CLAIM_PORT: u16 = 12447;

/// The folder for the servers' data. Dropping it removes it.
pub(crate) struct DataFolder {
    pub(crate) path: PathBuf,
    _lock: File,
}

impl DataFolder {
    /// Also clears away what an earlier run left in `out`, such as one that was killed.
    pub(crate) fn create(out: &Path, parent: Option<&Path>) -> Result<Self> {
        let parent = parent.unwrap_or(out);
        for folder in [out, parent] {
            fs::create_dir_all(folder)
                .with_context(|| format!("cannot create {}", folder.display()))?;
        }
        let lock = File::open(parent)?;
        lock.try_lock().map_err(|_| anyhow!("another run is using {}", parent.display()))?;
        let path = parent.canonicalize()?.join("lab-data");
        // Most of these are not there, and one that cannot be replaced fails the run later.
        for folder in [&path, &out.join("lab-logs")] {
            let _ = fs::remove_dir_all(folder);
        }
        for file in [history::FILE_NAME, "report.json", "report.html"] {
            let _ = fs::remove_file(out.join(file));
        }
        fs::create_dir(&path)?;
        Ok(Self { path, _lock: lock })
    }
}

impl Drop for DataFolder {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_dir_all(&self.path) {
            eprintln!("cannot remove {}: {error}", self.path.display());
        }
    }
}

/// Takes the first block of loopback addresses that is free on every machine, for as long as the
/// listener lives. Servers are named by their addresses, so runs that are alone get equal rooms.
pub(crate) async fn claim_block(machines: &mut Machines) -> Result<(Block, TcpListener)> {
    for number in 100..200 {
        let claim = TcpListener::bind((Ipv4Addr::new(127, number, 0, 0), CLAIM_PORT)).ok();
        let claimed = machines.exchange(claim.is_some()).await?;
        if let Some(claim) = claim.filter(|_| !claimed.contains(&false)) {
            return Ok((Block(number), claim));
        }
    }
    Err(anyhow!(
        "no block of loopback addresses is free on every machine. \
         Each needs a loopback interface of its own, with all of 127.0.0.0/8 on it"
    ))
}
