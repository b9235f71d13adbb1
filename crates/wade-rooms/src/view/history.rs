//! Reading the log in the order of `/messages`, in which no event comes before its ancestors.

use std::ops::Range;

use ruma::{OwnedEventId, UserId, api::Direction, events::StateEventType};
use wade_graph::{Membership, Slot};
use wade_store::{
    StreamPosition,
    rooms::{Display, HistoryIndex, LogIndex, LogRow},
};

use super::{LogEntry, SynapseScroll, View, visibility::MAX_PROFILE_CHANGES};
use crate::{
    Gap, Result,
    history_gap::{FIRST_SCREEN_FIELD, Unsettled, unsettled_field},
    room_fields::{AfterGaps, OPEN_GAPS_FIELD, STALLED_GAPS_FIELD},
    who_reads::may_be_secret_below,
};

/// Which rows a user is paging through, and in the order of what moment.
#[derive(Clone, Debug)]
pub struct Scroll {
    /// The rows to be shown, wherever they have been moved.
    pub rows: Range<LogIndex>,
    /// Before this row, the live ones are left out: the user has them from a sync.
    pub synced_until: LogIndex,
    /// From this row on, the live ones are left out: the user has them from a sync.
    pub synced_from: LogIndex,
    pub order: Order,
}

/// The order of history as one user has it. See [`View::order_from`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    /// Later moves are ignored.
    pub as_of: StreamPosition,
    /// The last row that a scroll backwards has passed.
    pub newest: LogIndex,
    /// Where it stood, and in what order, each time that rows moved past it. It has had those rows.
    pub overtaken: [Option<(HistoryIndex, StreamPosition)>; 4],
    /// What Synapse has given is left out, if the scroll began there.
    pub synapse: Option<SynapseScroll>,
}

impl Order {
    pub fn new(as_of: StreamPosition) -> Self {
        Self { as_of, newest: LogIndex::MAX, overtaken: [None; _], synapse: None }
    }
}

pub struct HistoryPage {
    pub entries: Vec<(HistoryIndex, LogEntry)>,
    /// What was not looked at, if anything. There may be more though the entries are few.
    pub rest: Option<Range<HistoryIndex>>,
}

/// How far backfill has come in a gap.
pub struct GapReach {
    pub rows: usize,
    /// Of the oldest of those.
    pub depth: u64,
    /// Whether pages may have them all.
    pub is_settled: bool,
}

impl View {
    /// Up to `limit` entries from one end of `range`. What has expired is left out.
    pub fn history(
        &self,
        scroll: &Scroll,
        range: Range<HistoryIndex>,
        direction: Direction,
        limit: usize,
    ) -> Result<HistoryPage> {
        let unmoved = self.rows_within(scroll, &range);
        let in_log = self.store().log(self.number(), unmoved, direction, Display::Quiet, limit)?;
        self.history_among(&in_log, scroll, range, direction, limit)
    }

    /// The rows that are in `range` unless they have been moved.
    pub fn rows_within(&self, scroll: &Scroll, range: &Range<HistoryIndex>) -> Range<LogIndex> {
        let first = scroll.rows.start.max(self.status.horizon.shown_from);
        first.max(range.start.anchor)..scroll.rows.end.min(range.end.anchor)
    }

    /// [`Self::history`] for one who wants only some of the shown [rows within](Self::rows_within) `range`.
    /// `in_log` has the first `limit` of those. The rows that were moved there are all given.
    pub fn history_among(
        &self,
        in_log: &[LogRow],
        scroll: &Scroll,
        range: Range<HistoryIndex>,
        direction: Direction,
        limit: usize,
    ) -> Result<HistoryPage> {
        let (store, room, as_of) = (self.store(), self.number(), scroll.order.as_of);
        let rows = scroll.rows.start.max(self.status.horizon.shown_from)..scroll.rows.end;
        let moved_in = store.moved_into(room, range.clone(), rows, as_of, direction, limit)?;

        // Each list is complete for its first `limit`, and so is their union.
        let mut nearest = Vec::from_iter(moved_in.into_iter().map(|index| (index, None)));
        nearest.extend(in_log.iter().map(|row| (HistoryIndex::of(row.log_index), Some(*row))));
        nearest.sort_by_key(|&(index, _)| index);
        if direction == Direction::Backward {
            nearest.reverse();
        }
        nearest.truncate(limit);
        let rest =
            nearest.last().filter(|_| nearest.len() == limit).map(|&(last, _)| match direction {
                Direction::Forward => last.next()..range.end,
                Direction::Backward => range.start..last,
            });

        let moved_out = self.moved_among(in_log, as_of)?;
        let mut shown = Vec::new();
        for (index, row) in nearest {
            let row = match row {
                Some(row) => {
                    Some(row).filter(|row| moved_out.binary_search(&row.log_index).is_err())
                }
                None if self.has_passed(scroll.order, index.row)? => None,
                None => store.log_row(room, index.row)?.filter(|row| scroll.shows(row)),
            };
            let Some(row) = row else { continue };
            let is_synced = row.display == Display::Live && row.log_index < scroll.synced_until;
            if !is_synced || self.was_withheld(row.event)? {
                shown.push((index, row));
            }
        }
        self.preload(shown.iter().map(|(_, row)| row.event))?;
        let entries = shown.into_iter().map(|(index, row)| Ok((index, self.entry(row)?)));
        let mut entries = entries.collect::<Result<Vec<_>>>()?;
        if let Some(synapse) = scroll.order.synapse.filter(|it| it.direction == direction) {
            let imported = ..self.end_of_import()?;
            entries.retain(|(_, it)| !(imported.contains(&it.log_index) && synapse.has_given(it)));
        }
        Ok(HistoryPage { entries, rest })
    }

    /// The order in which a user goes on who has come to `at`. It is the latest, even if rows have moved
    /// past them since. Whoever goes backwards has had those, and they are left out from now on. Whoever
    /// goes forwards would miss them, and so keeps their order, as does one whom that befalls too often.
    pub fn order_from(
        &self,
        at: HistoryIndex,
        direction: Direction,
        mut order: Order,
    ) -> Result<Order> {
        let (now, as_of) = (self.store().latest_moment()?.position, order.as_of);
        // Whoever goes backwards has not seen the rows that were added behind them.
        let end = self.mark(as_of)?.filter(|_| direction == Direction::Backward);
        let end = end.map_or(LogIndex::MAX, |mark| mark.log_end);
        if now > as_of && self.store().has_moved_past(self.number(), at, end, as_of)? {
            let entry = order.overtaken.iter_mut().find(|it| it.is_none_or(|(then, _)| then == at));
            let Some(entry) = entry.filter(|_| direction == Direction::Backward) else {
                return Ok(order);
            };
            entry.get_or_insert((at, as_of));
        }
        Ok(Order { as_of: now, ..order })
    }

    /// Whether a scroll has passed `row` at a place from which it has since been moved.
    fn has_passed(&self, order: Order, row: LogIndex) -> Result<bool> {
        for (at, as_of) in order.overtaken.into_iter().flatten() {
            if self.mark(as_of)?.is_some_and(|mark| row < mark.log_end)
                && (at..=HistoryIndex::of(order.newest)).contains(&self.history_index(row, as_of)?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The row from which history visibility keeps nothing from `user`.
    pub fn open_from(&self, user: &UserId) -> Result<LogIndex> {
        let state = self.status.state;
        let setting = state.event(self, StateEventType::RoomHistoryVisibility)?;
        let secret_below = setting.map_or(0, |it| may_be_secret_below(&it));
        // Where history is hidden, any row after their join's may have crossed that.
        if self.has_as_member(user)? != Some(true)
            || secret_below == u64::MAX
            || !self.status.restrictions.stricter_settings.is_empty()
            || self.may_be_closed()?
        {
            return Ok(LogIndex::MAX);
        } else if secret_below == 0 && self.status.seals.at(LogIndex::MIN).is_none() {
            return Ok(LogIndex::MIN);
        }
        Ok(self.start_of_stay(user)?.unwrap_or(LogIndex::MAX))
    }

    /// Where `user` was last put out, if their earlier join counts again since. That ban or kick has been
    /// overturned, and their clients were given nothing while it stood.
    pub fn overturned_departure(&self, user: &UserId) -> Result<Option<LogIndex>> {
        let departure = self.membership(user)?.and_then(|record| record.departure);
        let Some(departure) = departure.map(|it| it.log_end) else { return Ok(None) };
        Ok(self.start_of_stay(user)?.is_some_and(|join| join < departure).then_some(departure))
    }

    /// The row of the join since which `user` has been joined.
    fn start_of_stay(&self, user: &UserId) -> Result<Option<LogIndex>> {
        let member = self.status.state.known().event(self, Slot::member(user))?;
        let line = member.map(|it| self.member_line(it, MAX_PROFILE_CHANGES)).transpose()?;
        let stay = line.iter().flatten().take_while(|it| it.membership() == Some(Membership::Join));
        Ok(stay.last().map(|join| self.meta(join.index)).transpose()?.and_then(|it| it.log_index))
    }

    /// How far back a page may go from `start` while `gap` is open.
    pub fn floor_of(&self, gap: &Gap, start: HistoryIndex) -> Result<HistoryIndex> {
        let floor = match self.unsettled(gap.oldest.participation())? {
            Some(Unsettled::V1 { below, .. }) => below,
            Some(Unsettled::Lost { below, .. }) if start >= HistoryIndex::of(below) => below,
            _ => gap.oldest,
        };
        let screen = self.first_screen()?.filter(|_| gap.oldest.participation() == 1);
        Ok(HistoryIndex::of(screen.into_iter().fold(floor, Ord::min)))
    }

    /// The oldest of the rows with which [history ends](crate::HistoryEnd), or our join's until they come.
    pub fn first_screen(&self) -> Result<Option<LogIndex>> {
        Ok(self.store().room_field(self.number(), FIRST_SCREEN_FIELD)?.flatten())
    }

    pub fn reach_of_gap(&self, participation: u32) -> Result<Option<GapReach>> {
        let Some(Gap { oldest, .. }) = self.gap(participation)? else { return Ok(None) };
        let rows = LogIndex::start_of(participation).0.saturating_sub(oldest.0) as usize;
        let is_settled = !matches!(self.unsettled(participation)?, Some(Unsettled::V1 { .. }));
        Ok(self.depth_at(oldest)?.map(|depth| GapReach { rows, depth, is_settled }))
    }

    /// Those of `ids` that have no row, each with its depth if it is stored.
    pub fn depths_of_unplaced(
        &self,
        ids: Vec<OwnedEventId>,
    ) -> Result<Vec<(OwnedEventId, Option<u64>)>> {
        let mut unplaced = Vec::new();
        for id in ids {
            match self.find(&id)? {
                Some(event) if self.meta(event.index)?.log_index.is_some() => {}
                event => unplaced.push((id, event.map(|it| it.depth()))),
            }
        }
        Ok(unplaced)
    }

    /// Whether history before `participation` has gone on without an event that may belong among its rows.
    pub fn has_passed_a_loss(&self, participation: u32) -> Result<bool> {
        Ok(matches!(self.unsettled(participation)?, Some(Unsettled::Lost { .. })))
    }

    fn unsettled(&self, participation: u32) -> Result<Option<Unsettled>> {
        Ok(self.store().room_field(self.number(), &unsettled_field(participation))?.flatten())
    }

    /// The first of the `entries` that backfill has yet to reach, and in the gap before which participation.
    /// However it came, it may belong much further back. History before `first_row` is not wanted.
    pub fn first_unplaced(
        &self,
        entries: &[(HistoryIndex, LogEntry)],
        first_row: LogIndex,
    ) -> Result<Option<(usize, u32)>> {
        let mut found = Vec::new();
        for participation in 1..=self.status.log_end.participation() {
            // Anybody can cite an ancient event, so a page waits only for as much as we fetch unasked.
            let gap =
                self.gap(participation)?.filter(|gap| gap.is_shallow() && gap.oldest > first_row);
            let Some(gap) = gap else { continue };
            for (nth, (at, entry)) in entries.iter().enumerate() {
                if self.belongs_in(&gap, *at, entry)? {
                    found.push((nth, participation));
                    break;
                }
            }
        }
        Ok(found.into_iter().min())
    }

    /// Whether backfill has yet to reach `entry`, which is `at` some place for now.
    pub fn is_unplaced(&self, at: HistoryIndex, entry: &LogEntry) -> Result<bool> {
        for participation in 1..=self.status.log_end.participation() {
            if let Some(gap) = self.gap(participation)?
                && self.belongs_in(&gap, at, entry)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn belongs_in(&self, gap: &Gap, at: HistoryIndex, entry: &LogEntry) -> Result<bool> {
        let LogEntry { log_index: row, event, .. } = entry;
        // Depth is only a claim, so it is no reason to wait for one that follows our join.
        let may_be_deeper_down = *row > LogIndex::start_of(gap.oldest.participation())
            && (entry.is_backfilled() || self.meta(event.index)?.below_join)
            && !self.status.join_boundary.is_known_news(event)
            && Some(event.depth())
                < self.depth_at(self.floor_of(gap, HistoryIndex::of(gap.oldest))?.anchor)?;
        let is_next = gap.frontier.iter().any(|id| id == event.id());
        Ok(at.anchor >= gap.oldest && (may_be_deeper_down || is_next))
    }

    /// The last place in `range` before which events are missing that are still being fetched.
    pub fn open_gap(&self, range: &Range<HistoryIndex>) -> Result<Option<HistoryIndex>> {
        let places = self.places_after_gaps(OPEN_GAPS_FIELD)?.into_iter();
        Ok(places.filter(|&at| range.start < at && at <= range.end).max())
    }

    /// Whether events are missing in the `range` that a page of `rows` has covered. A gap is just before its
    /// place, so a page that goes backwards may end there, and the next one passes it.
    pub fn passes_a_gap(
        &self,
        range: &Range<HistoryIndex>,
        rows: &Range<LogIndex>,
        direction: Direction,
    ) -> Result<bool> {
        let is_passed = |at: &HistoryIndex| match direction {
            Direction::Forward => range.contains(at),
            Direction::Backward => range.start < *at && *at <= range.end,
        };
        let places = [OPEN_GAPS_FIELD, STALLED_GAPS_FIELD].map(|it| self.places_after_gaps(it));
        let places = places.into_iter().collect::<Result<Vec<_>>>()?.concat();
        Ok(places.iter().any(|at| rows.contains(&at.row) && is_passed(at)))
    }

    fn places_after_gaps(&self, field: &str) -> Result<Vec<HistoryIndex>> {
        let rows = self.store().room_field::<AfterGaps>(self.number(), field)?.unwrap_or_default();
        rows.into_keys().map(|row| self.history_index(row, StreamPosition(u64::MAX))).collect()
    }

    /// Where `row` was as of a commit.
    pub fn history_index(&self, row: LogIndex, as_of: StreamPosition) -> Result<HistoryIndex> {
        let moved = self.store().moved_from(self.number(), row..row.next(), as_of)?.pop();
        Ok(moved.unwrap_or(HistoryIndex::of(row)))
    }

    /// Those of `rows` that had been moved, sorted.
    fn moved_among(&self, rows: &[LogRow], as_of: StreamPosition) -> Result<Vec<LogIndex>> {
        let indexes = || rows.iter().map(|row| row.log_index);
        let Some((first, last)) = indexes().min().zip(indexes().max()) else {
            return Ok(Vec::new());
        };
        let moved = self.store().moved_from(self.number(), first..last.next(), as_of)?;
        Ok(moved.into_iter().map(|index| index.row).collect())
    }
}

impl Scroll {
    fn shows(&self, row: &LogRow) -> bool {
        match row.display {
            Display::Hidden => false,
            Display::Quiet | Display::Late => true,
            Display::Live => row.log_index < self.synced_from,
        }
    }
}
