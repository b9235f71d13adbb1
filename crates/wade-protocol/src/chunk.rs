//! `GET /_matrix/federation/unstable/org.riverbendcommons.chunk/{roomId}/{checkpoint}/{digest}`:
//! one chunk of a snapshot of a room's members, as its state source sealed it.

use ruma::{
    OwnedRoomId,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};

metadata! {
    method: GET,
    rate_limited: true,
    authentication: ServerSignatures,
    path: "/_matrix/federation/unstable/org.riverbendcommons.chunk/{room_id}/{snapshot}/{digest}",
}

#[request]
pub struct Request {
    #[ruma_api(path)]
    pub room_id: OwnedRoomId,
    #[ruma_api(path)]
    pub snapshot: String,
    /// In URL-safe Base64.
    #[ruma_api(path)]
    pub digest: String,
    /// The caller can expect the chunk from a seeder, and so wants it only if nobody else would wait.
    #[ruma_api(query)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub if_idle: bool,
    /// From the manifest, for a seeder that has yet to hear of the caller's join.
    #[ruma_api(query)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pass: Option<String>,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, snapshot: u32, digest: String) -> Self {
        Self { room_id, snapshot: snapshot.to_string(), digest, if_idle: false, pass: None }
    }
}

#[response]
pub struct Response {
    #[ruma_api(raw_body)]
    pub sealed: Vec<u8>,
}
