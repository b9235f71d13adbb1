//! Exponential back-off.

use std::time::Duration;

/// Pauses that double with each failure in a row. It has no clock and keeps no count, so state
/// machines can use it too.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub first: Duration,
    pub longest: Duration,
}

impl Backoff {
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { first, longest }
    }

    /// The pause that follows `previous`, which is zero if there has been none.
    pub fn after(self, previous: Duration) -> Duration {
        previous.saturating_mul(2).max(self.first).min(self.longest)
    }

    /// The pause that follows `earlier` others.
    pub fn nth(self, earlier: u32) -> Duration {
        self.first.saturating_mul(2_u32.saturating_pow(earlier)).min(self.longest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BACKOFF: Backoff = Backoff::new(Duration::from_secs(3), Duration::from_secs(20));

    #[test]
    fn pauses_double_until_they_are_the_longest() {
        let mut pause = Duration::ZERO;
        for (earlier, seconds) in (0..).zip([3, 6, 12, 20, 20]) {
            pause = BACKOFF.after(pause);
            assert_eq!([pause, BACKOFF.nth(earlier)], [Duration::from_secs(seconds); 2]);
        }
    }

    #[test]
    fn no_number_of_failures_overflows() {
        assert_eq!([BACKOFF.nth(u32::MAX), BACKOFF.after(Duration::MAX)], [BACKOFF.longest; 2]);
    }
}
