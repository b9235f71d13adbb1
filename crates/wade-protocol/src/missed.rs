//! `POST /_matrix/federation/unstable/org.riverbendcommons.missed/{roomId}`: the oldest events that
//! the asker lacks, parents first. `/get_missing_events` gives the newest, which cannot be added to
//! the graph until the whole gap has been fetched.
//!
//! To find where the asker's gap begins is costly. So each answer also lists the next stretch of the
//! answering server's log, and from then on the asker chooses from those lists.

use ruma::{
    OwnedEventId, OwnedRoomId,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};
use serde::{Deserialize, Serialize};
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
    /// If this is given, `known` is ignored.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub choice: Option<Choice>,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, known: Vec<OwnedEventId>, horizon: JoinBoundary) -> Self {
        Self { room_id, known, horizon, choice: None }
    }
}

#[response]
pub struct Response {
    pub pdus: Vec<Box<RawValue>>,
    /// Whether to ask again, once these are among the known.
    pub has_more: bool,
    /// What follows this page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next: Option<Listing>,
}

/// A stretch of the answering server's log, of [`MAX_EVENTS`] unless the log ends there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub from: LogIndex,
    pub events: Vec<OwnedEventId>,
}

/// Which events of a [`Listing`] the asker lacks. An empty choice only asks for the listing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Choice {
    pub from: LogIndex,
    pub lacks: Vec<bool>,
}
