//! Full state does not wait for the state before an old event whose sender was shut out at our join.
//!
//! They can make one up at any time, and no peer will know it. It counts only if somebody else has
//! built on it. So it is passed over as if it had been [set aside](crate::engine::Engine::set_aside), until the
//! re-authorization comes to such a descendant. That withdraws it, so one that is shown is passed over
//! only if it would be [held back](crate::engine::timeline::backdated) anyway.

use std::collections::BTreeMap;

use wade_graph::{Event, RoomState};
use wade_store::rooms::{Display, LogIndex};

use super::Corrections;
use crate::{
    Result,
    engine::{base::PassedOver, timeline::Standing},
};

impl Corrections<'_> {
    /// For an event in `row` that has only an assumed state.
    pub(crate) fn passes_over(&mut self, event: &Event, row: LogIndex) -> Result<bool> {
        let is_passed = !self.base.agenda.reauth.passed_over.is_given_up
            && self.base.buffer.meta(event.index)?.below_join
            && !self.base.is_join_parent(event)
            && self.may_be_passed_over(event)?;
        self.base.agenda.reauth.passed_over.rows.extend(is_passed.then_some((event.index, row)));
        Ok(is_passed)
    }

    /// For an event in `row` that lacks the state after a parent. Says whether the re-authorization
    /// must go back and wait after all.
    pub(crate) fn needs_one_passed_over(&mut self, event: &Event, row: LogIndex) -> Result<bool> {
        let mut follows_one = false;
        for id in event.prev_events() {
            let parent = self.base.buffer.find(id)?;
            follows_one |=
                parent.is_some_and(|it| self.base.agenda.reauth.passed_over.rows.contains_key(&it));
        }
        if !follows_one {
            return Ok(false);
        } else if self.may_be_passed_over(event)? {
            self.base.agenda.reauth.passed_over.rows.insert(event.index, row);
            return Ok(false);
        }
        let given_up = PassedOver { rows: BTreeMap::new(), is_given_up: true };
        let rows = std::mem::replace(&mut self.base.agenda.reauth.passed_over, given_up).rows;
        self.base.reauthorize_from(rows.into_values().min().unwrap_or(row));
        Ok(true)
    }

    fn may_be_passed_over(&mut self, event: &Event) -> Result<bool> {
        let is_shown =
            self.base.row_of(event.index)?.is_some_and(|row| row.display != Display::Hidden);
        if is_shown && (event.is_redaction() || !self.timeline().is_unanchored(event.index)?) {
            return Ok(false);
        }
        Ok(match self.base.state_at_start_of(self.base.log.participation())? {
            Some(state @ RoomState::Full(_)) => {
                matches!(self.timeline().standing_in(state.known(), event)?, Standing::ShutOut(_))
            }
            _ => false,
        })
    }
}
