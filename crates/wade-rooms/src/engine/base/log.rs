//! The room's log: a row for each event in the order in which we took it in, saying how it is shown.
//!
//! Each participation, from our join until we join again, has a stretch of its own.

use std::sync::Arc;

use ruma::MilliSecondsSinceUnixEpoch;
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventIndex, Pdu, RoomState};
use wade_store::{
    StreamPosition,
    rooms::{Display, LogIndex, LogRow, Mark},
};

use super::{
    Base,
    present::Present,
    saved::{Saved, impl_part},
};
use crate::{JoinBoundary, Result, cache::ReadCache, history_end::ResidentsWord};

pub(crate) struct Log {
    extent: Saved<Extent>,
    residents_word: Saved<Option<Arc<ResidentsWord>>>,
    /// The last mark that was committed, and where.
    marked: (StreamPosition, Mark),
    /// See [`crate::Status::revision`].
    revision: u64,
    /// See [`crate::Status::last_correction`].
    last_correction: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Extent {
    end: LogIndex,
    floor: LogIndex,
    withdrawals: u64,
    join_boundary: JoinBoundary,
}

impl Extent {
    fn mark(&self, state: RoomState) -> Mark {
        Mark { log_end: self.end, state, withdrawals: self.withdrawals }
    }
}

impl Log {
    pub(crate) fn load(cache: &ReadCache, state: RoomState) -> Result<Self> {
        let extent: Saved<Extent> = Saved::load(cache, "log")?;
        let marked = cache.store.mark(cache.number, StreamPosition(u64::MAX))?;
        let marked = marked.unwrap_or((StreamPosition::default(), extent.mark(state)));
        Ok(Self {
            revision: extent.withdrawals,
            last_correction: extent.withdrawals,
            extent,
            residents_word: Saved::load(cache, "end of history")?,
            marked,
        })
    }

    /// Where the next row goes.
    pub(crate) fn end(&self) -> LogIndex {
        self.extent.end
    }

    /// The number of the present participation.
    pub(crate) fn participation(&self) -> u32 {
        self.extent.end.participation()
    }

    /// The row of our join, or of the room's creation.
    pub(crate) fn start(&self) -> LogIndex {
        LogIndex::start_of(self.participation())
    }

    /// No row before this is ever authorized again. It is the start, or the end of an import.
    pub(crate) fn floor(&self) -> LogIndex {
        self.extent.floor
    }

    pub(crate) fn join_boundary(&self) -> JoinBoundary {
        self.extent.join_boundary.clone().with_word(self.residents_word.clone())
    }

    pub(crate) fn set_residents_word(&mut self, word: Option<ResidentsWord>) {
        if word.is_some() || self.residents_word.is_some() {
            *self.residents_word = word.map(Arc::new);
        }
    }

    /// See [`JoinBoundary::pass`]. What was news beside our join is then old too.
    pub(crate) fn pass_join_boundary(&mut self, event: &Pdu, latest: MilliSecondsSinceUnixEpoch) {
        self.extent.join_boundary.pass(event, latest);
        self.set_residents_word(None);
    }

    pub(crate) fn join_boundary_mut(&mut self) -> &mut JoinBoundary {
        &mut self.extent.join_boundary
    }

    /// Starts the stretch of a participation that begins with `first`.
    pub(crate) fn begin_participation(&mut self, first: &Pdu) {
        let start = LogIndex::start_of(self.participation() + 1);
        (self.extent.end, self.extent.floor) = (start, start);
        self.extent.join_boundary = JoinBoundary::at(first);
        self.set_residents_word(None);
    }

    /// Changes the mark, for something that adds no row.
    pub(crate) fn count_correction(&mut self) {
        self.count_withdrawal();
        self.last_correction = self.revision;
    }

    pub(crate) fn count_withdrawal(&mut self) {
        self.count_notice();
        self.revision = self.extent.withdrawals;
    }

    /// Changes the mark, and not the revision.
    pub(crate) fn count_notice(&mut self) {
        self.extent.withdrawals += 1;
    }

    pub(crate) fn notices(&self) -> u64 {
        self.extent.withdrawals
    }

    pub(crate) fn revision(&self) -> u64 {
        self.revision
    }

    pub(crate) fn last_correction(&self) -> u64 {
        self.last_correction
    }

    pub(crate) fn end_import(&mut self) {
        self.extent.floor = self.extent.end;
    }

    /// The last mark that was committed, and where.
    pub(crate) fn marked(&self) -> (StreamPosition, Mark) {
        self.marked
    }

    pub(crate) fn set_marked(&mut self, position: StreamPosition, mark: Mark) {
        self.marked = (position, mark);
    }
}

impl_part!(Log { parts: [extent, residents_word], rest: [marked, revision, last_correction] });

impl Base {
    /// How far the room has come, as a sync token would record it.
    pub(crate) fn mark(&self, present: &Present) -> Mark {
        self.log.extent.mark(self.state(present))
    }

    /// A row that is shown and is not live owes its [notice](super::agenda::gap_notices) here.
    pub(crate) fn append_row(
        &mut self,
        present: &Present,
        event: EventIndex,
        display: Display,
    ) -> LogIndex {
        let log_index = self.log.end();
        self.log.extent.end = log_index.next();
        self.buffer.add_row(LogRow { log_index, event, display, state: self.state(present) });
        if matches!(display, Display::Quiet | Display::Late) {
            self.agenda.gap_notices.owe_for_new(log_index);
        }
        log_index
    }

    /// The row in which a message was shown early, unless it has been withdrawn.
    pub(crate) fn early_row(&mut self, event: EventIndex) -> Result<Option<LogRow>> {
        let Some(log_index) = self.buffer.meta(event)?.shown_early else { return Ok(None) };
        Ok(self.buffer.log_row(log_index)?.filter(|row| row.display != Display::Hidden))
    }

    /// The row that decides whether the event is shown.
    pub(crate) fn row_of(&mut self, event: EventIndex) -> Result<Option<LogRow>> {
        if let Some(row) = self.early_row(event)? {
            return Ok(Some(row));
        }
        let meta = self.buffer.meta(event)?;
        let log_index = meta.log_index.or(meta.shown_early);
        Ok(log_index.map(|log_index| self.buffer.log_row(log_index)).transpose()?.flatten())
    }

    /// A boundary event can cite anything. Backfill must not revise an event that came as news.
    pub(crate) fn came_as_news(&mut self, event: &Event, participation: u32) -> Result<bool> {
        let (meta, start) = (self.buffer.meta(event.index)?, LogIndex::start_of(participation));
        Ok(!meta.below_join
            && meta.log_index.is_some_and(|log_index| log_index >= start)
            && self.buffer.log_row(start)?.is_some_and(|first| event.index >= first.event))
    }

    /// Whether clients have an event in `row`, and have had it in a room whose state was full.
    pub(crate) fn is_shown_under_full_state(&self, row: Option<LogRow>) -> bool {
        row.is_some_and(|row| {
            let is_earlier = row.log_index.participation() < self.log.participation();
            row.display != Display::Hidden && (is_earlier || !self.join.is_partial())
        })
    }
}
