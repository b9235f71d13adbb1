//! A `make_join` that lets the three waits of a cold join run side by side: the resident's for our
//! key, ours for the keys of the room, and the handshake's own round trips.
//!
//! The joiner asks for it with a [`PREFERENCE`], which a plain resident ignores.

use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, RoomVersionId};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use wade_rooms::HistoryEnd;

pub const PREFERENCE: &str = "org.riverbendcommons.express";

/// Of each list in an [`KeyHints`].
pub const MAX_LISTED: usize = 256;

/// Any server's answer to `make_join`, `make_knock` or `make_leave`.
#[derive(Serialize, Deserialize)]
pub struct Offer {
    pub room_version: Option<RoomVersionId>,
    pub event: Box<RawValue>,
    #[serde(rename = "org.riverbendcommons.outlook", skip_serializing_if = "Option::is_none")]
    pub key_hints: Option<KeyHints>,
}

/// Whose keys the joiner is about to need, and for what. It says whom to ask, and vouches for nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyHints {
    /// For the answer to `send_join`: a server, the IDs of its keys, and when it last used them.
    pub signers: Vec<(OwnedServerName, Vec<String>, Timestamp)>,
    /// For the [feed](super::feed): the servers of the latest events.
    pub speakers: Vec<OwnedServerName>,
    /// The first of the `speakers` have sent these events.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_end: Option<HistoryEnd>,
    /// The ID of a [primer](super::primer).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub primer: Option<u64>,
}
