//! The secrets that a server makes for itself, as they are written in its data folder.

use rand::distr::{Alphanumeric, SampleString};
use ruma::{
    ServerName,
    serde::{Base64, base64::Standard},
};
use wade_graph::Identity;

/// A registration token.
pub(crate) fn new_token() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), 24)
}

/// In Synapse's format, so that a server can move to Wade and keep its key. The version is random
/// because peers remember keys by it, even those of an earlier server with the same name.
pub(crate) fn new_signing_key() -> String {
    let version = Alphanumeric.sample_string(&mut rand::rng(), 8);
    let seed = Base64::<Standard, _>::new(rand::random::<[u8; 32]>());
    format!("ed25519 {version} {seed}")
}

pub(crate) fn parse_signing_key(server_name: &ServerName, file: &str) -> Option<Identity> {
    let words: Vec<_> = file.lines().next()?.split_whitespace().collect();
    let ["ed25519", version, seed] = words[..] else { return None };
    let seed = Base64::<Standard>::parse(seed).ok()?.into_inner().try_into().ok()?;
    Some(Identity::from_seed(server_name.to_owned(), version.to_owned(), &seed))
}
