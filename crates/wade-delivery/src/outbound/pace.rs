//! A queue that lets its items out at a steady rate.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// Unused time that may be made up for at once, which also covers the timer's coarseness.
const BURST: Duration = Duration::from_millis(10);

/// What is urgent goes before all that came up to this much earlier.
const HEAD_START: Duration = Duration::from_secs(4);

pub(super) struct Paced<T> {
    /// The urgent and the rest, with when each came.
    waiting: [VecDeque<(Instant, T)>; 2],
    interval: Duration,
    /// When the items let out so far will have been paid for.
    paid_until: Instant,
}

impl<T> Paced<T> {
    pub(super) fn new(interval: Duration, now: Instant) -> Self {
        Self { waiting: Default::default(), interval, paid_until: now }
    }

    pub(super) fn push(&mut self, now: Instant, item: T, is_urgent: bool) {
        self.waiting[usize::from(!is_urgent)].push_back((now, item));
    }

    /// Moves up the items that have become urgent.
    pub(super) fn hurry(&mut self, is_urgent: impl Fn(&T) -> bool) {
        let (urgent, rest) = self.waiting[1].drain(..).partition(|(_, item)| is_urgent(item));
        self.waiting[1] = rest;
        self.waiting[0].extend::<VecDeque<_>>(urgent);
    }

    /// By when the item that [`Self::pop`] would give should have gone. This ranks it against others.
    pub(super) fn due(&self, now: Instant) -> Option<Instant> {
        self.first(now).map(|(due, _)| due)
    }

    pub(super) fn pop(&mut self, now: Instant) -> Option<T> {
        let (_, line) = self.first(now)?;
        self.paid_until = self.paid_until.max(now) + self.interval;
        self.waiting[line].pop_front().map(|(_, item)| item)
    }

    pub(super) fn wake_at(&self) -> Option<Instant> {
        self.waiting.iter().any(|it| !it.is_empty()).then(|| self.paid_until - BURST / 2)
    }

    fn first(&self, now: Instant) -> Option<(Instant, usize)> {
        let due =
            |line: usize| Some((self.waiting[line].front()?.0 + HEAD_START * line as u32, line));
        (0..2).filter_map(due).min().filter(|_| self.paid_until <= now + BURST)
    }
}
