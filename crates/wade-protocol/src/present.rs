//! `POST /_matrix/federation/unstable/org.riverbendcommons.present/{roomId}`: the newest messages in the
//! answering server's log, for an asker that is still fetching a long gap before them.

use ruma::{
    OwnedEventId, OwnedRoomId,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};
use serde_json::value::RawValue;
use wade_rooms::{LogIndex, ReportedRemoval};

metadata! {
    method: POST,
    rate_limited: false,
    authentication: ServerSignatures,
    path: "/_matrix/federation/unstable/org.riverbendcommons.present/{room_id}",
}

#[request]
pub struct Request {
    #[ruma_api(path)]
    pub room_id: OwnedRoomId,
    /// The asker knows which of its users are out in the states after these events.
    pub known: Vec<OwnedEventId>,
    /// The `next` of the last answer. Without it, the answer has one screen of messages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<LogIndex>,
    /// How far the asker has come with its gap. Without it, that is the latest of `known`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filled_until: Option<OwnedEventId>,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, known: Vec<OwnedEventId>) -> Self {
        Self { room_id, known, from: None, filled_until: None }
    }
}

#[response]
pub struct Response {
    /// Messages that any member may read, oldest first. There are none unless the room is open.
    pub pdus: Vec<Box<RawValue>>,
    /// Whether messages were left out before these.
    pub has_skipped: bool,
    /// The asker's users who are out at one of these messages or now, by an event that `known` may lack.
    pub removals: Vec<ReportedRemoval>,
    pub next: LogIndex,
    /// How many events the answering server has after `filled_until`.
    pub left: u64,
    pub heads: Vec<OwnedEventId>,
}
