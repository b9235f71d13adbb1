//! How many servers each sender can afford to push to itself, beside the gossip.
//!
//! Names are free, so all our neighbours may be one attacker's, who acknowledges and passes nothing
//! on. Gossip is therefore relied on only as far as the room's traffic leaves no choice.

use std::time::{Duration, Instant};

use wade_rooms::LogIndex;

/// For all of a room's senders together.
const PUSHES_PER_SECOND: f64 = 1000.0;
/// Each server that is pushed to takes a transaction for every event.
const MAX_EVENTS_PER_SECOND: f64 = 50.0;

/// The rate is an average over about this long.
const MEMORY: Duration = Duration::from_secs(4);

pub(super) struct Activity {
    events_per_second: f64,
    log_end: LogIndex,
    measured: Instant,
}

impl Activity {
    pub(super) fn new(now: Instant, log_end: LogIndex) -> Self {
        Self { events_per_second: 0.0, log_end, measured: now }
    }

    /// A power of two or zero, so that it seldom changes.
    pub(super) fn places(&mut self, now: Instant, log_end: LogIndex) -> usize {
        let (events, memory) = (log_end.0.saturating_sub(self.log_end.0), MEMORY.as_secs_f64());
        let faded = self.events_per_second * (-(now - self.measured).as_secs_f64() / memory).exp();
        // The cap lets a backlog be forgotten soon.
        let rate = (faded + events as f64 / memory).min(2.0 * MAX_EVENTS_PER_SECOND);
        *self = Self { events_per_second: rate, log_end, measured: now };
        match rate > MAX_EVENTS_PER_SECOND {
            true => 0,
            false => 1 << ((PUSHES_PER_SECOND / rate.max(0.25)) as usize).ilog2(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busier_a_room_is_the_fewer_are_pushed_to() {
        for (events_per_second, places) in [(0, 2048), (5, 128), (30, 16), (300, 0)] {
            let began = Instant::now();
            let mut activity = Activity::new(began, LogIndex(0));
            let after = |n| {
                activity.places(began + Duration::from_secs(n), LogIndex(n * events_per_second))
            };
            assert_eq!((1..60).map(after).reduce(|_, last| last), Some(places));
        }
    }
}
