//! What clients keep here for end-to-end encryption. Keys are stored as JSON text.

mod backups;
mod device_lists;
mod identity_keys;
mod one_time_keys;
mod to_device;

pub use self::{
    backups::{BackedUpKey, Backup, Selection},
    device_lists::{DeviceListVersion, Reader},
    identity_keys::{CrossSigningKeys, DeviceIdentity, UserSignature},
    one_time_keys::OneTimeKey,
    to_device::ToDevice,
};
use crate::{Batch, value::params};

const MORE_CHANGES_THAN_ANY_USER_MAKES: u32 = 100_000;

impl Batch {
    /// For a database that has been put back to an earlier copy. One-time keys may have been handed
    /// out since, so all are discarded, and devices upload new ones. Other servers may hold later
    /// versions of the device lists, so each list is announced again under a far higher one.
    pub fn distrust_restored_keys(&mut self) {
        self.push("DELETE FROM one_time_keys", params![]);
        self.push("UPDATE fallback_keys SET is_used = 1", params![]);
        self.push(
            "UPDATE device_lists SET version = version + ?1, signing_version = version + ?1",
            params![MORE_CHANGES_THAN_ANY_USER_MAKES],
        );
    }
}
