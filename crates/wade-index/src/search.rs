//! Searching the messages of several rooms.
//!
//! Only the blocks whose filter may match are read, those with the latest events first. One request
//! does a bounded amount of that, and says where the next is to go on.

use std::{cmp::Reverse, fmt, str::FromStr};

use wade_graph::Pdu;
use wade_limits::reading::{SEARCH_BYTES, SEARCH_FILTERS, SEARCH_MATCHES};
use wade_rooms::{LogIndex, Result};

use crate::{
    Reader,
    block::{self, Block, time_of},
    words::{Field, Query, WordFilter},
};

/// An event's place in the order of time across rooms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    time: u64,
    room: u32,
    pub place: LogIndex,
}

impl Position {
    /// After every event.
    pub const END: Self = Self::after(u64::MAX);

    /// The first that comes after this one.
    pub fn next(self) -> Self {
        Self { place: self.place.next(), ..self }
    }

    const fn after(time: u64) -> Self {
        Self { time, room: u32::MAX, place: LogIndex::MAX }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}_{}_{}", self.time, self.room, self.place.0)
    }
}

impl FromStr for Position {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut numbers = text.splitn(3, '_');
        let mut next = || numbers.next().unwrap_or_default();
        Ok(Self { time: next().parse()?, room: next().parse()?, place: LogIndex(next().parse()?) })
    }
}

pub struct Search<F> {
    pub query: Query,
    pub fields: Vec<Field>,
    /// What else an event must satisfy.
    pub filter: F,
    /// Only what comes before this is wanted.
    pub before: Position,
}

pub struct Match {
    /// Which of the readers found it.
    pub reader: usize,
    pub position: Position,
    pub rank: f64,
}

pub struct Matches {
    /// The latest first.
    pub found: Vec<Match>,
    /// Where to go on after those, unless everything has been searched.
    pub rest: Option<Position>,
}

/// A block that may hold a match, none of whose events is later than `latest`.
struct Candidate {
    latest: u64,
    reader: usize,
    block: Block,
}

impl<F: Fn(&Pdu) -> bool + Sync> Search<F> {
    pub fn run(&self, readers: &[impl Reader + Sync]) -> Result<Matches> {
        let Some(first) = readers.first() else {
            return Ok(Matches { found: Vec::new(), rest: None });
        };
        let store = first.view().store();
        let share_among = |numbers: &[usize]| {
            store.map_in_parallel(numbers.iter(), |&number| {
                self.candidates(&readers[number], number, SEARCH_FILTERS.div_ceil(numbers.len()))
            })
        };
        let mut numbers = Vec::from_iter(0..readers.len());
        let mut each = share_among(&numbers)?;
        // Most rooms are short, and leave their shares to the long ones.
        numbers.retain(|&number| each[number].1.is_some());
        if (1..readers.len()).contains(&numbers.len()) {
            for (&number, more) in numbers.iter().zip(share_among(&numbers)?) {
                each[number] = more;
            }
        }
        // Nothing later than this has been passed over.
        let mut unsearched = each.iter().filter_map(|(_, untested)| *untested).max();
        let mut candidates =
            Vec::from_iter(each.into_iter().flat_map(|(candidates, _)| candidates));
        candidates.sort_unstable_by_key(|candidate| Reverse(candidate.latest));

        let (mut found, mut bytes) = (Vec::new(), 0);
        for Candidate { latest, reader, block } in candidates {
            if self.may_stop_at(latest) && (found.len() >= SEARCH_MATCHES || bytes >= SEARCH_BYTES)
            {
                unsearched = unsearched.max(Some(latest));
                break;
            }
            bytes += self.search_block(&readers[reader], reader, block, &mut found)?;
        }
        found.sort_unstable_by_key(|found| Reverse(found.position));

        let rest = unsearched.map(Position::after);
        found.retain(|found| rest.is_none_or(|rest| found.position >= rest));
        Ok(Matches { found, rest })
    }

    /// Whether a block that reaches `latest` can be left to the next request, which must begin earlier
    /// than this one. Blocks without a summary never can. False timestamps can make many others span
    /// the start, and the request then takes longer.
    fn may_stop_at(&self, latest: u64) -> bool {
        latest < self.before.time
    }

    /// Also gives the time up to which the room has blocks whose filters were not tested.
    fn candidates(
        &self,
        reader: &impl Reader,
        number: usize,
        filters: usize,
    ) -> Result<(Vec<Candidate>, Option<u64>)> {
        let (view, end) = (reader.view(), reader.log_end()?);
        let without_summary = Block::without_summary(view)?;
        let mut blocks = Vec::from_iter(without_summary.iter().map(|&block| (u64::MAX, block)));
        let mut first = None;
        let untested = loop {
            let mut summaries =
                view.store().blocks_until(view.number(), self.before.time, first, filters + 1)?;
            first = summaries.get(filters).map(|summary| (summary.latest, summary.number));
            summaries.truncate(filters);
            for summary in summaries {
                let block = Block(summary.number);
                // The indexer may have summarized it just now.
                if WordFilter(summary.words).may_match(&self.query)
                    && !without_summary.contains(&block)
                {
                    blocks.push((summary.latest, block));
                }
            }
            let untested = first.map(|(latest, _)| latest);
            if untested.is_none_or(|latest| self.may_stop_at(latest)) {
                break untested;
            }
        };
        let blocks = blocks.into_iter().filter(|(_, block)| block.places().start < end);
        Ok((
            blocks.map(|(latest, block)| Candidate { latest, reader: number, block }).collect(),
            untested,
        ))
    }

    /// Returns the bytes that it has read.
    fn search_block(
        &self,
        reader: &impl Reader,
        number: usize,
        block: Block,
        found: &mut Vec<Match>,
    ) -> Result<usize> {
        let (room, rows) = (
            reader.view().number().0,
            block::read(reader.view(), block.places(), block::Source::CacheOrStore)?,
        );
        for (row, event) in &rows {
            let position = Position { time: time_of(event), room, place: row.log_index };
            if position < self.before
                && let Some((field, text)) = Field::text_of(event)
                && self.fields.contains(&field)
                && let Some(rank) = self.query.rank(&text)
                && (self.filter)(event)
                && reader.intact_at(row.log_index)?.is_some()
            {
                found.push(Match { reader: number, position, rank });
            }
        }
        Ok(rows.iter().map(|(_, event)| event.json().get().len()).sum())
    }
}
