//! `POST /_matrix/federation/unstable/org.riverbendcommons.heads/{roomId}`: two servers in a room
//! tell each other their heads.

use ruma::{
    OwnedEventId, OwnedRoomId,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};

metadata! {
    method: POST,
    rate_limited: false,
    authentication: ServerSignatures,
    path: "/_matrix/federation/unstable/org.riverbendcommons.heads/{room_id}",
}

#[request]
pub struct Request {
    #[ruma_api(path)]
    pub room_id: OwnedRoomId,
    pub heads: Vec<OwnedEventId>,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, heads: Vec<OwnedEventId>) -> Self {
        Self { room_id, heads }
    }
}

#[response]
pub struct Response {
    pub heads: Vec<OwnedEventId>,
    /// Some other events that the server has, and that no head leads to.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tips: Vec<OwnedEventId>,
    /// The server believes that it has no member in the room.
    #[serde(default, skip_serializing_if = "ruma::serde::is_default")]
    pub is_out: bool,
}
