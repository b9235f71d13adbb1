//! Reading which state events cite an event as an auth event.

use wade_graph::EventIndex;

use crate::{
    Result, Store,
    numbers::RoomNumber,
    tables::{Query, RowCache},
    value::{Packed, pack, params, unpack},
};

const CITERS_AT_ONCE: usize = 32;
/// Only the room's settings have more rows than this, and a search seldom gets beyond their first.
const ROWS_CACHED: usize = 4;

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
        let read = |after: EventIndex, limit: usize| -> Result<Vec<CiterRow>> {
            let sql = "SELECT last, steps_back FROM citers WHERE key = ?1 AND last > ?2
                       ORDER BY last LIMIT ?3";
            let rows = self.rows(sql, params![room.key(cited.0), after, limit as u64])?;
            Ok(rows.into_iter().map(|(last, Packed(steps_back))| (last, steps_back)).collect())
        };
        if let Some(cache) = cache {
            let first = || Ok(read(cited, ROWS_CACHED)?.iter().map(pack).collect());
            let first = cache.answer(Query::FirstCiters(room, cited), first)?;
            let rows = first.iter().map(|row| unpack(row)).collect::<Result<Vec<CiterRow>>>()?;
            let found = rows.into_iter().find(|&(last, _)| last > after);
            if found.is_some() || first.len() < ROWS_CACHED {
                return Ok(found);
            }
        }
        Ok(read(after, 1)?.pop())
    }
}
