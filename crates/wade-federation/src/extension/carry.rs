//! `POST /_matrix/federation/unstable/org.riverbendcommons.carry/{roomId}`: one server in a room
//! asks another to push events to some of the rest, and hears how its earlier requests went.

use ruma::{
    OwnedRoomId, OwnedServerName,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

pub(crate) const MAX_COMMISSIONS: usize = 64;

metadata! {
    method: POST,
    rate_limited: false,
    authentication: ServerSignatures,
    path: "/_matrix/federation/unstable/org.riverbendcommons.carry/{room_id}",
}

#[request]
pub struct Request {
    #[ruma_api(path)]
    pub room_id: OwnedRoomId,
    /// In the order in which they are to be pushed. None, to ask only for reports.
    pub commissions: Vec<Commission>,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, commissions: Vec<Commission>) -> Self {
        Self { room_id, commissions }
    }
}

#[response]
pub struct Response {
    /// Each is given once.
    pub reports: Vec<Report>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commission {
    pub ticket: u32,
    /// One transaction's worth at most, parents first.
    pub pdus: Vec<Box<RawValue>>,
    pub destinations: Vec<OwnedServerName>,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Push them yourself.
    Carrier,
    /// Share the destinations among carriers, of whom the asker knows too few.
    Agent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub ticket: u32,
    /// The places in `destinations` of those that have not taken the events.
    pub missed: Vec<u32>,
}
