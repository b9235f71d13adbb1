//! How a guessed state ends (ruling 17, witnesses come first; journal/told-states.md).
//!
//! A witness's word replaces it whole. Failing that, the guess is *settled* at the room's heads:
//! an event that descends from all of them truly follows every change that we held by then, whatever
//! the guess claimed. Without that, one invented parent would close a room to all later members.

use std::{collections::VecDeque, sync::Arc};

use wade_graph::{Event, EventIndex, Graph, State};
use wade_store::rooms::{Display, FullGround, LogIndex};

use crate::{
    Result,
    ancestry::{Descent, descends},
    engine::{Engine, is_dummy, receive::authorize::AuthMode},
};

const MAX_HIDDEN_ANCESTORS: usize = 256;
const RECENT_ROWS: u64 = 512;

impl Engine {
    /// Keeps the list up to date with the ground that `event` gets at `row`.
    pub(crate) fn list_if_guess(&mut self, event: EventIndex, ground: FullGround, row: LogIndex) {
        let is_guess = matches!(ground, FullGround::Unknown { since } if since >= row);
        if is_guess != self.supplied.guesses.at.contains(&event) {
            let all = Arc::make_mut(&mut self.supplied.guesses.at);
            if !all.remove(&event) {
                all.insert(event);
            }
        }
    }

    /// A witness has `told` the state before `event`, which was unknown. We have made `state` of it.
    pub(super) fn replace_guess(
        &mut self,
        event: EventIndex,
        state: State,
        told: State,
    ) -> Result<()> {
        let meta = self.buffer.meta(event)?;
        if let (None, Some(derived)) = (meta.supplied_state, meta.under_full_state) {
            self.buffer.amend(event, |meta| meta.supplied_state = Some(derived.before))?;
            self.supplied.insert(event);
        }
        self.overrule_supplied_state(event, state, Some(told))?;
        self.await_parents(event)
    }

    /// See [`crate::Room::settle_guesses`].
    pub(crate) fn settle_guesses(&mut self, until: LogIndex, heads: &[EventIndex]) -> Result<()> {
        let earlier = self.supplied.guesses.settled_until;
        // A parent that we hold may have a ban behind it, and no timer makes up for its say.
        if until.participation() != self.log.participation()
            || Some(until) <= earlier
            || self.absent.has_unplaced()
        {
            return Ok(());
        }
        for &guess in &*self.supplied.guesses.at.clone() {
            if let Some(row) = self.buffer.meta(guess)?.log_index.filter(|&it| Some(it) >= earlier)
                && self.withholds_without_state(&*self.buffer.event(guess)?)?
            {
                self.gap_notices.owe(row);
            }
        }
        self.supplied.guesses.settled_until = Some(until);
        self.supplied.guesses.settled_heads = self.without_hidden(heads)?.into();
        if until < self.log.end() {
            self.reauthorize_from(until);
        }
        Ok(())
    }

    /// No peer may ever cite a head that is soft-failed, so its ancestors stand in for it.
    fn without_hidden(&mut self, heads: &[EventIndex]) -> Result<Vec<EventIndex>> {
        let (mut shown, mut rest) = (Vec::new(), VecDeque::from_iter(heads.iter().copied()));
        for _ in 0..heads.len() + MAX_HIDDEN_ANCESTORS {
            let Some(index) = rest.pop_front() else { break };
            let event = self.buffer.event(index)?;
            let is_hidden = self.row_of(index)?.is_some_and(|row| row.display == Display::Hidden);
            if is_hidden && !is_dummy(&event) && self.parents(AuthMode::Full, &event)?.is_some() {
                for parent in event.prev_events() {
                    rest.extend(self.buffer.find(parent)?);
                }
            } else if heads.contains(&index)
                // The way back to an old one is too long to walk, and the room has long built on it.
                || self.buffer.meta(index)?.log_index.is_some_and(|row| self.log.end().0 - row.0 < RECENT_ROWS)
            {
                shown.push(index);
            }
        }
        Ok(shown.into_iter().chain(rest).collect())
    }

    /// The row up to which guesses are settled, if that covers the one from `since` and `event`
    /// descends from the heads at which they were.
    pub(crate) fn settlement_behind(
        &mut self,
        event: &Event,
        since: LogIndex,
    ) -> Result<Option<LogIndex>> {
        let (row, guesses) = (self.buffer.meta(event.index)?.log_index, &self.supplied.guesses);
        let is_between = |&until: &LogIndex| since < until && row.is_none_or(|row| until <= row);
        let Some(until) = guesses.settled_until.filter(is_between) else { return Ok(None) };
        for &head in &*guesses.settled_heads.clone() {
            // One that has expired has no state any more.
            if head == event.index || self.buffer.meta(head)?.under_full_state.is_none() {
                return Ok(None);
            }
            let head = self.buffer.event(head)?;
            if descends(&mut self.buffer, event, &head)? != Descent::Yes {
                return Ok(None);
            }
        }
        Ok(Some(until))
    }
}
