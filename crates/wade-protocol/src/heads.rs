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
    /// As [`Response::tips`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tips: Vec<OwnedEventId>,
    /// The caller has just started, and wants to know [`Response::lacks_own_events`].
    #[serde(default, skip_serializing_if = "ruma::serde::is_default")]
    pub has_restarted: bool,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, heads: Vec<OwnedEventId>) -> Self {
        Self { room_id, heads, tips: Vec::new(), has_restarted: false }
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
    /// The server believes that the caller has none, and names the heads that show why.
    #[serde(default, skip_serializing_if = "ruma::serde::is_default")]
    pub is_caller_out: bool,
    /// Whether any of the events that the caller lacks are its own, if the server can tell.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lacks_own_events: Option<bool>,
    /// The least depth of a member's change of state that its states go without for want of a key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keyless_from: Option<u64>,
}
