//! What a shard has done and met, for progress displays and for judging the run itself.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// One shard's counts. All but `backlog` and `waiting` are totals since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Events that its stand-ins made.
    pub published: u64,
    /// Events that they did not make, because a real moderator had taken away the right to.
    pub forbidden: u64,
    /// Other servers' events that it took in, each counted once.
    pub accepted: u64,
    /// Deliveries, one event to one destination, that are queued or in flight.
    pub backlog: u64,
    /// Deliveries given up because the queue to a destination was full.
    pub dropped: u64,
    /// Attempts at a transaction that got no 200.
    pub retries: u64,
    /// Pushed events for which a destination answered with an error.
    pub bounced: u64,
    /// Events held back because a parent or an auth event has not come.
    pub waiting: u64,
    /// Requests whose signature did not hold, or whose sender's key could not be had.
    pub unauthenticated: u64,
    /// Received events that were malformed or badly signed.
    pub invalid: u64,
    /// Received events that the authorization rules refused.
    pub rejected: u64,
    /// The latest reason given for any of the refusals above, but for retries, which would drown them.
    pub last_complaint: Option<String>,
}

#[derive(Clone, Default)]
pub(super) struct Counter(Arc<Mutex<Tally>>);

impl Counter {
    pub(super) fn count(&self, what: fn(&mut Tally) -> &mut u64) {
        *what(&mut self.0.lock()) += 1;
    }

    pub(super) fn complain(&self, what: fn(&mut Tally) -> &mut u64, why: String) {
        self.count(what);
        self.0.lock().last_complaint = Some(why);
    }

    pub(super) fn read(&self) -> Tally {
        self.0.lock().clone()
    }
}
