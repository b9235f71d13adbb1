//! Rows of the rooms' tables, kept in memory.
//!
//! A room's writer looks up an event's auth events one after the other. SQLite answers from the
//! kernel's cache of pages, but on PostgreSQL each would cost a round trip, and a busy room would
//! fall behind (`journal/two-databases.md`). So there it has rows of all kinds.
//!
//! On SQLite it has only the names of rooms' fields, and blocks of short records. A room that is behind makes large commits, which are
//! flushed at once, and then has each new event's standing read about ten times (`journal/falling-behind.md`).
//!
//! Only this process writes, and only in a flush, which then replaces what it has changed here.
//! A reader reserves an entry *before* it asks the database. A flush cancels the reservation, so
//! that a row that was read before the flush cannot be put in after it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use quick_cache::{
    Weighter,
    sync::{Cache, GuardResult},
};

use wade_graph::EventIndex;

use super::{NamedTable, Table, ids::Fingerprint};
use crate::{Result, numbers::RoomNumber};

/// Enough for all of a room with 400,000 state events, and for what it adds in an hour or so.
const BYTES: u64 = 320 << 20;
/// Enough for the hashes, standings and rows of the log of some 25,000 events.
const SHORT_RECORDS_BYTES: u64 = 2 << 20;

/// A row that holds one record is read with its neighbours, as SQLite would read their page. Events
/// that came together are shown together, and a state's nodes are written together.
const READ_TOGETHER: u64 = 16;

/// Larger events are rare, unless a member floods us with them. The room's own cache has those in use.
const LARGEST_EVENT: usize = 16 << 10;

/// About what an entry, or a row in it, costs beside its bytes.
const OVERHEAD: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Key {
    Block(Table, RoomNumber, u64),
    /// A note that this block is too large to keep. So may its neighbours be, and it is read without them.
    TooLarge(Table, RoomNumber, u64),
    Query(Query),
}

/// A question whose answer only a flush can change.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Query {
    /// The first few rows that a room has in a named table. On SQLite, only their names.
    FirstNamed(NamedTable, RoomNumber),
    /// The rows of the citers of some neighbouring events, the first of which this is.
    Citers(RoomNumber, EventIndex),
    /// What `event_ids` has for a fingerprint.
    Swept(Fingerprint),
}

impl Query {
    /// How many events' citers are read together. Most have one or none.
    pub(crate) const CITED_TOGETHER: u32 = 1024;

    pub(crate) fn citers_near(room: RoomNumber, cited: EventIndex) -> Self {
        Self::Citers(room, EventIndex(cited.0 - cited.0 % Self::CITED_TOGETHER))
    }
}

/// One block, or none if there is no such block. For a query, whatever its asker makes of the rows.
type Rows = Arc<[Vec<u8>]>;

/// A row of a table, with its table, room and number. `None` if it has been removed.
pub(crate) type Block = (Table, RoomNumber, u64, Option<Vec<u8>>);

pub(crate) struct RowCache(Cache<Key, Rows, ByBytes>);

impl Default for RowCache {
    fn default() -> Self {
        Self::of(BYTES)
    }
}

impl RowCache {
    fn of(bytes: u64) -> Self {
        Self(Cache::with_weighter(bytes as usize / 1024, bytes, ByBytes))
    }

    pub(super) fn for_short_records() -> Self {
        Self::of(SHORT_RECORDS_BYTES)
    }

    /// Those of the blocks `numbers` that exist. `read` is asked once, for the runs of blocks in
    /// which some are not here.
    pub(crate) fn blocks(
        &self,
        table: Table,
        room: RoomNumber,
        numbers: &[u64],
        read: impl FnOnce(&[Range<u64>]) -> Result<Vec<(u64, Vec<u8>)>>,
    ) -> Result<Vec<(u64, Vec<u8>)>> {
        let (mut found, mut missing) = (Vec::new(), BTreeSet::new());
        for &number in numbers {
            match self.0.get(&Key::Block(table, room, number)) {
                Some(rows) => found.extend(rows.first().map(|it| (number, it.clone()))),
                None => _ = missing.insert(number),
            }
        }
        let length = if table.layout().records_per_block == 1 { READ_TOGETHER } else { 1 };
        let is_large = |number: &u64| self.0.get(&Key::TooLarge(table, room, *number)).is_some();
        let (mut large, others): (Vec<u64>, Vec<u64>) = missing.iter().copied().partition(is_large);
        let start_of = |number: &u64| number - number % length;
        let starts = BTreeSet::from_iter(others.iter().map(start_of));
        large.retain(|number| !starts.contains(&start_of(number)));
        let runs = starts.into_iter().map(|start| start..start + length);
        let runs = Vec::from_iter(runs.chain(large.into_iter().map(|number| number..number + 1)));
        let read = self.fill(table, room, &runs, read)?;
        found.extend(read.into_iter().filter(|(number, _)| missing.contains(number)));
        Ok(found)
    }

    /// Reads whole runs of blocks, keeps those that were not here, and gives them all.
    pub(crate) fn fill(
        &self,
        table: Table,
        room: RoomNumber,
        runs: &[Range<u64>],
        read: impl FnOnce(&[Range<u64>]) -> Result<Vec<(u64, Vec<u8>)>>,
    ) -> Result<BTreeMap<u64, Vec<u8>>> {
        // Waiting for another reader's reservation while holding some could deadlock.
        let reserve = |number| {
            let key = Key::Block(table, room, number);
            match self.0.get_value_or_guard(&key, Some(Duration::ZERO)) {
                GuardResult::Guard(entry) => Some((number, entry)),
                GuardResult::Value(_) | GuardResult::Timeout => None,
            }
        };
        let reserved = Vec::from_iter(runs.iter().cloned().flatten().filter_map(reserve));
        let read = BTreeMap::from_iter(read(runs)?);
        for (number, entry) in reserved {
            let block = read.get(&number);
            if block.is_none_or(|block| is_worth_keeping(table, block)) {
                _ = entry.insert(block.cloned().into_iter().collect());
            } else {
                self.0.insert(Key::TooLarge(table, room, number), [].into());
            }
        }
        Ok(read)
    }

    /// Keeps a block that was read while no flush could be under way.
    pub(super) fn put(&self, table: Table, room: RoomNumber, number: u64, block: Vec<u8>) {
        self.0.insert(Key::Block(table, room, number), [block].into());
    }

    /// Whether it can take more without pushing out what has really been asked for.
    pub(crate) fn has_spare_room(&self) -> bool {
        self.0.weight() < BYTES / 4 * 3
    }

    /// `read` is asked if the answer is not here.
    pub(crate) fn answer(&self, query: Query, read: impl FnOnce() -> Result<Rows>) -> Result<Rows> {
        match self.0.get_value_or_guard(&Key::Query(query), Some(Duration::ZERO)) {
            GuardResult::Value(rows) => Ok(rows),
            GuardResult::Timeout => read(),
            GuardResult::Guard(entry) => read().inspect(|rows| _ = entry.insert(rows.clone())),
        }
    }

    /// Follows a flush that has written `blocks`, and has changed the answers to `queries`.
    pub(crate) fn follow(&self, blocks: Vec<Block>, queries: impl Iterator<Item = Query>) {
        for (table, room, number, block) in blocks {
            let key = Key::Block(table, room, number);
            self.0.remove(&key);
            match block {
                Some(block) if is_worth_keeping(table, &block) => {
                    self.0.insert(key, [block].into())
                }
                Some(_) => self.0.insert(Key::TooLarge(table, room, number), [].into()),
                None => {}
            }
        }
        for query in queries {
            self.0.remove(&Key::Query(query));
        }
    }
}

fn is_worth_keeping(table: Table, block: &[u8]) -> bool {
    table != Table::Events || block.len() <= LARGEST_EVENT
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Rows> for ByBytes {
    fn weight(&self, _: &Key, rows: &Rows) -> u64 {
        (OVERHEAD + rows.iter().map(|row| OVERHEAD + row.len()).sum::<usize>()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: RoomNumber = RoomNumber(1);

    #[test]
    fn a_row_that_was_read_before_a_flush_is_not_kept_after_it() {
        let (cache, table, fields) =
            (RowCache::default(), Table::Log, Query::FirstNamed(NamedTable::Fields, ROOM));
        let overtaken = |_: &[Range<u64>]| {
            cache.follow(vec![(table, ROOM, 7, Some(b"new".into()))], [].into_iter());
            Ok(vec![(7, b"old".into())])
        };
        cache.blocks(table, ROOM, &[7], overtaken).unwrap();
        assert_eq!(cache.blocks(table, ROOM, &[7], |_| Ok(vec![])).unwrap(), [(7, b"new".into())]);

        let overtaken = || {
            cache.follow(vec![], [fields].into_iter());
            Ok([b"old".into()].into())
        };
        cache.answer(fields, overtaken).unwrap();
        assert!(cache.answer(fields, || Ok([].into())).unwrap().is_empty());
    }

    #[test]
    fn an_event_that_is_too_large_to_keep_is_read_without_its_neighbours() {
        let (cache, table, large) =
            (RowCache::default(), Table::Events, vec![0; LARGEST_EVENT + 1]);
        let rows_read_for = |number| {
            let mut rows = Vec::new();
            let all = |runs: &[Range<u64>]| {
                rows.extend(runs.iter().cloned().flatten());
                Ok(rows.iter().map(|&number| (number, large.clone())).collect())
            };
            assert_eq!(cache.blocks(table, ROOM, &[number], all).unwrap().len(), 1);
            rows.len()
        };
        cache.follow(vec![(table, ROOM, 7, Some(large.clone()))], [].into_iter());
        assert_eq!([7, 18, 18, 19].map(rows_read_for), [1, 16, 1, 1]);
    }

    #[test]
    fn an_event_is_read_with_its_neighbours() {
        let (cache, table) = (RowCache::default(), Table::Events);
        let all = |runs: &[Range<u64>]| {
            Ok(runs.iter().cloned().flatten().map(|number| (number, vec![number as u8])).collect())
        };
        assert_eq!(cache.blocks(table, ROOM, &[18], all).unwrap(), [(18, vec![18])]);
        let found = cache.blocks(table, ROOM, &[16, 31, 32], |_| Ok(vec![])).unwrap();
        assert_eq!(found, [(16, vec![16]), (31, vec![31])]);
    }
}
