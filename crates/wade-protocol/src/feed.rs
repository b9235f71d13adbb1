//! `POST /_matrix/federation/unstable/org.riverbendcommons.feed/{roomId}`: the events beside a join.
//!
//! Whoever makes an event that descends from a join knows of the newcomer, and pushes to it. The
//! others never will, yet everything later rests on what they sent. So a resident hands over those
//! events, with what it takes to place them, until the whole room has heard of the join.

use ruma::{
    OwnedEventId, OwnedRoomId,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use wade_rooms::HistoryEnd;

/// As many events as a client shows at first.
pub const SCREEN: usize = 20;
/// More servers than the newcomer and a couple of residents, which may have been cut off together.
pub const WELL_KNOWN: usize = 5;

metadata! {
    method: POST,
    rate_limited: false,
    authentication: ServerSignatures,
    path: "/_matrix/federation/unstable/org.riverbendcommons.feed/{room_id}",
}

#[request]
pub struct Request {
    #[ruma_api(path)]
    pub room_id: OwnedRoomId,
    /// The asker's own, which may still be on its way.
    pub join: OwnedEventId,
    /// The `next` of the page before, or 0.
    pub from: usize,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part: Option<Part>,
}

/// After an offer that has said where history ends, history and news are asked for side by side.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    /// One page, with just those events and the member events that they cite.
    History(HistoryEnd),
    News(HistoryEnd),
}

impl Request {
    pub fn new(room_id: OwnedRoomId, join: OwnedEventId, from: usize) -> Self {
        Self { room_id, join, from, part: None }
    }
}

#[response]
pub struct Response {
    #[ruma_api(body)]
    pub page: Page,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// To be taken as if they were pushed. Parents come first.
    pub news: Vec<Box<RawValue>>,
    /// To be held: boundary events, history, and the member events that any of these cite.
    pub support: Vec<Box<RawValue>>,
    /// The last events before the join, on the first page.
    pub history: Vec<OwnedEventId>,
    /// Those of `history` that the resident rejects.
    pub rejected: Vec<OwnedEventId>,
    /// Those of `news` that came after the offer, and are no deeper than the rest of history.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shallow_news: Vec<OwnedEventId>,
    pub next: usize,
    /// Few servers have built on the join, so an empty page need not mean that the rest know of it.
    #[serde(default)]
    pub is_little_known: bool,
}
