//! What clients keep here for end-to-end encryption. Keys are stored as JSON text.

mod backups;
mod identity_keys;
mod one_time_keys;

pub use self::{
    backups::{BackedUpKey, Backup, Selection},
    identity_keys::{CrossSigningKeys, DeviceIdentity, UserSignature},
    one_time_keys::OneTimeKey,
};
