//! The walk from an event to the ancestors that stand for its parents (journal/senders-that-stall.md).
//!
//! A parent that cannot be stored leads on to its own. In a wide graph those lead on to more of their kind, and
//! back to the first of them. But nearly all are also the parents of some event with a state that the walk has
//! met. That one has taken in whatever lies behind them, so the walk ends there.

use std::collections::{BTreeSet, VecDeque};

use wade_graph::{Event, EventHash, EventIndex, Graph};

use super::buffer::WriteBuffer;
use crate::{Result, ancestry::parents};

/// An ancestor that lies behind more events than this which cannot be stored is as good as lost.
pub(crate) const MOST_PASSED: usize = 1024;

#[derive(Default)]
pub(crate) struct WayBack {
    unvisited: VecDeque<EventHash>,
    seen: BTreeSet<EventHash>,
    /// The events to be passed through once nothing nearer is left, each with its parents.
    to_pass: VecDeque<(EventHash, Vec<EventHash>)>,
    /// The events that stand for their ancestors, and whose parents are not yet in `stood_for`.
    standing: Vec<EventIndex>,
    stood_for: BTreeSet<EventHash>,
}

impl WayBack {
    pub(crate) fn from(event: &Event) -> Self {
        Self { unvisited: parents(event).collect(), ..Self::default() }
    }

    /// Gives each ancestor once, the nearest first.
    pub(crate) fn next(&mut self, buffer: &WriteBuffer) -> Result<Option<EventHash>> {
        loop {
            if let Some(hash) = self.unvisited.pop_front() {
                if self.seen.insert(hash) {
                    return Ok(Some(hash));
                }
            } else if let Some((passed, its_parents)) = self.to_pass.pop_front() {
                if !self.is_stood_for(buffer, passed)? {
                    self.unvisited.extend(its_parents);
                }
            } else {
                return Ok(None);
            }
        }
    }

    /// Takes back the passes that have yet to be made, but for the `wanted` events.
    pub(crate) fn pass_only(&mut self, wanted: impl Fn(EventHash) -> bool) {
        self.to_pass.retain(|&(passed, _)| wanted(passed));
    }

    /// `event` stands for all its ancestors.
    pub(crate) fn end_at(&mut self, event: EventIndex) {
        self.standing.push(event);
    }

    pub(crate) fn look_through(&mut self, event: &Event) {
        self.unvisited.extend(parents(event));
    }

    /// `event` is absent, and its `parents` take its place.
    pub(crate) fn pass_through(&mut self, event: EventHash, parents: Vec<EventHash>) {
        self.to_pass.push_back((event, parents));
    }

    /// Until a bridge has passed through `absent`, its children have at best done without it.
    fn is_stood_for(&mut self, buffer: &WriteBuffer, absent: EventHash) -> Result<bool> {
        if !buffer.passed_through.contains_key(&absent) {
            return Ok(false);
        }
        for event in self.standing.drain(..) {
            self.stood_for.extend(parents(&*buffer.event(event)?));
        }
        Ok(self.stood_for.contains(&absent))
    }
}
