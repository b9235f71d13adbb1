//! Power levels that a witness's state shows to have been redacted, until their own server has said whether they were.

use std::{collections::BTreeMap, sync::Arc};

use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};
use wade_graph::EventIndex;

/// The levels on which their own server has yet to be heard.
pub type ClaimedLevels = Arc<BTreeMap<EventIndex, Claim>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claim {
    /// The witness whose state has an event that only their redacted form allows. `None` for the resident of our join.
    pub by: Option<OwnedServerName>,
    /// Whether the other witnesses have been asked.
    pub is_weighed: bool,
}

/// Whose word on a redaction of the levels has been heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeardOnLevels {
    OwnServer,
    Witnesses,
}
