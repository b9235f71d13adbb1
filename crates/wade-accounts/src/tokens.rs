//! Access tokens and refresh tokens.

use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use ruma::MilliSecondsSinceUnixEpoch;
use sha2::{Digest, Sha256};
use wade_store::devices::{TokenFamily, TokenHash, TokenHashes};

/// What a device is given when it logs in or refreshes.
#[derive(Debug)]
pub struct Tokens {
    pub access_token: String,
    /// With the time for which the access token works. Without one, it never expires.
    pub refresh_token: Option<(String, Duration)>,
    family: TokenFamily,
}

impl Tokens {
    pub(crate) fn new(family: TokenFamily, lifetime: Option<Duration>) -> Self {
        let token = |prefix| {
            let secret = Alphanumeric.sample_string(&mut rand::rng(), 40);
            format!("{prefix}_{secret}_{}", hex::encode(family.0))
        };
        Self {
            access_token: token("wade"),
            refresh_token: lifetime.map(|time| (token("wade_refresh"), time)),
            family,
        }
    }

    pub(crate) fn hashes(&self) -> TokenHashes {
        let refresh = self.refresh_token.as_ref();
        let refresh =
            refresh.map(|(token, lifetime)| (hash(token), now() + lifetime.as_millis() as u64));
        TokenHashes { family: self.family, access: hash(&self.access_token), refresh }
    }
}

/// A name that nobody can guess.
pub fn random_word() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), 32)
}

/// A copy of the database lets nobody in. Tokens are random, so a fast hash is enough.
pub fn hash(token: &str) -> TokenHash {
    TokenHash(Sha256::digest(token).into())
}

/// The family that a token claims to be of. It proves nothing.
pub(crate) fn family(token: &str) -> Option<TokenFamily> {
    hex::FromHex::from_hex(token.rsplit_once('_')?.1).ok().map(TokenFamily)
}

/// In milliseconds since 1970.
pub(crate) fn now() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}
