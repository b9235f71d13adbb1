//! Reading [excerpts](crate::Room::add_excerpt), which have no rows, and so are paged by the graph.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use ruma::{EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, api::Direction};
use wade_graph::{Event, EventHash, EventIndex, Graph};
use wade_store::{
    StreamPosition,
    rooms::{Display, HistoryIndex, LogIndex},
};

use crate::{
    LogEntry, Result, View,
    room_fields::{Excerpted, excerpted_field},
};

/// An event that is about this many rows from the oldest is reached by ordinary backfill.
const NEAR: u64 = 1000;
/// A page ends early once it lacks so many events, or branches that nobody serves would pile up in its cut.
const MOST_LACKING: usize = 500;
/// How many events before a cut are searched for unmerged branches.
const SEARCHED_BESIDE: usize = 500;

/// A place in a room's graph. These events and their ancestors are before it, and all others after.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cut(pub BTreeSet<OwnedEventId>);

/// The events that cannot be shown or stored, each with its parents. A walk goes through them.
pub type Links = BTreeMap<OwnedEventId, Vec<OwnedEventId>>;

/// The events on one side of a [`Cut`].
#[derive(Default)]
pub struct Excerpt {
    /// The nearest first.
    pub events: Vec<Arc<Event>>,
    /// Just past the last of them.
    pub end: Cut,
    /// Unless it is empty, these must be fetched before the events are sure to be the nearest.
    pub lacking: Vec<OwnedEventId>,
}

/// The order in which backfill would give them rows, reversed.
type Rank = (u64, MilliSecondsSinceUnixEpoch, EventIndex);

fn rank(event: &Event) -> Rank {
    (event.depth(), event.origin_server_ts(), event.index)
}

impl View {
    /// [`Self::log_entry`], or else the entry of an event in an excerpt. That has the lowest place of
    /// the participation in which it was fetched, which is no row of its own.
    pub fn entry_of(&self, event: EventIndex) -> Result<Option<LogEntry>> {
        let meta = self.meta(event)?;
        if meta.log_index.or(meta.shown_early).is_some() || meta.is_rejected() {
            return self.log_entry(event);
        }
        let Some(Excerpted::V1 { participation, state, is_shown: true, .. }) =
            self.excerpted(event)?
        else {
            return Ok(None);
        };
        let log_index = LogIndex::floor_of(participation);
        Ok(Some(LogEntry { log_index, event: self.event(event)?, state }))
    }

    fn excerpted(&self, event: EventIndex) -> Result<Option<Excerpted>> {
        let found = self.store().room_field(self.number(), &excerpted_field(event))?;
        Ok(found.filter(|_| self.has_excerpts()))
    }

    /// Once events have expired, an old one that we lack may be among them.
    pub fn has_excerpts(&self) -> bool {
        !self.status.horizon.closes_gap(1)
    }

    /// Whether it has been decided if the event is shown. Full state judges an excerpt anew.
    fn is_judged(&self, event: EventIndex) -> Result<bool> {
        let meta = self.meta(event)?;
        let stands =
            |Excerpted::V1 { was_partial, .. }| !was_partial || self.status.state.is_partial();
        Ok(meta.log_index.or(meta.shown_early).is_some()
            || meta.is_rejected()
            || self.excerpted(event)?.is_some_and(stands))
    }

    /// The latest participation before which some history is still to be fetched.
    pub fn latest_gap(&self) -> Result<Option<u32>> {
        let mut participations = (1..=self.status.log_end.participation()).rev();
        participations
            .find_map(|it| self.gap(it).map(|gap| gap.map(|_| it)).transpose())
            .transpose()
    }

    /// Whether `id` may be an old event, about which only a peer can tell us more.
    pub fn may_be_unfetched(&self, id: &EventId) -> Result<bool> {
        let Some(hash) = EventHash::of(id) else { return Ok(false) };
        if let Some(event) = self.find(id)?
            && (self.is_judged(event.index)? || !self.status.join_boundary.is_after(&event))
        {
            return Ok(false);
        }
        Ok(self.latest_gap()?.is_some()
            && !self.status.missing.contains_key(id)
            && self.store().pending_event(self.number(), hash)?.is_none())
    }

    /// The participation whose backfill is about to reach `id`. Depth only says whether that is worth trying.
    pub fn gap_near(&self, id: &EventId) -> Result<Option<u32>> {
        let event = self.find(id)?;
        if let Some(event) = &event
            && self.log_entry(event.index)?.is_some()
        {
            return Ok(None);
        }
        for participation in (1..=self.status.log_end.participation()).rev() {
            let Some(gap) = self.gap(participation)? else { continue };
            if gap.frontier.iter().any(|it| it == id) {
                return Ok(Some(participation));
            }
            let start = LogIndex::start_of(participation);
            if let Some(event) = &event
                && self.meta(event.index)?.log_index.is_none()
                && let Some((top, reached)) = self.depth_at(start)?.zip(self.depth_at(gap.oldest)?)
                && let Some(generations) = reached.checked_sub(event.depth())
            {
                // The rows so far show how many there are to a generation.
                let (rows, descended) =
                    (start.0 - gap.oldest.0 + 1, top.saturating_sub(reached) + 1);
                if generations.saturating_mul(rows) / descended <= NEAR {
                    return Ok(Some(participation));
                }
            }
        }
        Ok(None)
    }

    pub(super) fn depth_at(&self, row: LogIndex) -> Result<Option<u64>> {
        let row = self.store().log_row(self.number(), row)?;
        Ok(row.map(|row| self.event(row.event)).transpose()?.map(|event| event.depth()))
    }

    /// Up to `limit` events before `cut`.
    pub fn excerpt_before(&self, cut: &Cut, links: &Links, limit: usize) -> Result<Excerpt> {
        let (mut walk, mut events) = (Walk::new(self, links), Vec::new());
        walk.reach(&cut.0)?;
        while events.len() < limit
            && (events.is_empty() || walk.lacking.len() < MOST_LACKING)
            && let Some(event) = walk.step()?
        {
            events.push(event);
        }
        let held = walk.next.values().map(|event| event.id().to_owned());
        let end = Cut(held.chain(walk.lacking.iter().cloned()).collect());
        Ok(Excerpt { events, end, lacking: walk.lacking })
    }

    /// The first `limit` events after `cut` that lead to `later`.
    pub fn excerpt_after(
        &self,
        cut: &Cut,
        later: &OwnedEventId,
        links: &Links,
        limit: usize,
    ) -> Result<Excerpt> {
        self.excerpt_between(cut, later, links, limit, None)
    }

    /// With a `place`, only the events that history has or will have before that, and that are no shallower than
    /// all that we hold before the cut.
    fn excerpt_between(
        &self,
        cut: &Cut,
        later: &OwnedEventId,
        links: &Links,
        limit: usize,
        place: Option<HistoryIndex>,
    ) -> Result<Excerpt> {
        let [mut before, mut between] = [(); 2].map(|()| Walk::new(self, links));
        before.reach(&cut.0)?;
        between.reach([later])?;
        let mut events = VecDeque::new();
        while let Some((rank, event)) = between.next.pop_last() {
            while before.next.last_key_value().is_some_and(|(&next, _)| next > rank) {
                before.step()?;
            }
            if before.seen.contains(event.id()) {
                continue;
            } else if place.is_some() && before.next.is_empty() {
                break;
            }
            between.reach(event.prev_events())?;
            if place.map_or(Ok(true), |place| self.belongs_before(&event, place))? {
                events.push_front(event);
                events.truncate(limit);
            }
        }
        // An event that we lack before the cut may descend from any that is shallower than its child.
        let lowest = events.iter().map(|event| event.depth()).min().unwrap_or(u64::MAX);
        let is_sure = before.cut_off_at.is_none_or(|child| child <= lowest.saturating_add(1));
        let mut lacking = between.lacking;
        lacking.retain(|id| !before.seen.contains(id));
        lacking.extend(before.lacking.into_iter().filter(|_| !is_sure));

        let events = Vec::from(events);
        Ok(Excerpt { end: self.cut_after(cut, &events)?, events, lacking })
    }

    fn belongs_before(&self, event: &Event, place: HistoryIndex) -> Result<bool> {
        let row = self.meta(event.index)?.log_index;
        row.map_or(Ok(true), |row| Ok(self.history_index(row, StreamPosition(u64::MAX))? < place))
    }

    /// Up to `limit` events after `cut` that the log has before the last of its own. A scroll forwards
    /// that went on from that one's row would miss them.
    pub fn excerpt_beside(&self, cut: &Cut, links: &Links, limit: usize) -> Result<Excerpt> {
        if let Some(last) = self.excerpt_before(cut, links, 1)?.events.pop()
            && let Some(entry) = self.log_entry(last.index)?.filter(LogEntry::is_backfilled)
            && let start = LogIndex::start_of(entry.log_index.participation())
            && let Some(join) = self.store().log_row(self.number(), start)?
        {
            let place = self.history_index(entry.log_index, StreamPosition(u64::MAX))?;
            let join = self.event(join.event)?.id().to_owned();
            let merged_later = self.excerpt_between(cut, &join, links, limit, Some(place))?;
            if !merged_later.events.is_empty() || !merged_later.lacking.is_empty() {
                return Ok(merged_later);
            }
        }
        self.unmerged_beside(cut, limit)
    }

    /// The same for the nearby branches from which our join does not descend.
    fn unmerged_beside(&self, cut: &Cut, limit: usize) -> Result<Excerpt> {
        let (before, mut events) =
            (self.excerpt_before(cut, &Links::new(), SEARCHED_BESIDE)?.events, Vec::new());
        if let Some((last, first)) = before.first().zip(before.last())
            && let Some(LogEntry { log_index: row, .. }) = self.log_entry(last.index)?
        {
            let (rows, ranks) =
                (LogIndex::floor_of(row.participation())..row, rank(first)..rank(last));
            let before = BTreeSet::from_iter(before.iter().map(|event| event.index));
            let rows = self.log(rows, Direction::Backward, Display::Quiet, SEARCHED_BESIDE)?;
            events.extend(rows.into_iter().rev().map(|entry| entry.event));
            events.retain(|event| ranks.contains(&rank(event)) && !before.contains(&event.index));
            events.truncate(limit);
        }
        Ok(Excerpt { end: self.cut_after(cut, &events)?, events, lacking: Vec::new() })
    }

    fn cut_after(&self, cut: &Cut, events: &[Arc<Event>]) -> Result<Cut> {
        let mut heads = events.to_vec();
        cut.0.iter().try_for_each(|id| self.find(id).map(|event| heads.extend(event)))?;
        let cited = BTreeSet::from_iter(events.iter().flat_map(|it| it.prev_events()).cloned());
        heads.retain(|head| !cited.contains(head.id()));
        Ok(Cut(heads.iter().map(|head| head.id().to_owned()).collect()))
    }
}

/// Goes back through the events that have been judged, the deepest first.
struct Walk<'a> {
    view: &'a View,
    links: &'a Links,
    seen: BTreeSet<OwnedEventId>,
    next: BTreeMap<Rank, Arc<Event>>,
    lacking: Vec<OwnedEventId>,
    /// The depth of the first event that had a parent among those.
    cut_off_at: Option<u64>,
}

impl<'a> Walk<'a> {
    fn new(view: &'a View, links: &'a Links) -> Self {
        let (seen, next, lacking) = Default::default();
        Self { view, links, seen, next, lacking, cut_off_at: None }
    }

    fn reach<'i>(&mut self, ids: impl IntoIterator<Item = &'i OwnedEventId>) -> Result<()> {
        let mut unvisited = Vec::from_iter(ids.into_iter().cloned());
        while let Some(id) = unvisited.pop() {
            if !self.seen.insert(id.clone()) {
                continue;
            }
            if let Some(event) = self.view.find(&id)?
                && self.view.is_judged(event.index)?
            {
                self.next.insert(rank(&event), event);
            } else if let Some(parents) = self.links.get(&id) {
                unvisited.extend_from_slice(parents);
            } else {
                self.lacking.push(id);
            }
        }
        Ok(())
    }

    fn step(&mut self) -> Result<Option<Arc<Event>>> {
        let Some((_, event)) = self.next.pop_last() else { return Ok(None) };
        let lacked = self.lacking.len();
        self.reach(event.prev_events())?;
        if self.lacking.len() > lacked {
            self.cut_off_at.get_or_insert(event.depth());
        }
        Ok(Some(event))
    }
}
