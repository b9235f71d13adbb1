//! `POST /_matrix/federation/unstable/org.riverbendcommons.missed/{roomId}`: the oldest events that
//! the asker lacks, parents first. `/get_missing_events` gives the newest, which cannot be placed
//! until the whole gap has been fetched.

use ruma::{
    OwnedEventId, OwnedRoomId,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};
use serde_json::value::RawValue;
use wade_rooms::{JoinBoundary, LogIndex};

pub const MAX_EVENTS: usize = 500;

metadata! {
    method: POST,
    rate_limited: false,
    authentication: ServerSignatures,
    path: "/_matrix/federation/unstable/org.riverbendcommons.missed/{room_id}",
}

#[request]
pub struct Request {
    #[ruma_api(path)]
    pub room_id: OwnedRoomId,
    /// The asker has these events and their ancestors.
    pub known: Vec<OwnedEventId>,
    /// It wants nothing from before this.
    pub horizon: JoinBoundary,
    /// The `next` of the last page. The answer then goes on from there, whatever is `known`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<LogIndex>,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, known: Vec<OwnedEventId>, horizon: JoinBoundary) -> Self {
        Self { room_id, known, horizon, from: None }
    }
}

#[response]
pub struct Response {
    pub pdus: Vec<Box<RawValue>>,
    /// Whether to ask again, once these are among the known.
    pub has_more: bool,
    /// Where the page ends in the answering server's log.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next: Option<LogIndex>,
}
