//! The rows of the messages that are hidden because their [senders were out](crate::engine::timeline::senders_who_were_out).

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use wade_graph::Slot;
use wade_store::{Batch, rooms::LogIndex};

use crate::{
    Result,
    cache::ReadCache,
    engine::base::saved::{Saved, impl_part},
};

/// The recent rows are saved in one piece. Beyond this many they move to a record for each sender.
const MOST_RECENT: usize = 2048;

pub(crate) struct HiddenRows {
    recent: Saved<Option<BTreeMap<Slot, Vec<LogIndex>>>>,
    /// The number of each sender's record of older rows.
    records: Saved<BTreeMap<Slot, usize>>,
    /// The records that have been read since the last commit.
    open: BTreeMap<usize, Saved<Vec<LogIndex>>>,
}

impl HiddenRows {
    pub(super) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            recent: Saved::load(cache, "hidden while out")?,
            records: Saved::load(cache, "senders hidden while out")?,
            open: BTreeMap::new(),
        })
    }

    pub(crate) fn add(&mut self, cache: &ReadCache, sender: Slot, row: LogIndex) -> Result<()> {
        let recent = self.recent.get_or_insert_default();
        recent.entry(sender).or_default().push(row);
        if recent.values().map(Vec::len).sum::<usize>() > MOST_RECENT {
            for (sender, rows) in std::mem::take(recent) {
                let unused = self.records.len();
                let number = *self.records.entry(sender).or_insert(unused);
                self.record(cache, number)?.extend(rows);
            }
        }
        Ok(())
    }

    pub(crate) fn senders(&self) -> BTreeSet<Slot> {
        self.recent.iter().flat_map(BTreeMap::keys).chain(self.records.keys()).copied().collect()
    }

    pub(crate) fn of(&mut self, cache: &ReadCache, sender: Slot) -> Result<BTreeSet<LogIndex>> {
        let recent = self.recent.iter().filter_map(|it| it.get(&sender));
        let mut rows = BTreeSet::from_iter(recent.flatten().copied());
        if let Some(&number) = self.records.get(&sender) {
            rows.extend(self.record(cache, number)?.iter());
        }
        Ok(rows)
    }

    pub(crate) fn remove(
        &mut self,
        cache: &ReadCache,
        sender: Slot,
        shown: &BTreeSet<LogIndex>,
    ) -> Result<()> {
        if shown.is_empty() {
            return Ok(());
        }
        if let Some(&number) = self.records.get(&sender) {
            self.record(cache, number)?.retain(|row| !shown.contains(row));
        }
        if let Entry::Occupied(mut rows) = self.recent.get_or_insert_default().entry(sender) {
            rows.get_mut().retain(|row| !shown.contains(row));
            if rows.get().is_empty() {
                rows.remove();
            }
        }
        Ok(())
    }

    fn record(&mut self, cache: &ReadCache, number: usize) -> Result<&mut Saved<Vec<LogIndex>>> {
        Ok(match self.open.entry(number) {
            Entry::Occupied(record) => record.into_mut(),
            Entry::Vacant(place) => {
                place.insert(Saved::load(cache, &format!("hidden while out {number}"))?)
            }
        })
    }
}

impl_part!(HiddenRows { parts: [recent, records, open], then: close_records });

impl HiddenRows {
    fn close_records(&mut self, _: &ReadCache, _: &mut Batch) {
        self.open.clear();
    }
}
