//! Authorizing backfilled events, whose states we do not have (journal/authorizing-history.md).
//!
//! An event is checked against what the state at our join says was in force at its depth. The outcome
//! decides only whether it is shown, as a soft failure does, and so can never change the state.

use std::{
    collections::{BTreeSet, HashSet},
    ops::Range,
};

use ruma::{OwnedEventId, api::Direction};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, RoomState, State};
use wade_store::rooms::{Display, LogIndex};

use super::lineage::Lineage;
use crate::{
    Result,
    engine::{Engine, receive::authorize::AuthMode},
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
    lineage: Lineage,
    /// Those that a peer rejects, or will not answer for.
    disowned: &'a [OwnedEventId],
    good: HashSet<EventIndex>,
}

impl Engine {
    pub(crate) fn backfill_auth<'a>(
        &mut self,
        participation: u32,
        disowned: &'a [OwnedEventId],
    ) -> Result<BackfillAuth<'a>> {
        let first = self.buffer.log_row(LogIndex::start_of(participation))?;
        let first = first.map(|row| self.buffer.meta(row.event)).transpose()?;
        let state = first.and_then(|first| first.state_before());
        let lineage = Lineage::of(state.map_or(State::EMPTY, RoomState::known), REACH);
        Ok(BackfillAuth { lineage, disowned, good: HashSet::new() })
    }

    /// Checks `event` and its auth chain, oldest first, so that a forged chain fails at its first
    /// link.
    pub(crate) fn authorize_backfilled(
        &mut self,
        backfill_auth: &mut BackfillAuth,
        event: &Event,
    ) -> Result<BackfillVerdict> {
        let mut unproven = BTreeSet::new();
        let mut unvisited = vec![event.index];
        while let Some(index) = unvisited.pop() {
            if backfill_auth.good.contains(&index) || unproven.contains(&index) {
                continue;
            }
            let (meta, link) = (self.buffer.meta(index)?, self.buffer.event(index)?);
            if meta.is_rejected() {
                return Ok(BackfillVerdict::Bad);
            } else if meta.under_full_state.is_some()
                || backfill_auth.lineage.includes(&self.buffer, &link)?
                || self.is_in_a_full_state(&link)?
            {
                backfill_auth.good.insert(index);
            } else if backfill_auth.disowned.iter().any(|id| id == link.id()) {
                return Ok(BackfillVerdict::Bad);
            } else {
                unproven.insert(index);
                unvisited.extend(&link.auth);
            }
        }
        for index in unproven {
            let link = self.buffer.event(index)?;
            let supplied_state = self.buffer.meta(index)?.supplied_state;
            let is_allowed = match supplied_state {
                Some(supplied_state) => {
                    self.check_at(AuthMode::Full, &link, &link.auth, supplied_state)?.is_ok()
                }
                None => self.was_allowed(&mut backfill_auth.lineage, &link)?,
            };
            if !is_allowed {
                let is_final = supplied_state.is_some() || index == event.index;
                return Ok(if is_final {
                    BackfillVerdict::Bad
                } else {
                    BackfillVerdict::Unconfirmed(index)
                });
            }
            backfill_auth.good.insert(index);
        }
        Ok(BackfillVerdict::Good)
    }

    /// Whether our full state has `event`, or a peer-supplied one does. It may come from a branch
    /// that our join did not cite.
    fn is_in_a_full_state(&mut self, event: &Event) -> Result<bool> {
        let Some(slot) = event.slot() else { return Ok(false) };
        let mut states = Vec::from_iter((!self.join.is_partial()).then(|| self.current.state()));
        for &at in self.supplied.at().iter().rev().take(MAX_SUPPLIED_STATES) {
            states.extend(self.buffer.meta(at)?.supplied_state);
        }
        for state in states {
            if state.get(&self.buffer, slot)?.is_some_and(|entry| entry.event == event.index) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Where the lineage does not know, what the event cites stands in.
    fn was_allowed(&self, lineage: &mut Lineage, event: &Event) -> Result<bool> {
        let Ok(slots) = event.auth_slots(self.version) else { return Ok(false) };
        let (cited, mut then) = (AuthEvents::load(&self.buffer, &event.auth)?, Vec::new());
        for &slot in &slots {
            let in_force = lineage.below(&self.buffer, slot, event.depth())?;
            then.extend(in_force.or(cited.in_slot(slot).map(|cited| cited.index)));
        }
        let then = AuthEvents::load(&self.buffer, &then)?;
        Ok(then.same_as(&cited) || then.check(self.version, event).is_ok())
    }

    /// Looks again at some of the backfilled `rows`, now that the state at the join is better
    /// known, and gives the rest.
    pub(crate) fn reauthorize_history(&mut self, rows: Range<LogIndex>) -> Result<Range<LogIndex>> {
        let mut backfill_auth = self.backfill_auth(self.log.participation(), &[])?;
        let (cache, newest_first) = (self.cache(), Direction::Backward);
        let some = cache.store.log(
            cache.number,
            rows.clone(),
            newest_first,
            Display::Quiet,
            cache.tuning.backfill_reauth_rows,
        )?;
        for row in &some {
            if self.authorize_backfilled(&mut backfill_auth, &*self.buffer.event(row.event)?)?
                != BackfillVerdict::Good
            {
                self.withdraw(row.event)?;
            }
        }
        Ok(rows.start..some.last().map_or(rows.start, |last| last.log_index))
    }
}
