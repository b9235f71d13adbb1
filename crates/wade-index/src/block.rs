//! A log, cut into blocks of equal length.

use std::{ops::Range, sync::Arc};

use ruma::api::Direction;
use wade_graph::{Event, Glance};
use wade_rooms::{Display, LogIndex, Result, View};
use wade_store::{
    log_index::{BlockSummary, ROWS_PER_BLOCK as ROWS},
    rooms::LogRow,
};

use crate::words::{self, Field};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Block(pub(crate) u64);

impl Block {
    pub(crate) fn of(place: LogIndex) -> Self {
        Self(place.0 / ROWS)
    }

    pub(crate) fn places(self) -> Range<LogIndex> {
        LogIndex(self.0 * ROWS)..LogIndex((self.0 + 1) * ROWS)
    }

    pub(crate) fn is_within(self, stretch: &Range<LogIndex>) -> bool {
        stretch.start <= self.places().start && self.places().end <= stretch.end
    }

    pub(crate) fn skim(self, view: &View) -> Result<(Vec<LogRow>, Vec<Glance>)> {
        skim(view, self.places(), Direction::Forward, ROWS)
    }

    pub(crate) fn summary_of(self, events: &[Glance]) -> BlockSummary {
        let times = || events.iter().map(|event| event.time);
        BlockSummary {
            number: self.0,
            earliest: times().min().unwrap_or(0),
            latest: times().max().unwrap_or(0),
            words: words::filter_of(events.iter().filter_map(|it| Some(Field::text_of(it)?.1))),
        }
    }

    /// The blocks that have no summary: those at the ends of each stretch, which may still grow,
    /// those that the indexer has yet to reach, and the one below in which the room's creation may be.
    pub(crate) fn without_summary(view: &View) -> Result<Vec<Self>> {
        let (indexed, mut blocks) = (view.store().indexed_stretches(view.number())?, Vec::new());
        for stretch in view.stretches()? {
            let participation = stretch.start.participation();
            let indexed = indexed.get(&participation).cloned().unwrap_or(nothing_of(participation));
            let below = Self::of(stretch.start).0..indexed.start.0.div_ceil(ROWS);
            let above = Self::of(indexed.end.max(stretch.start)).0..stretch.end.0.div_ceil(ROWS);
            blocks.extend(below.rev().map(Self));
            blocks.extend(above.rev().map(Self));
            blocks.push(Self::of(LogIndex::floor_of(participation)));
        }
        Ok(blocks)
    }
}

/// Whether the index is further behind a log than it is between two of its commits.
pub(crate) fn lacks_a_whole_block(view: &View) -> Result<bool> {
    let indexed = view.store().indexed_stretches(view.number())?;
    Ok(view.stretches()?.into_iter().any(|stretch| {
        let participation = stretch.start.participation();
        let done = indexed.get(&participation).cloned().unwrap_or(nothing_of(participation));
        done.start.0 >= stretch.start.0 + ROWS || stretch.end.0 >= done.end.0 + ROWS
    }))
}

/// The empty stretch from which a participation's index grows in both directions, as its log does.
pub(crate) fn nothing_of(participation: u32) -> Range<LogIndex> {
    LogIndex::start_of(participation)..LogIndex::start_of(participation)
}

/// Where events are read from. They never enter the room's cache, where they would displace those
/// that the writer needs.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    CacheOrStore,
    /// For an event that has just gained or lost its content, which the cache follows a moment later.
    Store,
}

/// The rows at `places`, hidden ones too, with their events as they were sent.
pub(crate) fn read(
    view: &View,
    places: Range<LogIndex>,
    source: Source,
) -> Result<Vec<(LogRow, Arc<Event>)>> {
    let (store, room) = (view.store(), view.number());
    let rows = store.log(room, places, Direction::Forward, Display::Hidden, ROWS as usize)?;
    let cached = |row: &LogRow| match source {
        Source::CacheOrStore => view.cached_event(row.event),
        Source::Store => None,
    };
    let rows = Vec::from_iter(rows.into_iter().map(|row| (cached(&row), row)));
    let absent = rows.iter().filter(|(event, _)| event.is_none()).map(|(_, row)| row.event);
    let stored = store.events(room, view.id(), &Vec::from_iter(absent))?;
    let mut stored = stored.into_iter().map(Arc::new);
    let complete = |(event, row): (Option<_>, _)| Some((row, event.or_else(|| stored.next())?));
    Ok(rows.into_iter().filter_map(complete).collect())
}

/// Up to `limit` rows from one end of `places` that are shown and have not expired, and a glance at each.
pub(crate) fn skim(
    view: &View,
    places: Range<LogIndex>,
    direction: Direction,
    limit: u64,
) -> Result<(Vec<LogRow>, Vec<Glance>)> {
    let (store, room) = (view.store(), view.number());
    let rows = view.shown_rows(places, direction, Display::Quiet, limit as usize)?;
    let events = store.glances(room, view.id(), &Vec::from_iter(rows.iter().map(|it| it.event)))?;
    Ok((rows, events))
}

pub(crate) fn time_of(event: &Event) -> u64 {
    event.origin_server_ts().get().into()
}
