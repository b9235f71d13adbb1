//! `POST /_matrix/federation/unstable/org.riverbendcommons.carry/{roomId}`: one server in a room
//! asks another to push events to some of the rest, and hears how its earlier requests went.

use ruma::{
    OwnedRoomId, OwnedServerName,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

pub const MAX_DELEGATIONS: usize = 64;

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
    #[serde(rename = "commissions")]
    pub delegations: Vec<Delegation>,
}

impl Request {
    pub fn new(room_id: OwnedRoomId, delegations: Vec<Delegation>) -> Self {
        Self { room_id, delegations }
    }
}

#[response]
pub struct Response {
    /// Each is given once.
    pub reports: Vec<Report>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delegation {
    pub ticket: u32,
    /// One transaction's worth at most, parents first.
    pub pdus: Vec<Box<RawValue>>,
    pub task: Task,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Task {
    PushTo(Vec<OwnedServerName>),
    /// Be the coordinator of a server that knows too few delegates. To name the exceptions keeps a
    /// newcomer's first message within a new connection's first packets.
    ShareOutAllBut(Vec<OwnedServerName>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub ticket: u32,
    pub taken_by: Vec<OwnedServerName>,
}
