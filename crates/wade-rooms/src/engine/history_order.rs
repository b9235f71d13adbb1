//! The order of `/messages`: no event comes before one of its ancestors.
//!
//! The log has events as they came, which is what a sync needs. An event can come after one of its
//! descendants, behind a bridge, a message that was shown early or a rejoin, and backfill can find a
//! branch after its ancestors. Such a row is *moved* to just before that descendant, and so in turn are
//! the ancestors that then come too late (journal/the-order-of-history.md).

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
};

use ruma::MilliSecondsSinceUnixEpoch;
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventHash, Graph, Pdu};
use wade_store::{
    Batch, StreamPosition,
    rooms::{Display, HistoryIndex, LogIndex, LogRow},
};

use super::{
    Engine,
    saved::{Part, Saved},
};
use crate::{Result, cache::ReadCache};

/// Parents that never come would otherwise pile up. Those of the oldest rows are forgotten first.
const MOST_AWAITED: usize = 1024;
/// A place is handed on through so many pending events in a turn, for each row that may be moved.
const PASSED_FOR_EACH_MOVE: usize = 16;
/// After an outage thousands of messages lack parents, and their gaps are nearly all the same one.
const MOST_AFTER_MISSING: usize = 128;
/// Before how many of those a late event is tried.
const PLACES_TRIED: usize = 8;

/// A row whose event came while its `parent` was missing.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum AfterMissing {
    V1 { parent: EventHash, row: LogIndex, depth: u64, time: MilliSecondsSinceUnixEpoch },
}

pub(crate) struct HistoryOrder {
    /// The earliest first, until those parents have rows.
    after_missing: Saved<Vec<AfterMissing>>,
    /// Events that have no row yet, each with the place that it must come before.
    awaited: Saved<AwaitedPlaces>,
    /// Events that must come before a place, and have not been looked at. The earliest goes first, so
    /// that an event with several such descendants moves only once.
    unchecked: Saved<BTreeSet<(HistoryIndex, EventHash)>>,
    /// The parents of pending events that must come before a place. A restart finds them again.
    behind_pending: BTreeSet<(HistoryIndex, EventHash)>,
    /// The places of the rows that were moved since the last commit.
    uncommitted: BTreeMap<LogIndex, HistoryIndex>,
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
struct AwaitedPlaces(BTreeMap<EventHash, HistoryIndex>);

impl AwaitedPlaces {
    fn add(&mut self, event: EventHash, before: HistoryIndex) {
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
        let (behind_pending, uncommitted) = Default::default();
        let after_missing = Saved::load(cache, "rows after missing parents")?;
        Ok(Self { after_missing, awaited, unchecked, behind_pending, uncommitted, earlier })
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

    fn put_behind_pending(&mut self, child: &Pdu, place: HistoryIndex) {
        self.behind_pending.extend(parents_of(child).map(|parent| (place, parent)));
    }
}

fn parents_of(child: &Pdu) -> impl Iterator<Item = EventHash> {
    child.prev_events().iter().filter_map(|id| EventHash::of(id))
}

impl Part for HistoryOrder {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.after_missing.save(cache, batch);
        self.awaited.save(cache, batch);
        self.unchecked.save(cache, batch);
        self.earlier.awaited.save(cache, batch);
        self.earlier.unchecked.save(cache, batch);
        self.uncommitted.clear();
    }
}

impl Engine {
    /// `event` is now shown by a new row. That goes before its descendants, which came no earlier than
    /// the row that it `replaces`.
    pub(crate) fn order_new_row(&mut self, event: &Pdu, replaces: Option<LogIndex>) -> Result<()> {
        let before = replaces.map(|row| self.place_of(row)).transpose()?;
        let before = before.into_iter().chain(self.awaited_before(event)).min();
        let awaits_it = |&AfterMissing::V1 { parent, .. }: &_| parent == event.hash();
        if self.history_order.after_missing.iter().any(awaits_it) {
            self.history_order.after_missing.retain(|row| !awaits_it(row));
        }
        if self.history_order.awaited.0.contains_key(&event.hash()) {
            self.history_order.awaited.0.remove(&event.hash());
        }
        if let Some(before) = before {
            self.history_order.put_before(event, before);
        }
        Ok(())
    }

    /// `event` is pending, and may never have a row. It links its ancestors with its descendants all the same.
    pub(crate) fn order_across(&mut self, event: &Pdu) {
        if let Some(before) = self.awaited_before(event) {
            self.pending.put_before(event.id(), before);
            self.history_order.put_behind_pending(event, before);
        }
    }

    /// The first place before which `event` is awaited, or one of its pending descendants.
    fn awaited_before(&self, event: &Pdu) -> Option<HistoryIndex> {
        let awaited = Some(&self.history_order.awaited.0).filter(|it| !it.is_empty())?;
        let children = self.pending.children_of(event.id());
        let ids = children.iter().map(|(child, _)| &**child).chain([event.id()]);
        let places = ids.filter_map(|id| self.pending.get(id)?.before);
        places.chain(awaited.get(&event.hash()).copied()).min()
    }

    /// Does nothing unless `event` is pending, and was not known to come so early.
    fn hand_on_to_parents(&mut self, event: EventHash, before: HistoryIndex) {
        if let Some(event) = self.pending.put_before(&event.event_id(), before) {
            self.history_order.put_behind_pending(&event, before);
        }
    }

    fn pass_pending_events(&mut self, most: usize) -> Result<()> {
        for _ in 0..most {
            let Some((before, hash)) = self.history_order.behind_pending.pop_first() else { break };
            // These are looked at when they come, and would crowd out those that must be awaited.
            let id = hash.event_id();
            let is_coming =
                self.pending.get(&id).is_some() || self.pending.missing.contains_key(&id);
            if !is_coming || self.row_by_hash(hash)?.is_some() {
                self.history_order.unchecked.insert((before, hash));
            }
            self.hand_on_to_parents(hash, before);
        }
        Ok(())
    }

    /// Moves up to `most` rows, and leaves the rest to the next turn.
    pub(crate) fn move_rows(&mut self, mut most: usize) -> Result<()> {
        self.pass_pending_events(PASSED_FOR_EACH_MOVE * most)?;
        while most > 0
            && !self.history_order.unchecked.is_empty()
            && let Some((before, hash)) = self.history_order.unchecked.pop_first()
        {
            let Some(row) = self.row_by_hash(hash)? else {
                self.await_before(hash, before)?;
                continue;
            };
            if row.log_index >= before.anchor.max(self.horizon.shown_from)
                && self.place_of(row.log_index)? > before.preceded_by(row.log_index)
            {
                let event = self.buffer.event(row.event)?;
                let parents = self.places_of_parents(&event)?;
                self.move_row(&event, row.log_index, &parents, before);
                most -= 1;
            }
        }
        Ok(())
    }

    /// `event` has no row, and must come `before` that place when it gets one.
    fn await_before(&mut self, event: EventHash, before: HistoryIndex) -> Result<()> {
        self.history_order.awaited.add(event, before);
        self.note_if_missing(event, before.row)?;
        self.hand_on_to_parents(event, before);
        Ok(())
    }

    /// Awaits the parents that the new `row` of `event` has skipped. That cannot be left to the commit, since
    /// they may come in this very turn, and must then stay out of the timeline.
    pub(crate) fn await_skipped_parents(&mut self, event: &Pdu, row: LogIndex) -> Result<()> {
        let before = HistoryIndex::of(row);
        for parent in parents_of(event) {
            if self.history_order.unchecked.contains(&(before, parent))
                && self.row_by_hash(parent)?.is_none()
            {
                self.await_before(parent, before)?;
            }
        }
        Ok(())
    }

    /// Whether events that we hold lead from one that has a row back to `event`, which has none.
    pub(crate) fn is_ancestor_of_a_row(&self, event: &Pdu) -> bool {
        self.awaited_before(event).is_some()
    }

    /// The rows that lack a parent, and are both deeper and later than `event`. The earliest come first.
    pub(crate) fn rows_that_may_follow(&self, event: &Pdu) -> impl Iterator<Item = LogIndex> {
        let seems_later = |&AfterMissing::V1 { row, depth, time, .. }: &_| {
            (depth > event.depth() && time > event.origin_server_ts()).then_some(row)
        };
        let after_missing = self.history_order.after_missing.iter().filter_map(seems_later);
        self.ahead.rows_that_may_follow(event).chain(after_missing)
    }

    /// Moves the `row` of `event` to before the first of `later` that all its parents precede. It cannot
    /// descend from that one, and takes no other row along.
    fn move_ahead_of(&mut self, event: &Event, row: LogIndex, later: &[LogIndex]) -> Result<()> {
        let parents = self.places_of_parents(event)?;
        let mut first = self.place_of(row)?;
        for &other in later {
            let place = self.place_of(other)?;
            let before = place.preceded_by(row);
            if parents.iter().all(|parent| parent.is_some_and(|parent| parent < before)) {
                first = first.min(place);
            }
        }
        if first.row != row {
            self.move_row(event, row, &parents, first);
        }
        Ok(())
    }

    /// Moves the `row` of `event` to before `anchor`, unless a parent has a later place. So a false depth
    /// takes no other row along.
    pub(crate) fn move_alone(
        &mut self,
        event: &Event,
        row: LogIndex,
        anchor: LogIndex,
    ) -> Result<()> {
        let (parents, before) = (self.places_of_parents(event)?, HistoryIndex::of(anchor));
        if row >= self.horizon.shown_from
            && self.place_of(row)? > before
            && parents.iter().flatten().all(|&parent| parent < before)
        {
            self.move_row(event, row, &parents, before);
        }
        Ok(())
    }

    /// The parent of a boundary event is not sought, and yet it may come as news, as its child did.
    fn note_if_missing(&mut self, parent: EventHash, row: LogIndex) -> Result<()> {
        if row > self.log.start()
            && let Some(LogRow { event, display, .. }) = self.buffer.log_row(row)?
            && let child = self.buffer.event(event)?
            && (self.pending.missing.contains_key(&parent.event_id())
                || display == Display::Live && self.is_boundary_event(&child))
        {
            let (depth, time) = (child.depth(), child.origin_server_ts());
            let is_noted =
                |&AfterMissing::V1 { parent: its, row: at, .. }: &_| (its, at) == (parent, row);
            if self.history_order.after_missing.iter().any(is_noted) {
                return Ok(());
            }
            let rows = &mut *self.history_order.after_missing;
            // The first rows after an outage matter most, and the latest must find room too.
            if rows.len() == MOST_AFTER_MISSING {
                rows.remove(MOST_AFTER_MISSING / 2);
            }
            rows.push(AfterMissing::V1 { parent, row, depth, time });
        }
        Ok(())
    }

    /// `event` has been added to the graph at `row`. It may lead to an earlier row by way of an event that
    /// is missing. No path shows that until then, if ever, so it goes by depth and time, as in Synapse.
    pub(crate) fn order_across_missing(&mut self, event: &Event, row: LogIndex) -> Result<()> {
        // Ahead of a long gap more parents are skipped than can be awaited, and now they all have rows.
        if self.ahead.awaits_verdicts()
            && let Some(early) = self.early_row(event.index)?
        {
            let place = self.place_of(early.log_index)?;
            self.history_order.put_parents_before(event, place);
        }
        let later = Vec::from_iter(self.rows_that_may_follow(event).take(PLACES_TRIED));
        if !later.is_empty()
            && event.sender().server_name() != self.identity.server_name
            && self.row_of(event.index)?.is_some_and(|it| it.log_index == row)
        {
            self.move_ahead_of(event, row, &later)?;
        }
        Ok(())
    }

    /// Its depth only says where the row goes among those that neither precede nor follow it in the graph.
    fn move_row(
        &mut self,
        event: &Event,
        row: LogIndex,
        parents: &[Option<HistoryIndex>],
        before: HistoryIndex,
    ) {
        let beside = parents.iter().flatten().filter(|parent| parent.anchor == before.anchor);
        let after_parents = beside.filter(|&&it| it < before).map(|it| it.followed_by(row));
        let by_depth = HistoryIndex::by_depth(before.anchor, event.depth(), row);
        let to = after_parents.fold(by_depth, Ord::max).min(before.preceded_by(row));
        self.buffer.batch.move_row(self.buffer.cache.number, to);
        self.history_order.uncommitted.insert(row, to);
        // Or a backlog that is moved as it comes would always leave work behind.
        if parents.iter().any(|parent| parent.is_none_or(|parent| parent > to)) {
            self.history_order.put_parents_before(event, to);
        }
    }

    fn row_by_hash(&mut self, hash: EventHash) -> Result<Option<LogRow>> {
        let index = self.buffer.find_hash(hash)?;
        Ok(index.map(|index| self.row_of(index)).transpose()?.flatten())
    }

    /// `None` for each that has no row.
    fn places_of_parents(&mut self, event: &Pdu) -> Result<Vec<Option<HistoryIndex>>> {
        let place =
            |hash| self.row_by_hash(hash)?.map(|it| self.place_of(it.log_index)).transpose();
        parents_of(event).map(place).collect()
    }

    /// Where `row` is in the order of `/messages`.
    fn place_of(&self, row: LogIndex) -> Result<HistoryIndex> {
        if let Some(&place) = self.history_order.uncommitted.get(&row) {
            return Ok(place);
        }
        let ReadCache { store, number, .. } = self.cache();
        let moved = store.moved_from(*number, row..row.next(), StreamPosition(u64::MAX))?.pop();
        Ok(moved.unwrap_or(HistoryIndex::of(row)))
    }
}
