//! End-to-end encryption: the handlers for what [`wade_encryption`] does.

pub(crate) mod backups;
pub(crate) mod cross_signing;
pub(crate) mod keys;
pub(crate) mod to_device;
