//! `PUT /send`, put together from events that are canonical JSON already.

use std::time::Duration;

use bytes::Bytes;
use http::Response;
use ruma::{
    MilliSecondsSinceUnixEpoch, ServerName,
    serde::{Base64, base64::UrlSafe},
};
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};
use wade_graph::EventHash;
use wade_net::{Limits, Transport};

/// Generous, because a busy peer that is given up on does the same work again.
const LIMITS: Limits = Limits { timeout: Duration::from_mins(1), max_bytes: 256 * 1024 };

#[derive(Clone)]
pub(crate) struct Transaction {
    target: String,
    body: Bytes,
}

impl Transaction {
    /// The same events get the same ID and other events never do, even across restarts.
    pub(crate) fn new<'a>(
        origin: &ServerName,
        events: impl IntoIterator<Item = (EventHash, &'a RawValue)>,
    ) -> Self {
        let (mut hash, mut pdus) = (Sha256::new(), Vec::new());
        for (event, json) in events {
            hash.update(event.0);
            pdus.push(json.get());
        }
        let id = Base64::<UrlSafe, _>::new(&hash.finalize()[..18]).encode();
        let now = MilliSecondsSinceUnixEpoch::now().get();
        let opening = format!(r#"{{"origin":"{origin}","origin_server_ts":{now},"pdus":["#);
        let body = [&opening, &pdus.join(","), "]}"].concat().into();
        Self { target: format!("/_matrix/federation/v1/send/{id}"), body }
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
        transport.put_canonical(peer, &self.target, self.body, LIMITS).await
    }
}
