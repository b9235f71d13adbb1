//! `PUT /send`, put together from events or EDUs that are canonical JSON already.

use std::time::Duration;

use bytes::Bytes;
use http::{Response, StatusCode};
use ruma::{
    MilliSecondsSinceUnixEpoch, ServerName,
    serde::{Base64, base64::UrlSafe},
};
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};
use wade_edus::{Bundle, Edu};
use wade_net::{Limits, Refusal, Transport};

/// The specification's limit for a transaction.
pub(crate) const MAX_PDUS: u32 = 50;

/// Generous, because a busy peer that is given up on does the same work again.
pub(crate) const USUAL_TIMEOUT: Duration = Duration::from_mins(1);
const MAX_ANSWER_BYTES: u64 = 256 * 1024;

#[derive(Clone)]
pub(crate) struct Transaction {
    target: String,
    body: Bytes,
}

impl Transaction {
    /// One with an ID that no other has. A peer answers an ID that it knows from memory, even if it
    /// dropped the events the first time.
    pub(crate) fn new<'a>(
        origin: &ServerName,
        pdus: impl IntoIterator<Item = &'a RawValue>,
    ) -> Self {
        Self::with_nonce(origin, rand::random(), pdus)
    }

    /// The same copies with the same `nonce` get the same ID, which is for repeating a request that
    /// has failed.
    pub(crate) fn with_nonce<'a>(
        origin: &ServerName,
        nonce: u64,
        pdus: impl IntoIterator<Item = &'a RawValue>,
    ) -> Self {
        let pdus = Vec::from_iter(pdus.into_iter().map(RawValue::get)).join(",");
        let digest = Sha256::new().chain_update(nonce.to_be_bytes()).chain_update(&pdus).finalize();
        Self::with_digest(&digest, ["{", &origin_fields(origin), r#","pdus":["#, &pdus, "]}"])
    }

    /// If a peer takes this and fails on another, the fault lies in what the other holds.
    pub(crate) fn empty(origin: &ServerName) -> Self {
        Self::new(origin, [])
    }

    /// A transaction of EDUs alone.
    pub(crate) fn of_edus(origin: &ServerName, bundle: &Bundle) -> Self {
        let edus = Vec::from_iter(bundle.edus().map(Edu::json)).join(",");
        let digest = Sha256::new().chain_update(bundle.identity()).chain_update(&edus).finalize();
        let parts = [r#"{"edus":["#, &edus, "],", &origin_fields(origin), r#","pdus":[]}"#];
        Self::with_digest(&digest, parts)
    }

    fn with_digest(digest: &[u8], body: [&str; 5]) -> Self {
        let id = Base64::<UrlSafe, _>::new(&digest[..18]).encode();
        Self { target: format!("/_matrix/federation/v1/send/{id}"), body: body.concat().into() }
    }

    /// With one more `name=value` in its query, where it is signed too.
    pub(super) fn with(self, parameter: &str) -> Self {
        Self { target: format!("{}?{parameter}", self.target), ..self }
    }

    pub(crate) async fn send(
        self,
        transport: &Transport,
        peer: &ServerName,
    ) -> Result<Response<Bytes>, wade_net::Error> {
        self.send_within(transport, peer, USUAL_TIMEOUT).await
    }

    pub(crate) async fn send_within(
        self,
        transport: &Transport,
        peer: &ServerName,
        timeout: Duration,
    ) -> Result<Response<Bytes>, wade_net::Error> {
        let limits = Limits { timeout, max_bytes: MAX_ANSWER_BYTES };
        transport.put_canonical(peer, &self.target, self.body, limits).await
    }
}

/// Whether a peer means that it will take the same transaction later.
pub(crate) fn says_busy(refusal: &Refusal) -> bool {
    [StatusCode::TOO_MANY_REQUESTS, StatusCode::INSUFFICIENT_STORAGE].contains(&refusal.status)
        || refusal.retry_after.is_some()
}

fn origin_fields(origin: &ServerName) -> String {
    let now = MilliSecondsSinceUnixEpoch::now().get();
    format!(r#""origin":"{origin}","origin_server_ts":{now}"#)
}

#[cfg(test)]
mod tests {
    use ruma::server_name;

    use super::*;

    #[test]
    fn a_spoiled_copy_that_we_carry_does_not_use_up_the_true_ones_id() {
        let target = |json: &str| {
            let pdu: &RawValue = serde_json::from_str(json).unwrap();
            Transaction::with_nonce(server_name!("us"), 1, [pdu]).target
        };
        let true_copy = r#"{"signatures":"good"}"#;
        assert_eq!(target(true_copy), target(true_copy));
        assert_ne!(target(true_copy), target(r#"{"signatures":"evil"}"#));
    }
}
