//! The newest events of a window, none of which the device has been shown before.

use std::collections::{HashMap, HashSet};

use ruma::api::Direction;
use wade_graph::{Event, EventIndex, Membership, Slot};
use wade_rooms::{Display, HistoryIndex, LogEntry, LogIndex, Result};

use super::{
    Style,
    echoes::{self, Echo},
    room::{Start, Window},
};
use crate::reading::{Page, Scan};

const DEFAULT_LIMIT: usize = 10;
/// For a room that the client follows. A gap has it drop what it shows, so a busy room should seldom have one.
const DEFAULT_LIMIT_OF_NEWS: usize = 50;
const MAX_LIMIT: usize = 10_000;
/// How many of a user's invites and knocks are followed back to find their last leave or ban.
/// If it is further back, it may lie anywhere before their token.
const MAX_STEPS_OUTSIDE: usize = 16;

pub(super) struct Timeline {
    /// Oldest first.
    pub entries: Vec<LogEntry>,
    pub limited: bool,
    /// Where `/messages` goes on from: before the first entry.
    pub start: LogIndex,
}

impl Timeline {
    pub(super) fn empty(start: LogIndex) -> Self {
        Self { entries: Vec::new(), limited: false, start }
    }

    pub(super) fn of(window: &Window) -> Result<Self> {
        let Window { ask, viewer, start, end, shown_outside, .. } = window;
        let wanted_from = start
            .followed()
            .filter(|_| !ask.expands_timeline)
            .map_or(LogIndex::MIN, |mark| mark.log_end);
        let shown_until = match *start {
            Start::Returning { shown_until, .. } => shown_until,
            _ => wanted_from,
        };
        // Whatever happened between two participations is not in the log, so no timeline spans
        // both.
        let participation = end.log_end.participation();
        let floor = shown_until.max(LogIndex::start_of(participation));

        let filter = &ask.filter.room.timeline;
        let has_notice = window.lacks_late_events()?;
        let is_open_ended = filter.limit.is_none() && start.followed().is_some();
        let may_be_cut =
            has_notice || end.log_end.0.saturating_sub(floor.0) > DEFAULT_LIMIT_OF_NEWS as u64;
        let echo = match is_open_ended && may_be_cut && ask.after_loss.is_none() {
            true => Echo::first_in(window, floor..end.log_end)?,
            false => None,
        };
        let limit = match filter.limit {
            Some(limit) => limit.try_into().unwrap_or(MAX_LIMIT),
            None if is_open_ended => DEFAULT_LIMIT_OF_NEWS.max(echo.map_or(0, |it| it.rows)),
            None => DEFAULT_LIMIT,
        };
        let (direction, display, limit) =
            (Direction::Backward, Display::Live, limit.min(MAX_LIMIT));
        let Page { mut entries, rest } =
            viewer.page(floor..end.log_end, Scan { direction, display, filter, limit })?;
        entries.reverse();
        let has_earlier = rest.is_some()
            || wanted_from < viewer.view.status().horizon.shown_from
            || wanted_from < floor
                && (viewer.view.gap(participation)?.is_some()
                    || !viewer
                        .view
                        .log(wanted_from..floor, direction, Display::Quiet, 1)?
                        .is_empty());

        let start = entries.first().map_or(end.log_end, |first| first.log_index);
        // A client that has just joined is told to look further back, unless it has the very start.
        let is_cut = matches!(window.start, Start::Returning { .. })
            && shown_until == LogIndex::MIN
            && entries.first().is_some_and(|first| first.event.type_name() != "m.room.create");
        let mut timeline = Self { entries, limited: has_earlier || is_cut || has_notice, start };
        // A client that follows the room hears of other late messages with the next notice.
        let searched_from = if timeline.limited { start } else { floor };
        let mut late = Vec::new();
        // One that begins afresh has a late change in its state.
        let is_owed = |event: &Event| has_notice || event.state_key().is_none();
        if (has_notice || ask.expands_timeline || window.start.followed().is_none())
            && let Some(place) = viewer.view.last_late_place(searched_from..end.log_end, is_owed)?
        {
            let mut place = place.max(start);
            if let Some(own) = echo.map(|it| it.row.max(start)).filter(|&own| own < place)
                && let Some(within) = echoes::late_messages(window, own)?
            {
                (place, late) = (own, within);
            }
            timeline.begin_at(place);
        }
        timeline.cut_after(timeline.last_farewell(window)?);
        timeline.cut_after(timeline.last_ended_outside(window)?);
        let may_be_repeated = ask.may_be_repeated(&viewer.view)?;
        timeline.cut_after(timeline.entries.iter().rposition(may_be_repeated));
        timeline.limited |= ask.is_lost();
        timeline.entries.retain(|entry| shown_outside.as_deref() != Some(entry.event.id()));
        if ask.style == Style::StateBefore {
            timeline.put_losers_first(window)?;
            timeline.leave_out_losers(window)?;
        }
        timeline.insert(late);
        Ok(timeline)
    }

    /// Puts each of the `late` messages, which are in order, in its place, unless that is before the start.
    fn insert(&mut self, mut late: Vec<(HistoryIndex, LogEntry)>) {
        late.retain(|(at, _)| *at >= HistoryIndex::of(self.start));
        // The entries must keep their order, in which a loser may have gone before its winner.
        let mut rest = std::mem::take(&mut self.entries);
        for (at, message) in late.into_iter().rev() {
            while let Some(later) = rest.pop_if(|it| HistoryIndex::of(it.log_index) > at) {
                self.entries.push(later);
            }
            self.entries.push(message);
        }
        rest.extend(self.entries.drain(..).rev());
        self.entries = rest;
    }

    pub(super) fn has(&self, event: EventIndex) -> bool {
        self.entries.iter().any(|entry| entry.event.index == event)
    }

    /// A client scrolls back only from a timeline's start, so a gap cannot lie within it.
    fn begin_at(&mut self, place: LogIndex) {
        self.entries.retain(|entry| entry.log_index >= place);
        (self.limited, self.start) = (true, place);
    }

    fn cut_after(&mut self, at: Option<usize>) {
        if let Some(last) = at.and_then(|at| self.entries.drain(..=at).next_back()) {
            (self.limited, self.start) = (true, last.log_index.next());
        }
    }

    /// A room that the user left was shown up to their leave or ban, if that came before `since`.
    /// That event need not be among the entries, since history visibility may hide it there.
    fn last_farewell(&self, window: &Window) -> Result<Option<usize>> {
        let (Start::Returning { log_end, .. }, Some(at_since)) = (window.start, window.at_since)
        else {
            return Ok(None);
        };
        let (view, user) = (&window.viewer.view, &*window.ask.session.user_id);
        let is_farewell = |event: &Event| {
            event.target() == Some(user)
                && matches!(event.membership(), Some(Membership::Leave | Membership::Ban))
        };
        let member = at_since.state.known().event(view, Slot::member(user))?;
        let line = member.map(|it| view.member_line(it, MAX_STEPS_OUTSIDE)).transpose()?;
        let line = line.unwrap_or_default();
        // A later one may be in no timeline, as when an invite was declined through another server.
        let farewells = line.iter().filter(|event| is_farewell(event));
        let mut shown = farewells.filter_map(|event| view.live_entry(event.index).transpose());
        let shown_until = match shown.next().transpose()? {
            Some(last) => last.log_index,
            None if line.len() == MAX_STEPS_OUTSIDE => log_end,
            None => LogIndex::MIN,
        };
        Ok(self.entries.iter().rposition(|LogEntry { log_index: place, event, .. }| {
            *place < log_end && (is_farewell(event) || *place < shown_until)
        }))
    }

    /// The last of the member events whose end the client was shown before the room's graph had it.
    fn last_ended_outside(&self, window: &Window) -> Result<Option<usize>> {
        let (view, end) = (&window.viewer.view, window.shown_outside.as_deref());
        let end = end.filter(|_| window.start.followed().is_none());
        let Some(end) = end.map(|id| view.find(id)).transpose()?.flatten() else { return Ok(None) };
        let line = view.member_line(end, MAX_STEPS_OUTSIDE)?;
        let is_ended = |entry: &LogEntry| line.iter().any(|it| it.index == entry.event.index);
        Ok(self.entries.iter().rposition(is_ended))
    }

    /// A client without `state_after` gives the timeline the last word on the state. So an event that has lost its
    /// slot to an earlier entry goes before that, if all its parents do.
    fn put_losers_first(&mut self, window: &Window) -> Result<()> {
        let (view, mut winners) = (&window.viewer.view, HashMap::new());
        for nth in 0..self.entries.len() {
            let LogEntry { log_index, event, .. } = self.entries[nth].clone();
            let Some(slot) = event.slot() else { continue };
            if window.end.state.known().get(view, slot)?.is_some_and(|it| it.event == event.index) {
                winners.insert(slot, log_index);
            }
            let Some(&won_at) = winners.get(&slot).filter(|&&row| row < log_index) else {
                continue;
            };
            let at =
                self.entries[..nth].iter().rposition(|it| it.log_index == won_at).unwrap_or(nth);
            let mut may_go_first = true;
            for parent in event.prev_events() {
                let Some(parent) = view.find(parent)? else { continue };
                may_go_first &= view.meta(parent.index)?.log_index < Some(won_at)
                    || self.entries[..at].iter().rev().any(|it| it.event.index == parent.index);
            }
            if may_go_first {
                self.entries[at..=nth].rotate_right(1);
            }
        }
        Ok(())
    }

    /// It cannot be shown any other event that would keep a slot which resolution gave to another. It is shown
    /// the rest, or no message would reach it while a contested fork arrives (journal/one-writer-and-sync.md).
    ///
    /// Nor can it be shown an event whose successor history visibility hides. That is no loser, so the
    /// timeline begins after it. If the filter hides the successor, it is left out as a loser is: a bot that
    /// hides its own events must not miss what others said before, and a scroll must not repeat that.
    fn leave_out_losers(&mut self, window: &Window) -> Result<()> {
        let (mut won_later, mut after_losers) = (HashSet::new(), None);
        for entry in std::mem::take(&mut self.entries).into_iter().rev() {
            if let Some(slot) = entry.event.slot().filter(|slot| !won_later.contains(slot)) {
                let winner = window.end.state.known().get(&window.viewer.view, slot)?;
                if winner.is_none_or(|winner| winner.event != entry.event.index) {
                    // Scrolling back finds it only if that repeats nothing of the timeline.
                    self.limited = true;
                    after_losers.get_or_insert(entry.log_index.next());
                    let won_at = winner.map(|it| window.viewer.view.live_entry(it.event));
                    let successor = won_at.transpose()?.flatten();
                    let filter = &window.ask.filter.room.timeline;
                    if let Some(successor) = successor.filter(|it| it.log_index > entry.log_index)
                        && window.viewer.passes(filter, &successor.event)?
                    {
                        self.start = self.start.max(entry.log_index.next());
                        break;
                    }
                    continue;
                }
                won_later.insert(slot);
            }
            self.entries.push(entry);
            after_losers = None;
        }
        self.start = after_losers.map_or(self.start, |it| it.max(self.start));
        self.entries.reverse();
        Ok(())
    }
}
