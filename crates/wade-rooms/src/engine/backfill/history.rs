//! Backfill: showing what came before a participation, newest first, when a user scrolls back to it.

use std::{
    collections::{HashMap, hash_map::Entry},
    ops::Range,
    sync::Arc,
};

use ruma::{EventId, OwnedEventId, events::TimelineEventType};
use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Edits, Event, Graph, PartialState, RoomState, State};
use wade_store::{
    Batch,
    rooms::{Display, LogIndex, LogRow},
};

use super::{
    ancestry::Ancestry,
    authorize::BackfillVerdict,
    redaction::{Levels, LevelsInForce},
};
use crate::{
    JoinBoundary, Result,
    cache::ReadCache,
    engine::{
        Engine,
        saved::{Part, Saved},
    },
};

/// Parents that nobody serves would otherwise pile up.
const FRONTIER_LIMIT: usize = 500;

/// How many events of history we fetch that no user asked for. Anyone can push an ancient event.
pub(crate) const MOST_UNASKED: u64 = 2000;

/// The history before a participation that has not been fetched.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gap {
    /// The events to backfill from, the most promising last. Empty once the gap is closed.
    pub frontier: Vec<OwnedEventId>,
    /// The participation's oldest row in the log so far.
    pub oldest: LogIndex,
    /// The state before that event, as far as visibility for our own users goes.
    state: State,
    ancestry: Ancestry,
    /// Where the participation before this one began. Older history belongs in its gap.
    previous: JoinBoundary,
}

/// A peer's answer, all of which is stored.
#[derive(Clone, Debug, Default)]
pub struct History {
    pub events: Vec<OwnedEventId>,
    /// Those that the peer rejects or will not answer for, and those that nothing proves. That only
    /// keeps them from being shown.
    pub disowned: Vec<OwnedEventId>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Backfilled {
    /// How many events were passed, shown or not.
    pub added: usize,
    /// [Supply](crate::Room::supply_state) the state before this event, and give the same history
    /// again.
    pub needs_state: Option<(OwnedEventId, Stop)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// It changes the history visibility, and nothing says from what.
    Visibility,
    /// Later events cite it, and it may be forged. Disowning it will do instead.
    UnconfirmedAuth,
}

pub(crate) fn gap_field(participation: u32) -> String {
    format!("gap {participation}")
}

/// The gap before each participation, as far as they have been read from disk.
pub(crate) struct Gaps(HashMap<u32, (Saved<Gap>, Saved<LevelsInForce>)>);

impl Gaps {
    pub(crate) fn load(cache: &ReadCache, participation: u32) -> Result<Self> {
        let mut gaps = Self(HashMap::new());
        gaps.get(cache, participation)?;
        Ok(gaps)
    }

    fn get(
        &mut self,
        cache: &ReadCache,
        participation: u32,
    ) -> Result<&mut (Saved<Gap>, Saved<LevelsInForce>)> {
        Ok(match self.0.entry(participation) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert((
                Saved::load(cache, &gap_field(participation))?,
                Saved::load(cache, &format!("levels in gap {participation}"))?,
            )),
        })
    }
}

impl Part for Gaps {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        for (gap, levels) in self.0.values_mut() {
            gap.save(cache, batch);
            levels.save(cache, batch);
        }
    }
}

impl Engine {
    pub(crate) fn open_gap(
        &mut self,
        participation: u32,
        previous: JoinBoundary,
        first: &Event,
        state: State,
    ) -> Result<()> {
        let (frontier, oldest) = (first.prev_events().to_vec(), LogIndex::start_of(participation));
        let in_force = self.levels_in(state)?;
        let (gap, levels) = self.gaps.get(&self.buffer.cache, participation)?;
        levels.reach(&frontier, in_force);
        **gap = Gap { frontier, oldest, state, ancestry: Ancestry::of(first), previous };
        Ok(())
    }

    /// Has backfill fetch the parents of `event`, which need not be ancestors of our join.
    pub(crate) fn widen_gap(&mut self, event: &Event) -> Result<()> {
        let in_force = self.levels_in(self.current.state())?;
        self.add_to_frontier(self.log.participation(), event.prev_events(), in_force)
    }

    fn add_to_frontier(
        &mut self,
        participation: u32,
        ids: &[OwnedEventId],
        in_force: Levels,
    ) -> Result<()> {
        let (gap, levels) = self.gaps.get(&self.buffer.cache, participation)?;
        for id in ids {
            if gap.frontier.len() < FRONTIER_LIMIT && !gap.frontier.contains(id) {
                levels.reach(std::slice::from_ref(id), in_force);
                gap.frontier.push(id.clone());
            }
        }
        Ok(())
    }

    /// Has history fetched back to the previous participation, or for [`MOST_UNASKED`] events.
    pub(crate) fn request_recent_history(&mut self) -> Result<()> {
        self.gaps.get(&self.buffer.cache, self.log.participation())?.0.ancestry.want_all();
        Ok(())
    }

    pub(crate) fn needs_backfill(&self) -> bool {
        let participation = self.log.participation();
        self.gaps.0.get(&participation).is_some_and(|(gap, _)| {
            let fetched = LogIndex::start_of(participation).0.saturating_sub(gap.oldest.0);
            fetched < MOST_UNASKED && gap.ancestry.needs_more(&gap.frontier)
        })
    }

    /// The rows before our join that no full state has authorized: those that backfill has added,
    /// and those of earlier participations that ended while the state was partial.
    pub(crate) fn backfilled(&mut self) -> Result<Range<LogIndex>> {
        let participation = self.log.participation();
        let unchecked = self.join.provisional_since().map(LogIndex::floor_of);
        Ok(unchecked.unwrap_or(self.gaps.get(&self.buffer.cache, participation)?.0.oldest)
            ..LogIndex::start_of(participation))
    }

    pub(crate) fn backfill(&mut self, participation: u32, history: &History) -> Result<Backfilled> {
        let mut events: HashMap<&OwnedEventId, Arc<Event>> = HashMap::new();
        for id in &history.events {
            if let Some(index) = self.buffer.find(id)? {
                events.insert(id, self.buffer.event(index)?);
            }
        }
        let (gap, levels) = self.gaps.get(&self.buffer.cache, participation)?;
        let (mut gap, mut levels) = (Gap::clone(gap), LevelsInForce::clone(levels));
        let mut backfill_auth = self.backfill_auth(participation, &history.disowned)?;
        let mut outcome = Backfilled { added: 0, needs_state: None };
        let newest = |gap: &Gap, events: &HashMap<_, Arc<Event>>| {
            let given = gap.frontier.iter().filter_map(|id| events.get(id));
            given.max_by_key(|event| (event.depth(), event.origin_server_ts())).cloned()
        };
        while let Some(event) = newest(&gap, &events) {
            let is_done = self.is_shown_as_history(event.id(), participation)?;
            if !is_done && gap.previous.is_after(&event) {
                let in_force = levels.at(&self.buffer, &event)?;
                self.add_to_frontier(participation - 1, &[event.id().to_owned()], in_force)?;
            } else if !is_done && !self.came_as_news(&event, participation)? {
                let display = match self.authorize_backfilled(&mut backfill_auth, &event)? {
                    BackfillVerdict::Good => Display::Quiet,
                    BackfillVerdict::Bad => Display::Hidden,
                    BackfillVerdict::Unconfirmed(cited) => {
                        let cited = self.buffer.event(cited)?.id().to_owned();
                        outcome.needs_state = Some((cited, Stop::UnconfirmedAuth));
                        break;
                    }
                };
                // Peers may refuse the state at a forgery. It changed nothing, so we do not ask.
                let unchanged = (display == Display::Hidden).then_some(gap.state);
                let Some(state) = self.rewind(gap.state, &event)?.or(unchanged) else {
                    outcome.needs_state = Some((event.id().to_owned(), Stop::Visibility));
                    break;
                };
                gap.state = state;
                let in_force = levels.pass(&self.buffer, &event)?;
                if self.claims_power_to_redact(&event)? {
                    self.weigh_redaction(&event, in_force)?;
                }
                if self.row_of(event.index)?.is_none_or(|row| row.display == Display::Hidden) {
                    self.prepend(&mut gap, &event, display)?;
                    outcome.added += 1;
                }
                gap.frontier.retain(|id| !event.prev_events().contains(id));
                for parent in event.prev_events() {
                    if !self.is_shown_as_history(parent, participation)? {
                        gap.frontier.push(parent.clone());
                    }
                }
            }
            self.tips.remove(event.hash());
            self.extend_ancestry(&mut gap, &event)?;
            gap.frontier.retain(|id| id != event.id());
        }
        gap.frontier.drain(..gap.frontier.len().saturating_sub(FRONTIER_LIMIT));
        gap.ancestry.keep_only(&gap.frontier);
        levels.keep_only(&gap.frontier);
        let saved = self.gaps.get(&self.buffer.cache, participation)?;
        (*saved.0, *saved.1) = (gap, levels);
        Ok(outcome)
    }

    /// Whether an earlier participation or an earlier backfill has shown it, and all before it.
    fn is_shown_as_history(&mut self, id: &EventId, participation: u32) -> Result<bool> {
        let Some(index) = self.buffer.find(id)? else { return Ok(false) };
        let row = self.row_of(index)?.filter(|row| row.display != Display::Hidden);
        Ok(row.is_some_and(|row| row.log_index < LogIndex::start_of(participation)))
    }

    /// A side branch may have been walked first, past the point where it left the join's branch.
    fn extend_ancestry(&mut self, gap: &mut Gap, event: &Arc<Event>) -> Result<()> {
        let start = LogIndex::start_of(gap.oldest.participation());
        let walked = gap.oldest.max(LogIndex(start.0 - MOST_UNASKED))..start;
        let mut unvisited = vec![event.clone()];
        while let Some(event) = unvisited.pop() {
            for parent in gap.ancestry.pass(&event) {
                if !gap.frontier.contains(parent)
                    && let Some((index, meta)) = self.buffer.find_meta(parent)?
                    && meta.log_index.is_some_and(|log_index| walked.contains(&log_index))
                {
                    unvisited.push(self.buffer.event(index)?);
                }
            }
        }
        Ok(())
    }

    /// A boundary event can cite anything. Backfill must not revise an event that came as news.
    fn came_as_news(&mut self, event: &Event, participation: u32) -> Result<bool> {
        let (meta, start) = (self.buffer.meta(event.index)?, LogIndex::start_of(participation));
        Ok(!meta.below_join
            && meta.log_index.is_some_and(|log_index| log_index >= start)
            && self.buffer.log_row(start)?.is_some_and(|first| event.index >= first.event))
    }

    /// A hidden event takes a row too, so that a long run of them counts as progress.
    fn prepend(&mut self, gap: &mut Gap, event: &Event, display: Display) -> Result<()> {
        // Clients stop scrolling at the room's creation, and a branch can turn up after the rest.
        let floor = LogIndex::floor_of(gap.oldest.participation());
        let is_creation =
            *event.kind() == TimelineEventType::RoomCreate && display != Display::Hidden;
        let log_index = if is_creation && self.buffer.log_row(floor)?.is_none() {
            floor
        } else {
            gap.oldest = gap.oldest.previous();
            gap.oldest
        };
        let state = RoomState::Partial(PartialState::new(gap.state));
        self.buffer.set_log_row(LogRow { log_index, event: event.index, display, state });
        if display != Display::Hidden {
            self.record_reliance(event, log_index)?;
        } else if self.buffer.meta(event.index)?.log_index.is_some() {
            return Ok(());
        }
        self.buffer.amend(event.index, |meta| meta.log_index = Some(log_index))
    }

    /// The state before `event`, given the state after it, in the two respects that decide what
    /// our users may see. Asking a peer for every state would cost tens of megabytes each.
    fn rewind(&mut self, after: State, event: &Event) -> Result<Option<State>> {
        let meta = self.buffer.meta(event.index)?;
        if let Some(known) = meta.state_before().and_then(RoomState::full) {
            return Ok(Some(known.state()));
        }
        let Some(slot) = event.slot().filter(|_| !meta.is_rejected()) else {
            return Ok(Some(after));
        };
        if *event.kind() == TimelineEventType::RoomHistoryVisibility
            && event.state_key() == Some("")
        {
            return Ok(None);
        }
        if !self.local_prefix().contains(&slot) {
            return Ok(Some(after));
        }
        // A member event cites the one that it replaces.
        let replaced =
            AuthEvents::load(&self.buffer, &event.auth)?.in_slot(slot).and_then(|e| e.entry());
        after.edited(&mut self.buffer, Edits::from([(slot, replaced)])).map(Some)
    }
}
