//! Reading a room's records. Memory is always asked before the tables, because a record that
//! leaves memory between the two looks has been flushed to the tables by then.
//!
//! The tables show a flush a moment before the cache does. So a reader may have found a row there, and
//! then be told by the cache that the row's event does not exist. Only the tables are believed in that.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use ruma::api::Direction;

use crate::{
    Result, Store,
    numbers::RoomNumber,
    tables::{NamedTable, Query, RowCache, Table},
    value::{Row, params},
};

/// How many blocks are asked for at once, which is how long a connection is kept.
const BLOCKS_AT_ONCE: usize = 64;
/// Most rooms have fewer fields than this, so one round trip fetches them all.
const NAMED_AT_ONCE: usize = 32;

impl Store {
    pub(crate) fn record(
        &self,
        table: Table,
        room: RoomNumber,
        number: u64,
    ) -> Result<Option<Vec<u8>>> {
        let (mut found, cache) = self.remembered(|memory| {
            (
                memory.changes.records.get(&(table, room, number)).cloned(),
                memory.cache_of(table).cloned(),
            )
        })?;
        if found.is_none() {
            self.read_flushed(table, room, [number].into(), cache.as_deref(), |_, record| {
                found = Some(record.to_vec())
            })?;
        }
        Ok(found)
    }

    /// Visits those of the `wanted` records that the tables have.
    fn read_flushed(
        &self,
        table: Table,
        room: RoomNumber,
        mut wanted: BTreeSet<u64>,
        cache: Option<&RowCache>,
        mut visit: impl FnMut(u64, &[u8]),
    ) -> Result<()> {
        // Rows of the log that do not exist are often asked for, and their absence is no error.
        let second_look = (cache.is_some() && table != Table::Log).then_some(None);
        let layout = table.layout();
        for cache in [cache].into_iter().chain(second_look) {
            let mut blocks = Vec::from_iter(wanted.iter().map(|&number| layout.block_of(number)));
            blocks.dedup();
            for blocks in blocks.chunks(BLOCKS_AT_ONCE) {
                for (at, block) in self.blocks(table, room, blocks, cache)? {
                    layout.open(at, &block, |number, record| {
                        if wanted.remove(&number) {
                            visit(number, record)
                        }
                    })?;
                }
            }
        }
        Ok(())
    }

    /// Those of the blocks `numbers` that exist, in one round trip at most.
    fn blocks(
        &self,
        table: Table,
        room: RoomNumber,
        numbers: &[u64],
        cache: Option<&RowCache>,
    ) -> Result<Vec<(u64, Vec<u8>)>> {
        let Some(cache) = cache else {
            let runs = numbers.chunk_by(|number, next| number + 1 == *next);
            if 2 * runs.clone().count() < numbers.len() {
                let runs = runs.map(|run| run[0]..run[0] + run.len() as u64);
                return self.runs_of_blocks(table, room, &Vec::from_iter(runs));
            }
            let each = Vec::from_iter(numbers.iter().map(|&number| params![room, number]));
            let rows = self.database.query_each(table.layout().get, &each)?;
            return rows.into_iter().map(Row::read).collect();
        };
        cache.blocks(table, room, numbers, |runs| self.runs_of_blocks(table, room, runs))
    }

    /// In one round trip.
    pub(super) fn runs_of_blocks(
        &self,
        table: Table,
        room: RoomNumber,
        runs: &[Range<u64>],
    ) -> Result<Vec<(u64, Vec<u8>)>> {
        let each =
            runs.iter().map(|run| params![room, run.start, run.end - 1, run.end - run.start]);
        let rows = self.database.query_each(table.layout().forward, &Vec::from_iter(each))?;
        rows.into_iter().map(Row::read).collect()
    }

    /// Those of `numbers` that there are.
    pub(crate) fn records(
        &self,
        table: Table,
        room: RoomNumber,
        numbers: impl IntoIterator<Item = u64>,
    ) -> Result<BTreeMap<u64, Vec<u8>>> {
        let (mut wanted, mut found) = (BTreeSet::from_iter(numbers), BTreeMap::new());
        let cache = self.remembered(|memory| {
            wanted.retain(|&number| {
                let record = memory.changes.records.get(&(table, room, number));
                record.map(|record| found.insert(number, record.clone())).is_none()
            });
            memory.cache_of(table).cloned()
        })?;
        self.read_flushed(table, room, wanted, cache.as_deref(), |number, record| {
            found.insert(number, record.to_vec());
        })?;
        Ok(found)
    }

    /// Takes up to `most` records off one end of `range`, in order, and none only if none is left.
    pub(crate) fn stretch(
        &self,
        table: Table,
        room: RoomNumber,
        range: &mut Range<u64>,
        direction: Direction,
        most: usize,
    ) -> Result<Vec<(u64, Vec<u8>)>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let (layout, Range { start, end }) = (table.layout(), range.clone());
        let (sql, distance): (_, &dyn Fn(u64) -> u64) = match direction {
            Direction::Forward => (layout.forward, &|number| number - start),
            Direction::Backward => (layout.backward, &|number| end - 1 - number),
        };
        let (mut found, cache): (Vec<_>, _) = self.remembered(|memory| {
            let within = memory.changes.records.range((table, room, start)..(table, room, end));
            let within = within.map(|(&(.., number), record)| (number, record.clone()));
            let found = match direction {
                Direction::Forward => within.take(most).collect(),
                Direction::Backward => within.rev().take(most).collect(),
            };
            (found, memory.cache.clone())
        })?;

        // A log has few gaps, so a short stretch is most likely in the block at the near end,
        // which the cache may have.
        if table == Table::Log
            && cache.is_some()
            && most as u64 <= layout.records_per_block
            && found.first().is_none_or(|first| distance(first.0) > 0)
        {
            let near =
                layout.block_of(if direction == Direction::Forward { start } else { end - 1 });
            let mut both = found.clone();
            for (at, block) in self.blocks(table, room, &[near], cache.as_deref())? {
                layout.open(at, &block, |number, record| {
                    both.extend(range.contains(&number).then(|| (number, record.to_vec())));
                })?;
            }
            keep_nearest(&mut both, most, distance);
            if both.first().is_some_and(|first| distance(first.0) == 0) {
                found = both;
            }
        }

        // The table is spared if it can have nothing nearer. Marks are only ever appended.
        let are_newest = (table, direction) == (Table::Marks, Direction::Backward);
        let nearest = (0..)
            .zip(&found)
            .take_while(|(n, found)| are_newest || distance(found.0) == *n)
            .count();
        if nearest > 0 {
            found.truncate(nearest);
        } else {
            let limit = most as u64 / layout.records_per_block + 2;
            let params = params![room, layout.block_of(start), layout.block_of(end - 1), limit];
            let (blocks, mut flushed) = (self.rows::<(u64, Vec<u8>)>(sql, params)?, Vec::new());
            for (at, block) in &blocks {
                layout.open(*at, block, |number, record| {
                    flushed.extend(range.contains(&number).then(|| (number, record.to_vec())));
                })?;
            }
            let read_until = flushed.iter().map(|flushed| distance(flushed.0)).max();
            if let Some(until) = read_until.filter(|_| blocks.len() as u64 == limit) {
                found.retain(|found| distance(found.0) <= until);
            }
            found.extend(flushed);
            keep_nearest(&mut found, most, distance);
        }
        *range = match (found.last(), direction) {
            (None, _) => end..end,
            (Some((last, _)), Direction::Forward) => last + 1..end,
            (Some((last, _)), Direction::Backward) => start..*last,
        };
        Ok(found)
    }

    pub(crate) fn named(
        &self,
        table: NamedTable,
        room: RoomNumber,
        name: &[u8],
    ) -> Result<Option<Vec<u8>>> {
        let key = (table, room, name.to_vec());
        let (recent, cache) = self.remembered(|memory| {
            (memory.changes.named.get(&key).cloned(), memory.short_records.clone())
        })?;
        if let Some(recent) = recent {
            return Ok(recent);
        }
        if self.is_remote() {
            let rows = cache.answer(Query::FirstNamed(table, room), || {
                let rows =
                    self.rows(table.statements().first, params![room, NAMED_AT_ONCE as u64])?;
                Ok(rows.into_iter().flat_map(|(name, record)| [name, record]).collect())
            })?;
            let (rows, _) = rows.as_chunks::<2>();
            let found = rows.iter().find(|[its_name, _]| its_name == name);
            if found.is_some() || rows.len() < NAMED_AT_ONCE {
                return Ok(found.map(|[_, record]| record.clone()));
            }
        } else if table == NamedTable::Fields {
            // A room lacks most of the fields that are asked for, and its start asks for them all.
            let names = cache.answer(Query::FirstNamed(table, room), || {
                let sql = "SELECT name FROM room_notes WHERE room = ?1 LIMIT ?2";
                Ok(self.values::<Vec<u8>>(sql, params![room, NAMED_AT_ONCE as u64])?.into())
            })?;
            if names.len() < NAMED_AT_ONCE && !names.iter().any(|its_name| its_name == name) {
                return Ok(None);
            }
        }
        self.value(table.statements().get, params![room, name])
    }

    pub(crate) fn all_named(
        &self,
        table: NamedTable,
        room: RoomNumber,
    ) -> Result<impl Iterator<Item = Vec<u8>>> {
        let mut all: BTreeMap<_, _> = self.remembered(|memory| {
            let from = memory.changes.named.range((table, room, Vec::new())..);
            let within = from.take_while(|(key, _)| (key.0, key.1) == (table, room));
            within.map(|((.., name), record)| (name.clone(), record.clone())).collect()
        })?;
        for (name, record) in self.rows(table.statements().all, params![room])? {
            all.entry(name).or_insert(Some(record));
        }
        Ok(all.into_values().flatten())
    }
}

/// Of two records with one number the earlier prevails, so those from memory must come first.
fn keep_nearest(records: &mut Vec<(u64, Vec<u8>)>, most: usize, distance: &dyn Fn(u64) -> u64) {
    records.sort_by_key(|record| distance(record.0));
    records.dedup_by_key(|record| record.0);
    records.truncate(most);
}
