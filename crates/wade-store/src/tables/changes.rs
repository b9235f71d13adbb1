//! What some commits have added to the tables or removed from them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wade_graph::EventIndex;

use super::{NamedTable, Query, Table, ids::Entry};
use crate::numbers::RoomNumber;

/// About what a key costs, in the row of a commit.
const KEY_BYTES: usize = 8;

/// Its layout is part of the schema.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    pub(crate) records: BTreeMap<(Table, RoomNumber, u64), Vec<u8>>,
    /// `None` removes the record.
    pub(crate) named: BTreeMap<(NamedTable, RoomNumber, Vec<u8>), Option<Vec<u8>>>,
    /// An event, and a state event that cites it.
    pub(crate) citations: BTreeSet<(RoomNumber, EventIndex, EventIndex)>,
    /// Changes that remove anything are flushed at once, so this is never in memory or in `recent`.
    #[serde(skip)]
    pub(crate) removals: Removals,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Removals {
    pub(crate) records: BTreeSet<(Table, RoomNumber, u64)>,
    /// What the index of event IDs has for the events among them.
    pub(crate) ids: BTreeSet<Entry>,
    /// Whether records are replaced whose earlier form must not stay in `recent`.
    pub(crate) has_erased: bool,
}

impl Removals {
    pub(crate) fn is_empty(&self) -> bool {
        self.records.is_empty() && !self.has_erased
    }

    fn extend(&mut self, later: Self) {
        self.records.extend(later.records);
        self.ids.extend(later.ids);
        self.has_erased |= later.has_erased;
    }
}

impl Changes {
    pub(crate) fn is_empty(&self) -> bool {
        self.records.is_empty()
            && self.named.is_empty()
            && self.citations.is_empty()
            && self.removals.is_empty()
    }

    pub(crate) fn put(&mut self, table: Table, room: RoomNumber, number: u64, record: Vec<u8>) {
        self.records.insert((table, room, number), record);
    }

    pub(crate) fn remove(&mut self, table: Table, room: RoomNumber, number: u64) {
        self.removals.records.insert((table, room, number));
    }

    pub(crate) fn set(
        &mut self,
        table: NamedTable,
        room: RoomNumber,
        name: &[u8],
        record: Option<Vec<u8>>,
    ) {
        self.named.insert((table, room, name.to_vec()), record);
    }

    pub(crate) fn extend(&mut self, later: Self) {
        if self.is_empty() {
            *self = later;
        } else {
            self.records.extend(later.records);
            self.named.extend(later.named);
            self.citations.extend(later.citations);
            self.removals.extend(later.removals);
        }
    }

    /// Roughly its bytes, and never none, since a commit that changes nothing still takes a row.
    pub(crate) fn weight(&self) -> usize {
        let records = self.records.values().chain(self.named.values().flatten());
        let keys = 1 + self.records.len() + self.named.len() + self.citations.len();
        keys * KEY_BYTES + records.map(Vec::len).sum::<usize>()
    }

    /// The queries whose answers change when it is flushed.
    pub(crate) fn queries(&self) -> impl Iterator<Item = Query> {
        let named = self.named.keys().map(|&(table, room, _)| Query::FirstNamed(table, room));
        named.chain(self.citations.iter().map(|&(room, cited, _)| Query::citers_near(room, cited)))
    }

    /// The hashes of the events that it adds.
    pub(crate) fn hashes(&self) -> impl Iterator<Item = (RoomNumber, u64, &[u8])> {
        let (first, last) =
            ((Table::Hashes, RoomNumber(0), 0), (Table::Hashes, RoomNumber(u32::MAX), u64::MAX));
        self.records.range(first..=last).map(|(&(_, room, number), hash)| (room, number, &**hash))
    }
}
