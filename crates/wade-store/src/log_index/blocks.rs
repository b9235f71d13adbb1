//! What is known of each whole block of a log without reading it. Times are in milliseconds.

use std::{collections::BTreeMap, ops::Range};

use crate::{Batch, Result, Store, rooms::RoomNumber, value::params};

#[derive(Clone, Debug)]
pub struct BlockSummary {
    pub number: u64,
    pub earliest: u64,
    pub latest: u64,
    /// A Bloom filter.
    pub words: Vec<u8>,
}

impl Store {
    /// The blocks with those `numbers`, in order.
    pub fn block_summaries(
        &self,
        room: RoomNumber,
        numbers: Range<u64>,
    ) -> Result<Vec<BlockSummary>> {
        let sql = "SELECT number, earliest, latest, words FROM log_blocks
                   WHERE room = ?1 AND number >= ?2 AND number < ?3 ORDER BY number";
        self.rows(sql, params![room, numbers.start, numbers.end]).map(summaries)
    }

    /// The filters of the kinds of events in those of the blocks `numbers` that have one.
    pub fn block_kinds(
        &self,
        room: RoomNumber,
        numbers: Range<u64>,
    ) -> Result<BTreeMap<u64, Vec<u8>>> {
        let sql = "SELECT number, kinds FROM block_kinds WHERE room = ?1 AND number >= ?2 AND number < ?3";
        self.rows(sql, params![room, numbers.start, numbers.end]).map(BTreeMap::from_iter)
    }

    /// The blocks with an event from `time` or before, those that reach latest first. `first` has the
    /// `latest` and the `number` of the one to begin with.
    pub fn blocks_until(
        &self,
        room: RoomNumber,
        time: u64,
        first: Option<(u64, u64)>,
        limit: usize,
    ) -> Result<Vec<BlockSummary>> {
        let sql = "SELECT number, earliest, latest, words FROM log_blocks
                   WHERE room = ?1 AND earliest <= ?2 AND latest <= ?3 AND (latest < ?3 OR number <= ?4)
                   ORDER BY latest DESC, number DESC LIMIT ?5";
        let (latest, number) = first.unwrap_or((u64::MAX, u64::MAX));
        self.rows(sql, params![room, time, latest, number, limit as u64]).map(summaries)
    }

    /// The blocks with an event from `time` or after, those that end soonest first.
    pub fn blocks_since(
        &self,
        room: RoomNumber,
        time: u64,
        limit: usize,
    ) -> Result<Vec<BlockSummary>> {
        let sql = "SELECT number, earliest, latest, words FROM log_blocks
                   WHERE room = ?1 AND latest >= ?2 ORDER BY latest LIMIT ?3";
        self.rows(sql, params![room, time, limit as u64]).map(summaries)
    }
}

fn summaries(rows: Vec<(u64, u64, u64, Vec<u8>)>) -> Vec<BlockSummary> {
    let summary =
        |(number, earliest, latest, words)| BlockSummary { number, earliest, latest, words };
    rows.into_iter().map(summary).collect()
}

impl Batch {
    pub fn set_block_kinds(&mut self, room: RoomNumber, number: u64, kinds: Vec<u8>) {
        self.push(
            "INSERT INTO block_kinds VALUES (?1, ?2, ?3)
             ON CONFLICT (room, number) DO UPDATE SET kinds = excluded.kinds",
            params![room, number, kinds],
        );
    }

    pub fn set_block_summary(&mut self, room: RoomNumber, summary: BlockSummary) {
        let BlockSummary { number, earliest, latest, words } = summary;
        self.push(
            "INSERT INTO log_blocks VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (room, number) DO UPDATE SET words = excluded.words",
            params![room, number, earliest, latest, words],
        );
    }
}
