//! `GET /_matrix/federation/unstable/org.riverbendcommons.relay/{roomId}`: a stream of the events
//! that the answering server places from now on. `docs/extensions.md` has its format.

use ruma::{
    OwnedRoomId,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};
use serde::{Deserialize, Serialize};

metadata! {
    method: GET,
    rate_limited: false,
    authentication: ServerSignatures,
    path: "/_matrix/federation/unstable/org.riverbendcommons.relay/{room_id}",
}

/// Which of two neighbours is asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The one that chose the other, and may be turned away.
    Guest,
    /// The one that was chosen, and follows back.
    Host,
}

/// How the asker would have the events written. It reads JSON in any case.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    Packed,
    #[default]
    #[serde(other)]
    Json,
}

#[request]
pub struct Request {
    #[ruma_api(path)]
    pub room_id: OwnedRoomId,
    #[ruma_api(query)]
    pub role: Role,
    #[ruma_api(query)]
    #[serde(default, skip_serializing_if = "ruma::serde::is_default")]
    pub format: Format,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, role: Role) -> Self {
        Self { room_id, role, format: Format::Json }
    }

    pub fn asking_for(self, format: Format) -> Self {
        Self { format, ..self }
    }
}

/// The body is no JSON, and is read as it comes.
#[response]
pub struct Response {}
