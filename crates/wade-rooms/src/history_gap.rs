//! The history before a participation that backfill has yet to fetch, and which rows pages may have meanwhile.

pub(crate) mod ancestry;

use ruma::OwnedEventId;
use serde::{Deserialize, Serialize};
use wade_graph::State;
use wade_store::rooms::LogIndex;

use self::ancestry::Ancestry;
use crate::JoinBoundary;

/// How many events of history we fetch that no user asked for. Anyone can push an ancient event.
pub(crate) const MOST_UNASKED: u64 = 2000;

/// Has the oldest row of the first screen so far, or `None` if there is no such screen.
pub(crate) const FIRST_SCREEN_FIELD: &str = "first screen";

/// The history before a participation that has not been fetched.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gap {
    /// The events to backfill from, in the order in which they were met. Empty once the gap is closed.
    pub frontier: Vec<OwnedEventId>,
    /// The participation's oldest row in the log so far.
    pub oldest: LogIndex,
    /// Not used. It keeps its place in the records that older versions have written.
    pub(crate) retired: State,
    pub(crate) ancestry: Ancestry,
    /// Where the participation before this one began. Older history belongs in its gap.
    pub(crate) previous: JoinBoundary,
}

impl Gap {
    /// Whether less of it has been fetched than we would fetch unasked.
    pub(crate) fn is_shallow(&self) -> bool {
        LogIndex::start_of(self.oldest.participation()).0.saturating_sub(self.oldest.0)
            < MOST_UNASKED
    }
}

pub(crate) fn gap_field(participation: u32) -> String {
    format!("gap {participation}")
}

/// An event in a gap's frontier, for which no peer has been asked, may belong among the rows that backfill
/// has added. So no page has those `below` one row, until peers' answers have come down as far as
/// the row that had been `reached`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Unsettled {
    V1 {
        below: LogIndex,
        reached: LogIndex,
    },
    /// No peer gave the event when last asked. One may yet, so each scroll asks again before it goes on.
    Lost {
        below: LogIndex,
        reached: LogIndex,
    },
}

impl Unsettled {
    pub(crate) fn rows(self) -> (LogIndex, LogIndex) {
        let (Self::V1 { below, reached } | Self::Lost { below, reached }) = self;
        (below, reached)
    }
}

pub(crate) fn unsettled_field(participation: u32) -> String {
    format!("unsettled in gap {participation}")
}
