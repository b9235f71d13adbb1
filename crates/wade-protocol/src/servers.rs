//! `GET /_matrix/federation/unstable/org.riverbendcommons.servers/{roomId}`: the other servers in a
//! room, for a newcomer that has only its resident's word for them.

use ruma::{
    OwnedRoomId, OwnedServerName,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};

/// Several times the servers of the largest room.
pub const MAX_SERVERS: usize = 8192;

metadata! {
    method: GET,
    rate_limited: false,
    authentication: ServerSignatures,
    path: "/_matrix/federation/unstable/org.riverbendcommons.servers/{room_id}",
}

#[request]
pub struct Request {
    #[ruma_api(path)]
    pub room_id: OwnedRoomId,
}

impl Request {
    pub fn new(room_id: OwnedRoomId) -> Self {
        Self { room_id }
    }
}

#[response]
pub struct Response {
    pub servers: Vec<OwnedServerName>,
}
