//! Filling the cache of rows in bulk, after a start.
//!
//! A takeover is followed by a backlog, and by forks to resolve. Both read old records all over the
//! room, one after the other. In bulk, all of a room with 400,000 events takes a few hundred round trips.

use std::ops::Range;

use wade_graph::EventIndex;

use crate::{
    Result, Store,
    numbers::RoomNumber,
    tables::{Query, Table},
};

/// About 400 kB of events or of nodes.
const EVENTS_AT_ONCE: u64 = 2 * Query::CITED_TOGETHER as u64;
const NODES_AT_ONCE: u64 = 1024;
/// Older nodes are mostly those of states that nobody asks for any more.
const NEWEST_NODES: u64 = 1 << 17;
/// It leaves the other connections to those who are waiting.
const READS_AT_ONCE: usize = 8;

impl Store {
    /// Reads the newest of a room's `events` and state `nodes` for as long as the cache has room to
    /// spare. It does nothing for a database without a cache.
    pub fn warm_up(&self, room: RoomNumber, events: u64, nodes: u64) -> Result<()> {
        let Some(cache) = self.remembered(|memory| memory.cache.clone())? else { return Ok(()) };
        let nodes = newest_first(nodes.saturating_sub(NEWEST_NODES)..nodes, NODES_AT_ONCE);
        let mut parts = Vec::from_iter(nodes.map(|run| (&[Table::Nodes][..], run)));
        let of_events = &[Table::Hashes, Table::EventMeta, Table::Events][..];
        parts.extend(newest_first(0..events, EVENTS_AT_ONCE).map(|run| (of_events, run)));

        for some in parts.chunks(READS_AT_ONCE).take_while(|_| cache.has_spare_room()) {
            self.map_in_parallel(some, |(tables, run)| -> Result<()> {
                for &table in *tables {
                    let layout = table.layout();
                    let blocks = layout.block_of(run.start)..layout.block_of(run.end - 1) + 1;
                    cache
                        .fill(table, room, &[blocks], |it| self.runs_of_blocks(table, room, it))?;
                }
                let cited = run.clone().step_by(Query::CITED_TOGETHER as usize);
                let mut cited =
                    cited.filter(|_| *tables == of_events).map(|it| EventIndex(it as u32));
                cited.try_for_each(|cited| self.citers_near(room, cited, &cache).map(drop))
            })?;
        }
        Ok(())
    }
}

/// Cuts `all` at the multiples of `length`.
fn newest_first(all: Range<u64>, length: u64) -> impl Iterator<Item = Range<u64>> {
    let runs = all.start / length..all.end.div_ceil(length);
    runs.rev().map(move |run| run * length..all.end.min((run + 1) * length))
}
