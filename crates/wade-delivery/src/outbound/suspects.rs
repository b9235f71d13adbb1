//! Finding out what a peer fails on, while it is sent everything else.
//!
//! A failure does not say whether the peer is down or cannot take what we sent. So a room whose
//! events have failed twice is sent alone from then on, and so are EDUs. Each attempt begins with an
//! empty transaction. If that is taken and the other is not, the next is half as large, and what
//! fails by itself is [put aside](super::refused).

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use http::StatusCode;
use ruma::OwnedRoomId;
use wade_edus::MAX_EDUS;

use super::link::Outcome;
use crate::transaction::MAX_PDUS;

const FAILURES: u32 = 2;

/// For this long a peer that says it is busy is believed, and what it is owed stays in order.
const PATIENCE: Duration = Duration::from_mins(2);

/// A queue of things that go to a peer in order.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Line {
    Room(OwnedRoomId),
    Edus,
}

/// How to send from a line that is suspect.
#[derive(Clone, Copy, Debug)]
pub(super) struct Caution {
    pub(super) most: u32,
    /// Nothing has been blamed yet, so the peer may only be slow.
    pub(super) is_whole: bool,
    believes_busy: bool,
}

impl Caution {
    /// Whether to repeat later, in the same order, what a peer has refused as busy with `status`.
    /// A full disk is no fault of what was sent, however long it lasts.
    pub(super) fn waits_for(self, status: StatusCode) -> bool {
        self.believes_busy || status == StatusCode::INSUFFICIENT_STORAGE
    }
}

/// The lines to one peer that have failed lately.
#[derive(Default)]
pub(super) struct Suspects(HashMap<Line, Record>);

struct Record {
    failures: u32,
    most: u32,
    deferred_since: Option<Instant>,
}

impl Line {
    fn most(&self) -> u32 {
        if *self == Self::Edus { MAX_EDUS as u32 } else { MAX_PDUS }
    }
}

impl Suspects {
    pub(super) fn caution(&self, now: Instant, line: &Line) -> Option<Caution> {
        let record = self.0.get(line).filter(|record| record.failures >= FAILURES)?;
        let believes_busy = record.deferred_since.is_none_or(|since| now < since + PATIENCE);
        Some(Caution { most: record.most, is_whole: record.most == line.most(), believes_busy })
    }

    /// A transaction with something from `line` has ended.
    pub(super) fn note(&mut self, now: Instant, line: &Line, outcome: Outcome) {
        let most = line.most();
        if matches!(outcome, Outcome::Failed { .. }) {
            self.0.entry(line.clone()).or_insert(Record {
                failures: 0,
                most,
                deferred_since: None,
            });
        }
        let Some(record) = self.0.get_mut(line) else { return };
        match outcome {
            Outcome::Failed { .. } => record.failures = record.failures.saturating_add(1),
            Outcome::Deferred { .. } => record.deferred_since = record.deferred_since.or(Some(now)),
            Outcome::Indigestible { count } => record.most = count.div_ceil(2),
            Outcome::PutAside => record.deferred_since = None,
            Outcome::Taken if record.most < most => record.most = most.min(2 * record.most),
            Outcome::Taken => _ = self.0.remove(line),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_loses_its_place_because_a_peers_disk_stays_full() {
        let (mut suspects, now) = (Suspects::default(), Instant::now());
        for _ in 0..FAILURES {
            suspects.note(now, &Line::Edus, Outcome::Failed { retry_after: None });
        }
        suspects.note(now, &Line::Edus, Outcome::Deferred { retry_after: Duration::ZERO });
        let caution = suspects.caution(now + 100 * PATIENCE, &Line::Edus).unwrap();
        assert!(caution.waits_for(StatusCode::INSUFFICIENT_STORAGE));
        assert!(!caution.waits_for(StatusCode::TOO_MANY_REQUESTS));
    }
}
