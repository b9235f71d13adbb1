//! The certificate that the federation listener presents, which may change while it runs.

pub(crate) mod acme;
mod certificate;
pub(crate) mod files;
mod presented;

pub(crate) use self::presented::Presented;
