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
    one_time_keys::{KeyByDevice, OneTimeKey, WantedKey},
    to_device::{Inboxes, Received, ToDevice},
};
use crate::{Batch, value::params};

/// More changes than any user makes. It is drawn by lot, or a second loss could end at the same version.
const VERSIONS_SKIPPED: std::ops::Range<u32> = 100_000..1_000_000_000;

impl Batch {
    /// For a database that has been put back to an earlier copy. Call
    /// [`crate::Store::discard_one_time_keys`] too.
    pub fn distrust_restored_keys(&mut self) {
        self.push("UPDATE fallback_keys SET is_used = 1", params![]);
        self.renew_device_lists();
    }

    /// Other servers may hold versions of the device lists that we have lost. This has each list
    /// announced again under a far higher one, so that they fetch it afresh.
    pub fn renew_device_lists(&mut self) {
        self.push(
            "UPDATE device_lists SET version = version + ?1, signing_version = version + ?1",
            params![rand::random_range(VERSIONS_SKIPPED)],
        );
    }
}
