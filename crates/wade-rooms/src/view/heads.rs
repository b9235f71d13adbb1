//! Comparing what we hold with what a peer holds, given little more than its heads.

use std::{
    collections::{BTreeMap, HashSet},
    iter,
    ops::Range,
    sync::Arc,
};

use ruma::{EventId, OwnedEventId, ServerName, api::Direction};
use wade_graph::{Event, EventIndex, Graph, HistoryVisibility};
use wade_store::rooms::{Display, LogIndex};

use crate::{Horizon, Result, View};

/// How many of a peer's events are traced back at first. That doubles while what it lacks cites
/// something earlier still, as when it spoke at length on its own side of a partition.
const TRACED: usize = 512;
const MOST_TRACED: usize = 32_768;

/// How far one of a peer's heads has come here.
#[derive(Clone, Debug)]
pub enum Acquaintance {
    /// It is among the news of this stay.
    Known,
    Lacking,
    /// It seems older than our join and so is presumed to have descendants, which the peer denies.
    PresumedPast(Arc<Event>),
}

/// What a peer has, and which of the rest it can use.
pub struct Pupil<'a> {
    pub server: &'a ServerName,
    /// It has these events and their ancestors.
    pub known: &'a [OwnedEventId],
    pub horizon: Horizon,
}

/// The oldest of the events that a peer lacks, parents first.
#[derive(Default)]
pub struct Missed {
    pub events: Vec<Arc<Event>>,
    /// Just past the last row that was looked at.
    pub end: LogIndex,
    pub has_more: bool,
}

/// A walk back through what a peer has, latest first.
#[derive(Default)]
struct Trace {
    /// From this place on, `theirs` is all that the peer is known to have.
    start: Option<LogIndex>,
    theirs: HashSet<EventIndex>,
    frontier: BTreeMap<LogIndex, Arc<Event>>,
    reached: Vec<OwnedEventId>,
    /// In a wide graph each event is reached many times.
    looked_up: HashSet<OwnedEventId>,
}

impl Trace {
    fn go_back(&mut self, view: &View, steps: usize) -> Result<()> {
        for _ in 0..steps {
            for id in self.reached.drain(..).filter(|id| self.looked_up.insert(id.clone())) {
                if let Some(event) = view.find(&id)? {
                    self.theirs.insert(event.index);
                    let place = view.place_in_this_stay(event.index)?;
                    self.frontier.extend(place.map(|place| (place, event)));
                }
            }
            let Some((place, latest)) = self.frontier.pop_last() else { break };
            self.start = Some(self.start.map_or(place, |start| place.min(start)));
            self.reached.extend_from_slice(latest.prev_events());
        }
        Ok(())
    }

    fn is_at_end(&self) -> bool {
        self.frontier.is_empty() && self.reached.is_empty()
    }
}

impl View {
    /// Up to `limit` heads, oldest first.
    pub fn head_ids(&self, limit: usize) -> Result<Vec<OwnedEventId>> {
        let heads = self.hashes(self.status.heads.iter().copied().take(limit))?;
        Ok(heads.iter().map(|hash| hash.event_id()).collect())
    }

    /// Events at growing distances from the end of the log. A peer that has none of our heads
    /// finds among them about where our histories part.
    pub fn milestones(&self) -> Result<Vec<OwnedEventId>> {
        let end = self.status.log_end;
        let length = end.0.saturating_sub(LogIndex::start_of(end.stay()).0);
        let distances = iter::successors(Some(1), |distance| Some(distance + distance / 4 + 1));
        let distances = distances.take_while(|&distance| distance < length);
        let mut milestones = Vec::new();
        for distance in distances.chain([length]) {
            let row =
                self.archive.store.log_row(self.archive.number, LogIndex(end.0 - distance))?;
            let event = row.map(|row| self.event(row.event)).transpose()?;
            milestones.extend(event.map(|event| event.id().to_owned()));
        }
        Ok(milestones)
    }

    pub fn acquaintance(&self, id: &EventId) -> Result<Acquaintance> {
        let Some(event) = self.find(id)? else { return Ok(Acquaintance::Lacking) };
        let standing = self.standing(event.index)?;
        let stay = LogIndex::start_of(self.status.log_end.stay());
        let is_news = standing.place.is_some_and(|place| place >= stay) && !standing.presumed_past;
        Ok(if is_news || self.status.heads.contains(&event.index) {
            Acquaintance::Known
        } else if standing.place.is_some() || self.status.horizon.is_after(&event) {
            Acquaintance::PresumedPast(event)
        } else {
            Acquaintance::Lacking
        })
    }

    /// Up to `limit` events from `within` the log that `pupil` lacks and may see. It costs the
    /// same however far behind the pupil is.
    pub fn missed_by(
        &self,
        pupil: &Pupil<'_>,
        within: Range<LogIndex>,
        limit: usize,
    ) -> Result<Missed> {
        let mut trace = Trace { reached: pupil.known.to_vec(), ..Trace::default() };
        loop {
            trace.go_back(self, trace.theirs.len().max(TRACED))?;
            let Some(start) = trace.start else { return Ok(Missed::default()) };
            let missed = self.missed_from(start, &trace.theirs, pupil, &within, limit)?;
            let is_spent = trace.is_at_end() || trace.theirs.len() >= MOST_TRACED;
            if is_spent || !self.cite_any(&missed, &trace.theirs, pupil, within.start..start)? {
                return Ok(missed);
            }
        }
    }

    fn missed_from(
        &self,
        start: LogIndex,
        theirs: &HashSet<EventIndex>,
        pupil: &Pupil<'_>,
        within: &Range<LogIndex>,
        limit: usize,
    ) -> Result<Missed> {
        let (range, most) = (start.max(within.start)..within.end, theirs.len() + 2 * limit);
        let (room, all) = (self.archive.number, Display::Hidden);
        let rows = self.archive.store.log(room, range, Direction::Forward, all, most)?;

        // Nothing that we know of cites an older head, so it would come to light in no other way.
        let mut older = Vec::new();
        for &head in &self.status.heads {
            let place = self.standing(head)?.place.filter(|&p| p < start && within.contains(&p));
            older.extend(place.map(|place| (place, head)));
        }
        older.sort_unstable();

        let mut missed = Missed::default();
        for (place, event) in older.into_iter().chain(rows.iter().map(|r| (r.place, r.event))) {
            if missed.events.len() == limit {
                break;
            }
            missed.end = place.next();
            missed.has_more = missed.end < within.end;
            if !theirs.contains(&event) {
                missed.events.extend(self.worth_passing_on(event, pupil)?);
            }
        }
        Ok(missed)
    }

    /// The events of a short stretch of the log that are `wanted` and fit to pass on, parents first.
    /// With each, whether every server in the room [may see](Self::server_may_see) it.
    pub fn to_pass_on(
        &self,
        range: Range<LogIndex>,
        wanted: impl Fn(&Event) -> bool,
    ) -> Result<Vec<(Arc<Event>, bool)>> {
        let (room, length) = (self.archive.number, range.end.0.saturating_sub(range.start.0));
        let (mut events, mut last) = (Vec::new(), None);
        for row in self.archive.store.log(
            room,
            range,
            Direction::Forward,
            Display::Hidden,
            length as usize,
        )? {
            let event = self.event(row.event)?;
            if !wanted(&event) {
                continue;
            }
            let standing = self.standing(row.event)?;
            let is_fit = !standing.presumed_past && !standing.is_rejected();
            let Some(state) = standing.state_before().filter(|_| is_fit) else { continue };
            let visibility = match last {
                Some((same, visibility)) if same == state => visibility,
                _ => HistoryVisibility::in_state(self, state)?,
            };
            last = Some((state, visibility));
            events.push((self.shown(event)?.event, visibility >= HistoryVisibility::Shared));
        }
        Ok(events)
    }

    /// Whether the events have a parent in the `untraced` stretch that the pupil may lack too.
    fn cite_any(
        &self,
        missed: &Missed,
        theirs: &HashSet<EventIndex>,
        pupil: &Pupil<'_>,
        untraced: Range<LogIndex>,
    ) -> Result<bool> {
        let given: HashSet<_> = missed.events.iter().map(|event| event.id()).collect();
        let parents = missed.events.iter().flat_map(|event| event.prev_events());
        for id in parents.filter(|&id| !given.contains(&**id)) {
            if let Some(parent) = self.find(id)?.filter(|parent| !theirs.contains(&parent.index))
                && self.place_in_this_stay(parent.index)?.is_some_and(|at| untraced.contains(&at))
                && !pupil.horizon.is_after(&parent)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn place_in_this_stay(&self, event: EventIndex) -> Result<Option<LogIndex>> {
        let stay = LogIndex::start_of(self.status.log_end.stay());
        Ok(self.standing(event)?.place.filter(|&place| place >= stay))
    }

    fn worth_passing_on(&self, index: EventIndex, pupil: &Pupil<'_>) -> Result<Option<Arc<Event>>> {
        let (event, standing) = (self.event(index)?, self.standing(index)?);
        let is_worth = !pupil.horizon.is_after(&event)
            && !standing.presumed_past
            && !standing.is_rejected()
            && self.server_may_see(pupil.server, &event)?;
        is_worth.then(|| Ok(self.shown(event)?.event)).transpose()
    }
}
