//! Comparing our events with a peer's, given little more than its heads.

use std::{
    collections::{BTreeMap, HashSet},
    iter,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use ruma::{EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, ServerName, api::Direction};
use wade_graph::{Event, EventHash, EventIndex, Graph};
use wade_store::rooms::{Display, EventMeta, LogIndex, LogRow};

use crate::{Disclosed, JoinBoundary, Outgoing, Result, View, room_fields::hole_search_field};

/// How many of a peer's events are traced back at first. That doubles while what it lacks cites
/// something earlier still, as when it spoke at length on its own side of a partition.
const TRACED: usize = 512;
const MOST_TRACED: usize = 32_768;

/// How far one of a peer's heads has come here.
#[derive(Clone, Debug)]
pub enum HeadStatus {
    /// We have added it to the graph since our join, as a possible head.
    Known,
    Lacking,
    /// We have it and do not count it as a head, since it may be an ancestor of our join.
    BelowJoin(Arc<Event>),
}

/// What a peer has, and which of the rest it can use.
pub struct LaggingPeer<'a> {
    pub server: &'a ServerName,
    /// It has these events and their ancestors.
    pub known: &'a [OwnedEventId],
    pub join_boundary: JoinBoundary,
}

/// The oldest of the events that a peer lacks, parents first.
#[derive(Default)]
pub struct Missed {
    pub events: Vec<Disclosed>,
    /// Just past the last row that was looked at.
    pub end: LogIndex,
    pub has_more: bool,
}

/// A walk back through what a peer has, latest first.
#[derive(Default)]
struct Trace {
    /// From this row on, `theirs` is all that the peer is known to have.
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
                    let log_index = view.index_in_this_participation(event.index)?;
                    self.frontier.extend(log_index.map(|log_index| (log_index, event)));
                }
            }
            let Some((log_index, latest)) = self.frontier.pop_last() else { break };
            self.start = Some(self.start.map_or(log_index, |start| log_index.min(start)));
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

    /// By the time that it claims. While a backlog is taken in order, this is how much of it is left.
    pub fn age_of_oldest_head(&self) -> Result<Duration> {
        let (now, mut age) = (MilliSecondsSinceUnixEpoch::now().get(), 0);
        for &head in &self.status.heads {
            age = age.max(now.saturating_sub(self.event(head)?.origin_server_ts().get()).into());
        }
        Ok(Duration::from_millis(age))
    }

    /// The heads, counted or not, if their states differ or they are a crowd.
    pub fn fork(&self) -> Result<Option<Vec<Arc<Event>>>> {
        let (mut heads, mut digests) = (Vec::new(), HashSet::new());
        for &head in self.status.heads.iter().chain(&self.status.uncounted_heads) {
            if let Some(result) = self.meta(head)?.under_full_state {
                digests.insert(result.after.digest(self)?);
                heads.push(self.event(head)?);
            }
        }
        Ok((digests.len() > 1 || self.status.is_crowded()).then_some(heads))
    }

    /// Events at growing distances from the end of the log. A peer that has none of our heads
    /// finds among them about where our histories part.
    pub fn milestones(&self) -> Result<Vec<OwnedEventId>> {
        let end = self.status.log_end;
        let length = end.0.saturating_sub(LogIndex::start_of(end.participation()).0);
        let distances = iter::successors(Some(1), |distance| Some(distance + distance / 4 + 1));
        let distances = distances.take_while(|&distance| distance < length);
        let mut milestones = Vec::new();
        for distance in distances.chain([length]) {
            let row = self.cache.store.log_row(self.cache.number, LogIndex(end.0 - distance))?;
            let Some(LogRow { event, .. }) = row else { continue };
            // A peer takes us to have a milestone's ancestors. We may lack those of a message that
            // was shown early, and of a bridge.
            let meta = self.meta(event)?;
            if meta.log_index.is_some() && (meta.supplied_state.is_none() || distance == length) {
                milestones.push(self.event(event)?.id().to_owned());
            }
        }
        Ok(milestones)
    }

    pub fn head_status(&self, id: &EventId) -> Result<HeadStatus> {
        let Some(event) = self.find(id)? else { return Ok(HeadStatus::Lacking) };
        let meta = self.meta(event.index)?;
        let participation = LogIndex::start_of(self.status.log_end.participation());
        let is_news =
            meta.log_index.is_some_and(|log_index| log_index >= participation) && !meta.below_join;
        Ok(if is_news || self.status.heads.contains(&event.index) {
            HeadStatus::Known
        } else if meta.log_index.is_some() || self.status.join_boundary.is_after(&event) {
            HeadStatus::BelowJoin(event)
        } else {
            HeadStatus::Lacking
        })
    }

    pub fn is_in_graph(&self, event: EventHash) -> Result<bool> {
        let Some(index) = self.cache.store.index_of(self.cache.number, event)? else {
            return Ok(false);
        };
        Ok(self.meta(index)?.log_index.is_some())
    }

    /// Up to `limit` events from `within` the log that `peer` lacks and may see. It costs the
    /// same however far behind the peer is, but more the more it has that came after those.
    pub fn missed_by(
        &self,
        peer: &LaggingPeer<'_>,
        within: Range<LogIndex>,
        limit: usize,
    ) -> Result<Missed> {
        let mut trace = Trace { reached: peer.known.to_vec(), ..Trace::default() };
        loop {
            trace.go_back(self, trace.theirs.len().max(TRACED))?;
            let Some(start) = trace.start else { return Ok(Missed::default()) };
            let missed = self.missed_from(start, &trace.theirs, peer, &within, limit)?;
            let is_spent = trace.is_at_end() || trace.theirs.len() >= MOST_TRACED;
            if is_spent || !self.cite_any(&missed, &trace.theirs, peer, within.start..start)? {
                return Ok(missed);
            }
        }
    }

    /// The events in up to `limit` rows of the log, for a peer to [choose](Self::chosen_by) from.
    pub fn ids_from(&self, from: LogIndex, limit: usize) -> Result<Vec<OwnedEventId>> {
        let hashes = self.hashes(self.rows_from(from, limit)?.iter().map(|row| row.event))?;
        Ok(hashes.iter().map(|hash| hash.event_id()).collect())
    }

    /// Those of the [listed](Self::ids_from) events that `peer` says it `lacks`, and may see.
    pub fn chosen_by(
        &self,
        peer: &LaggingPeer<'_>,
        from: LogIndex,
        lacks: &[bool],
    ) -> Result<Missed> {
        let rows = self.rows_from(from, lacks.len())?;
        let rows = rows.iter().zip(lacks).map(|(row, &lacks)| (row.log_index, row.event, lacks));
        self.page(rows, peer, from..self.status.log_end, usize::MAX)
    }

    /// The row of this participation up to which a plain `server` has shown that it has each event, or been pushed it.
    pub fn searched_for_holes(&self, server: &ServerName) -> Result<LogIndex> {
        let saved = self.store().room_field(self.number(), &hole_search_field(server))?;
        Ok(LogIndex::start_of(self.status.log_end.participation()).max(saved.unwrap_or_default()))
    }

    /// Only from this participation, since backfill puts rows between the others.
    fn rows_from(&self, from: LogIndex, limit: usize) -> Result<Vec<LogRow>> {
        let end = self.status.log_end;
        let range = from.clamp(LogIndex::start_of(end.participation()).min(end), end)..end;
        Ok(self.cache.store.log(
            self.cache.number,
            range,
            Direction::Forward,
            Display::Hidden,
            limit,
        )?)
    }

    fn missed_from(
        &self,
        start: LogIndex,
        theirs: &HashSet<EventIndex>,
        peer: &LaggingPeer<'_>,
        within: &Range<LogIndex>,
        limit: usize,
    ) -> Result<Missed> {
        let (range, most) = (start.max(within.start)..within.end, theirs.len() + 2 * limit);
        let (room, all) = (self.cache.number, Display::Hidden);
        let rows = self.cache.store.log(room, range.clone(), Direction::Forward, all, most)?;

        // Nothing that we know of cites an older head, so it would come to light in no other way.
        let mut older = Vec::new();
        for &head in &self.status.heads {
            let log_index =
                self.meta(head)?.log_index.filter(|&p| p < start && within.contains(&p));
            older.extend(log_index.map(|log_index| (log_index, head)));
        }
        older.sort_unstable();

        let all = older.into_iter().chain(rows.iter().map(|row| (row.log_index, row.event)));
        let all = all.map(|(log_index, event)| (log_index, event, !theirs.contains(&event)));
        self.page(all, peer, range, limit)
    }

    /// Up to `limit` events from `rows`, each of which says whether `peer` lacks its event.
    fn page(
        &self,
        rows: impl Iterator<Item = (LogIndex, EventIndex, bool)> + Clone,
        peer: &LaggingPeer<'_>,
        within: Range<LogIndex>,
        limit: usize,
    ) -> Result<Missed> {
        let lacking = rows.clone().filter_map(|(_, event, lacks)| lacks.then_some(event));
        self.cache.preload(lacking.take(limit))?;
        let (mut events, mut end, mut rejected) = (Vec::new(), within.start, HashSet::new());
        for (log_index, event, lacks) in rows {
            if events.len() == limit {
                break;
            }
            end = log_index.next();
            if lacks
                && let meta = self.meta(event)?
                && !meta.is_only_shown_at(log_index)
                && let Some(copy) = self.worth_passing_on(event, peer)?
            {
                rejected.extend(meta.is_rejected().then(|| copy.hash()));
                events.push(copy);
            }
        }
        leave_out_uncited(&mut events, &rejected);
        Ok(Missed { events, end, has_more: end < within.end })
    }

    /// The events of a short stretch of the log that are `wanted` and fit to pass on, parents first.
    pub fn to_pass_on(
        &self,
        range: Range<LogIndex>,
        wanted: impl Fn(&Event) -> bool,
    ) -> Result<Vec<Outgoing>> {
        let (room, length) = (self.cache.number, range.end.0.saturating_sub(range.start.0));
        let mut events = Vec::new();
        for row in self.cache.store.log(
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
            let meta = self.meta(row.event)?;
            let is_fit = !self.is_history(&event, &meta) && !meta.is_rejected();
            // A message that was shown early has another row once it is in the graph.
            if is_fit && !meta.is_only_shown_at(row.log_index) {
                events.push(self.news(event)?);
            }
        }
        Ok(events)
    }

    /// Whether the events have a parent in the `untraced` stretch that the peer may lack too.
    fn cite_any(
        &self,
        missed: &Missed,
        theirs: &HashSet<EventIndex>,
        peer: &LaggingPeer<'_>,
        untraced: Range<LogIndex>,
    ) -> Result<bool> {
        let given: HashSet<_> = missed.events.iter().map(|event| event.id()).collect();
        let parents = missed.events.iter().flat_map(|event| event.prev_events());
        for id in parents.filter(|&id| !given.contains(&**id)) {
            if let Some(parent) = self.find(id)?.filter(|parent| !theirs.contains(&parent.index))
                && self
                    .index_in_this_participation(parent.index)?
                    .is_some_and(|at| untraced.contains(&at))
                && !peer.join_boundary.is_after(&parent)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn index_in_this_participation(&self, event: EventIndex) -> Result<Option<LogIndex>> {
        let participation = LogIndex::start_of(self.status.log_end.participation());
        Ok(self.meta(event)?.log_index.filter(|&log_index| log_index >= participation))
    }

    /// Whether it seems to have been sent before our join, so that others have long had it.
    fn is_history(&self, event: &Event, meta: &EventMeta) -> bool {
        meta.below_join && self.status.join_boundary.is_after(event)
    }

    fn worth_passing_on(
        &self,
        index: EventIndex,
        peer: &LaggingPeer<'_>,
    ) -> Result<Option<Disclosed>> {
        let (event, meta) = (self.event(index)?, self.meta(index)?);
        let is_worth = !peer.join_boundary.is_after(&event) && !self.is_history(&event, &meta);
        if is_worth { self.readable_copy_for(peer.server, event) } else { Ok(None) }
    }
}

/// Of the `rejected` among `events`, which have parents first, keeps only those that the others
/// descend from. A peer cannot authorize those others without them, and has no use for the rest.
fn leave_out_uncited(events: &mut Vec<Disclosed>, rejected: &HashSet<EventHash>) {
    let mut cited = HashSet::new();
    for event in std::mem::take(events).into_iter().rev() {
        if !rejected.contains(&event.hash()) || cited.contains(event.id()) {
            cited.extend(event.prev_events().iter().cloned());
            events.push(event);
        }
    }
    events.reverse();
}
