//! What is on disk but not yet in its own tables. It only ever follows the disk.

use std::sync::Arc;

use super::{
    Changes,
    cache::{Block, RowCache},
    flush,
    ids::{Ids, Stroke},
};
use crate::{
    Batch, Database, Result, Store, StreamPosition, Transaction,
    value::{Packed, Row},
};

/// A commit of more than one part in so many of the limit is not worth writing twice.
const LARGE: usize = 4;

/// How much may wait in memory, which is also how much a start must read.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Changes are filed beyond this many bytes.
    pub unfiled_bytes: usize,
    /// The index of event IDs is swept beyond this many entries, of about 18 bytes each.
    pub unswept_ids: u64,
    /// Each filing sweeps at least this many, however few events it brings.
    pub least_swept: usize,
}

impl Limits {
    pub const SERVING: Self =
        Self { unfiled_bytes: 512 << 10, unswept_ids: 1 << 19, least_swept: 0 };
    /// A sweep rewrites most of the index, so a long import must not make many.
    pub const IMPORTING: Self = Self { unswept_ids: 1 << 22, ..Self::SERVING };
    /// So that a test of a small room meets all that a large one does.
    pub const TINY: Self = Self { unfiled_bytes: 8 << 10, unswept_ids: 16, least_swept: 0 };
}

pub(crate) struct Memory {
    /// Of the last commit that it has followed.
    pub(crate) position: StreamPosition,
    pub(super) changes: Changes,
    /// Of the rows of `recent`.
    weight: usize,
    pub(super) ids: Ids,
    /// Only for a database across a network.
    pub(super) cache: Option<Arc<RowCache>>,
}

/// How a commit's changes were written.
pub(crate) struct Written {
    position: StreamPosition,
    /// `None` if everything was filed.
    weight: Option<usize>,
    stroke: Option<Stroke>,
    /// What a flush has written, if there is a cache for it.
    blocks: Vec<Block>,
}

impl Store {
    /// Files and sweeps until a start has no more to read than a serving store would leave it.
    pub fn tidy(&self) -> Result<()> {
        let limits = Limits { unfiled_bytes: 0, least_swept: 1 << 16, ..Limits::SERVING };
        loop {
            self.within(limits).commit_blocking(Batch::default())?;
            if self.remembered(|memory| memory.ids.unswept <= limits.unswept_ids)? {
                return Ok(());
            }
        }
    }
}

impl Memory {
    /// No commit may be under way.
    pub(crate) fn load(database: &dyn Database) -> Result<Self> {
        let (position, ids) = (StreamPosition::default(), Ids::load(database)?);
        let cache = database.is_remote().then(Arc::default);
        let mut memory = Self { position, changes: Changes::default(), weight: 0, ids, cache };
        for row in database.query("SELECT position, changes FROM recent ORDER BY position", &[])? {
            let (position, changes): (_, Option<Packed<Changes>>) = Row::read(row)?;
            let changes = changes.map(|Packed(changes)| changes).unwrap_or_default();
            let weight = Some(memory.weight + changes.weight());
            memory.follow(changes, Written { position, weight, stroke: None, blocks: Vec::new() });
        }
        Ok(memory)
    }

    /// Writes a commit's row, or else files its changes and all before them.
    pub(crate) fn write(
        &self,
        changes: &Changes,
        position: StreamPosition,
        limits: Limits,
        to: &mut dyn Transaction,
    ) -> Result<Written> {
        let weight = Some(changes.weight()).filter(|&new| new <= limits.unfiled_bytes / LARGE);
        let weight = weight.map(|new| self.weight + new).filter(|&all| all <= limits.unfiled_bytes);
        let (mut stroke, mut blocks) = (None, Vec::new());
        if weight.is_none() {
            to.execute("DELETE FROM recent", &[])?;
            let keep = |block| blocks.extend(self.cache.is_some().then_some(block));
            flush::flush(&self.changes, changes, to, keep)?;
            let added = self.changes.hashes().chain(changes.hashes()).count();
            // Twice as fast as they come, so that it ends.
            stroke = self.ids.sweep(limits.least_swept.max(2 * added), limits.unswept_ids, to)?;
        }
        let unflushed = weight.map(|_| Packed(changes));
        to.execute("INSERT INTO recent VALUES (?1, ?2)", &[position.into(), unflushed.into()])?;
        Ok(Written { position, weight, stroke, blocks })
    }

    /// What was written is on disk.
    pub(crate) fn follow(&mut self, changes: Changes, written: Written) {
        written.stroke.into_iter().for_each(|stroke| self.ids.swept(stroke));
        changes.hashes().for_each(|(room, index, hash)| self.ids.add(room, index, hash));
        (self.position, self.weight) = (written.position, written.weight.unwrap_or(0));
        match written.weight {
            Some(_) => self.changes.extend(changes),
            None => {
                if let Some(cache) = &self.cache {
                    let named = self.changes.named.keys().chain(changes.named.keys());
                    cache.follow(written.blocks, named.map(|&(table, room, _)| (table, room)));
                }
                self.changes = Changes::default();
            }
        }
    }
}
