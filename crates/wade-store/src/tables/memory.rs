//! What is on disk but not yet in its own tables. It only ever follows the disk.

use std::sync::Arc;

use super::{
    Changes, Table,
    cache::{Block, Query, RowCache},
    flush,
    ids::{Ids, SweepStep},
};
use crate::{
    Database, Result, StreamPosition, Transaction,
    value::{Packed, Row},
};

/// A commit of more than one part in so many of the limit is not worth writing twice.
const LARGE: usize = 4;

/// How much may wait in memory, which is also how much a start must read.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Changes are flushed beyond this many bytes.
    pub unflushed_bytes: usize,
    /// The index of event IDs is swept beyond this many entries, of about 18 bytes each.
    pub unswept_ids: u64,
    /// Each flush sweeps at least this many, however few events it brings.
    pub least_swept: usize,
}

impl Limits {
    pub const SERVING: Self =
        Self { unflushed_bytes: 512 << 10, unswept_ids: 1 << 19, least_swept: 0 };
    /// A sweep rewrites most of the index, so a long import must not make many.
    pub const IMPORTING: Self = Self { unswept_ids: 1 << 22, ..Self::SERVING };
    /// So that a test of a small room meets all that a large one does.
    pub const TINY: Self = Self { unflushed_bytes: 8 << 10, unswept_ids: 16, least_swept: 0 };
}

pub(crate) struct Memory {
    /// Of the last commit that it has followed.
    pub(crate) position: StreamPosition,
    pub(crate) changes: Changes,
    /// Of the rows of `recent`.
    weight: usize,
    pub(crate) ids: Ids,
    /// Only for a database across a network.
    pub(crate) cache: Option<Arc<RowCache>>,
    /// That same cache, or else a small one.
    pub(crate) short_records: Arc<RowCache>,
}

/// How a commit's changes were written.
pub(crate) struct Written {
    position: StreamPosition,
    /// `None` if everything was flushed.
    weight: Option<usize>,
    sweep_step: Option<SweepStep>,
    /// What a flush has written, if there is a cache for it.
    blocks: Vec<Block>,
}

impl Memory {
    /// No commit may be under way.
    pub(crate) fn load(database: &dyn Database) -> Result<Self> {
        let cache = database.is_remote().then(Arc::default);
        let (position, ids) = (StreamPosition::default(), Ids::load(database, cache.as_deref())?);
        let short_records = cache.clone().unwrap_or_else(|| RowCache::for_short_records().into());
        let mut memory =
            Self { position, changes: Changes::default(), weight: 0, ids, cache, short_records };
        for row in database.query("SELECT position, changes FROM recent ORDER BY position", &[])? {
            let (position, changes): (_, Option<Packed<Changes>>) = Row::read(row)?;
            let changes = changes.map(|Packed(changes)| changes).unwrap_or_default();
            let weight = Some(memory.weight + changes.weight());
            memory.follow(
                changes,
                Written { position, weight, sweep_step: None, blocks: Vec::new() },
            );
        }
        Ok(memory)
    }

    /// Where the blocks of `table` are cached, if anywhere.
    pub(crate) fn cache_of(&self, table: Table) -> Option<&Arc<RowCache>> {
        let has_short_records = table.layout().records_per_block > 1;
        self.cache.as_ref().or(has_short_records.then_some(&self.short_records))
    }

    /// Writes a commit's row, or else flushes its changes and all before them.
    pub(crate) fn write(
        &self,
        changes: &Changes,
        position: StreamPosition,
        limits: Limits,
        to: &mut dyn Transaction,
    ) -> Result<Written> {
        let weight = changes.removals.is_empty().then(|| changes.weight());
        let weight = weight.filter(|&new| new <= limits.unflushed_bytes / LARGE);
        let weight =
            weight.map(|new| self.weight + new).filter(|&all| all <= limits.unflushed_bytes);
        let (mut sweep_step, mut blocks) = (None, Vec::new());
        if weight.is_none() {
            to.execute("DELETE FROM recent", &[])?;
            let keep = |(table, room, number, block): (_, _, _, Option<&[u8]>)| {
                let copy = |_| (table, room, number, block.map(<[u8]>::to_vec));
                blocks.extend(self.cache_of(table).map(copy));
            };
            flush::flush(&self.changes, changes, to, keep)?;
            let added = self.changes.hashes().chain(changes.hashes()).count();
            // Twice as fast as they come, so that it ends.
            sweep_step =
                self.ids.sweep(limits.least_swept.max(2 * added), limits.unswept_ids, to)?;
            Ids::remove(&changes.removals.ids, to)?;
        }
        let unflushed = weight.map(|_| Packed(changes));
        to.execute("INSERT INTO recent VALUES (?1, ?2)", &[position.into(), unflushed.into()])?;
        Ok(Written { position, weight, sweep_step, blocks })
    }

    /// What was written is on disk.
    pub(crate) fn follow(&mut self, changes: Changes, written: Written) {
        if written.weight.is_none() {
            let swept = written.sweep_step.iter().flat_map(SweepStep::fingerprints);
            let queries = self.changes.queries().chain(changes.queries());
            self.short_records.follow(written.blocks, queries.chain(swept.map(Query::Swept)));
        }
        written.sweep_step.into_iter().for_each(|sweep_step| self.ids.swept(sweep_step));
        changes.hashes().for_each(|(room, index, hash)| self.ids.add(room, index, hash));
        self.ids.removed(&changes.removals.ids);
        (self.position, self.weight) = (written.position, written.weight.unwrap_or(0));
        match written.weight {
            Some(_) => self.changes.extend(changes),
            None => self.changes = Changes::default(),
        }
    }
}
