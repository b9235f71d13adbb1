//! Tokens with which a user proves to a third party, such as a widget, who they are.

use std::time::Duration;

use hmac::{Hmac, KeyInit, Mac};
use ruma::{OwnedUserId, UserId};
use sha2::Sha256;

use crate::tokens::now;

/// A token names its user and its expiry, and carries a MAC, so nothing is stored for it. The key
/// lasts until the server stops, which is enough: a token is used within seconds of being made.
#[derive(Clone)]
pub struct OpenIdTokens(Hmac<Sha256>);

impl Default for OpenIdTokens {
    fn default() -> Self {
        Self(Hmac::new_from_slice(&rand::random::<[u8; 32]>()).expect("HMAC takes any key"))
    }
}

impl OpenIdTokens {
    pub const LIFETIME: Duration = Duration::from_hours(1);

    pub fn issue(&self, user: &UserId) -> String {
        let claim =
            format!("{}.{}", hex::encode(user.as_str()), now() + Self::LIFETIME.as_millis() as u64);
        let mac = self.0.clone().chain_update(&claim).finalize().into_bytes();
        format!("{claim}.{}", hex::encode(mac))
    }

    /// `None` if the token is not ours, or has expired.
    pub fn user_of(&self, token: &str) -> Option<OwnedUserId> {
        let (claim, mac) = token.rsplit_once('.')?;
        self.0.clone().chain_update(claim).verify_slice(&hex::decode(mac).ok()?).ok()?;
        let (user, expiry) = claim.split_once('.')?;
        let user = String::from_utf8(hex::decode(user).ok()?).ok()?.try_into().ok()?;
        (now() < expiry.parse().ok()?).then_some(user)
    }
}
