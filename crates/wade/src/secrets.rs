//! The secrets that a server makes for itself, as they are written in its data folder.

use rand::distr::{Alphanumeric, SampleString};
use ruma::serde::{Base64, base64::Standard};

const KEY_VERSION_LENGTH: usize = 8;

/// A registration token.
pub(crate) fn new_token() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), 24)
}

pub(crate) fn new_password(least_length: usize) -> String {
    Alphanumeric.sample_string(&mut rand::rng(), least_length.max(24))
}

/// In Synapse's format, so that a server can move to Wade and keep its key. The version is random
/// because peers remember keys by it, even those of an earlier server with the same name.
pub(crate) fn new_signing_key() -> String {
    let version = Alphanumeric.sample_string(&mut rand::rng(), KEY_VERSION_LENGTH);
    let seed = Base64::<Standard, _>::new(rand::random::<[u8; 32]>());
    format!("ed25519 {version} {seed}")
}

pub(crate) fn key_version(key: &str) -> &str {
    key.split_whitespace().nth(1).unwrap_or_default()
}

/// As a JSON string, since a pepper may begin or end with white space.
pub(crate) fn write_pepper(pepper: &str) -> String {
    serde_json::Value::from(pepper).to_string()
}

pub(crate) fn parse_pepper(file: &str) -> serde_json::Result<String> {
    serde_json::from_str(file)
}
