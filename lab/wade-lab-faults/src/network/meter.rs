//! The busiest ten seconds of an uplink.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

const WINDOW: Duration = Duration::from_secs(10);

/// Fed a growing count of bytes about once a second.
#[derive(Clone, Debug)]
pub(super) struct Meter {
    /// Back to the newest reading that is a whole window old.
    readings: VecDeque<(Instant, u64)>,
    peak_bit_s: u64,
}

impl Meter {
    pub(super) fn new(now: Instant) -> Self {
        Self { readings: [(now, 0)].into(), peak_bit_s: 0 }
    }

    /// Takes a reading, and returns the peak so far.
    pub(super) fn read(&mut self, now: Instant, bytes: u64) -> u64 {
        self.readings.push_back((now, bytes));
        while self.readings.get(1).is_some_and(|&(then, _)| now - then >= WINDOW) {
            self.readings.pop_front();
        }
        let (then, before) = self.readings[0];
        let bit_s = (bytes - before) as f64 * 8.0 / (now - then).max(WINDOW).as_secs_f64();
        self.peak_bit_s = self.peak_bit_s.max(bit_s as u64);
        self.peak_bit_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_counts_whole_wherever_it_falls() {
        let start = Instant::now();
        let mut meter = Meter::new(start);
        let bytes_by = |second: u64| 1_000 * (second.clamp(15, 25) - 15);
        let peaks: Vec<_> =
            (1..60).map(|s| meter.read(start + Duration::from_secs(s), bytes_by(s))).collect();
        assert_eq!(peaks.last(), Some(&8_000));
    }
}
