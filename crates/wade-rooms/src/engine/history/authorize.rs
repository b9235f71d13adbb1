//! Authorizing backfilled events (journal/authorizing-history.md).
//!
//! Where the [state](super::states) before an event is not known, it is checked against what the
//! state at our join says was in force at its depth. The outcome decides only whether it is shown,
//! as a soft failure does, and so can never change the current state. Where it contradicts the peer that
//! gave us a message, a witness is asked for the state after all.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
    sync::Arc,
};

use ruma::{OwnedEventId, api::Direction};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, RoomState, Slot, State};
use wade_store::rooms::{Display, LogIndex, LogRow, Verdict};

use super::{
    Backfill,
    states::{Derived, MOST_DERIVED},
};
use crate::{
    Result,
    engine::{
        base::{AuthMode, Lineage, NOT_FAR},
        timeline::Finding,
    },
    full_state::full,
};

/// Further back than this many changes of one slot, an event's own auth events stand.
const REACH: usize = 10_000;
/// A join at the peak of a large room has about a hundred.
const MAX_SUPPLIED_STATES: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BackfillVerdict {
    Good,
    Bad,
    /// It rests on this auth event, which is either forged or from a branch that lost. Only the
    /// state before that one can say which.
    Unconfirmed(EventIndex),
}

pub(crate) struct BackfillAuth<'a> {
    pub(super) at_join: State,
    /// See [`Backfill::derive_states`].
    pub(super) states: HashMap<EventIndex, Derived>,
    lineage: Lineage,
    /// The rows that backfill adds come after this one.
    floor: LogIndex,
    /// Whether the lineage is that of a full state, so that a user whom it lacks was no member.
    has_all_members: bool,
    /// Those that a peer rejects, or will not answer for.
    disowned: &'a [OwnedEventId],
    /// The messages whose senders' joins were taken to have lost.
    pub(super) of_unknown_senders: BTreeSet<EventIndex>,
    /// The messages that only an estimate forbids. Each may have crossed its sender's ban or mute.
    pub(super) doubted: BTreeSet<EventIndex>,
    /// The verdicts so far.
    pub(crate) is_allowed: HashMap<EventIndex, bool>,
}

impl BackfillAuth<'_> {
    /// The same, going by what an earlier `state` says of its past, and not by the state at our join.
    pub(crate) fn going_by(self, state: State) -> Self {
        Self { lineage: Lineage::of(state, REACH), ..self }
    }

    pub(crate) fn state_before(&self, event: EventIndex) -> Option<State> {
        self.states.get(&event)?.as_ref().ok().copied()
    }

    pub(super) fn participation(&self) -> u32 {
        self.floor.participation()
    }

    /// What a verdict on `event` is worth.
    pub(super) fn finding(&self, event: &Event, is_allowed: bool) -> Finding {
        match self.state_before(event.index) {
            Some(_) => Finding::Exact { is_allowed },
            None => Finding::Estimate { is_allowed },
        }
    }

    pub(super) fn is_disowned(&self, event: &Event) -> bool {
        self.disowned.iter().any(|id| id == event.id())
    }
}

impl Backfill<'_> {
    pub(crate) fn backfill_auth<'a>(
        &mut self,
        participation: u32,
        disowned: &'a [OwnedEventId],
    ) -> Result<BackfillAuth<'a>> {
        let own = self.base.state_at_start_of(participation)?;
        // One that ended under partial state never learned who was banned. A later one knows.
        let mut best = own;
        for later in participation + 1..=self.base.log.participation() {
            if best.is_none_or(|state| state.is_partial()) {
                best = self.base.state_at_start_of(later)?;
            }
        }
        let has_all_members = best.is_some_and(|state| !state.is_partial());
        let [at_join, best] = [own, best].map(|it| it.map_or(State::EMPTY, RoomState::known));
        let (lineage, (states, is_allowed)) = (Lineage::of(best, REACH), Default::default());
        let floor = LogIndex::floor_of(participation);
        Ok(BackfillAuth {
            at_join,
            states,
            lineage,
            floor,
            has_all_members,
            disowned,
            of_unknown_senders: BTreeSet::new(),
            doubted: BTreeSet::new(),
            is_allowed,
        })
    }

    /// [`Self::authorize_chain`], where an estimate will do against `event` itself.
    pub(super) fn authorize_backfilled(
        &mut self,
        auth: &mut BackfillAuth,
        event: &Event,
    ) -> Result<BackfillVerdict> {
        Ok(match self.authorize_chain(auth, event)? {
            BackfillVerdict::Unconfirmed(link) if link == event.index => BackfillVerdict::Bad,
            verdict => verdict,
        })
    }

    /// Checks `event` and its auth chain, oldest first, so that a forged chain fails at its first
    /// link. No estimate makes it bad.
    pub(super) fn authorize_chain(
        &mut self,
        backfill_auth: &mut BackfillAuth,
        event: &Event,
    ) -> Result<BackfillVerdict> {
        let mut unproven = BTreeSet::new();
        let mut unvisited = vec![event.index];
        while let Some(index) = unvisited.pop() {
            match backfill_auth.is_allowed.get(&index) {
                Some(false) => return Ok(BackfillVerdict::Bad),
                None if !unproven.contains(&index) => {}
                _ => continue,
            }
            let (meta, link) = (self.base.buffer.meta(index)?, self.base.buffer.event(index)?);
            if meta.is_rejected() {
                return Ok(BackfillVerdict::Bad);
            } else if meta.under_full_state.is_some()
                || backfill_auth.lineage.includes(&self.base.buffer, &link)?
                || self.is_in_a_full_state(&link)?
            {
                backfill_auth.is_allowed.insert(index, true);
            } else if backfill_auth.is_disowned(&link) {
                return Ok(BackfillVerdict::Bad);
            } else {
                unproven.insert(index);
                unvisited.extend(&link.auth);
            }
        }
        for index in unproven {
            let link = self.base.buffer.event(index)?;
            let before =
                backfill_auth.state_before(index).or(self.base.buffer.meta(index)?.supplied_state);
            let is_allowed = match before {
                Some(before) => {
                    self.judge().check_at(AuthMode::Full, &link, &link.auth, before)?.is_ok()
                }
                None => self.was_allowed(backfill_auth, &link)?,
            };
            if !is_allowed {
                let is_doubted = before.is_none() && link.state_key().is_none();
                backfill_auth.doubted.extend(is_doubted.then_some(index));
                return Ok(if before.is_some() {
                    BackfillVerdict::Bad
                } else {
                    BackfillVerdict::Unconfirmed(index)
                });
            }
            backfill_auth.is_allowed.insert(index, true);
        }
        Ok(BackfillVerdict::Good)
    }

    /// Whether our full state has `event` or has replaced it, or a peer-supplied one has it. It may come from a branch
    /// that our join did not cite.
    fn is_in_a_full_state(&mut self, event: &Event) -> Result<bool> {
        let Some(slot) = event.slot() else { return Ok(false) };
        if !self.base.join.is_partial()
            && Lineage::of(self.present.current.state(), NOT_FAR)
                .includes(&self.base.buffer, event)?
        {
            return Ok(true);
        }
        let mut states = Vec::new();
        for &at in self.base.supplied.at().iter().rev().take(MAX_SUPPLIED_STATES) {
            states.extend(self.base.buffer.meta(at)?.supplied_state);
        }
        for state in states {
            if state.get(&self.base.buffer, slot)?.is_some_and(|entry| entry.event == event.index) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Where the lineage does not know, what the event cites stands in.
    fn was_allowed(&mut self, auth: &mut BackfillAuth, event: &Event) -> Result<bool> {
        let Ok(slots) = event.auth_slots(self.base.version) else { return Ok(false) };
        let (cited, mut then) = (AuthEvents::load(&self.base.buffer, &event.auth)?, Vec::new());
        for &slot in &slots {
            match (self.in_force_at(auth, slot, event)?, cited.in_slot(slot)) {
                (Some(in_force), Some(cited))
                    if Lineage::leads_to(&self.base.buffer, cited, in_force)? =>
                {
                    then.push(cited.index);
                }
                (None, Some(cited)) if !self.has_lost_membership(auth, event, cited)? => {
                    then.push(cited.index);
                }
                (in_force, _) => then.extend(in_force),
            }
        }
        let then = AuthEvents::load(&self.base.buffer, &then)?;
        Ok(then.same_as(&cited) || then.check(self.base.version, event).is_ok())
    }

    /// What the lineage had in `slot` at the depth of `event`. Any member can pull the depths of later
    /// events down. So one that is dated later is passed over if the same user sent both, or if backfill
    /// came by it first.
    fn in_force_at(
        &mut self,
        auth: &mut BackfillAuth,
        slot: Slot,
        event: &Event,
    ) -> Result<Option<EventIndex>> {
        let row = self.base.buffer.meta(event.index)?.log_index.unwrap_or(auth.floor);
        let mut later = Vec::new();
        loop {
            let found = auth.lineage.below(&self.base.buffer, slot, event.depth(), &later)?;
            let Some(index) = found.filter(|_| later.len() < NOT_FAR) else { return Ok(found) };
            let holder = self.base.buffer.event(index)?;
            let is_passed = self.base.buffer.meta(index)?.log_index > Some(row);
            if holder.origin_server_ts() <= event.origin_server_ts()
                || !is_passed && holder.sender() != event.sender()
            {
                return Ok(found);
            }
            later.push(index);
        }
    }

    /// Whether `cited` is a membership of the sender of the message `event`, whom the room has
    /// never counted in. A join that crosses the closing of a room is valid, and is dropped by the first
    /// merge with that. Nearly all that its user says then comes after such a merge, and is rejected.
    fn has_lost_membership(
        &mut self,
        auth: &mut BackfillAuth,
        event: &Event,
        cited: &Event,
    ) -> Result<bool> {
        let slot = Slot::member(event.sender());
        let has_lost = event.state_key().is_none()
            && cited.slot() == Some(slot)
            && auth.has_all_members
            && !auth.lineage.goes_beyond_reach(slot)
            && !auth.lineage.has_join(&self.base.buffer, slot)?
            && !self.is_in_a_full_state(cited)?;
        auth.of_unknown_senders.extend(has_lost.then_some(event.index));
        Ok(has_lost)
    }

    /// Looks again at some of the `rows` before our join, now that the states which they were
    /// authorized by are better known, and gives the rest.
    pub(crate) fn reauthorize_history(&mut self, rows: Range<LogIndex>) -> Result<Range<LogIndex>> {
        let (cache, all) = (self.base.cache(), Display::Hidden);
        let limit = cache.tuning.backfill_reauth_rows;
        let some = cache.store.log(cache.number, rows.clone(), Direction::Backward, all, limit)?;
        self.reauthorize_rows_of_history(&some, None)?;
        Ok(rows.start..some.last().map_or(rows.start, |last| last.log_index))
    }

    /// Backfill has met the room's creation or an earlier participation. So the states can now be
    /// worked out that the pages before only estimated, which added the `rows`.
    pub(super) fn replace_estimates(&mut self, rows: Range<LogIndex>) -> Result<()> {
        let cache = self.base.cache();
        let all =
            cache.store.log(cache.number, rows, Direction::Forward, Display::Hidden, MOST_DERIVED);
        let estimates = Vec::from_iter(all?.into_iter().filter(|row| self.is_estimate(row)));
        self.reauthorize_rows_of_history(&estimates, None)
    }

    /// The same for `events` whose ancestors have all been stored for another purpose.
    pub(crate) fn replace_estimates_of(&mut self, events: &[Arc<Event>]) -> Result<()> {
        let mut estimates = Vec::new();
        for event in events {
            estimates.extend(self.base.row_of(event.index)?.filter(|row| {
                row.log_index < LogIndex::start_of(row.log_index.participation())
                    && self.is_estimate(row)
            }));
        }
        self.reauthorize_rows_of_history(&estimates, None)
    }

    pub(super) fn is_estimate(&self, row: &LogRow) -> bool {
        row.state.is_partial() && !self.base.evidence.unproven.contains(row.event)
    }

    /// If it is known which are `cleared` of the estimates that hid them, only an exact state shows the rest.
    pub(super) fn reauthorize_rows_of_history(
        &mut self,
        rows: &[LogRow],
        cleared: Option<&BTreeSet<EventIndex>>,
    ) -> Result<()> {
        let is_backfilled = |row: LogIndex| row < LogIndex::start_of(row.participation());
        let (mut doubtful, mut events) = (Vec::new(), Vec::new());
        for row in rows {
            let verdict = self.base.buffer.meta(row.event)?.under_full_state.map(|it| it.verdict);
            // A full verdict settles it, unless the event is accepted and only backfill has hidden it.
            let is_doubtful = match (verdict, row.display) {
                (None, _) => true,
                (Some(Verdict::Accepted), Display::Hidden) => is_backfilled(row.log_index),
                (Some(verdict), _) => {
                    verdict == Verdict::Rejected && row.display != Display::Hidden
                }
            };
            if is_doubtful {
                doubtful.push((row.log_index, verdict));
                events.push(self.base.buffer.event(row.event)?);
            }
        }
        let mut auth = self.backfill_auth(self.base.log.participation(), &[])?;
        self.derive_page(&mut auth, events.clone(), &HashMap::new())?;
        let varies_below = self.visibility_varies_below(&mut auth, &events)?;
        for ((log_index, verdict), event) in doubtful.into_iter().zip(events) {
            let Some(row) = self.base.buffer.log_row(log_index)? else { continue };
            let before = auth.state_before(row.event);
            if verdict.is_none() && (before.is_none() || event.depth() < varies_below) {
                self.ask_for_assumed_state(&event, log_index)?;
            }
            self.ask_for_state_if_evaded(&event, row)?;
            match before.map(|before| RoomState::Full(full(before))) {
                Some(state) if is_backfilled(log_index) => {
                    self.base.buffer.set_row_state(row, state);
                }
                Some(state) => {
                    self.judge().place_early_message(row.event, state)?;
                    self.judge().read_by_derived_state(&event, state)?;
                }
                // It was authorized by a state that a peer gave us for the purpose.
                None if !row.state.is_partial() => continue,
                None => {}
            }
            let is_allowed = self.authorize_backfilled(&mut auth, &event)? == BackfillVerdict::Good;
            let provisional = self.base.buffer.meta(row.event)?.provisional;
            // A peer may have disowned it, and the same estimate as before does not overrule that.
            // But if its sender joined beside our join, the states that show it may have come since.
            let has_joined_beside = is_allowed
                && row.display == Display::Hidden
                && event.state_key().is_none()
                && auth.has_all_members
                && !auth.lineage.has_join(&self.base.buffer, Slot::member(event.sender()))?;
            let is_better = provisional
                .is_some_and(|it| it.auth_result.verdict == Verdict::Rejected)
                || (before.is_some() || has_joined_beside || self.base.supplied.was_corrected())
                    && !self.base.evidence.unproven.unlisted.contains(&row.event)
                    && (is_backfilled(log_index)
                        || self.base.came_as_news(&event, log_index.participation())?);
            let is_better = cleared.map_or(is_better, |cleared| {
                cleared.contains(&row.event) || is_better && before.is_some()
            });
            if !is_allowed || is_better {
                self.timeline().reconcile(&event, auth.finding(&event, is_allowed))?;
            }
            // Backfill asks for the state before it, and shows it again if that allows it.
            if is_backfilled(log_index)
                && row.display != Display::Hidden
                && auth.doubted.contains(&row.event)
            {
                let in_force = self.base.levels_in(self.present.current.state())?;
                self.add_to_frontier(
                    log_index.participation(),
                    &[event.id().to_owned()],
                    in_force,
                )?;
            }
        }
        Ok(())
    }
}
