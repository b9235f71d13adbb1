//! Where the timeline has passed events that are still being fetched.
//!
//! A user who scrolls back stops there until they have come. Any member can cite an event that does not
//! exist, so unless a witness has built on the gap, that lasts only while events keep coming that may belong
//! there. A page that passes it afterwards is flagged, and what still comes has a
//! [notice](crate::engine::base::agenda::gap_notices).

use std::{
    collections::{BTreeMap, HashSet, VecDeque, btree_map::Entry},
    sync::Arc,
    time::{Duration, Instant},
};

use ruma::{EventId, OwnedEventId};
use wade_graph::{Event, Graph, Pdu};
use wade_store::rooms::LogIndex;

use super::Timeline;
use crate::{
    Result,
    cache::ReadCache,
    engine::base::{Arrival, Saved, impl_part},
    join_boundary::seems_newer,
    room_fields::{AfterGaps, OPEN_GAPS_FIELD, STALLED_GAPS_FIELD},
};

/// How long a gap stays open while nothing comes: time to ask several servers, and for their keys.
const AT_A_STANDSTILL: Duration = Duration::from_secs(20);
/// A member can serve ancestors without end, but cannot make up those of a witness. So a gap stays open for
/// at most this long after the last of those.
const LONGEST: Duration = Duration::from_mins(8);
/// After an outage thousands of messages lack parents, and their gaps are nearly all the same one.
const MOST_OPEN: usize = 64;
/// Those behind invented parents are never filled. The oldest are forgotten first.
const MOST_STALLED: usize = 256;
/// Among so many of the events that wait behind a gap, one of a witness is sought.
const MOST_SEARCHED: usize = 1024;

pub(crate) struct OpenGaps {
    rows: Saved<AfterGaps>,
    /// Those at which a scroll no longer stops, until they are filled.
    stalled: Saved<AfterGaps>,
    /// After a restart each has its whole time again.
    times: BTreeMap<LogIndex, Times>,
    /// Whether the last commit left rows that are not in their places.
    is_sorting: bool,
}

struct Times {
    /// The one after the gap.
    message: Option<Arc<Event>>,
    /// When it was opened, or a witness's event last came.
    vouched_for: Instant,
    last_progress: Instant,
    /// When a witness's event was last seen to wait behind it.
    built_on: Option<Instant>,
}

impl Times {
    fn closes(&self) -> Instant {
        let by_itself = (self.last_progress + AT_A_STANDSTILL).min(self.vouched_for + LONGEST);
        self.built_on.map_or(by_itself, |seen| by_itself.max(seen + AT_A_STANDSTILL))
    }
}

/// Whether `event` may be from the gap before `message`. Either its depth or its time may be wrong,
/// but for a pushed event that is no sign: it is more likely to be news.
fn may_precede(event: &Pdu, arrival: Arrival, message: &Pdu) -> bool {
    let is_shallower = event.depth() < message.depth();
    let is_older = event.origin_server_ts() <= message.origin_server_ts();
    is_shallower && is_older || arrival == Arrival::Fetched && (is_shallower || is_older)
}

impl OpenGaps {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let rows = Saved::load(cache, OPEN_GAPS_FIELD)?;
        let stalled = Saved::load(cache, STALLED_GAPS_FIELD)?;
        Ok(Self { rows, stalled, times: BTreeMap::new(), is_sorting: false })
    }

    pub(crate) fn next_due(&self) -> Option<Instant> {
        self.times.values().map(Times::closes).min()
    }

    fn close(&mut self, row: LogIndex) {
        self.rows.remove(&row);
        self.times.remove(&row);
    }

    fn stall(&mut self, row: LogIndex, message: OwnedEventId) {
        self.close(row);
        self.stalled.insert(row, message);
        if self.stalled.len() > MOST_STALLED {
            self.stalled.pop_first();
        }
    }
}

impl_part!(OpenGaps { parts: [rows, stalled], rest: [times, is_sorting] });

impl Timeline<'_> {
    /// Whether a parent of `event` is still to be fetched, or is shelved. One that lacks only a key is not.
    pub(super) fn lacks_a_parent(&mut self, event: &Pdu) -> Result<bool> {
        for parent in event.prev_events() {
            let is_away = self
                .base
                .buffer
                .find(parent)?
                .is_none_or(|index| self.base.agenda.shelf.has(index));
            if is_away && self.base.pending.key_search(parent).is_none() {
                return Ok(!self.base.is_boundary_event(event));
            }
        }
        Ok(false)
    }

    /// Says whether `message` has been shown early, and so has a row at which a scroll can stop.
    pub(super) fn open_gap_before(&mut self, message: &EventId) -> Result<bool> {
        let found = self.base.buffer.find_meta(message)?;
        let Some(row) = found.and_then(|(_, meta)| meta.shown_early) else { return Ok(false) };
        // A gap is opened once, in the turn in which the timeline passes it.
        if row >= self.base.log.marked().1.log_end && self.own.open_gaps.rows.len() < MOST_OPEN {
            self.own.open_gaps.rows.insert(row, message.to_owned());
        }
        Ok(true)
    }

    /// Whether the message after some open gap is both deeper and later than `event`.
    pub(super) fn may_belong_in_an_open_gap(&self, event: &Pdu) -> bool {
        let mut messages =
            self.own.open_gaps.rows.values().filter_map(|id| self.base.pending.get(id));
        messages.any(|message| seems_newer(&message.event, event))
    }

    /// Closes the gaps that have had their time.
    pub(super) fn close_stalled_gaps(&mut self, now: Instant) -> Result<()> {
        let arrivals = self.base.pending.take_moved_on();
        if self.own.open_gaps.rows.is_empty() {
            return Ok(());
        }
        let moderators = self.base.moderators_in(self.present.current.state())?;
        let via = self.base.join.via();
        let is_by_a_witness = |event: &Pdu| {
            let witnesses = moderators.iter().map(|user| user.server_name());
            witnesses.chain(via.iter().map(|it| &**it)).any(|it| event.author() == Some(it))
        };
        let gaps = &mut self.own.open_gaps;
        for (&row, message) in gaps.rows.iter() {
            let times = match gaps.times.entry(row) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => {
                    let index = self.base.buffer.find(message)?;
                    let message = index.map(|it| self.base.buffer.event(it)).transpose()?;
                    new.insert(Times {
                        message,
                        vouched_for: now,
                        last_progress: now,
                        built_on: None,
                    })
                }
            };
            for (event, arrival) in &arrivals {
                if times.message.as_ref().is_some_and(|it| may_precede(event, *arrival, it)) {
                    times.last_progress = now;
                    if times.vouched_for < now && is_by_a_witness(event) {
                        times.vouched_for = now;
                    }
                }
            }
            if gaps.is_sorting {
                times.last_progress = now;
            }
        }
        let due = gaps.rows.iter().filter(|(row, _)| gaps.times[row].closes() <= now);
        for (row, message) in Vec::from_iter(due.map(|(&row, id)| (row, id.clone()))) {
            let times = &self.own.open_gaps.times[&row];
            // If every peer has gone for good, the history that we hold must not be out of reach.
            if now < times.last_progress + LONGEST
                && self.is_built_on(message.clone(), is_by_a_witness)?
            {
                self.own.open_gaps.times.entry(row).and_modify(|it| it.built_on = Some(now));
            } else {
                self.own.open_gaps.stall(row, message);
            }
        }
        Ok(())
    }

    /// Whether a witness has signed `message`, or a descendant that waits with it. That witness has
    /// the missing events or a state, so the wait ends once it has given us either, or is found to have neither.
    fn is_built_on(
        &mut self,
        message: OwnedEventId,
        is_by_a_witness: impl Fn(&Pdu) -> bool,
    ) -> Result<bool> {
        let (mut seen, mut unvisited) = (HashSet::new(), VecDeque::from([message]));
        while let Some(id) = unvisited.pop_front().filter(|_| seen.len() < MOST_SEARCHED) {
            let Some(event) = self.base.pending.get(&id).map(|it| it.event.clone()) else {
                continue;
            };
            if !seen.insert(event.hash()) {
                continue;
            } else if is_by_a_witness(&event) {
                let grounds = self.base.buffer.find_meta(&id)?.map(|(_, meta)| meta.grounds);
                return Ok(grounds.is_none_or(|it| it.known_ancestor.is_none()));
            }
            unvisited
                .extend(self.base.pending.children_of(&id).into_iter().map(|(child, _)| child));
        }
        Ok(false)
    }

    /// A gap is filled when the message after it is in the graph, and all rows are in their places.
    pub(crate) fn close_filled_gaps(&mut self) -> Result<()> {
        self.own.open_gaps.is_sorting = self.base.agenda.history_order.has_work();
        if self.own.open_gaps.is_sorting {
            return Ok(());
        }
        let all = self.own.open_gaps.rows.iter().chain(self.own.open_gaps.stalled.iter());
        let rest = all.filter(|(_, message)| self.base.pending.get(message).is_none());
        for (row, message) in Vec::from_iter(rest.map(|(&row, id)| (row, id.clone()))) {
            if self.awaits_the_fill(&message)? {
                continue;
            } else if self.own.open_gaps.rows.contains_key(&row) {
                self.own.open_gaps.close(row);
            } else {
                self.own.open_gaps.stalled.remove(&row);
            }
        }
        Ok(())
    }
}
