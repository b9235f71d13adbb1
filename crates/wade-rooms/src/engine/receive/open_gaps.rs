//! Where the timeline has passed events that are still being fetched.
//!
//! A user who scrolls back stops there until they have come. Any member can cite an event that does not
//! exist, so that lasts only for a while. What comes afterwards has a
//! [notice](crate::engine::gap_notices).

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use ruma::{EventId, OwnedEventId};
use wade_graph::Pdu;
use wade_store::{Batch, rooms::LogIndex};

use crate::{
    Result,
    cache::ReadCache,
    engine::{
        Engine,
        saved::{Part, Saved},
    },
};

pub(crate) const OPEN_GAPS_FIELD: &str = "open gaps";

/// Time to fetch a few thousand events from a plain peer.
const OPEN_FOR: Duration = Duration::from_secs(20);
/// After an outage thousands of messages lack parents, and their gaps are nearly all the same one.
const MOST_OPEN: usize = 64;

/// The rows that follow a gap, each with its message.
pub(crate) type AfterGaps = BTreeMap<LogIndex, OwnedEventId>;

pub(crate) struct OpenGaps {
    rows: Saved<AfterGaps>,
    /// After a restart each has its whole time again.
    open_until: BTreeMap<LogIndex, Instant>,
}

impl OpenGaps {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self { rows: Saved::load(cache, OPEN_GAPS_FIELD)?, open_until: BTreeMap::new() })
    }

    pub(crate) fn next_due(&self) -> Option<Instant> {
        self.open_until.values().min().copied()
    }

    /// Closes those that have had their time.
    pub(super) fn set_time(&mut self, now: Instant) {
        for row in Vec::from_iter(self.rows.keys().copied()) {
            if *self.open_until.entry(row).or_insert(now + OPEN_FOR) <= now {
                self.close(row);
            }
        }
    }

    fn close(&mut self, row: LogIndex) {
        self.rows.remove(&row);
        self.open_until.remove(&row);
    }
}

impl Part for OpenGaps {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.rows.save(cache, batch);
    }
}

impl Engine {
    /// Whether a parent of `event` is still to be fetched, or is shelved. One that lacks only a key is not.
    pub(super) fn lacks_a_parent(&mut self, event: &Pdu) -> Result<bool> {
        for parent in event.prev_events() {
            let is_away = self.buffer.find(parent)?.is_none_or(|index| self.shelf.has(index));
            if is_away && self.pending.key_search(parent).is_none() {
                return Ok(!self.is_boundary_event(event));
            }
        }
        Ok(false)
    }

    /// Says whether `message` has been shown early, and so has a row at which a scroll can stop.
    pub(super) fn open_gap_before(&mut self, message: &EventId) -> Result<bool> {
        let found = self.buffer.find_meta(message)?;
        let Some(row) = found.and_then(|(_, meta)| meta.shown_early) else { return Ok(false) };
        // A gap is opened once, in the turn in which the timeline passes it.
        if row >= self.log.marked().1.log_end && self.open_gaps.rows.len() < MOST_OPEN {
            self.open_gaps.rows.insert(row, message.to_owned());
        }
        Ok(true)
    }

    /// A gap is filled when the message after it is in the graph, and all rows are in their places.
    pub(crate) fn close_filled_gaps(&mut self) {
        let is_filled =
            |id: &EventId| !self.history_order.has_work() && self.pending.get(id).is_none();
        let filled = self.open_gaps.rows.iter().filter(|(_, id)| is_filled(id));
        for row in Vec::from_iter(filled.map(|(&row, _)| row)) {
            self.open_gaps.close(row);
        }
    }
}
