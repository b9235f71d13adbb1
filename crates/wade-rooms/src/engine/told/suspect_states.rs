//! Supplied states that must be cross-checked by themselves, even if they have been checked.
//!
//! In a large room we agree with a witness at an event that descends from many supplied states. A false
//! omission in one of them has lost by then, and yet decides whatever another branch builds on that state.
//! So once an entry's absence has an effect, each state that may wrongly lack it is *suspect*, and
//! every witness is heard on it afresh. That happens at most once to a state (journal/cross-checking-state.md).

use wade_graph::{Entry, Event, Graph, Prefix, State, cites};
use wade_store::rooms::{AuthResult, Verdict};

use super::Corrections;
use crate::{Result, join_boundary::seems_newer, tuning::SMALL_STATE};

impl Corrections<'_> {
    /// An omission may have rejected `event`, or have allowed it though it is `forbidden_by` the current state.
    pub(crate) fn suspect_states_behind_verdict(
        &mut self,
        event: &Event,
        forbidden_by: Option<State>,
    ) -> Result<()> {
        let meta = self.base.buffer.meta(event.index)?;
        let Some(AuthResult { before, verdict, .. }) = meta.under_full_state else { return Ok(()) };
        let mut deciding = Vec::new();
        if verdict == Verdict::Rejected && !meta.fails_auth_events {
            for &cited in &event.auth {
                deciding.extend(self.base.buffer.event(cited)?.entry());
            }
        } else if let Some(current) = forbidden_by
            && let Ok(slots) = event.auth_slots(self.base.version)
        {
            for slot in slots {
                deciding.extend(current.get(&self.base.buffer, slot)?);
            }
        }
        for entry in deciding {
            self.suspect_states_with(before.get(&self.base.buffer, entry.slot)?, entry)?;
        }
        Ok(())
    }

    /// An omission may have made an entry of the current state conflict, and then lose in resolution.
    pub(crate) fn suspect_states_behind_losses(&mut self) -> Result<()> {
        if self.base.join.is_partial() {
            self.present.current.searched_for_losses = None;
            return Ok(());
        } else if self.present.current.is_interim() {
            return Ok(());
        }
        let current = self.present.current.state();
        let earlier = match self.present.current.searched_for_losses.replace(current) {
            _ if self.base.supplied.at().is_empty() => None,
            None => {
                self.base.state_at_start_of(self.base.log.participation())?.map(|it| it.known())
            }
            searched => searched,
        };
        for change in earlier.unwrap_or(current).diff(&self.base.buffer, current, Prefix::ALL)? {
            if let Some(old) = change.old {
                self.suspect_states_with(change.new, old)?;
            }
        }
        Ok(())
    }

    /// Suspects the states that have `stale` in the place of `entry`, unless that is too new for them.
    fn suspect_states_with(&mut self, stale: Option<Entry>, entry: Entry) -> Result<()> {
        let graph = &self.base.buffer;
        if stale == Some(entry)
            || self.present.current.state().tally(graph, Prefix::ALL)?.entries <= SMALL_STATE
        {
            return Ok(());
        }
        let omitted = graph.event(entry.event)?;
        if let Some(stale) = stale
            && (cites(graph, stale, entry)?
                || !cites(graph, entry, stale)?
                    && seems_newer(&*graph.event(stale.event)?, &omitted))
        {
            return Ok(());
        }
        for at in Vec::from_iter(self.base.supplied.in_use_and_unsuspected()) {
            if !seems_newer(&omitted, &*self.base.buffer.event(at)?)
                && let Some(state) = self.base.buffer.meta(at)?.supplied_state
                && state.get(&self.base.buffer, entry.slot)? == stale
            {
                self.base.supplied.suspect(at, &self.base.identity.server_name);
            }
        }
        Ok(())
    }
}
