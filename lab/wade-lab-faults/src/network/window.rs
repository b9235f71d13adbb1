//! TCP's slow start, which makes a large first answer cost several round trips.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

pub(super) const SEGMENT: usize = 1448;
/// Linux's defaults: ten segments at first, and a send buffer of 4 MiB at most.
const INITIAL: usize = 10 * SEGMENT;
const LARGEST: usize = 4 << 20;
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);

/// How much one direction of a connection may have in flight.
pub(super) struct Window {
    size: usize,
    in_flight: usize,
    /// When each chunk in flight will be acknowledged, and its length.
    acks: VecDeque<(Instant, usize)>,
    last_sent: Instant,
}

impl Window {
    pub(super) fn new(now: Instant) -> Self {
        Self { size: INITIAL, in_flight: 0, acks: VecDeque::new(), last_sent: now }
    }

    /// Takes room for a chunk, and returns when it may leave.
    pub(super) fn send(
        &mut self,
        mut now: Instant,
        length: usize,
        round_trip: Duration,
    ) -> Instant {
        if round_trip.is_zero() {
            return now;
        }
        self.acknowledge(now);
        // An idle connection forgets what it learned, by half for each timeout (RFC 2861).
        let timeouts = (now - self.last_sent).div_duration_f64(round_trip + LEAST_TIMEOUT) as u32;
        self.size = self.size.checked_shr(timeouts).unwrap_or(0).max(INITIAL);

        while let Some(&(acked, _)) = self.acks.front()
            && self.in_flight + length > self.size
        {
            now = now.max(acked);
            self.acknowledge(now);
        }
        self.in_flight += length;
        self.acks.push_back((now + round_trip, length));
        self.last_sent = now;
        now
    }

    fn acknowledge(&mut self, now: Instant) {
        // Only a window that is being used grows.
        let ceiling = self.size.max(2 * self.in_flight).min(LARGEST);
        while let Some((_, length)) = self.acks.pop_front_if(|(acked, _)| *acked <= now) {
            self.in_flight -= length;
            self.size = (self.size + length).min(ceiling);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(80);

    /// Sends segments as fast as the window allows, and counts the round trips spent waiting.
    fn waits(window: &mut Window, start: Instant, segments: usize) -> u128 {
        let end = (0..segments).fold(start, |now, _| window.send(now, SEGMENT, ROUND_TRIP));
        (end - start).as_millis() / ROUND_TRIP.as_millis()
    }

    #[test]
    fn a_new_connection_doubles_what_it_sends_each_round_trip() {
        let now = Instant::now();
        let waits =
            [10, 11, 30, 31, 70, 71].map(|segments| waits(&mut Window::new(now), now, segments));
        assert_eq!(waits, [0, 1, 1, 2, 2, 3]);
    }

    #[test]
    fn a_warm_connection_is_fast_until_it_has_idled() {
        let now = Instant::now();
        let mut window = Window::new(now);
        assert_eq!(waits(&mut window, now, 70), 2);
        assert_eq!(waits(&mut window, now + 3 * ROUND_TRIP, 70), 0);
        assert_eq!(waits(&mut window, now + Duration::from_secs(60), 70), 2);
    }
}
