//! One peer's transactions: one at a time, with a rest after each failure.

use std::{
    mem,
    ops::Range,
    time::{Duration, Instant},
};

use ruma::OwnedRoomId;
use wade_rooms::OutboxIndex;

use super::report::PeerReport;
use crate::transaction::MAX_PDUS;

/// Until a peer has answered, so that the many that never will hold little of our memory.
const FIRST_PDUS: u32 = 8;

const MIN_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_hours(1);

/// A peer rests for this fraction of the time for which it has been failing, so an outage is
/// prolonged by that fraction at most.
const BACKOFF_DIVISOR: u32 = 8;
/// For one that has not answered since we started. Nearly all of those are dead for good.
const STRANGERS_BACKOFF_DIVISOR: u32 = 2;

/// For this long after an answer, the connection is likely to be open still.
const STAYS_WARM: Duration = Duration::from_mins(1);

/// The stretches of rooms' outboxes that make up one transaction.
pub(super) type Batch = Vec<(OwnedRoomId, Range<OutboxIndex>)>;

#[derive(Clone, Copy, Debug)]
pub(super) enum Outcome {
    Taken,
    Failed {
        retry_after: Option<Duration>,
    },
    /// The peer takes an empty transaction, and has no room for this one at the moment.
    Deferred {
        retry_after: Duration,
    },
    /// The peer takes an empty transaction, and fails on something among these events or EDUs.
    Indigestible {
        count: u32,
    },
    /// It fails on the one event or EDU, which is now kept elsewhere.
    PutAside,
}

/// What starting a transaction is likely to cost, and how likely it is to be of use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Queue {
    /// Warm, and in a small room with us. That conversation must not wait for the thousands of
    /// transactions that one message in a huge room sets off.
    Close,
    Warm,
    Cold,
    Failing,
    /// Cold, and owed only EDUs. One change of a device list may add thousands, which must not delay
    /// the events of the others.
    EdusOnly,
}

#[derive(Default)]
pub(super) struct Link {
    phase: Phase,
    /// In flight, or failed and to be repeated unchanged.
    batch: Batch,
    answered: Option<Instant>,
    failing_since: Option<Instant>,
    /// When it was last owed something in a small room.
    conversed: Option<Instant>,
    /// Whether the peer has made or granted another request since our last attempt began.
    is_alive: bool,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Idle,
    Queued,
    Sending,
    /// A sign of life ends the rest at `at_least`.
    BackingOff {
        until: Instant,
        at_least: Instant,
    },
}

/// What became of a batch that is not to be repeated, or when to repeat it.
#[derive(Default)]
pub(super) struct Ending {
    pub(super) done: Batch,
    pub(super) returned: Batch,
    pub(super) backoff_until: Option<Instant>,
}

impl Link {
    /// The queue to join, unless the peer is in one already, busy or resting.
    pub(super) fn queue_up(&mut self, now: Instant) -> Option<Queue> {
        if !self.is_free(now) {
            return None;
        }
        self.phase = Phase::Queued;
        Some(self.queue(now))
    }

    pub(super) fn queue(&self, now: Instant) -> Queue {
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| now < time + STAYS_WARM);
        match self.failing_since {
            Some(_) if !self.is_alive => Queue::Failing,
            None if is_recent(self.answered) && is_recent(self.conversed) => Queue::Close,
            None if is_recent(self.answered) => Queue::Warm,
            _ => Queue::Cold,
        }
    }

    pub(super) fn is_free(&self, now: Instant) -> bool {
        match self.phase {
            Phase::Idle => true,
            Phase::BackingOff { until, .. } => until <= now,
            Phase::Queued | Phase::Sending => false,
        }
    }

    /// Whether a batch of events has failed and is to be repeated.
    pub(super) fn has_batch(&self) -> bool {
        !self.batch.is_empty()
    }

    pub(super) fn is_failing(&self) -> bool {
        self.failing_since.is_some()
    }

    pub(super) fn converse(&mut self, now: Instant) {
        self.conversed = Some(now);
    }

    /// The batch to send: the one that failed, or what `pack` makes of up to so many PDUs.
    pub(super) fn start(&mut self, pack: impl FnOnce(u32) -> Batch) -> Option<Batch> {
        if self.batch.is_empty() {
            self.batch = pack(if self.answered.is_some() { MAX_PDUS } else { FIRST_PDUS });
        }
        self.is_alive = false;
        self.phase = if self.batch.is_empty() { Phase::Idle } else { Phase::Sending };
        Some(self.batch.clone()).filter(|batch| !batch.is_empty())
    }

    /// For a transaction that is not to be repeated, when [`Self::start`] has found nothing.
    pub(super) fn start_without_a_batch(&mut self) {
        self.phase = Phase::Sending;
    }

    pub(super) fn end(&mut self, now: Instant, outcome: Outcome) -> Ending {
        let retry_after = match outcome {
            Outcome::Failed { retry_after } => retry_after,
            Outcome::Deferred { retry_after } => {
                self.is_alive = true;
                Some(retry_after)
            }
            Outcome::Taken | Outcome::PutAside | Outcome::Indigestible { .. } => {
                (self.phase, self.answered, self.failing_since) = (Phase::Idle, Some(now), None);
                let batch = self.give_up_batch();
                return match outcome {
                    Outcome::Indigestible { .. } => Ending { returned: batch, ..Ending::default() },
                    _ => Ending { done: batch, ..Ending::default() },
                };
            }
        };
        Ending { backoff_until: Some(self.rest(now, retry_after)), ..Ending::default() }
    }

    /// What is in flight or has failed, which will then not be repeated.
    pub(super) fn give_up_batch(&mut self) -> Batch {
        mem::take(&mut self.batch)
    }

    /// The new end of the peer's rest, if this brings it forward.
    pub(super) fn showed_life(&mut self) -> Option<Instant> {
        self.is_alive = true;
        match &mut self.phase {
            Phase::BackingOff { until, at_least } if *at_least < *until => {
                *until = *at_least;
                Some(*until)
            }
            _ => None,
        }
    }

    pub(super) fn report(&self, now: Instant, report: &mut PeerReport) {
        report.answered_ago = self.answered.map(|time| now - time);
        report.failing_for = self.failing_since.map(|time| now - time);
        if let Phase::BackingOff { until, .. } = self.phase {
            report.next_attempt_in = until.checked_duration_since(now);
        }
    }

    fn rest(&mut self, now: Instant, retry_after: Option<Duration>) -> Instant {
        let failing_for = now - *self.failing_since.get_or_insert(now);
        let at_least = now + retry_after.unwrap_or_default().clamp(MIN_BACKOFF, MAX_BACKOFF);
        let divisor =
            if self.answered.is_some() { BACKOFF_DIVISOR } else { STRANGERS_BACKOFF_DIVISOR };
        let earned = if self.is_alive { Duration::ZERO } else { failing_for / divisor };
        let until = at_least.max(now + earned.min(MAX_BACKOFF));
        self.phase = Phase::BackingOff { until, at_least };
        until
    }
}
