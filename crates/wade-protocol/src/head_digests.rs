//! `POST /_matrix/federation/unstable/org.riverbendcommons.head_digests`: in which of many rooms
//! two servers have nothing to tell each other by [`heads`](crate::heads).

use ruma::{
    OwnedRoomId,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
    serde::Base64,
};

/// Any further ones are not looked at. So many fit a small request, however long their IDs are.
pub const MAX_ROOMS: usize = 200;

metadata! {
    method: POST,
    rate_limited: false,
    authentication: ServerSignatures,
    path: "/_matrix/federation/unstable/org.riverbendcommons.head_digests",
}

#[request]
pub struct Request {
    /// Each with the digest of the caller's heads and tips there.
    pub rooms: Vec<(OwnedRoomId, Base64)>,
}

impl Request {
    pub fn new(rooms: Vec<(OwnedRoomId, Base64)>) -> Self {
        Self { rooms }
    }
}

#[response]
pub struct Response {
    /// The places in the request of the rooms that both are in, and whose digests are equal.
    pub level: Vec<usize>,
}
