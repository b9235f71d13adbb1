//! `GET /_matrix/federation/v1/backfill/{roomId}`, with two more fields in the answer: which of the
//! events the server rejects, and which it lacks. Working those out would cost the asker the state before
//! each event, and more requests.

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedServerName, UInt,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};
use serde_json::value::RawValue;

metadata! {
    method: GET,
    rate_limited: false,
    authentication: ServerSignatures,
    path: "/_matrix/federation/v1/backfill/{room_id}",
}

#[request]
pub struct Request {
    #[ruma_api(path)]
    pub room_id: OwnedRoomId,
    #[ruma_api(query)]
    pub v: Vec<OwnedEventId>,
    #[ruma_api(query)]
    pub limit: UInt,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, v: Vec<OwnedEventId>, limit: UInt) -> Self {
        Self { room_id, v, limit }
    }
}

#[response]
pub struct Response {
    pub origin: OwnedServerName,
    pub origin_server_ts: MilliSecondsSinceUnixEpoch,
    pub pdus: Vec<Box<RawValue>>,
    /// It is sent even with extensions off, since Synapse serves no such event, and an asker may rely on that.
    #[serde(
        rename = "org.riverbendcommons.rejected",
        default,
        skip_serializing_if = "Vec::is_empty"
    )]
    pub rejected: Vec<OwnedEventId>,
    /// Those of the request's events, and of the parents of `pdus`, that the server cannot give.
    #[serde(
        rename = "org.riverbendcommons.lacking",
        default,
        skip_serializing_if = "Option::is_none"
    )]
    pub lacking: Option<Vec<OwnedEventId>>,
}
