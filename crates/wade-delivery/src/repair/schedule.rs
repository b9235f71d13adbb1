//! When the next round is due: soon after news, and ever later while there is none.

use std::{
    ops::RangeInclusive,
    time::{Duration, Instant},
};

/// The pause is this fraction of the silence so far.
const SILENCE_DIVISOR: u32 = 2;
/// While no peer answers it is this fraction of the outage, which is prolonged by no more.
const OUTAGE_DIVISOR: u32 = 8;

pub(super) struct Schedule {
    pauses: RangeInclusive<Duration>,
    /// Whether the pauses may outgrow the longest of `pauses`.
    is_fading: bool,
    stirred: Instant,
    failing_since: Option<Instant>,
    due: Instant,
}

impl Schedule {
    pub(super) fn new(pauses: RangeInclusive<Duration>, now: Instant) -> Self {
        let due = now + *pauses.start();
        Self { due, pauses, is_fading: false, stirred: now, failing_since: None }
    }

    pub(super) fn set_fading(&mut self, is_fading: bool) {
        self.is_fading = is_fading;
    }

    pub(super) fn due(&self) -> Instant {
        self.due
    }

    pub(super) fn stir(&mut self, now: Instant) {
        self.stirred = now;
        self.due = self.due.min(self.after(now, Duration::ZERO));
    }

    pub(super) fn begin_round(&mut self, now: Instant) {
        let pause = self.after(now, (now - self.stirred) / SILENCE_DIVISOR);
        // The last news gets its round as early as if it had been the first.
        let for_news = self.after(self.stirred, Duration::ZERO);
        self.due = if for_news > now { for_news } else { pause };
    }

    pub(super) fn answered(&mut self) {
        self.failing_since = None;
    }

    pub(super) fn failed(&mut self, now: Instant) {
        let outage = now - *self.failing_since.get_or_insert(now);
        self.due = self.due.min(self.after(now, outage / OUTAGE_DIVISOR));
    }

    fn after(&self, start: Instant, pause: Duration) -> Instant {
        let longest = if self.is_fading { Duration::MAX } else { *self.pauses.end() };
        start + pause.clamp(*self.pauses.start(), longest)
    }
}
