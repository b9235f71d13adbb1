//! One time line for a run, however many machines take part.

use std::{
    fmt,
    ops::Add,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

/// Microseconds since the run began, on the clock of the machine that leads it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Time(pub u64);

impl Time {
    /// Later than anything in any run.
    pub const NEVER: Self = Self(u64::MAX);

    /// How long after `earlier` this is, or zero if it is not after it.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.3} s", self.since(Self(0)).as_secs_f64())
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

/// Turns this machine's instants into the run's [`Time`].
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    instant: Instant,
    time: Time,
}

impl Clock {
    /// The leading machine's clock: the run begins now.
    pub fn start() -> Self {
        Self::aligned(Instant::now(), Time(0))
    }

    /// Another machine's clock. Ask the leader for its `time`, pass the middle of that round trip as
    /// `instant`, and record half the round trip as the [`Machine`](super::Machine)'s error.
    pub fn aligned(instant: Instant, time: Time) -> Self {
        Self { instant, time }
    }

    pub fn now(&self) -> Time {
        self.at(Instant::now())
    }

    pub fn at(&self, instant: Instant) -> Time {
        self.time + instant.saturating_duration_since(self.instant)
    }
}
