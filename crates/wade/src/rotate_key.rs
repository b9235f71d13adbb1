//! `wade rotate-key`: gives a stopped server a new signing key.

use anyhow::{Result, ensure};

use crate::{
    data_dir::{DataDir, SIGNING_KEY_FILE},
    secrets::new_signing_key,
    settings::Settings,
    storage::Storage,
};

/// The database has the public half of every key that the server has run with. The next start
/// publishes the old one as retired, so that all that it signed still verifies.
pub(crate) fn rotate_key(settings: &Settings) -> Result<()> {
    let storage = Storage::open(DataDir::open(&settings.data_dir)?, settings.postgres.as_ref())?;
    ensure!(storage.has_run()?, "no server has run on {storage}, so it has no key to retire");
    storage.replace_secret(SIGNING_KEY_FILE, &new_signing_key())?;
    println!("Made a new signing key. The old one is retired at the next start.");
    println!("Make a new backup, since the earlier ones have the old key.");
    Ok(())
}
