//! The branches of history for which a gap's frontier has no room. They wait on disk, in a queue.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    ops::Range,
};

use ruma::OwnedEventId;
use serde::{Deserialize, Serialize};
use wade_store::Batch;

use crate::{
    Result,
    cache::ReadCache,
    engine::base::saved::{Saved, impl_part},
};

const BRANCHES_PER_RECORD: u64 = 256;
const RECORDS_KEPT: usize = 64;

#[derive(Serialize, Deserialize)]
pub(crate) enum Branch {
    /// `is_ancestor` says whether the event is a known [ancestor of our join](crate::history_gap::ancestry).
    V1 { id: OwnedEventId, is_ancestor: bool },
}

pub(crate) struct Overflow {
    name: String,
    /// Branches are numbered as they come. These are the numbers of those that wait.
    numbers: Saved<Range<u64>>,
    records: BTreeMap<u64, Saved<VecDeque<Branch>>>,
}

impl Overflow {
    pub(super) fn load(cache: &ReadCache, participation: u32) -> Result<Self> {
        let name = format!("overflow of gap {participation}");
        Ok(Self { numbers: Saved::load(cache, &name)?, name, records: BTreeMap::new() })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    pub(crate) fn push(&mut self, cache: &ReadCache, branch: Branch) -> Result<()> {
        self.record(cache, self.numbers.end)?.push_back(branch);
        self.numbers.end += 1;
        Ok(())
    }

    pub(crate) fn pop(&mut self, cache: &ReadCache) -> Result<Option<Branch>> {
        if self.is_empty() {
            return Ok(None);
        }
        let branch = self.record(cache, self.numbers.start)?.pop_front();
        self.numbers.start += 1;
        Ok(branch)
    }

    fn record(&mut self, cache: &ReadCache, number: u64) -> Result<&mut Saved<VecDeque<Branch>>> {
        let record = number / BRANCHES_PER_RECORD;
        Ok(match self.records.entry(record) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                new.insert(Saved::load(cache, &format!("{} {record}", self.name))?)
            }
        })
    }
}

impl_part!(Overflow { parts: [numbers, records], rest: [name], then: drop_middle_records });

impl Overflow {
    fn drop_middle_records(&mut self, _: &ReadCache, _: &mut Batch) {
        let first = self.numbers.start / BRANCHES_PER_RECORD;
        let last = self.numbers.end / BRANCHES_PER_RECORD;
        // Those at either end may be needed again before this batch is on disk.
        let kept = RECORDS_KEPT as u64 / 2;
        self.records.retain(|&it, _| it >= first && (it < first + kept || it + kept > last));
    }
}
