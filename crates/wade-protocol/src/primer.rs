//! `GET /_matrix/federation/unstable/org.riverbendcommons.primer/{id}`: most of the answer to `send_join`,
//! sent ahead of it.
//!
//! The connection is idle while the resident fetches the joiner's key, and the answer would then take
//! three more round trips of slow start. So the joiner fetches a *primer* meanwhile: a sealed text that is
//! much like the answer. The answer is the usual one, compressed against that text, and brings the key.

use ruma::{
    api::{auth_scheme::NoAuthentication, request, response},
    metadata,
    serde::Base64,
};
use serde::{Deserialize, Serialize};

/// The name of the query parameter with which `send_join` names a primer.
pub const PARAMETER: &str = "org.riverbendcommons.primer";

/// Of a primer's text, and of an answer that is compressed against one.
pub const MAX_BYTES: usize = 1 << WINDOW_LOG;
/// Of the zstd window, which reaches from an answer back into the text.
pub const WINDOW_LOG: u32 = 22;

metadata! {
    method: GET,
    rate_limited: true,
    authentication: NoAuthentication,
    path: "/_matrix/federation/unstable/org.riverbendcommons.primer/{id}",
}

#[request]
pub struct Request {
    /// From the offer.
    #[ruma_api(path)]
    pub id: String,
}

impl Request {
    pub fn new(id: u64) -> Self {
        Self { id: id.to_string() }
    }
}

#[response]
pub struct Response {
    /// The text, compressed with zstd and encrypted with AES-256-GCM. Its key seals nothing else, so the
    /// nonce is zero.
    #[ruma_api(raw_body)]
    pub sealed: Vec<u8>,
}

/// What a resident may answer to a `send_join` that names a primer.
#[derive(Serialize, Deserialize)]
pub enum Answer {
    #[serde(rename = "org.riverbendcommons.primed")]
    Primed {
        key: Base64,
        /// The usual answer as a zstd frame, whose prefix is the primer's text.
        rest: Base64,
    },
}
