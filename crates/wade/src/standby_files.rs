//! The files that an active process needs in its folder. A standby makes them beforehand, since each
//! takes two syncs of the disk, and a takeover would wait for those.

use anyhow::Result;
use wade_store::postgres::Candidate;

use crate::{
    data_dir::{
        ADMIN_TOKEN_FILE, DataDir, LAST_COMMIT_FILE, LASTING_SECRETS, OPERATOR_TOKEN_FILE,
        SIGNING_KEY_FILE,
    },
    ledger,
    secrets::new_token,
    settings::RegistrationMode,
};

/// Gives `false` if the database could not tell the signing key yet. It blocks.
pub(crate) fn make(folder: &DataDir, candidate: &mut Candidate, mode: RegistrationMode) -> bool {
    let shared = |name| Some((name, candidate.secret(name).ok()??));
    let secrets = Vec::from_iter(LASTING_SECRETS.into_iter().filter_map(shared));
    let has_key = secrets.iter().any(|(name, _)| *name == SIGNING_KEY_FILE);
    // The takeover makes whatever is still missing, or fails.
    if has_key && let Err(error) = write(folder, secrets, mode) {
        tracing::warn!("{error:#}");
    }
    has_key
}

fn write(folder: &DataDir, shared: Vec<(&str, String)>, mode: RegistrationMode) -> Result<()> {
    // After a loss of the database, this process may be the first to start.
    folder.discard_unused_secrets()?;
    for (name, secret) in shared {
        folder.secret(name, || secret)?;
    }
    folder.secret(OPERATOR_TOKEN_FILE, new_token)?;
    if matches!(mode, RegistrationMode::Token) {
        folder.secret(ADMIN_TOKEN_FILE, new_token)?;
    }
    if !folder.path().join(LAST_COMMIT_FILE).try_exists()? {
        folder.create(LAST_COMMIT_FILE, |_| Ok(()))?;
    }
    ledger::writable(folder);
    Ok(())
}
