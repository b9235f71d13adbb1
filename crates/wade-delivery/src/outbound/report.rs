//! How delivery to each peer stands, for the operator. No decision rests on it.

use std::{collections::HashMap, time::Duration};

use ruma::OwnedServerName;

/// Every server that shares a room with us, or is still owed something.
pub type PeerReports = HashMap<OwnedServerName, PeerReport>;

#[derive(Clone, Copy, Debug, Default)]
pub struct PeerReport {
    /// How many of our events it has yet to take, leaving out those that gossip brings it.
    pub backlog: u64,
    /// Whether gossip brings it our events in some room.
    pub is_gossiped: bool,
    /// `None` unless it has taken a transaction from this process.
    pub answered_ago: Option<Duration>,
    pub failing_for: Option<Duration>,
    pub next_attempt_in: Option<Duration>,
}
