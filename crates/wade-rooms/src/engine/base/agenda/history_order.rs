//! The events that must yet be [put in their places](crate::engine::timeline::history_order) in `/messages`.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId};
use serde::{Deserialize, Serialize};
use wade_graph::{EventHash, Pdu};
use wade_store::{
    Batch,
    rooms::{HistoryIndex, LogIndex},
};

use crate::{
    Result,
    cache::ReadCache,
    engine::base::{
        Base,
        saved::{Saved, impl_part},
    },
};

/// Parents that never come would otherwise pile up. Those of the oldest rows are forgotten first.
const MOST_AWAITED: usize = 1024;
const MOST_READ: usize = 1024;

/// A row whose event came while its `parent` was missing.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum AfterMissing {
    V1 { parent: EventHash, row: LogIndex, depth: u64, time: MilliSecondsSinceUnixEpoch },
}

pub(crate) struct HistoryOrder {
    /// The earliest first, until those parents have rows.
    pub(crate) after_missing: Saved<Vec<AfterMissing>>,
    /// Events that have no row yet, each with the place that it must come before.
    pub(crate) awaited: Saved<AwaitedPlaces>,
    /// Events that must come before a place, and have not been looked at. The earliest goes first, so
    /// that an event with several such descendants moves only once.
    pub(crate) unchecked: Saved<BTreeSet<(HistoryIndex, EventHash)>>,
    /// The parents of pending events that must come before a place. A restart finds them again.
    pub(crate) behind_pending: BTreeSet<(HistoryIndex, EventHash)>,
    /// The places of the rows that were moved since the last commit.
    pub(crate) uncommitted: BTreeMap<LogIndex, HistoryIndex>,
    /// Places that have been read from the store. Behind a message that was shown early, each event asks for twenty.
    pub(crate) read: BTreeMap<LogIndex, HistoryIndex>,
    earlier: Earlier,
}

/// The records of an earlier build, which has rows for places. They are taken over and left empty.
struct Earlier {
    awaited: Saved<Awaited>,
    unchecked: Saved<BTreeSet<(LogIndex, EventHash)>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Awaited(BTreeMap<EventHash, LogIndex>);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct AwaitedPlaces(pub(crate) BTreeMap<EventHash, HistoryIndex>);

impl AwaitedPlaces {
    pub(crate) fn add(&mut self, event: EventHash, before: HistoryIndex) {
        self.0.entry(event).and_modify(|known| *known = before.min(*known)).or_insert(before);
        if self.0.len() > MOST_AWAITED {
            let mut by_age = Vec::from_iter(self.0.iter().map(|(&event, &row)| (row, event)));
            by_age.sort_unstable();
            by_age[..MOST_AWAITED / 8].iter().for_each(|(_, event)| _ = self.0.remove(event));
        }
    }
}

impl HistoryOrder {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let mut earlier = Earlier {
            awaited: Saved::load(cache, "awaited ancestors")?,
            unchecked: Saved::load(cache, "unchecked ancestors")?,
        };
        let mut unchecked: Saved<BTreeSet<_>> = Saved::load(cache, "unchecked places")?;
        if !earlier.awaited.0.is_empty() || !earlier.unchecked.is_empty() {
            let awaited = take(&mut earlier.awaited.0).into_iter().map(|(event, row)| (row, event));
            let rows = awaited.chain(take(&mut *earlier.unchecked));
            unchecked.extend(rows.map(|(row, event)| (HistoryIndex::of(row), event)));
        }
        let awaited = Saved::load(cache, "awaited places")?;
        let (behind_pending, uncommitted, read) = Default::default();
        let after_missing = Saved::load(cache, "rows after missing parents")?;
        Ok(Self { after_missing, awaited, unchecked, behind_pending, uncommitted, read, earlier })
    }

    pub(crate) fn has_work(&self) -> bool {
        !self.unchecked.is_empty() || !self.behind_pending.is_empty()
    }

    /// An import has no rows to move, and the events that it leaves out do not come later.
    pub(crate) fn skip_import(&mut self) {
        self.unchecked.clear();
    }

    pub(crate) fn put_before(&mut self, event: &Pdu, place: HistoryIndex) {
        self.unchecked.insert((place, event.hash()));
    }

    /// The parents of `child` may lack rows, or come after its `place`.
    pub(crate) fn put_parents_before(&mut self, child: &Pdu, place: HistoryIndex) {
        self.unchecked.extend(parents_of(child).map(|parent| (place, parent)));
    }

    /// Each of `links` is an event that cannot be stored, with its parents. It has no place, so it hands on to those
    /// the one that it would have had to come before.
    pub(crate) fn put_before_descendants(
        &mut self,
        links: &BTreeMap<OwnedEventId, Vec<OwnedEventId>>,
    ) {
        let links = links.iter().filter_map(|(id, parents)| Some((EventHash::of(id)?, parents)));
        let mut links = BTreeMap::from_iter(links);
        let awaited = links.keys().filter_map(|it| Some((*self.awaited.0.get(it)?, *it)));
        let unchecked = self.unchecked.iter().filter(|(_, it)| links.contains_key(it));
        let mut unvisited = BTreeSet::from_iter(awaited.chain(unchecked.copied()));
        while let Some((place, event)) = unvisited.pop_first() {
            for parent in
                links.remove(&event).into_iter().flatten().filter_map(|it| EventHash::of(it))
            {
                unvisited.insert((place, parent));
                self.unchecked.insert((place, parent));
            }
        }
    }

    pub(crate) fn put_behind_pending(&mut self, child: &Pdu, place: HistoryIndex) {
        self.behind_pending.extend(parents_of(child).map(|parent| (place, parent)));
    }
}

pub(crate) fn parents_of(child: &Pdu) -> impl Iterator<Item = EventHash> {
    child.prev_events().iter().filter_map(|id| EventHash::of(id))
}

impl_part!(Earlier { parts: [awaited, unchecked] });

impl_part!(HistoryOrder {
    parts: [after_missing, awaited, unchecked, earlier],
    rest: [behind_pending, uncommitted, read],
    then: forget_uncommitted,
});

impl HistoryOrder {
    fn forget_uncommitted(&mut self, _: &ReadCache, _: &mut Batch) {
        self.read.retain(|row, _| !self.uncommitted.contains_key(row));
        if self.read.len() > MOST_READ || self.uncommitted.is_empty() {
            self.read.clear();
        }
        self.uncommitted.clear();
    }
}

impl Base {
    /// `event` is pending, and may never have a row. It links its ancestors with its descendants all the same.
    pub(crate) fn order_across(&mut self, event: &Pdu) {
        if let Some(before) = self.awaited_before(event) {
            self.pending.put_before(event.id(), before);
            self.agenda.history_order.put_behind_pending(event, before);
        }
    }

    /// The first place before which `event` is awaited, or one of its pending descendants.
    pub(crate) fn awaited_before(&self, event: &Pdu) -> Option<HistoryIndex> {
        let awaited = Some(&self.agenda.history_order.awaited.0).filter(|it| !it.is_empty())?;
        let all = self.pending.waiting_children(event.id()).chain(self.pending.get(event.id()));
        let places = all.filter_map(|it| it.descendants.before);
        places.chain(awaited.get(&event.hash()).copied()).min()
    }
}
