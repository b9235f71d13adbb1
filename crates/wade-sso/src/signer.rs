//! Values that others keep for us, and can read but not change.

use std::{marker::PhantomData, time::Duration};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use hmac::{Hmac, KeyInit, Mac};
use ruma::SecondsSinceUnixEpoch;
use serde::{Serialize, de::DeserializeOwned};
use sha2::Sha256;

/// Each has a key of its own, so one kind of value cannot pass for another. The key lasts until the
/// server stops, and whoever is logging in at that moment begins again.
pub(crate) struct Signer<T> {
    key: Hmac<Sha256>,
    lifetime: Duration,
    values: PhantomData<fn(T) -> T>,
}

impl<T: Serialize + DeserializeOwned> Signer<T> {
    pub(crate) fn new(lifetime: Duration) -> Self {
        let key = Hmac::new_from_slice(&rand::random::<[u8; 32]>()).expect("HMAC takes any key");
        Self { key, lifetime, values: PhantomData }
    }

    /// The text is safe in a URL and in a cookie.
    pub(crate) fn sign(&self, value: &T) -> String {
        let json = serde_json::to_vec(&(now() + self.lifetime.as_secs(), value));
        let payload = BASE64.encode(json.expect("our own values are JSON"));
        let mac = self.key.clone().chain_update(&payload).finalize().into_bytes();
        format!("{payload}.{}", BASE64.encode(mac))
    }

    /// `None` if the text is not ours, or has expired.
    pub(crate) fn verify(&self, text: &str) -> Option<T> {
        let (payload, mac) = text.split_once('.')?;
        self.key.clone().chain_update(payload).verify_slice(&BASE64.decode(mac).ok()?).ok()?;
        let (expiry, value): (u64, T) =
            serde_json::from_slice(&BASE64.decode(payload).ok()?).ok()?;
        (now() < expiry).then_some(value)
    }
}

fn now() -> u64 {
    SecondsSinceUnixEpoch::now().get().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_good_only_unchanged_in_time_and_for_its_own_signer() {
        let [ours, other, hasty] = [60, 60, 0].map(|s| Signer::<u8>::new(Duration::from_secs(s)));
        let (one, two) = (ours.sign(&1), ours.sign(&2));
        let spliced = [one.split_once('.').unwrap().0, two.split_once('.').unwrap().1].join(".");
        assert_eq!(ours.verify(&one), Some(1));
        assert_eq!(
            [ours.verify(&spliced), other.verify(&one), hasty.verify(&hasty.sign(&1))],
            [None; 3]
        );
    }
}
