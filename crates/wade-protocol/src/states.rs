//! `POST /_matrix/federation/unstable/org.riverbendcommons.states/{roomId}`: the states before many
//! events, each as its difference from one that both servers have. A join in a busy room has about
//! a hundred boundary events, and between them only a few different states.

use ruma::{
    OwnedEventId, OwnedRoomId,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};
use serde::{Deserialize, Serialize};

pub use crate::digest::{Difference, Landmark};

pub const MAX_EVENTS: usize = 256;

metadata! {
    method: POST,
    rate_limited: false,
    authentication: ServerSignatures,
    path: "/_matrix/federation/unstable/org.riverbendcommons.states/{room_id}",
}

#[request]
pub struct Request {
    #[ruma_api(path)]
    pub room_id: OwnedRoomId,
    pub landmark: Landmark,
    pub events: Vec<OwnedEventId>,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, landmark: Landmark, events: Vec<OwnedEventId>) -> Self {
        Self { room_id, landmark, events }
    }
}

#[response]
pub struct Response {
    /// An event whose state the server does not know is in none of them.
    pub states: Vec<SharedState>,
    /// Those of the events whose state it has only guessed, or has from a mere member.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub guessed: Vec<OwnedEventId>,
}

/// The state before each of some events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedState {
    pub before: Vec<OwnedEventId>,
    /// `None` if the server does not share the landmark, or has no short way of saying it.
    pub difference: Option<Difference>,
}
