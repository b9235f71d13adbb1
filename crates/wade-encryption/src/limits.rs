//! Bounds on what one user or one request can make this server keep or do.

use std::time::Duration;

use wade_http::{MatrixError, Result};

/// A device key or a cross-signing key, with its signatures. Real ones have under 1 KiB, and each
/// device that signs a master key adds about 120 bytes.
pub(crate) const IDENTITY_KEY_BYTES: usize = 16 * 1024;
/// A one-time or fallback key. Real ones have about 250 bytes.
pub(crate) const ONE_TIME_KEY_BYTES: usize = 4 * 1024;
/// Unclaimed one-time keys of one device. Clients keep about 50.
pub(crate) const ONE_TIME_KEYS: usize = 500;
/// Algorithms for which one device has a fallback key. Only one is in use.
pub(crate) const FALLBACK_KEYS: usize = 8;
/// Other users whose master keys one user has signed.
pub(crate) const USER_SIGNATURES: u64 = 10_000;

/// Backups of one user. Clients use only the latest, and delete the others.
pub(crate) const BACKUPS: usize = 16;
/// One key in a backup. Real ones have about 800 bytes.
pub(crate) const BACKUP_ITEM_BYTES: usize = 4 * 1024;
/// Keys in all the backups of one user. Heavy users have about 100,000.
pub(crate) const BACKED_UP_KEYS: u32 = 500_000;

/// Users in one query or claim. Clients ask about a few hundred at a time.
pub(crate) const USERS_PER_REQUEST: usize = 10_000;
/// Signed keys in one upload. Clients send one or two, and each may take a request and a commit.
pub(crate) const SIGNATURES_PER_REQUEST: usize = 50;
/// Servers that are asked at once on behalf of one request.
pub(crate) const SERVERS_AT_ONCE: usize = 64;
/// How long other servers are waited for. The default is the specification's.
pub(crate) const DEFAULT_WAIT: Duration = Duration::from_secs(10);
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(30);

pub(crate) fn check_size(what: &str, json: &str, limit: usize) -> Result<()> {
    if json.len() > limit {
        return Err(MatrixError::too_large(format!("{what} has at most {limit} bytes")));
    }
    Ok(())
}

/// For the names that clients choose, which become keys of tables.
pub(crate) fn check_name(what: &str, name: &str) -> Result<()> {
    if name.len() > ruma::ID_MAX_BYTES || name.contains('\0') {
        return Err(MatrixError::invalid_param(format!("That is not a valid {what}")));
    }
    Ok(())
}

pub(crate) fn check_users(count: usize) -> Result<()> {
    if count > USERS_PER_REQUEST {
        return Err(MatrixError::too_large(format!("Name at most {USERS_PER_REQUEST} users")));
    }
    Ok(())
}
