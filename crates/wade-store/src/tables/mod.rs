//! The tables that nearly every event writes to, which a commit does not touch.
//!
//! A commit appends its [`Changes`] to the table `recent` as one row, and they are kept in
//! [`Memory`], where readers look first. Once enough have gathered they are *flushed*: written to
//! their own tables in order, many to a row where they are small (journal/the-store.md).

mod block;
mod cache;
mod changes;
mod flush;
mod ids;
mod memory;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::memory::Limits;
pub(crate) use self::{
    cache::{Query, RowCache},
    changes::Changes,
    ids::fingerprint,
    memory::Memory,
};
use crate::{Error, Result};

/// A table of records that each room numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Table {
    Events,
    Hashes,
    EventMeta,
    Nodes,
    Log,
    Marks,
}

/// A table of records that each room names, and may remove.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum NamedTable {
    Fields,
    Pending,
}

/// Every statement takes the room first, and then the numbers of blocks.
pub(crate) struct Layout {
    pub(crate) records_per_block: u64,
    last_block: u64,
    put: &'static str,
    remove: &'static str,
    pub(crate) get: &'static str,
    get_with_room: &'static str,
    pub(crate) forward: &'static str,
    pub(crate) backward: &'static str,
}

macro_rules! layout {
    ($table:literal in blocks of $records:literal) => {
        layout!(@ $table, $records, (1 << crate::numbers::KEY_BITS) - 1, "key", "?1 * 1099511627776 + ?2",
            "key = ?1 * 1099511627776 + ?2", "key - ?1 * 1099511627776",
            "key BETWEEN ?1 * 1099511627776 + ?2 AND ?1 * 1099511627776 + ?3", "key")
    };
    (wide $table:literal in blocks of $records:literal) => {
        layout!(@ $table, $records, u64::MAX, "room, number", "?1, ?2", "room = ?1 AND number = ?2",
            "number", "room = ?1 AND number BETWEEN ?2 AND ?3", "number")
    };
    (@ $table:literal, $records:literal, $last:expr, $key:literal, $values:literal, $one:literal,
        $number:literal, $range:literal, $order:literal) => {
        &Layout {
            records_per_block: $records,
            last_block: $last,
            put: concat!("INSERT INTO ", $table, " VALUES (", $values, ", ?3) ON CONFLICT (", $key,
                ") DO UPDATE SET block = excluded.block"),
            remove: concat!("DELETE FROM ", $table, " WHERE ", $one),
            get: concat!("SELECT ?2, block FROM ", $table, " WHERE ", $one),
            get_with_room: concat!("SELECT ?1, ?2, block FROM ", $table, " WHERE ", $one),
            forward: concat!("SELECT ", $number, ", block FROM ", $table, " WHERE ", $range,
                " ORDER BY ", $order, " LIMIT ?4"),
            backward: concat!("SELECT ", $number, ", block FROM ", $table, " WHERE ", $range,
                " ORDER BY ", $order, " DESC LIMIT ?4"),
        }
    };
}

impl Table {
    pub(crate) fn layout(self) -> &'static Layout {
        match self {
            Self::Events => layout!("events" in blocks of 1),
            Self::Hashes => layout!("event_hashes" in blocks of 16),
            Self::EventMeta => layout!("standings" in blocks of 32),
            Self::Nodes => layout!("state_nodes" in blocks of 1),
            Self::Log => layout!(wide "log" in blocks of 32),
            Self::Marks => layout!("marks" in blocks of 32),
        }
    }
}

impl Layout {
    pub(crate) fn block_of(&self, record: u64) -> u64 {
        (record / self.records_per_block).min(self.last_block)
    }

    /// Visits a block's records with their numbers.
    pub(crate) fn open(
        &self,
        number: u64,
        block: &[u8],
        mut visit: impl FnMut(u64, &[u8]),
    ) -> Result<()> {
        if self.records_per_block == 1 {
            visit(number, block);
            return Ok(());
        }
        let first = number * self.records_per_block;
        let read = block::read(block, |offset, record| visit(first + u64::from(offset), record));
        read.ok_or_else(|| Error::damaged("a block of records is cut short"))
    }
}

/// Every statement takes the room first, and then a name.
pub(crate) struct NamedStatements {
    put: &'static str,
    remove: &'static str,
    pub(crate) get: &'static str,
    pub(crate) all: &'static str,
    pub(crate) first: &'static str,
}

macro_rules! named_statements {
    ($table:literal) => {
        &NamedStatements {
            put: concat!(
                "INSERT INTO ",
                $table,
                " VALUES (?1, ?2, ?3) ON CONFLICT (room, name) DO UPDATE SET record = excluded.record"
            ),
            remove: concat!("DELETE FROM ", $table, " WHERE room = ?1 AND name = ?2"),
            get: concat!("SELECT record FROM ", $table, " WHERE room = ?1 AND name = ?2"),
            all: concat!("SELECT name, record FROM ", $table, " WHERE room = ?1"),
            first: concat!("SELECT name, record FROM ", $table, " WHERE room = ?1 LIMIT ?2"),
        }
    };
}

impl NamedTable {
    pub(crate) fn statements(self) -> &'static NamedStatements {
        match self {
            Self::Fields => named_statements!("room_notes"),
            Self::Pending => named_statements!("pending"),
        }
    }
}
