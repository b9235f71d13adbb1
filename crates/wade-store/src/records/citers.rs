//! Reading which state events cite an event as an auth event.

use std::sync::Arc;

use wade_graph::EventIndex;

use crate::{
    Result, Store,
    numbers::{RoomNumber, index_of},
    tables::{Query, RowCache},
    value::{Packed, params, unpack},
};

const CITERS_AT_ONCE: usize = 32;

/// The last citer of a row, and the steps from there back to each of the others.
type CiterRow = (EventIndex, Vec<u32>);

impl Store {
    /// See [`wade_graph::Graph::citers`].
    pub fn citers(
        &self,
        room: RoomNumber,
        cited: EventIndex,
        after: EventIndex,
    ) -> Result<Vec<EventIndex>> {
        let (recent, cache) = self.remembered(|memory| {
            let later =
                (room, cited, EventIndex(after.0 + 1))..=(room, cited, EventIndex(u32::MAX));
            let later = memory.changes.citations.range(later).take(CITERS_AT_ONCE);
            (later.map(|&(.., citer)| citer).collect(), memory.cache.clone())
        })?;
        let row = self.citer_row(room, cited, after, cache.as_deref())?;
        let Some((last, steps_back)) = row else { return Ok(recent) };
        let mut citers = vec![last];
        for step in steps_back {
            citers.push(EventIndex(citers[citers.len() - 1].0.saturating_sub(step)));
        }
        Ok(citers.into_iter().rev().filter(|&citer| citer > after).collect())
    }

    /// The first row with a citer above `after`.
    fn citer_row(
        &self,
        room: RoomNumber,
        cited: EventIndex,
        after: EventIndex,
        cache: Option<&RowCache>,
    ) -> Result<Option<CiterRow>> {
        let Some(cache) = cache else {
            let sql = "SELECT last, steps_back FROM citers WHERE key = ?1 AND last > ?2
                       ORDER BY last LIMIT 1";
            let row = self.row(sql, params![room.key(cited.0), after])?;
            return Ok(row.map(|(last, Packed(steps_back))| (last, steps_back)));
        };
        let (rows, wanted) = (self.citers_near(room, cited, cache)?, sort_key(cited, after));
        let next = rows.get(rows.partition_point(|row| row[..wanted.len()] <= wanted[..]));
        let Some((key, steps_back)) = next.and_then(|row| row.split_first_chunk()) else {
            return Ok(None);
        };
        let key = u64::from_be_bytes(*key);
        (index_of(key >> u32::BITS) == cited)
            .then(|| Ok((index_of(key), unpack(steps_back)?)))
            .transpose()
    }

    /// The rows of `cited` and its neighbours, in order, each after its [`sort_key`].
    pub(super) fn citers_near(
        &self,
        room: RoomNumber,
        cited: EventIndex,
        cache: &RowCache,
    ) -> Result<Arc<[Vec<u8>]>> {
        cache.answer(Query::citers_near(room, cited), || {
            let sql = "SELECT key, last, steps_back FROM citers WHERE key >= ?1 AND key < ?2
                       ORDER BY key, last";
            let first = room.key(cited.0 - cited.0 % Query::CITED_TOGETHER);
            let rows: Vec<(u64, EventIndex, Vec<u8>)> =
                self.rows(sql, params![first, first + u64::from(Query::CITED_TOGETHER)])?;
            let keyed = |(key, last, steps): (_, _, Vec<u8>)| {
                [&sort_key(index_of(key), last)[..], &steps].concat()
            };
            Ok(rows.into_iter().map(keyed).collect())
        })
    }
}

fn sort_key(cited: EventIndex, last: EventIndex) -> [u8; 8] {
    (u64::from(cited.0) << u32::BITS | u64::from(last.0)).to_be_bytes()
}
