//! `POST /_matrix/federation/unstable/org.riverbendcommons.carry/{roomId}`: one server in a room
//! asks another to push events to some of the rest, and hears how its earlier requests went.

use ruma::{
    OwnedRoomId, OwnedServerName,
    api::{federation::authentication::ServerSignatures, request, response},
    metadata,
};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{Error, IgnoredAny},
};
use serde_json::value::RawValue;

pub const MAX_DELEGATIONS: usize = 64;

/// Of each list in a delegation: several times the servers of the largest room.
const MAX_LISTED: usize = 8192;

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
    #[serde(deserialize_with = "bounded::<_, _, MAX_DELEGATIONS>")]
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
    /// The tickets of the delegations that are still being carried out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub under_way: Vec<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delegation {
    pub ticket: u32,
    /// One transaction's worth at most, parents first.
    #[serde(deserialize_with = "bounded::<_, _, MAX_LISTED>")]
    pub pdus: Vec<Box<RawValue>>,
    pub task: Task,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Task {
    PushTo(#[serde(deserialize_with = "bounded::<_, _, MAX_LISTED>")] Vec<OwnedServerName>),
    /// Be the coordinator of a server that knows too few delegates. To name the exceptions keeps a
    /// newcomer's first message within a new connection's first packets.
    ShareOutAllBut(#[serde(deserialize_with = "bounded::<_, _, MAX_LISTED>")] Vec<OwnedServerName>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub ticket: u32,
    pub taken_by: Vec<OwnedServerName>,
}

/// Counts a list before it is given any memory, since millions of tiny items fit in one request.
fn bounded<'de, D, T, const MAX: usize>(deserializer: D) -> Result<Vec<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    let json = <&RawValue>::deserialize(deserializer)?.get();
    match serde_json::from_str::<Vec<IgnoredAny>>(json) {
        Ok(items) if items.len() > MAX => {
            Err(Error::custom(format!("a list has over {MAX} items")))
        }
        _ => serde_json::from_str(json).map_err(Error::custom),
    }
}
