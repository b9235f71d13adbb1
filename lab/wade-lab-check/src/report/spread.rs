//! Distributions.

use std::time::Duration;

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

/// Durations, in ascending order.
pub(super) struct Samples(Vec<Duration>);

impl FromIterator<Duration> for Samples {
    fn from_iter<I: IntoIterator<Item = Duration>>(samples: I) -> Self {
        let mut samples = Vec::from_iter(samples);
        samples.sort_unstable();
        Self(samples)
    }
}

impl Samples {
    pub(super) fn all(&self) -> &[Duration] {
        &self.0
    }

    /// By nearest rank, so always a value that was measured: the p99 of ten samples is the worst.
    pub(super) fn percentile(&self, percent: usize) -> Option<Duration> {
        self.0.get((self.0.len() * percent).div_ceil(100).checked_sub(1)?).copied()
    }

    pub(super) fn spread(&self, unit: Duration) -> Option<Spread> {
        let at = |percent| Some(self.percentile(percent)?.div_duration_f64(unit));
        Some(Spread { count: self.0.len(), p50: at(50)?, p99: at(99)?, max: at(100)? })
    }
}
