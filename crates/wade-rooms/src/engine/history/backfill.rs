//! Backfill: showing what came before a participation, newest first, when a user scrolls back to it.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::Arc,
};

use ruma::{EventId, OwnedEventId, api::Direction::Backward, events::TimelineEventType};
use wade_graph::{Body, Event, FullState, Graph, RoomState, State};
use wade_store::{
    parked::Ticket,
    rooms::{Display, HistoryIndex, LogIndex, LogRow},
};

use super::{Backfill, authorize::BackfillAuth, page::Judgement, side_branches::ROOM_IN_FRONTIER};
use crate::{
    Gap, JoinBoundary, Result,
    cache::ReadCache,
    engine::base::{
        Branch, DepthOrder, FRONTIER_LIMIT, GapRecords, Levels, LevelsInForce, Overflow, Saved,
    },
    history_gap::{MOST_UNASKED, Unsettled, ancestry::Ancestry},
    is_dummy,
};

/// A peer's answer, all of which is stored.
#[derive(Clone, Debug, Default)]
pub struct History {
    pub events: Vec<OwnedEventId>,
    /// Those that the peer rejects or will not answer for, and those that nothing proves. That only
    /// keeps them from being shown.
    pub disowned: Vec<OwnedEventId>,
    /// The messages that it gave redacted, and that we have whole from elsewhere.
    pub withheld: Vec<OwnedEventId>,
    /// Its answers to [`Stop::Visibility`] and [`Stop::Verdict`], with `None` where it knows no state.
    pub states: HashMap<OwnedEventId, Option<FullState>>,
    /// The ancestors that it gave and that could not be stored, each with its parents. An event's ID
    /// proves which those are, even if no key proves who sent it.
    pub unusable: BTreeMap<OwnedEventId, Vec<OwnedEventId>>,
    /// Something can still be done to spare this page an estimate. See [`Stop::Ancestors`].
    pub avoids_estimates: bool,
    /// Another witness may yet be asked for the `states`. See [`Stop::Disputed`].
    pub doubts_states: bool,
    pub giver: Giver,
    /// It is from our store, and a peer may yet give what it lacks. So it ends where it lacks an event.
    pub awaits_peers: bool,
    /// The events for which another peer may yet tell a state that this one does not know, the deepest
    /// first. Backfill stops at such a one, or its ancestors would be shown before it.
    pub not_to_pass: Vec<OwnedEventId>,
    /// The frontier when the peer was asked, if branches can have been added since.
    pub asked_for: Option<Vec<OwnedEventId>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Giver {
    /// It was asked for the frontier, and has given the deepest events that it has from there.
    #[default]
    Peer,
    /// The resident knows only of our join's parents. It lists no event that was sent under a strict
    /// history visibility, unless the page or the state at our join shows that.
    Feed,
    /// Whatever we happen to hold.
    Store {
        /// See [`crate::View::was_attended`].
        was_attended: bool,
    },
}

#[derive(Debug, PartialEq, Eq)]
pub struct Backfilled {
    /// How many events were passed, shown or not.
    pub added: usize,
    /// Ask for the state before this event, and give the same history again.
    pub needs_state: Option<(OwnedEventId, Stop)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Who may see it or its descendants depends on that state, which belongs in
    /// [`History::states`]. Storing its ancestors will do instead.
    Visibility,
    /// No setting that we know of restricts who may see it, but one that lost in resolution may.
    /// Store its ancestors. Or else put a state with such a setting in [`History::states`], if the peer
    /// [has one](crate::View::branches_to_check), and clear [`History::avoids_estimates`].
    Ancestors,
    /// An estimate forbids this message, and the peer has not said that it rejects it. A witness's word on
    /// the state decides, and belongs in [`History::states`].
    Verdict,
    /// The peer gave this event as accepted, and yet [`History::states`] lead to its rejection. Replace
    /// them with another witness's, or clear [`History::doubts_states`].
    Disputed,
    /// Later events cite it, and it may be forged. [Supply](crate::Room::supply_states) the state,
    /// or disown it.
    UnconfirmedAuth,
}

impl Gap {
    fn branch(&self, id: OwnedEventId) -> Branch {
        Branch::V1 { is_ancestor: self.ancestry.includes_any(std::slice::from_ref(&id)), id }
    }

    /// Moves all but the last `width` events of the frontier to `overflow`.
    fn narrow_to(
        &mut self,
        width: usize,
        overflow: &mut Overflow,
        cache: &ReadCache,
    ) -> Result<()> {
        let excess = self.frontier.len().saturating_sub(width);
        for id in Vec::from_iter(self.frontier.drain(..excess)) {
            overflow.push(cache, self.branch(id))?;
        }
        self.ancestry.keep_only(&self.frontier);
        Ok(())
    }
}

impl Backfill<'_> {
    pub(crate) fn open_gap(
        &mut self,
        participation: u32,
        previous: JoinBoundary,
        first: &Event,
        state: State,
    ) -> Result<()> {
        let (frontier, oldest) = (first.prev_events().to_vec(), LogIndex::start_of(participation));
        let (in_force, mut ancestry) = (self.base.levels_in(state)?, Ancestry::default());
        for parent in &frontier {
            if !self.was_hidden_before(parent, participation)? {
                ancestry.add(parent);
            }
        }
        let GapRecords { gap, levels, .. } =
            self.base.agenda.gaps.get(&self.base.buffer.cache, participation)?;
        levels.reach(&frontier, in_force);
        **gap = Gap { frontier, oldest, ancestry, previous, ..Gap::default() };
        self.timeline().begin_tracing_ancestry(participation);
        Ok(())
    }

    /// Says which events are missing just before the present participation. They are fetched only
    /// when a user scrolls back to them.
    pub(crate) fn replace_frontier(&mut self, missing: &[OwnedEventId]) -> Result<()> {
        let GapRecords { gap, levels, .. } =
            self.base.agenda.gaps.get(&self.base.buffer.cache, self.base.log.participation())?;
        (gap.frontier, gap.ancestry) = (missing.to_vec(), Ancestry::including(missing));
        levels.keep_only(missing);
        Ok(())
    }

    /// Its oldest row, and how many events its frontier has.
    pub(super) fn extent_of_gap(&mut self, participation: u32) -> Result<(LogIndex, usize)> {
        let GapRecords { gap, .. } =
            self.base.agenda.gaps.get(&self.base.buffer.cache, participation)?;
        Ok((gap.oldest, gap.frontier.len()))
    }

    pub(super) fn gap(&mut self, participation: u32) -> Result<Gap> {
        Ok(self.base.agenda.gaps.get(&self.base.buffer.cache, participation)?.gap.clone())
    }

    pub(super) fn add_to_frontier(
        &mut self,
        participation: u32,
        ids: &[OwnedEventId],
        in_force: Levels,
    ) -> Result<()> {
        let GapRecords { gap, levels, overflow, .. } =
            self.base.agenda.gaps.get(&self.base.buffer.cache, participation)?;
        let (oldest, mut added) = (gap.oldest, Vec::new());
        for id in ids {
            if gap.frontier.contains(id) {
                continue;
            } else if gap.frontier.len() >= FRONTIER_LIMIT {
                overflow.push(&self.base.buffer.cache, gap.branch(id.clone()))?;
            } else {
                levels.reach(std::slice::from_ref(id), in_force);
                gap.frontier.push(id.clone());
                added.push(id.clone());
            }
        }
        if self.is_any_unshown(&added)? {
            self.unsettle(LogIndex::start_of(participation), oldest)?;
        }
        // One that was in the frontier already may just have been shown, among the rows of the first screen.
        self.keep_below(
            oldest,
            if self.base.agenda.gaps.first_screen.is_some() { ids } else { &added },
        )
    }

    /// Fills the frontier up from its [overflow](crate::engine::base::agenda::overflow).
    fn resume_overflow(&mut self, participation: u32) -> Result<()> {
        while let GapRecords { gap, overflow, .. } =
            self.base.agenda.gaps.get(&self.base.buffer.cache, participation)?
            && gap.frontier.len() < ROOM_IN_FRONTIER
            && let Some(Branch::V1 { id, is_ancestor }) = overflow.pop(&self.base.buffer.cache)?
        {
            if self.is_shown_as_history(&id, participation)? {
                continue;
            } else if is_ancestor {
                self.resume_at(participation, &[id])?;
            } else {
                let in_force = self.base.levels_in(self.present.current.state())?;
                self.add_to_frontier(participation, &[id], in_force)?;
            }
        }
        Ok(())
    }

    /// Nobody serves the frontier, so it changes places with the branches that wait. Says whether any did.
    pub(super) fn give_overflow_a_turn(&mut self, participation: u32) -> Result<bool> {
        let GapRecords { gap, levels, overflow, .. } =
            self.base.agenda.gaps.get(&self.base.buffer.cache, participation)?;
        if overflow.is_empty() {
            return Ok(false);
        }
        gap.narrow_to(0, overflow, &self.base.buffer.cache)?;
        levels.keep_only(&[]);
        self.resume_overflow(participation).map(|()| true)
    }

    pub(super) fn unsettled(
        &mut self,
        participation: u32,
    ) -> Result<&mut Saved<Option<Unsettled>>> {
        Ok(&mut self.base.agenda.gaps.get(&self.base.buffer.cache, participation)?.unsettled)
    }

    pub(super) fn depth_order(
        &mut self,
        participation: u32,
    ) -> Result<&mut Saved<Option<DepthOrder>>> {
        Ok(&mut self.base.agenda.gaps.get(&self.base.buffer.cache, participation)?.depths)
    }

    /// Has backfill go on from `ids`, which a lost event has cut off from our join.
    pub(super) fn resume_at(&mut self, participation: u32, ids: &[OwnedEventId]) -> Result<()> {
        let GapRecords { gap, .. } =
            self.base.agenda.gaps.get(&self.base.buffer.cache, participation)?;
        ids.iter().for_each(|id| _ = gap.ancestry.add(id));
        let in_force = self.base.levels_in(self.present.current.state())?;
        self.add_to_frontier(participation, ids, in_force)
    }

    /// The rows before our join that a re-authorization which began at `start` must look at too:
    /// those that backfill has added, and those of participations that ended under partial state.
    /// Both were authorized by the state at a later join.
    pub(crate) fn backfilled(&self, start: LogIndex) -> Result<Range<LogIndex>> {
        let (cache, mut floor) = (self.base.cache(), LogIndex::floor_of(start.participation()));
        let last_before =
            |end| cache.store.log(cache.number, LogIndex::MIN..end, Backward, Display::Hidden, 1);
        while let Some(last) = last_before(floor)?.pop().filter(|row| row.state.is_partial()) {
            floor = LogIndex::floor_of(last.log_index.participation());
        }
        Ok(floor..self.base.log.start())
    }

    pub(crate) fn backfill(&mut self, participation: u32, history: &History) -> Result<Backfilled> {
        if self.base.horizon.closes_gap(participation) {
            return Ok(Backfilled { added: 0, needs_state: None });
        }
        let mut page = self.read_page(participation, history)?;
        let with_id = |event: &Arc<Event>| (event.id().to_owned(), event.clone());
        let mut events: HashMap<_, _> = page.events.iter().map(with_id).collect();
        let GapRecords { gap, levels, .. } =
            self.base.agenda.gaps.get(&self.base.buffer.cache, participation)?;
        let (mut gap, mut levels) = (Gap::clone(gap), LevelsInForce::clone(levels));
        let oldest_before = gap.oldest;
        let is_unasked = |id: &&_| history.asked_for.as_ref().is_some_and(|it| !it.contains(id));
        let unasked = Vec::from_iter(gap.frontier.iter().filter(is_unasked).cloned());
        let earlier_pages = gap.oldest..LogIndex::start_of(participation);
        let earlier_gap_depth = self.depth_reached(participation.saturating_sub(1))?;
        let mut outcome = Backfilled { added: 0, needs_state: None };
        let mut depths = HashMap::new();
        for event in &page.events {
            depths.insert(event.index, self.plausible_depth(event)?);
        }
        let newest = |gap: &Gap, events: &HashMap<OwnedEventId, Arc<Event>>| {
            let given = gap.frontier.iter().filter_map(|id| events.get(id));
            given.max_by_key(|event| (depths[&event.index], event.origin_server_ts())).cloned()
        };
        let (mut unusable, mut first_passed_at) = (history.unusable.clone(), None);
        while let Some(event) = {
            self.pass_unusable(&mut gap, &mut levels, &mut unusable)?;
            if unusable.len() < history.unusable.len() {
                first_passed_at.get_or_insert(gap.oldest);
            }
            newest(&gap, &events)
        } {
            let lacks_an_event = history.giver != Giver::Peer
                && gap.frontier.iter().any(|id| !events.contains_key(id));
            let skips_first_screen = self.first_screen_lacks(&gap, |id| events.contains_key(id));
            if lacks_an_event && history.awaits_peers
                || skips_first_screen && history.giver == Giver::Feed
            {
                break;
            }
            let was_hidden = self.was_hidden_before(event.id(), participation)?;
            if gap.ancestry.includes(&event) {
                self.timeline().anchor(event.index)?;
            } else if was_hidden {
                self.timeline().keep_holding_back(&event)?;
            }
            let is_done = self.is_shown_as_history(event.id(), participation)?;
            if !is_done && gap.previous.is_after(&event) && event.depth() <= earlier_gap_depth {
                let in_force = levels.at(&self.base.buffer, &event)?;
                let id = [event.id().to_owned()];
                self.add_to_frontier(participation - 1, &id, in_force)?;
                if gap.ancestry.includes(&event) {
                    self.timeline.anchors.await_all(&id);
                }
            } else if !is_done
                && (gap.ancestry.includes(&event)
                    || !self.base.came_as_news(&event, participation)?)
            {
                let (state, is_allowed) = match self.judge_in_page(&mut page, &event)? {
                    Judgement::Made { state, is_allowed } => (state, is_allowed),
                    Judgement::Needs(id, stop) => {
                        outcome.needs_state = Some((id, stop));
                        break;
                    }
                    // It stays in the frontier, for a peer that knows more.
                    Judgement::Untold if history.not_to_pass.iter().any(|id| id == event.id()) => {
                        break;
                    }
                    Judgement::Untold => {
                        events.remove(event.id());
                        continue;
                    }
                };
                if self.base.join.is_partial()
                    && page.auth.of_unknown_senders.contains(&event.index)
                {
                    self.own.of_unknown_senders.add(&self.base.buffer.cache, event.index)?;
                }
                let in_force = levels.pass(&self.base.buffer, &event)?;
                if self.timeline().claims_power_to_redact(&event)? {
                    self.timeline().weigh_redaction(&event, in_force)?;
                }
                if !gap.ancestry.includes(&event) {
                    self.timeline().note_old(&event)?;
                }
                if is_allowed && state.is_partial() {
                    self.judge().hide_abandoned_row(event.index)?;
                }
                let finding = page.auth.finding(&event, is_allowed);
                if self.base.row_of(event.index)?.is_some_and(|row| row.display != Display::Hidden)
                {
                    self.keep_below(gap.oldest, &[event.id().to_owned()])?;
                    self.note_depth_before(gap.oldest, depths[&event.index])?;
                    self.judge().place_early_message(event.index, state)?;
                    // An estimate is no better than whatever had it shown.
                    if !state.is_partial() {
                        self.timeline().reconcile(&event, finding)?;
                    }
                } else {
                    let is_shown = self.timeline().is_to_be_shown(&event, finding)?
                        && !self.timeline().is_refused_by_policy(event.id())?;
                    let display = if is_shown { Display::Quiet } else { Display::Hidden };
                    if lacks_an_event {
                        self.unsettle(gap.oldest, gap.oldest.previous())?;
                    }
                    self.note_depth_before(gap.oldest, depths[&event.index])?;
                    self.prepend(&mut gap, &event, display, state)?;
                    self.give_up_first_screen_for(&event);
                    if !skips_first_screen {
                        self.extend_first_screen(&event, gap.oldest);
                    }
                    outcome.added += 1;
                    if is_shown && self.is_owed_unasked(&gap, &event) {
                        self.base.agenda.gap_notices.owe(gap.oldest);
                    }
                }
                if gap.ancestry.includes(&event) {
                    self.timeline.anchors.stop_awaiting(&event);
                } else {
                    self.timeline().settle_anchors(&event)?;
                }
                gap.frontier.retain(|id| !event.prev_events().contains(id));
                for parent in event.prev_events() {
                    if !self.is_shown_as_history(parent, participation)? {
                        gap.frontier.push(parent.clone());
                    }
                }
            }
            // Our join leads peers to its ancestors. Nothing need lead them to a side branch.
            if gap.ancestry.includes(&event) {
                self.base.agenda.tips.remove(event.hash());
            }
            self.extend_ancestry(&mut gap, &page.auth, &event, was_hidden)?;
            gap.frontier.retain(|id| id != event.id());
        }
        let overflow =
            &mut self.base.agenda.gaps.get(&self.base.buffer.cache, participation)?.overflow;
        gap.narrow_to(FRONTIER_LIMIT, overflow, &self.base.buffer.cache)?;
        levels.keep_only(&gap.frontier);
        self.keep_below(gap.oldest, &gap.frontier)?;
        if gap.frontier.is_empty() {
            self.settle(participation)?;
        } else if history.giver == Giver::Peer && outcome.added > 0 {
            self.unsettle_if_above(oldest_before, gap.oldest)?;
            self.settle_if_passed(gap.oldest, &unasked)?;
            // A key may merely be late, so no page passes its event until that has had a second try.
            first_passed_at.map(|row| self.unsettle(row, gap.oldest)).transpose()?;
        }
        let saved = self.base.agenda.gaps.get(&self.base.buffer.cache, participation)?;
        (*saved.gap, *saved.levels) = (gap, levels);
        self.resume_overflow(participation)?;
        let is_whole = self.extent_of_gap(participation)?.1 == 0 && outcome.added > 0;
        self.resume_branches()?;
        self.hand_backlog_to_backfill(participation)?;
        if outcome.added > 0 {
            self.close_disproved_rows(earlier_pages.clone(), history)?;
        }
        // The end of a resync does the same.
        if is_whole && !self.base.join.is_partial() {
            self.replace_estimates(earlier_pages)?;
            if participation > 1 {
                self.timeline().reconsider_all_who_were_out()?;
            }
        }
        self.base.agenda.history_order.put_before_descendants(&history.unusable);
        // A user is waiting to read the page, so its order is not left to later turns.
        self.timeline().move_rows(MOST_UNASKED as usize)?;
        Ok(outcome)
    }

    /// The depth of `event`, unless its parents show that to be too small.
    pub(super) fn plausible_depth(&mut self, event: &Event) -> Result<u64> {
        let mut depth = event.depth();
        for parent in event.prev_events() {
            if let Some(parent) = self.base.buffer.find(parent)? {
                depth = depth.max(self.base.buffer.event(parent)?.depth() + 1);
            }
        }
        Ok(depth)
    }

    /// An event that cannot be stored is missing alone (ruling 4), so its parents take their turn with
    /// the other branches. It stays in the frontier, in case its key turns up.
    fn pass_unusable(
        &mut self,
        gap: &mut Gap,
        levels: &mut LevelsInForce,
        unusable: &mut BTreeMap<OwnedEventId, Vec<OwnedEventId>>,
    ) -> Result<()> {
        let mut unvisited = gap.frontier.clone();
        unvisited.retain(|id| unusable.contains_key(id));
        while let Some(id) = unvisited.pop() {
            if let Some(parents) = unusable.remove(&id) {
                gap.ancestry.pass_to(&id, &parents);
                if self.timeline.anchors.awaits(&id) {
                    self.timeline.anchors.await_all(&parents);
                }
                unvisited.extend(parents);
            } else if !gap.frontier.contains(&id)
                && gap.frontier.len() < FRONTIER_LIMIT
                && self.base.buffer.find_meta(&id)?.is_none_or(|(_, meta)| meta.log_index.is_none())
            {
                levels.reach(
                    std::slice::from_ref(&id),
                    self.base.levels_in(self.present.current.state())?,
                );
                gap.frontier.push(id);
            }
        }
        Ok(())
    }

    /// Whether backfill has found a message that is no known ancestor of our join. It is fetched
    /// whether or not anybody scrolls, and a client may have scrolled past its place already.
    fn is_owed_unasked(&self, gap: &Gap, event: &Event) -> bool {
        let fetched = LogIndex::start_of(gap.oldest.participation()).0.saturating_sub(gap.oldest.0);
        event.state_key().is_none()
            && !is_dummy(event)
            && fetched <= MOST_UNASKED
            && !gap.ancestry.includes(event)
            && *self.base.agenda.gaps.first_screen != Some(gap.oldest)
    }

    /// How far back the gap before `participation` has been filled. A deeper event cannot be added
    /// there any more, since it would come before its ancestors.
    pub(super) fn depth_reached(&mut self, participation: u32) -> Result<u64> {
        let Some(oldest) =
            self.base.agenda.gaps.each.get(&participation).map(|GapRecords { gap, .. }| gap.oldest)
        else {
            return Ok(0);
        };
        self.depth_at(oldest)
    }

    /// Whether an earlier participation or an earlier backfill has shown it, and all before it. That
    /// is not so for a message that was only shown early, whose ancestors may never have come.
    pub(super) fn is_shown_as_history(&mut self, id: &EventId, participation: u32) -> Result<bool> {
        let Some((index, meta)) = self.base.buffer.find_meta(id)? else { return Ok(false) };
        let row = self.base.row_of(index)?.filter(|row| row.display != Display::Hidden);
        let is_earlier = |row: LogIndex| row < LogIndex::start_of(participation);
        Ok(meta.log_index.is_some_and(is_earlier)
            && row.is_some_and(|row| is_earlier(row.log_index)))
    }

    /// A side branch may have been walked first, past the point where it left the join's branch.
    /// An event that `was_hidden` before is an ancestor only if a member has answered it, and then all
    /// before it.
    fn extend_ancestry(
        &mut self,
        gap: &mut Gap,
        auth: &BackfillAuth,
        event: &Arc<Event>,
        was_hidden: bool,
    ) -> Result<()> {
        let participation = gap.oldest.participation();
        let start = LogIndex::start_of(participation);
        let walked = gap.oldest..start.min(LogIndex(gap.oldest.0 + MOST_UNASKED));
        let mut unvisited =
            Vec::from_iter(gap.ancestry.includes(event).then(|| (event.clone(), was_hidden)));
        while let Some((event, is_answered)) = unvisited.pop() {
            for parent in event.prev_events() {
                let was_hidden = self.was_hidden_before(parent, participation)?;
                if was_hidden
                    && !is_answered
                    && !self.is_an_answer(&event, auth.state_before(event.index), parent)?
                    || !gap.ancestry.add(parent)
                {
                    continue;
                }
                let Some((index, meta)) = self.base.buffer.find_meta(parent)? else { continue };
                self.timeline().anchor_through(index)?;
                if !gap.frontier.contains(parent)
                    && (self.timeline().anchor(index)?
                        || meta.log_index.is_some_and(|it| walked.contains(&it)))
                {
                    unvisited.push((self.base.buffer.event(index)?, was_hidden));
                }
            }
        }
        Ok(())
    }

    /// A hidden event takes a row too, so that a long run of them counts as progress.
    fn prepend(
        &mut self,
        gap: &mut Gap,
        event: &Event,
        display: Display,
        state: RoomState,
    ) -> Result<()> {
        // Clients stop scrolling at the room's creation, and a branch can turn up after the rest.
        let floor = LogIndex::floor_of(gap.oldest.participation());
        let is_creation =
            *event.kind() == TimelineEventType::RoomCreate && display != Display::Hidden;
        let log_index = if is_creation && self.base.buffer.log_row(floor)?.is_none() {
            floor
        } else {
            gap.oldest = gap.oldest.previous();
            gap.oldest
        };
        let replaced = self.base.row_of(event.index)?.map(|row| row.log_index);
        self.base.buffer.add_row(LogRow { log_index, event: event.index, display, state });
        self.timeline().order_new_row(event, replaced)?;
        self.base.agenda.history_order.put_parents_before(event, HistoryIndex::of(log_index));
        let (id, shown, has_state) = (event.id(), display != Display::Hidden, !state.is_partial());
        tracing::debug!(%id, shown, has_state, "added an event to history");
        self.base.agenda.shelf_quota.refund(event.index);
        // No scroll asks for it again, so the next start must seek its content if we crash now.
        if matches!(self.base.buffer.find_copy(id)?, Some((_, Body::Redacted))) {
            let ticket =
                Ticket::new(event.hash(), &self.base.identity.server_name, &self.base.cache().id);
            self.base.buffer.batch.note_redacted_copy(&ticket);
        }
        // A hidden one too, since it may be hidden for what it cites.
        self.judge().record_reliance(event, log_index)?;
        if display == Display::Hidden && self.base.buffer.meta(event.index)?.log_index.is_some() {
            return Ok(());
        }
        self.base.buffer.set_own_row(event.index, log_index)
    }
}
