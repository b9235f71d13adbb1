//! How far back we follow parents.

use ruma::MilliSecondsSinceUnixEpoch;
use serde::{Deserialize, Serialize};
use wade_graph::Pdu;

/// Where our stay began; by default, before everything. Both halves are senders' claims, so a lie costs time and never a verdict.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct JoinBoundary {
    pub depth: u64,
    time: Option<MilliSecondsSinceUnixEpoch>,
}

impl JoinBoundary {
    /// That of a stay which begins with `join`.
    pub fn at(join: &Pdu) -> Self {
        Self { depth: join.depth(), time: Some(join.origin_server_ts()) }
    }

    /// Moves it up to `event`.
    pub(crate) fn reach(&mut self, event: &Pdu) {
        self.depth = self.depth.max(event.depth());
        self.time = self.time.max(Some(event.origin_server_ts()));
    }

    /// Whether the event is from before the stay. Depth alone does not say: a server that lags
    /// behind goes on making shallow events long after our join, and we are owed those.
    pub fn is_after(&self, event: &Pdu) -> bool {
        event.depth() < self.depth && Some(event.origin_server_ts()) < self.time
    }
}
