//! The order of `/messages`: no event comes before one of its ancestors.
//!
//! The log has events as they came, which is what a sync needs. An event can come after one of its
//! descendants, behind a bridge, a message that was shown early or a rejoin, and backfill can find a
//! branch after its ancestors. Such a row is *moved* to just before that descendant, and so in turn are
//! the ancestors that then come too late (journal/the-order-of-history.md).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventHash, Graph, Pdu};
use wade_store::{
    Batch, StreamPosition,
    rooms::{HistoryIndex, LogIndex},
};

use super::{
    Engine,
    saved::{Part, Saved},
};
use crate::{Result, cache::ReadCache};

/// Parents that never come would otherwise pile up. Those of the oldest rows are forgotten first.
const MOST_AWAITED: usize = 1024;

pub(crate) struct HistoryOrder {
    /// Events that have no row yet, each with the row that it must come before.
    awaited: Saved<Awaited>,
    /// Events that must come before a row, and have not been looked at. The earliest row goes first, so
    /// that an event with several such descendants moves only once.
    unchecked: Saved<BTreeSet<(LogIndex, EventHash)>>,
    /// The anchors of the rows that were moved since the last commit.
    uncommitted: BTreeMap<LogIndex, LogIndex>,
}

#[derive(Default, Serialize, Deserialize)]
struct Awaited(BTreeMap<EventHash, LogIndex>);

impl Awaited {
    fn add(&mut self, event: EventHash, anchor: LogIndex) {
        self.0.entry(event).and_modify(|known| *known = anchor.min(*known)).or_insert(anchor);
        if self.0.len() > MOST_AWAITED {
            let mut by_age = Vec::from_iter(self.0.iter().map(|(&event, &row)| (row, event)));
            by_age.sort_unstable();
            by_age[..MOST_AWAITED / 8].iter().for_each(|(_, event)| _ = self.0.remove(event));
        }
    }
}

impl HistoryOrder {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            awaited: Saved::load(cache, "awaited ancestors")?,
            unchecked: Saved::load(cache, "unchecked ancestors")?,
            uncommitted: BTreeMap::new(),
        })
    }

    pub(crate) fn has_work(&self) -> bool {
        !self.unchecked.is_empty()
    }

    /// An import has no rows to move, and the events that it leaves out do not come later.
    pub(crate) fn skip_import(&mut self) {
        self.unchecked.clear();
    }

    /// The parents of `child` may lack rows, or have later ones than `anchor`.
    pub(crate) fn put_parents_before(&mut self, child: &Pdu, anchor: LogIndex) {
        let parents = child.prev_events().iter().filter_map(|id| EventHash::of(id));
        self.unchecked.extend(parents.map(|parent| (anchor, parent)));
    }
}

impl Part for HistoryOrder {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.awaited.save(cache, batch);
        self.unchecked.save(cache, batch);
        self.uncommitted.clear();
    }
}

impl Engine {
    /// `event` is now shown by a new row. That goes before its descendants, which came no earlier than
    /// the row that it `replaces`.
    pub(crate) fn order_new_row(&mut self, event: &Pdu, replaces: Option<LogIndex>) -> Result<()> {
        let mut anchor = replaces.map(|row| self.anchor_of(row)).transpose()?;
        if self.history_order.awaited.0.contains_key(&event.hash()) {
            anchor =
                self.history_order.awaited.0.remove(&event.hash()).into_iter().chain(anchor).min();
        }
        if let Some(anchor) = anchor {
            self.history_order.unchecked.insert((anchor, event.hash()));
        }
        Ok(())
    }

    /// Moves up to `most` rows, and leaves the rest to the next turn.
    pub(crate) fn move_rows(&mut self, mut most: usize) -> Result<()> {
        while most > 0
            && self.history_order.has_work()
            && let Some((anchor, hash)) = self.history_order.unchecked.pop_first()
        {
            let index = self.buffer.find_hash(hash)?;
            let Some(row) = index.map(|index| self.row_of(index)).transpose()?.flatten() else {
                self.history_order.awaited.add(hash, anchor);
                continue;
            };
            let is_late = row.log_index > anchor && row.log_index >= self.horizon.shown_from;
            if is_late && self.anchor_of(row.log_index)? > anchor {
                self.move_row(&*self.buffer.event(row.event)?, row.log_index, anchor);
                most -= 1;
            }
        }
        Ok(())
    }

    fn move_row(&mut self, event: &Event, row: LogIndex, anchor: LogIndex) {
        let (room, to) = (self.cache().number, HistoryIndex { anchor, depth: event.depth(), row });
        self.buffer.batch.move_row(room, to);
        self.history_order.uncommitted.insert(row, anchor);
        self.history_order.put_parents_before(event, anchor);
    }

    /// The row that `row` was moved to, or else itself.
    fn anchor_of(&self, row: LogIndex) -> Result<LogIndex> {
        if let Some(&anchor) = self.history_order.uncommitted.get(&row) {
            return Ok(anchor);
        }
        let ReadCache { store, number, .. } = self.cache();
        let moved = store.moved_from(*number, row..row.next(), StreamPosition(u64::MAX))?.pop();
        Ok(moved.map_or(row, |moved| moved.anchor))
    }
}
