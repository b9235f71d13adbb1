//! How the use of a limit is reported.

use std::{error::Error, fmt, time::Duration};

use metrics::{Gauge, counter, gauge};

/// What is held is usually given back quickly, and nothing says exactly when.
pub(crate) const RETRY_SOON: Duration = Duration::from_secs(1);

/// A limit has been reached. Callers are told so with `M_LIMIT_EXCEEDED`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exceeded {
    pub limit: &'static str,
    pub retry_after: Duration,
}

impl Exceeded {
    /// Counts the refusal in the metrics.
    pub fn counted(limit: &'static str, retry_after: Duration) -> Self {
        counter!("wade_limit_refusals_total", "limit" => limit).increment(1);
        Self { limit, retry_after }
    }
}

impl fmt::Display for Exceeded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the limit on {} has been reached", self.limit.replace('_', " "))
    }
}

impl Error for Exceeded {}

/// How much of a limit is in use. For a limit that each room has, the metric is their sum.
pub(crate) struct Meter {
    used: usize,
    gauge: Gauge,
}

impl Meter {
    pub(crate) fn new(limit: &'static str, capacity: usize) -> Self {
        let capacity = if capacity == usize::MAX { f64::INFINITY } else { capacity as f64 };
        gauge!("wade_limit_capacity", "limit" => limit).set(capacity);
        Self { used: 0, gauge: gauge!("wade_limit_used", "limit" => limit) }
    }

    pub(crate) fn used(&self) -> usize {
        self.used
    }

    pub(crate) fn add(&mut self, amount: usize) {
        self.used += amount;
        self.gauge.increment(amount as f64);
    }

    pub(crate) fn remove(&mut self, amount: usize) {
        self.used -= amount;
        self.gauge.decrement(amount as f64);
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.remove(self.used);
    }
}
