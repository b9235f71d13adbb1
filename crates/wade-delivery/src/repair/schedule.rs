//! When the next round is due: soon after news, and ever later while there is none.

use std::{
    ops::RangeInclusive,
    time::{Duration, Instant},
};

/// The pause is this fraction of the silence so far.
const SILENCE_DIVISOR: u32 = 2;
/// While no peer answers it is this fraction of the outage, which is prolonged by no more.
const OUTAGE_DIVISOR: u32 = 8;
/// A pause of at least four of these beats ends early, on a beat.
const BEATS: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(5)];

pub(super) struct Schedule {
    /// What the beats are counted from, if it keeps to them.
    epoch: Option<Instant>,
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
        Self { epoch: None, due, pauses, is_fading: false, stirred: now, failing_since: None }
    }

    pub(super) fn in_step_with(self, epoch: Instant) -> Self {
        Self { epoch: Some(epoch), ..self }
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
        self.due = if for_news > now { for_news } else { self.on_a_beat(now, pause) };
    }

    fn on_a_beat(&self, now: Instant, due: Instant) -> Instant {
        let beat = BEATS.into_iter().find(|&beat| now + 4 * beat <= due);
        let Some((epoch, beat)) = self.epoch.zip(beat) else { return due };
        epoch + Duration::from_secs((due - epoch).as_secs() / beat.as_secs() * beat.as_secs())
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
