//! Going on with a scroll that began on Synapse.
//!
//! Synapse pages by depth, and an import keeps the order of arrival. So within a fork no row divides what
//! a client has been given from what it lacks.

use ruma::api::Direction;
use wade_store::rooms::{Display, LogIndex};

use super::{LogEntry, View};
use crate::Result;

/// A branch is taken to have ended after so many rows of others.
const FURTHEST_APART: usize = 20_000;
const READ_AT_ONCE: usize = 500;

/// How far Synapse had come, in its order: by depth, and then by arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SynapseScroll {
    pub direction: Direction,
    pub depth: u64,
    /// The rows of that depth are divided just before this.
    pub row: LogIndex,
}

impl SynapseScroll {
    /// For an `entry` that was imported.
    pub(super) fn has_given(&self, entry: &LogEntry) -> bool {
        let is_before = (entry.event.stated_depth(), entry.log_index) < (self.depth, self.row);
        is_before == (self.direction == Direction::Forward)
    }
}

impl View {
    /// Where to go on from, so as to pass every row that `scroll` has yet to give.
    pub fn resume_from_synapse(&self, scroll: SynapseScroll) -> Result<LogIndex> {
        let (mut rest, outwards) = match scroll.direction {
            Direction::Backward => (scroll.row..self.end_of_import()?, Direction::Forward),
            Direction::Forward => (LogIndex::MIN..scroll.row, Direction::Backward),
        };
        let (mut furthest, mut given_since) = (scroll.row, 0);
        while given_since < FURTHEST_APART
            && let entries @ [_, ..] =
                &self.log(rest.clone(), outwards, Display::Quiet, READ_AT_ONCE)?[..]
        {
            for entry in entries {
                let (end, past) = match outwards {
                    Direction::Forward => (&mut rest.start, entry.log_index.next()),
                    Direction::Backward => (&mut rest.end, entry.log_index),
                };
                *end = past;
                match scroll.has_given(entry) {
                    true => given_since += 1,
                    false => (furthest, given_since) = (past, 0),
                }
            }
        }
        Ok(furthest)
    }

    pub(super) fn end_of_import(&self) -> Result<LogIndex> {
        let mark = self.mark(self.store().last_reserved_position())?;
        Ok(mark.map_or(LogIndex::MIN, |mark| mark.log_end))
    }
}
