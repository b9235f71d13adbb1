//! Writing changes to their own tables.

use std::collections::BTreeMap;

use super::{Changes, Layout, Table, block};
use crate::{
    Result, Transaction,
    numbers::RoomNumber,
    value::{Packed, Row, params},
};

/// How many of an event's citers share a row.
const CITERS_PER_ROW: usize = 128;

/// `newer` prevails over `older`. `written` is given each block.
pub(super) fn flush(
    older: &Changes,
    newer: &Changes,
    to: &mut dyn Transaction,
    mut written: impl FnMut((Table, RoomNumber, u64, Option<&[u8]>)),
) -> Result<()> {
    let added = older.records.iter().chain(&newer.records).map(|(&key, it)| (key, Some(&**it)));
    let removed = newer.removals.records.iter().map(|&key| (key, None));
    let records = latest(added.chain(removed));
    let block_of = |(table, room, number): (Table, RoomNumber, u64)| {
        (table, room, table.layout().block_of(number))
    };
    let blocks = Vec::from_iter(records.chunk_by(|(a, _), (b, _)| block_of(*a) == block_of(*b)));
    for blocks in blocks.chunk_by(|a, b| a[0].0.0 == b[0].0.0) {
        let (table, ..) = blocks[0][0].0;
        let layout = table.layout();
        // The blocks that change only in part are read first, all in one round trip.
        let partial =
            blocks.iter().filter(|records| (records.len() as u64) < layout.records_per_block);
        let each = partial.map(|records| block_of(records[0].0));
        let each = Vec::from_iter(each.map(|(_, room, number)| params![room, number]));
        let mut old_blocks = BTreeMap::new();
        for row in to.query_each(layout.get_with_room, &each)? {
            let (room, number, block): (RoomNumber, u64, Vec<u8>) = Row::read(row)?;
            old_blocks.insert((room, number), block);
        }
        let mut rows = Vec::new();
        for records in blocks {
            let (_, room, number) = block_of(records[0].0);
            let records = records.iter().map(|&((.., number), record)| (number, record));
            let block = updated_block(layout, number, old_blocks.remove(&(room, number)), records)?;
            written((table, room, number, block.as_deref()));
            match block {
                Some(block) => rows.push(params![room, number, block]),
                None => to.execute(layout.remove, &[room.into(), number.into()])?,
            }
        }
        to.execute_each(layout.put, &rows)?;
    }

    for ((table, room, name), record) in older.named.iter().chain(&newer.named) {
        match record {
            Some(record) => to.execute(
                table.statements().put,
                &[(*room).into(), (&**name).into(), (&**record).into()],
            )?,
            None => to.execute(table.statements().remove, &[(*room).into(), (&**name).into()])?,
        }
    }

    let citations = Vec::from_iter(older.citations.union(&newer.citations).copied());
    let by_cited = citations.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1));
    let rows = by_cited.flat_map(|citations| citations.chunks(CITERS_PER_ROW)).map(|row| {
        let (room, cited, last) = row[row.len() - 1];
        let steps_back = Vec::from_iter(row.windows(2).rev().map(|pair| pair[1].2.0 - pair[0].2.0));
        params![room.key(cited.0), last, Packed(steps_back)]
    });
    to.execute_each("INSERT INTO citers VALUES (?1, ?2, ?3)", &Vec::from_iter(rows))
}

/// The last value of each key, in the order of the keys. That is quick for a few runs that are in order already.
fn latest<K: Ord + Copy, V: Copy>(entries: impl Iterator<Item = (K, V)>) -> Vec<(K, V)> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|entry| entry.0);
    entries.dedup_by(|later, kept| (later.0 == kept.0).then(|| *kept = *later).is_some());
    entries
}

/// `None` removes a record, and a block that is left without any.
fn updated_block<'a>(
    layout: &Layout,
    number: u64,
    old_block: Option<Vec<u8>>,
    records: impl Iterator<Item = (u64, Option<&'a [u8]>)>,
) -> Result<Option<Vec<u8>>> {
    if layout.records_per_block == 1 {
        return Ok(records.last().and_then(|(_, record)| record.map(<[u8]>::to_vec)));
    }
    let offset = |number: u64| (number % layout.records_per_block) as u8;
    let mut old = Vec::new();
    if let Some(block) = old_block {
        layout
            .open(number, &block, |number, record| old.push((offset(number), record.to_vec())))?;
    }
    let old = old.iter().map(|(offset, record)| (*offset, Some(&**record)));
    let new = records.map(|(number, record)| (offset(number), record));
    let all = latest(old.chain(new)).into_iter();
    let block = block::write(all.filter_map(|(offset, record)| Some((offset, record?))));
    Ok(Some(block).filter(|block| !block.is_empty()))
}
