//! A queue that lets its items out at a steady rate.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// Unused time that may be made up for at once, which also covers the timer's coarseness.
const BURST: Duration = Duration::from_millis(10);

pub(super) struct Paced<T> {
    waiting: VecDeque<T>,
    interval: Duration,
    /// When the items let out so far will have been paid for.
    paid_until: Instant,
}

impl<T> Paced<T> {
    pub(super) fn new(interval: Duration, now: Instant) -> Self {
        Self { waiting: VecDeque::new(), interval, paid_until: now }
    }

    pub(super) fn push(&mut self, item: T) {
        self.waiting.push_back(item);
    }

    pub(super) fn pop(&mut self, now: Instant) -> Option<T> {
        let item = self.waiting.pop_front_if(|_| self.paid_until <= now + BURST)?;
        self.paid_until = self.paid_until.max(now) + self.interval;
        Some(item)
    }

    pub(super) fn wake_at(&self) -> Option<Instant> {
        self.waiting.front().map(|_| self.paid_until - BURST / 2)
    }
}
