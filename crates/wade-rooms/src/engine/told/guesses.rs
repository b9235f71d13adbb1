//! How a guessed state ends (ruling 17, witnesses come first; journal/told-states.md).
//!
//! A witness's word replaces it whole. Failing that, the guess is *settled* at the room's heads:
//! an event that descends from all of them truly follows every change that we held by then, whatever
//! the guess claimed. Without that, one invented parent would close a room to all later members.

use std::collections::VecDeque;

use wade_graph::{EventIndex, Graph, State};
use wade_store::rooms::{Display, LogIndex};

use super::Corrections;
use crate::{Result, engine::base::AuthMode, is_dummy};

const MAX_HIDDEN_ANCESTORS: usize = 256;
const RECENT_ROWS: u64 = 512;

impl Corrections<'_> {
    /// A witness has `told` the state before `event`, which was unknown. We have made `state` of it.
    pub(super) fn replace_guess(
        &mut self,
        event: EventIndex,
        state: State,
        told: State,
    ) -> Result<()> {
        let meta = self.base.buffer.meta(event)?;
        if let (None, Some(derived)) = (meta.supplied_state, meta.under_full_state) {
            self.base.buffer.set_supplied_state(event, Some(derived.before))?;
            self.base.supplied.insert(event);
        }
        self.overrule_supplied_state(event, state, Some(told))?;
        self.await_parents(event)
    }

    /// See [`crate::Room::settle_guesses`].
    pub(crate) fn settle_guesses(&mut self, until: LogIndex, heads: &[EventIndex]) -> Result<()> {
        let earlier = self.base.supplied.guesses.settled_until;
        // A parent that we hold may have a ban behind it, and no timer makes up for its say.
        if until.participation() != self.base.log.participation()
            || Some(until) <= earlier
            || self.base.agenda.absent.has_unplaced()
        {
            return Ok(());
        }
        for &guess in &*self.base.supplied.guesses.at.clone() {
            if let Some(row) =
                self.base.buffer.meta(guess)?.log_index.filter(|&it| Some(it) >= earlier)
                && let event = self.base.buffer.event(guess)?
                && self.judge().withholds_without_state(&event)?
            {
                self.base.agenda.gap_notices.owe(row);
            }
        }
        self.base.supplied.guesses.settled_until = Some(until);
        self.base.supplied.guesses.settled_heads = self.without_hidden(heads)?.into();
        if until < self.base.log.end() {
            self.base.reauthorize_from(until);
        }
        Ok(())
    }

    /// No peer may ever cite a head that is soft-failed, so its ancestors stand in for it.
    fn without_hidden(&mut self, heads: &[EventIndex]) -> Result<Vec<EventIndex>> {
        let (mut shown, mut rest) = (Vec::new(), VecDeque::from_iter(heads.iter().copied()));
        for _ in 0..heads.len() + MAX_HIDDEN_ANCESTORS {
            let Some(index) = rest.pop_front() else { break };
            let event = self.base.buffer.event(index)?;
            let is_hidden =
                self.base.row_of(index)?.is_some_and(|row| row.display == Display::Hidden);
            if is_hidden
                && !is_dummy(&event)
                && self.judge().parents(AuthMode::Full, &event)?.is_some()
            {
                for parent in event.prev_events() {
                    rest.extend(self.base.buffer.find(parent)?);
                }
            } else if heads.contains(&index)
                // The way back to an old one is too long to walk, and the room has long built on it.
                || self.base.buffer.meta(index)?.log_index.is_some_and(|row| self.base.log.end().0 - row.0 < RECENT_ROWS)
            {
                shown.push(index);
            }
        }
        Ok(shown.into_iter().chain(rest).collect())
    }
}
