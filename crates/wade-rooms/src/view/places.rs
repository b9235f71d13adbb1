//! Where rows are in history, for whoever asks for the last, the newest or the unread (ruling 38).
//!
//! The order of the log says only what is new. A row that no timeline has may belong long before its neighbours.

use std::ops::Range;

use ruma::{EventId, api::Direction};
use wade_graph::{Event, Graph};
use wade_store::{
    StreamPosition,
    rooms::{Display, HistoryIndex, LogIndex},
};

use super::View;
use crate::Result;

const NOW: StreamPosition = StreamPosition(u64::MAX);
/// How many rows' places are read in one query.
const ROWS_AT_ONCE: usize = 4096;

impl View {
    /// Where each of `rows` is now. They must be in the order of the log.
    pub fn places_of(&self, rows: impl Iterator<Item = LogIndex>) -> Result<Vec<HistoryIndex>> {
        let mut places = Vec::from_iter(rows.map(HistoryIndex::of));
        let mut rest = &mut places[..];
        while let Some(first) = rest.first().map(|it| it.row) {
            let near = rest.partition_point(|it| it.row.0 - first.0 < ROWS_AT_ONCE as u64);
            let (near, far) = rest.split_at_mut(near);
            let rows = first..near[near.len() - 1].row.next();
            for moved in self.store().moved_from(self.number(), rows, NOW)? {
                if let Ok(nth) = near.binary_search_by_key(&moved.row, |it| it.row) {
                    near[nth] = moved;
                }
            }
            rest = far;
        }
        Ok(places)
    }

    /// How far a user has read who has read the event `id`. A client has the live events in the order of its
    /// timeline, wherever history has them. `None` if the event has no row.
    pub fn place_for_a_receipt(&self, id: &EventId) -> Result<Option<HistoryIndex>> {
        let Some(event) = self.find(id)? else { return Ok(None) };
        let meta = self.meta(event.index)?;
        let rows = meta.shown_early.into_iter().chain(meta.log_index);
        let rows = self.store().log_rows(self.number(), rows)?;
        let row = rows.into_iter().max_by_key(|row| row.display);
        let place = row.map(|row| match row.display {
            Display::Live => Ok(HistoryIndex::of(row.log_index)),
            _ => self.history_index(row.log_index, NOW),
        });
        place.transpose()
    }

    /// The first row that follows all the events in `rows` that no timeline has and that `count`, in the
    /// order of `/messages`. `None` if they all belong before `rows`.
    pub fn last_late_place(
        &self,
        rows: Range<LogIndex>,
        count: impl Fn(&Event) -> bool,
    ) -> Result<Option<LogIndex>> {
        let (store, room, mut end, mut last) = (self.store(), self.number(), rows.end, None);
        loop {
            // Rows only ever move back.
            let unread = last.unwrap_or(rows.start)..end;
            let shown =
                store.log(room, unread, Direction::Backward, Display::Quiet, ROWS_AT_ONCE)?;
            let late = Vec::from_iter(shown.iter().rev().filter(|it| it.display != Display::Live));
            let places = self.places_of(late.iter().map(|row| row.log_index))?;
            for (row, place) in late.into_iter().zip(places).rev() {
                let next = Some(place.next().anchor).filter(|&next| next >= rows.start);
                if next > last && count(&*self.event(row.event)?) {
                    last = next;
                }
            }
            match shown.get(ROWS_AT_ONCE - 1) {
                Some(oldest) => end = oldest.log_index,
                None => return Ok(last),
            }
        }
    }
}
