//! Check 5 for history, whose states we do not have (journal/200).
//!
//! An event is held to what the state at our join says was in force at its depth. The outcome
//! decides only whether it is shown, as a soft failure does, and so can never change the state.

use std::{
    collections::{BTreeSet, HashSet},
    ops::Range,
};

use ruma::{OwnedEventId, api::Direction};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, RoomState, State};
use wade_store::rooms::{Display, LogIndex};

use super::{Engine, judge::World, lineage::Lineage};
use crate::Result;

/// Further back than this many changes of one slot, an event's own auth events stand.
const REACH: usize = 10_000;
const ROWS_AT_ONCE: usize = if cfg!(test) { 7 } else { 128 };

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Credit {
    Good,
    Bad,
    /// It rests on this auth event, which is either forged or from a branch that lost. Only the
    /// state before that one can say which.
    Doubtful(EventIndex),
}

pub(super) struct Hindsight<'a> {
    lineage: Lineage,
    /// Those that a peer rejects, or will not answer for.
    disowned: &'a [OwnedEventId],
    good: HashSet<EventIndex>,
}

impl Engine {
    pub(super) fn hindsight<'a>(
        &mut self,
        stay: u32,
        disowned: &'a [OwnedEventId],
    ) -> Result<Hindsight<'a>> {
        let first = self.ledger.log_row(LogIndex::start_of(stay))?;
        let first = first.map(|row| self.ledger.standing(row.event)).transpose()?;
        let state = first.and_then(|first| first.state_before());
        let lineage = Lineage::of(state.map_or(State::EMPTY, RoomState::known), REACH);
        Ok(Hindsight { lineage, disowned, good: HashSet::new() })
    }

    /// The credit of `event` and of all that it rests on, oldest first: a forged chain falls with
    /// its first link.
    pub(super) fn credit(&mut self, hindsight: &mut Hindsight, event: &Event) -> Result<Credit> {
        let mut unproven = BTreeSet::new();
        let mut unvisited = vec![event.index];
        while let Some(index) = unvisited.pop() {
            if hindsight.good.contains(&index) || unproven.contains(&index) {
                continue;
            }
            let (standing, link) = (self.ledger.standing(index)?, self.ledger.event(index)?);
            if standing.is_rejected() {
                return Ok(Credit::Bad);
            } else if standing.settled.is_some()
                || hindsight.lineage.includes(&self.ledger, &link)?
            {
                hindsight.good.insert(index);
            } else if hindsight.disowned.iter().any(|id| id == link.id()) {
                return Ok(Credit::Bad);
            } else {
                unproven.insert(index);
                unvisited.extend(&link.auth);
            }
        }
        for index in unproven {
            let link = self.ledger.event(index)?;
            let told = self.ledger.standing(index)?.told;
            let is_allowed = match told {
                Some(told) => self.check_at(World::Settled, &link, &link.auth, told)?.is_ok(),
                None => self.was_allowed(&mut hindsight.lineage, &link)?,
            };
            if !is_allowed {
                let is_final = told.is_some() || index == event.index;
                return Ok(if is_final { Credit::Bad } else { Credit::Doubtful(index) });
            }
            hindsight.good.insert(index);
        }
        Ok(Credit::Good)
    }

    /// Where the lineage does not know, what the event cites stands in.
    fn was_allowed(&self, lineage: &mut Lineage, event: &Event) -> Result<bool> {
        let Ok(slots) = event.auth_slots(self.version) else { return Ok(false) };
        let (cited, mut then) = (AuthEvents::load(&self.ledger, &event.auth)?, Vec::new());
        for &slot in &slots {
            let in_force = lineage.below(&self.ledger, slot, event.depth())?;
            then.extend(in_force.or(cited.in_slot(slot).map(|cited| cited.index)));
        }
        let then = AuthEvents::load(&self.ledger, &then)?;
        Ok(then.same_as(&cited) || then.check(self.version, event).is_ok())
    }

    /// Looks again at some of the backfilled `rows`, now that the state at the join is better
    /// known, and gives the rest.
    pub(super) fn review_history(&mut self, rows: Range<LogIndex>) -> Result<Range<LogIndex>> {
        let mut hindsight = self.hindsight(rows.start.stay(), &[])?;
        let (archive, newest_first) = (self.archive(), Direction::Backward);
        let some = archive.store.log(
            archive.number,
            rows.clone(),
            newest_first,
            Display::Quiet,
            ROWS_AT_ONCE,
        )?;
        for row in &some {
            if self.credit(&mut hindsight, &*self.ledger.event(row.event)?)? != Credit::Good {
                self.withdraw(row.event)?;
            }
        }
        Ok(rows.start..some.last().map_or(rows.start, |last| last.place))
    }
}
