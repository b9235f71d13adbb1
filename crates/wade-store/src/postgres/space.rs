//! How much of PostgreSQL's files is in use, and freeing what deleted rows take.
//!
//! The files keep their size when rows are deleted, and new rows fill the holes. So their size says
//! only what the most has been, and a large table is measured by a sample of its pages.

use super::readers::Readers;
use crate::{Result, value::Row};

/// Each of our tables, with its pages, the bytes of all its files, and how many indexes it has.
/// One that has just been dropped has no size.
const TABLES: &str = "
    SELECT quote_ident(relname), COALESCE(pg_relation_size(oid) / 8192, 0),
        COALESCE(pg_total_relation_size(oid), 0),
        (SELECT COUNT(*) FROM pg_index WHERE indrelid = oid)
    FROM pg_class WHERE relkind = 'r' AND relnamespace = current_schema()::regnamespace";

/// A table with smaller files is taken to fill them.
const SMALL_TABLE: u64 = 256 << 10;
const SAMPLED_PAGES: u64 = 512;

/// What a row takes in a page beside its own bytes, and what it takes in each index.
const ROW_OVERHEAD: u64 = 8;
const INDEX_ENTRY: u64 = 40;

fn tables(readers: &Readers) -> Result<Vec<(String, u64, u64, u64)>> {
    readers.read(&[(TABLES, &[])])?.into_iter().map(Row::read).collect()
}

pub(super) fn bytes_beside(readers: &Readers, left_out: &[&str]) -> Result<u64> {
    let mut bytes = 0;
    for (table, pages, files, indexes) in tables(readers)? {
        if left_out.contains(&table.trim_matches('"')) {
            continue;
        } else if files <= SMALL_TABLE {
            bytes += files;
            continue;
        }
        let one_in = pages.div_ceil(SAMPLED_PAGES).max(1);
        // With a fixed seed the sample stays the same, and the estimate moves only with the rows.
        let sql = format!(
            "SELECT COUNT(*), COALESCE(SUM(pg_column_size(whole.*)), 0) FROM {table} AS whole
             TABLESAMPLE SYSTEM (100.0 / ?1) REPEATABLE (1)"
        );
        let sample = readers.read(&[(&sql, &[one_in.into()])])?.pop().unwrap_or_default();
        let (rows, their_bytes): (u64, u64) = Row::read(sample)?;
        bytes += one_in * (their_bytes + rows * (ROW_OVERHEAD + indexes * INDEX_ENTRY));
    }
    Ok(bytes)
}

/// PostgreSQL would do so by itself, but only once a fifth of a table is dead. Cutting the end off a
/// file would lock its table against commits.
pub(super) fn reclaim(readers: &Readers) -> Result<()> {
    let tables = Vec::from_iter(tables(readers)?.into_iter().map(|(name, ..)| name)).join(", ");
    readers.read(&[(&format!("VACUUM (SKIP_LOCKED, TRUNCATE false) {tables}"), &[])]).map(drop)
}
