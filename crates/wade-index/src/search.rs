//! Searching the messages of several rooms.
//!
//! Only the blocks whose filter may match are read, those with the latest events first. One request
//! does a bounded amount of that, and says where the next is to go on.

use std::{
    cmp::Reverse,
    collections::{HashMap, hash_map::Entry},
    fmt,
    str::FromStr,
    sync::Arc,
};

use wade_graph::Pdu;
use wade_limits::reading::{
    SCATTERED_MATCHES, SEARCH_BLOCKS, SEARCH_BYTES, SEARCH_FILTERS, SEARCH_MATCHES,
    SEARCH_TAILS_BYTES, SKIMMED_EVENT_BYTES, UNPACKED_EVENT_BYTES,
};
use wade_rooms::{Derived, LogIndex, Result, Room, View};
use wade_store::{Store, log_index::BlockSummary, rooms::RoomNumber};

use crate::{
    Reader,
    block::Block,
    words::{Field, Query},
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

/// The summaries that the index lacks, in the rooms that have been searched. Most rooms never fill a block.
pub struct Tails(Derived<Tail>);

struct Tail {
    summaries: Vec<BlockSummary>,
    /// Whether the index had any summary of the room's other blocks.
    has_more: bool,
}

impl Default for Tails {
    fn default() -> Self {
        let weigh = |tail: &Tail| {
            tail.summaries.iter().map(|it| size_of_val(it) + it.words.len()).sum::<usize>()
        };
        Self(Derived::new(SEARCH_TAILS_BYTES, Tail::of, weigh))
    }
}

impl Tails {
    fn of(&self, store: &Store, rooms: &[&Room]) -> Result<Vec<Arc<Tail>>> {
        let at_hand = Vec::from_iter(rooms.iter().map(|room| self.0.current(room)));
        let changed = rooms.iter().zip(&at_hand).filter(|(_, tail)| tail.is_none());
        let mut read = store.map_in_parallel(changed, |(room, _)| self.0.of(room))?.into_iter();
        Ok(at_hand.into_iter().filter_map(|tail| tail.or_else(|| read.next())).collect())
    }
}

impl Tail {
    fn of(view: &View) -> Result<Self> {
        let (mut blocks, mut summaries) = (Block::without_summary(view)?, Vec::new());
        blocks.sort_unstable();
        blocks.dedup();
        for block in blocks {
            let (_, events) = block.skim(view)?;
            summaries.extend((!events.is_empty()).then(|| block.summary_of(&events)));
        }
        let has_more = !view.store().blocks_until(view.number(), u64::MAX, None, 1)?.is_empty();
        Ok(Self { summaries, has_more })
    }
}

pub struct Search<F> {
    pub query: Query,
    pub fields: Vec<Field>,
    /// What else an event must satisfy.
    pub filter: F,
    /// Only what comes before this is wanted.
    pub before: Position,
    pub goal: Goal,
}

/// How far one request goes, unless it meets a limit first.
#[derive(Clone, Copy)]
pub enum Goal {
    /// Until it knows which are the latest so many matches.
    Page(usize),
    /// Somewhat further than that, for matches to count or to rank.
    PageAndMore(usize),
    /// As far as an earlier request went. `None` is the beginning.
    BackTo(Option<Position>),
}

pub struct Match {
    /// Which of the rooms it is in.
    pub room: usize,
    pub position: Position,
    pub rank: f64,
}

pub struct Matches {
    /// The latest first.
    pub found: Vec<Match>,
    /// Where to go on after those, unless everything has been searched.
    pub rest: Option<Position>,
    /// Those, and any from the rest that were met on the way.
    pub count: usize,
}

/// A block that may hold a match, none of whose events is later than `latest`.
struct Candidate {
    latest: u64,
    room: usize,
    block: Block,
}

impl<F: Fn(&Pdu) -> bool + Sync> Search<F> {
    /// Also gives the readers of the rooms that it had to look into, by their places among the `rooms`.
    pub fn run<R: Reader>(
        &self,
        (store, tails): (&Store, &Tails),
        rooms: &[&Room],
        reader_of: impl Fn(&Room) -> Result<R>,
    ) -> Result<(Matches, HashMap<usize, R>)> {
        // Nothing later than this has been passed over.
        let (candidates, mut unsearched) =
            self.candidates(store, rooms, &tails.of(store, rooms)?)?;
        let (mut readers, mut found, mut bytes) = (HashMap::new(), Vec::new(), 0);
        for (blocks, Candidate { latest, room, block }) in candidates.into_iter().enumerate() {
            if self.may_stop_at(latest)
                && (bytes >= SEARCH_BYTES || self.has_enough(&found, blocks, latest))
            {
                unsearched = unsearched.max(Some(latest));
                break;
            }
            let reader = match readers.entry(room) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(reader_of(rooms[room])?),
            };
            if block.places().start < reader.log_end()? {
                bytes += self.search_block(reader, room, block, &mut found)?;
            }
        }
        found.sort_unstable_by_key(|found| Reverse(found.position));

        let (rest, count) = (unsearched.map(Position::after), found.len());
        found.retain(|found| rest.is_none_or(|rest| found.position >= rest));
        Ok((Matches { found, rest, count }, readers))
    }

    /// Whether what was `found` in so many `blocks` will do, if no other match is later than `latest`.
    fn has_enough(&self, found: &[Match], blocks: usize, latest: u64) -> bool {
        let (page, enough) = match self.goal {
            Goal::BackTo(start) => return Some(Position::after(latest)) <= start,
            Goal::Page(page) => (page, page),
            Goal::PageAndMore(page) if blocks < SEARCH_BLOCKS => (page, SEARCH_MATCHES),
            Goal::PageAndMore(page) => (page, SCATTERED_MATCHES),
        };
        found.len() >= enough && found.iter().filter(|it| it.position.time > latest).count() >= page
    }

    /// Whether a block that reaches `latest` can be left to the next request, which must begin earlier
    /// than this one. False timestamps can make many blocks span the start, and the request then takes longer.
    fn may_stop_at(&self, latest: u64) -> bool {
        latest < self.before.time
    }

    /// The latest first. Also gives the time up to which there are blocks whose filters were not tested.
    fn candidates(
        &self,
        store: &Store,
        rooms: &[&Room],
        tails: &[Arc<Tail>],
    ) -> Result<(Vec<Candidate>, Option<u64>)> {
        let share_among = |some: &[usize]| {
            store.map_in_parallel(some, |&room| {
                let filters = SEARCH_FILTERS.div_ceil(some.len());
                let (summaries, untested) = self.indexed(store, rooms[room].number(), filters)?;
                Ok::<_, wade_rooms::Error>((room, summaries, untested))
            })
        };
        let indexed = Vec::from_iter((0..rooms.len()).filter(|&room| tails[room].has_more));
        let mut each = share_among(&indexed)?;
        // Most rooms are short, and leave their shares to the long ones.
        let long = Vec::from_iter(each.iter().filter_map(|(room, _, rest)| rest.and(Some(*room))));
        if (1..indexed.len()).contains(&long.len()) {
            each.retain(|(.., untested)| untested.is_none());
            each.extend(share_among(&long)?);
        }

        let candidate = |room, summary: &BlockSummary| Candidate {
            latest: summary.latest,
            room,
            block: Block(summary.number),
        };
        let mut candidates = Vec::new();
        for (room, tail) in tails.iter().enumerate() {
            let passing = tail.summaries.iter().filter(|it| self.may_match(it));
            candidates.extend(passing.map(|it| candidate(room, it)));
        }
        for (room, summaries, _) in &each {
            // The indexer may have summarized it since.
            let is_in_tail = |number| tails[*room].summaries.iter().any(|it| it.number == number);
            let others = summaries.iter().filter(|it| !is_in_tail(it.number));
            candidates.extend(others.map(|it| candidate(*room, it)));
        }
        candidates.sort_unstable_by_key(|candidate| Reverse(candidate.latest));
        Ok((candidates, each.iter().filter_map(|(.., untested)| *untested).max()))
    }

    fn may_match(&self, block: &BlockSummary) -> bool {
        block.earliest <= self.before.time && self.query.may_match(&block.words)
    }

    /// Those of about so many `filters` in the index that may match, and the time up to which it has others.
    fn indexed(
        &self,
        store: &Store,
        room: RoomNumber,
        filters: usize,
    ) -> Result<(Vec<BlockSummary>, Option<u64>)> {
        let (mut passing, mut first) = (Vec::new(), None);
        loop {
            let mut summaries = store.blocks_until(room, self.before.time, first, filters + 1)?;
            first = summaries.get(filters).map(|summary| (summary.latest, summary.number));
            passing.extend(summaries.drain(..).take(filters).filter(|it| self.may_match(it)));
            let untested = first.map(|(latest, _)| latest);
            if untested.is_none_or(|latest| self.may_stop_at(latest)) {
                return Ok((passing, untested));
            }
        }
    }

    /// Returns the bytes that it has read.
    fn search_block(
        &self,
        reader: &impl Reader,
        room: usize,
        block: Block,
        found: &mut Vec<Match>,
    ) -> Result<usize> {
        let (view, mut matching_rows, mut matches) = (reader.view(), Vec::new(), Vec::new());
        let (rows, events) = block.skim(view)?;
        for (row, event) in rows.into_iter().zip(&events) {
            let position =
                Position { time: event.time, room: view.number().0, place: row.log_index };
            if position < self.before
                && let Some((field, text)) = Field::text_of(event)
                && self.fields.contains(&field)
                && let Some(rank) = self.query.rank(&text)
            {
                matching_rows.push(row);
                matches.push(Match { room, position, rank });
            }
        }
        let skimmed = events.iter().map(|event| SKIMMED_EVENT_BYTES + event.content.len());
        let bytes = skimmed.sum::<usize>() + UNPACKED_EVENT_BYTES * matches.len();
        for (entry, it) in view.entries(&matching_rows)?.into_iter().zip(matches) {
            if (self.filter)(&entry.event) && reader.sees_intact(&entry)? {
                found.push(it);
            }
        }
        Ok(bytes)
    }
}
