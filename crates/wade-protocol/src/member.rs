//! `GET /_matrix/federation/unstable/org.riverbendcommons.member/{roomId}/{userId}`: one user's member
//! event, for a newcomer that must cite it before it has the members.

use ruma::{
    OwnedEventId, OwnedRoomId, OwnedUserId,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};

metadata! {
    method: GET,
    rate_limited: false,
    authentication: ServerSignatures,
    path: "/_matrix/federation/unstable/org.riverbendcommons.member/{room_id}/{user_id}",
}

#[request]
pub struct Request {
    #[ruma_api(path)]
    pub room_id: OwnedRoomId,
    #[ruma_api(path)]
    pub user_id: OwnedUserId,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, user_id: OwnedUserId) -> Self {
        Self { room_id, user_id }
    }
}

#[response]
pub struct Response {
    /// What the current state has for the user, if anything.
    pub event_id: Option<OwnedEventId>,
}
