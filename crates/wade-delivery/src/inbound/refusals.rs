//! For how long a room has been refusing a server's events.
//!
//! A plain server has one queue for us, and repeats a refused transaction until it is taken. So a
//! room that stays too busy for it would keep out all its other rooms' events, and its EDUs. After a
//! while we therefore refuse that room's events one by one, in a transaction that succeeds. They
//! come later as missing parents, or by repair.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use quick_cache::sync::Cache;
use ruma::{OwnedRoomId, OwnedServerName};

const LONGEST_HOLD_UP: Duration = Duration::from_secs(60);
const REMEMBERED: usize = 4096;

pub(super) type Flow = (OwnedServerName, OwnedRoomId);

/// Clones share what they know.
#[derive(Clone)]
pub(super) struct Refusals(Arc<Cache<Flow, Instant>>);

impl Refusals {
    pub(super) fn new() -> Self {
        Self(Arc::new(Cache::new(REMEMBERED)))
    }

    pub(super) fn record(&self, flow: Flow, now: Instant) {
        if self.0.get(&flow).is_none() {
            self.0.insert(flow, now);
        }
    }

    /// Whether there has been nothing but refusals for too long.
    pub(super) fn have_gone_on(&self, flow: &Flow, now: Instant) -> bool {
        self.0.get(flow).is_some_and(|since| now >= since + LONGEST_HOLD_UP)
    }

    pub(super) fn end(&self, flow: &Flow) {
        self.0.remove(flow);
    }
}

#[cfg(test)]
mod tests {
    use ruma::{owned_room_id, owned_server_name};

    use super::*;

    #[test]
    fn a_room_holds_up_a_servers_queue_for_a_minute_unless_it_takes_something_meanwhile() {
        let (refusals, start) = (Refusals::new(), Instant::now());
        let flow = (owned_server_name!("plain"), owned_room_id!("!busy:hub"));
        let after = |minutes| {
            let now = start + LONGEST_HOLD_UP * minutes;
            refusals.record(flow.clone(), now);
            refusals.have_gone_on(&flow, now)
        };
        assert_eq!([after(0), after(0), after(1), after(2)], [false, false, true, true]);
        refusals.end(&flow);
        assert_eq!([after(3), after(4)], [false, true]);
    }
}
