//! `POST /_matrix/federation/unstable/org.riverbendcommons.auth_events/{roomId}`: many state events at
//! once, for a newcomer that lacks the member event of nearly everyone who speaks.

use ruma::{
    OwnedEventId, OwnedRoomId,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};
use serde_json::value::RawValue;

/// A request's further `events` are ignored.
pub const MAX_ASKED: usize = 256;
/// An answer ends with the event that takes it beyond this size.
pub const MAX_ANSWER_BYTES: usize = 512 << 10;

metadata! {
    method: POST,
    rate_limited: false,
    authentication: ServerSignatures,
    path: "/_matrix/federation/unstable/org.riverbendcommons.auth_events/{room_id}",
}

#[request]
pub struct Request {
    #[ruma_api(path)]
    pub room_id: OwnedRoomId,
    pub events: Vec<OwnedEventId>,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, events: Vec<OwnedEventId>) -> Self {
        Self { room_id, events }
    }
}

#[response]
pub struct Response {
    /// Those of the `events` that are held, and then the member events of their auth chains.
    pub pdus: Vec<Box<RawValue>>,
}
