//! The order of `/messages`: no event comes before one of its ancestors.
//!
//! The log has events as they came, which is what a sync needs. An event can come after one of its
//! descendants, behind a bridge, a message that was shown early or a rejoin, and backfill can find a
//! branch after its ancestors. Such a row is *moved* to just before that descendant, and so in turn are
//! the ancestors that then come too late (journal/the-order-of-history.md).

use wade_graph::{Event, EventHash, Graph, Pdu};
use wade_store::{
    StreamPosition,
    rooms::{Display, HistoryIndex, LogIndex, LogRow},
};

use super::Timeline;
use crate::{
    Result,
    cache::ReadCache,
    engine::base::{AfterMissing, parents_of},
};

/// A place is handed on through so many pending events in a turn, for each row that may be moved.
const PASSED_FOR_EACH_MOVE: usize = 16;
/// After an outage thousands of messages lack parents, and their gaps are nearly all the same one.
const MOST_AFTER_MISSING: usize = 128;
/// Before how many of those a late event is tried.
const PLACES_TRIED: usize = 8;

impl Timeline<'_> {
    /// `event` is now shown by a new row. That goes before its descendants, which came no earlier than
    /// the row that it `replaces`.
    pub(crate) fn order_new_row(&mut self, event: &Pdu, replaces: Option<LogIndex>) -> Result<()> {
        let before = replaces.map(|row| self.place_of(row)).transpose()?;
        let before = before.into_iter().chain(self.base.awaited_before(event)).min();
        let awaits_it = |&AfterMissing::V1 { parent, .. }: &_| parent == event.hash();
        if self.base.agenda.history_order.after_missing.iter().any(awaits_it) {
            self.base.agenda.history_order.after_missing.retain(|row| !awaits_it(row));
        }
        if self.base.agenda.history_order.awaited.0.contains_key(&event.hash()) {
            self.base.agenda.history_order.awaited.0.remove(&event.hash());
        }
        if let Some(before) = before {
            self.base.agenda.history_order.put_before(event, before);
        }
        Ok(())
    }

    /// Does nothing unless `event` is pending, and was not known to come so early.
    fn hand_on_to_parents(&mut self, event: EventHash, before: HistoryIndex) {
        if let Some(event) = self.base.pending.put_before(&event.event_id(), before) {
            self.base.agenda.history_order.put_behind_pending(&event, before);
        }
    }

    fn pass_pending_events(&mut self, most: usize) -> Result<()> {
        for _ in 0..most {
            let Some((before, hash)) = self.base.agenda.history_order.behind_pending.pop_first()
            else {
                break;
            };
            // These are looked at when they come, and would crowd out those that must be awaited.
            let id = hash.event_id();
            let is_coming =
                self.base.pending.get(&id).is_some() || self.base.pending.missing.contains_key(&id);
            if !is_coming || self.row_by_hash(hash)?.is_some() {
                self.base.agenda.history_order.unchecked.insert((before, hash));
            }
            self.hand_on_to_parents(hash, before);
        }
        Ok(())
    }

    /// Moves up to `most` rows, and leaves the rest to the next turn.
    pub(crate) fn move_rows(&mut self, mut most: usize) -> Result<()> {
        self.pass_pending_events(PASSED_FOR_EACH_MOVE * most)?;
        while most > 0
            && !self.base.agenda.history_order.unchecked.is_empty()
            && let Some((before, hash)) = self.base.agenda.history_order.unchecked.pop_first()
        {
            let Some(row) = self.row_by_hash(hash)? else {
                self.await_before(hash, before)?;
                continue;
            };
            if row.log_index >= before.anchor.max(self.base.horizon.shown_from)
                && self.place_of(row.log_index)? > before.preceded_by(row.log_index)
            {
                let event = self.base.buffer.event(row.event)?;
                let parents = self.places_of_parents(&event)?;
                self.move_row(&event, row.log_index, &parents, before);
                most -= 1;
            }
        }
        Ok(())
    }

    /// `event` has no row, and must come `before` that place when it gets one.
    fn await_before(&mut self, event: EventHash, before: HistoryIndex) -> Result<()> {
        self.base.agenda.history_order.awaited.add(event, before);
        self.note_if_missing(event, before.row)?;
        self.hand_on_to_parents(event, before);
        Ok(())
    }

    /// Awaits the parents that the new `row` of `event` has skipped. That cannot be left to the commit, since
    /// they may come in this very turn, and must then stay out of the timeline.
    pub(crate) fn await_skipped_parents(&mut self, event: &Pdu, row: LogIndex) -> Result<()> {
        let before = HistoryIndex::of(row);
        for parent in parents_of(event) {
            if self.base.agenda.history_order.unchecked.contains(&(before, parent))
                && self.row_by_hash(parent)?.is_none()
            {
                self.await_before(parent, before)?;
            }
        }
        Ok(())
    }

    /// Whether events that we hold lead from one that has a row back to `event`, which has none.
    pub(super) fn is_ancestor_of_a_row(&self, event: &Pdu) -> bool {
        self.base.awaited_before(event).is_some()
    }

    /// The rows that lack a parent, and are both deeper and later than `event`. The earliest come first.
    pub(super) fn rows_that_may_follow(&self, event: &Pdu) -> impl Iterator<Item = LogIndex> {
        let seems_later = |&AfterMissing::V1 { row, depth, time, .. }: &_| {
            (depth > event.depth() && time > event.origin_server_ts()).then_some(row)
        };
        let after_missing =
            self.base.agenda.history_order.after_missing.iter().filter_map(seems_later);
        self.base.agenda.ahead.rows_that_may_follow(event).chain(after_missing)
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
        if row >= self.base.horizon.shown_from
            && self.place_of(row)? > before
            && parents.iter().flatten().all(|&parent| parent < before)
        {
            self.move_row(event, row, &parents, before);
        }
        Ok(())
    }

    /// The parent of a boundary event is not sought, and yet it may come as news, as its child did.
    fn note_if_missing(&mut self, parent: EventHash, row: LogIndex) -> Result<()> {
        if row > self.base.log.start()
            && let Some(LogRow { event, display, .. }) = self.base.buffer.log_row(row)?
            && let child = self.base.buffer.event(event)?
            && (self.base.pending.missing.contains_key(&parent.event_id())
                || display == Display::Live && self.base.is_boundary_event(&child))
        {
            let (depth, time) = (child.depth(), child.origin_server_ts());
            let is_noted =
                |&AfterMissing::V1 { parent: its, row: at, .. }: &_| (its, at) == (parent, row);
            if self.base.agenda.history_order.after_missing.iter().any(is_noted) {
                return Ok(());
            }
            let rows = &mut *self.base.agenda.history_order.after_missing;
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
        if self.base.agenda.ahead.awaits_verdicts()
            && let Some(early) = self.base.early_row(event.index)?
        {
            let place = self.place_of(early.log_index)?;
            self.base.agenda.history_order.put_parents_before(event, place);
        }
        let later = Vec::from_iter(self.rows_that_may_follow(event).take(PLACES_TRIED));
        if !later.is_empty()
            && event.sender().server_name() != self.base.identity.server_name
            && self.base.row_of(event.index)?.is_some_and(|it| it.log_index == row)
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
        self.base.buffer.batch.move_row(self.base.buffer.cache.number, to);
        self.base.agenda.history_order.uncommitted.insert(row, to);
        // Or a backlog that is moved as it comes would always leave work behind.
        if parents.iter().any(|parent| parent.is_none_or(|parent| parent > to)) {
            self.base.agenda.history_order.put_parents_before(event, to);
        }
    }

    fn row_by_hash(&mut self, hash: EventHash) -> Result<Option<LogRow>> {
        let index = self.base.buffer.find_hash(hash)?;
        Ok(index.map(|index| self.base.row_of(index)).transpose()?.flatten())
    }

    /// `None` for each that has no row.
    fn places_of_parents(&mut self, event: &Pdu) -> Result<Vec<Option<HistoryIndex>>> {
        let place =
            |hash| self.row_by_hash(hash)?.map(|it| self.place_of(it.log_index)).transpose();
        parents_of(event).map(place).collect()
    }

    /// Where `row` is in the order of `/messages`.
    fn place_of(&mut self, row: LogIndex) -> Result<HistoryIndex> {
        let order = &self.base.agenda.history_order;
        if let Some(&place) = order.uncommitted.get(&row).or_else(|| order.read.get(&row)) {
            return Ok(place);
        }
        let ReadCache { store, number, .. } = self.base.cache();
        let moved = store.moved_from(*number, row..row.next(), StreamPosition(u64::MAX))?.pop();
        let place = moved.unwrap_or(HistoryIndex::of(row));
        self.base.agenda.history_order.read.insert(row, place);
        Ok(place)
    }
}
