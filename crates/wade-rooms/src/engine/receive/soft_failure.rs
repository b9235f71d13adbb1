//! Soft failure: hiding an accepted event that the room's current state does not allow.
//!
//! This is check 6 of "Checks performed on receipt of a PDU" in the server-server API. It keeps an
//! event out of every sync, so it must not strike merely because our current state is behind. That happens
//! whenever the sender's join is on a branch that we have not merged yet. And if resolution later
//! brings back a sender who was out, their messages are put into `/messages` after all.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Slot, State};
use wade_store::rooms::{AuthResult, Display, LogIndex};

use super::authorize::AuthMode;
use crate::{
    Result,
    engine::{Engine, buffer::WriteBuffer},
};

/// The most auth events that are applied for one event, which bounds what a sender can make us do.
const MAX_APPLIED: usize = 32;

/// How many rows are searched for hidden messages, which happens on the room's writer.
const MAX_RECONSIDERED: u64 = 2048;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SoftFailures {
    /// The row of the last event that soft-failed.
    last_row: LogIndex,
}

impl Engine {
    /// Nothing soft-fails under partial state, where a forged ban would hide honest events.
    pub(super) fn soft_fails(&mut self, event: &Event, auth_result: AuthResult) -> Result<bool> {
        let current = self.current.state();
        let fails = self.mode() == AuthMode::Full
            && current != auth_result.before
            && self.soft_fails_against(event, current)?;
        if fails {
            self.soft_failures.last_row = self.log.end();
        }
        Ok(fails)
    }

    pub(crate) fn soft_fails_against(&mut self, event: &Event, current: State) -> Result<bool> {
        if self.check_at(AuthMode::Full, event, &event.auth, current)?.is_ok() {
            return Ok(false);
        }
        let mut state = CaughtUp::new(&self.buffer, current);
        state.apply_auth_events_of(event)?;
        Ok(!state.allows(event)?)
    }

    /// Shows what was hidden only because the senders of `joins` were out, now that they are back.
    /// That is so if they sent it under the same unbroken membership, and not if they joined anew.
    pub(crate) fn reconsider_soft_failures(&mut self, joins: &[EventIndex]) -> Result<()> {
        let end = self.soft_failures.last_row.next();
        let (mut memberships, mut start) = (HashSet::new(), end);
        for &join in joins.iter().filter(|_| end > self.log.floor()) {
            let mut line = Some(self.buffer.event(join)?);
            for _ in 0..MAX_APPLIED {
                let Some(join) = line.filter(|it| it.membership() == Some(Membership::Join)) else {
                    break;
                };
                memberships.insert(join.index);
                start = start.min(self.buffer.meta(join.index)?.first_cited.unwrap_or(end));
                let cited = AuthEvents::load(&self.buffer, &join.auth)?;
                line = join.slot().and_then(|slot| cited.in_slot(slot).cloned());
            }
        }
        for row in start.max(self.log.floor()).0.max(end.0.saturating_sub(MAX_RECONSIDERED))..end.0
        {
            let row =
                self.buffer.log_row(LogIndex(row))?.filter(|row| row.display == Display::Hidden);
            let Some(event) = row.map(|row| self.buffer.event(row.event)).transpose()? else {
                continue;
            };
            let meta = self.buffer.meta(event.index)?;
            if event.auth.iter().any(|cited| memberships.contains(cited))
                && event.state_key().is_none()
                && meta.under_full_state.is_some()
                && !meta.is_rejected()
                && self.check_at(AuthMode::Full, &event, &event.auth, self.current.state())?.is_ok()
            {
                self.reinstate(event.index)?;
            }
        }
        Ok(())
    }
}

/// The current state, plus those auth events of one event that simply continue it.
struct CaughtUp<'a> {
    buffer: &'a WriteBuffer,
    current: State,
    applied: HashMap<Slot, Arc<Event>>,
    visited: Vec<EventIndex>,
}

impl<'a> CaughtUp<'a> {
    fn new(buffer: &'a WriteBuffer, current: State) -> Self {
        Self { buffer, current, applied: HashMap::new(), visited: Vec::new() }
    }

    /// Applies, oldest first, each auth event that directly replaces what the state has and that
    /// the state allows. A ban or a kick is replaced only by an event that knew of it.
    fn apply_auth_events_of(&mut self, event: &Event) -> Result<()> {
        for &index in &event.auth {
            let cited = self.buffer.event(index)?;
            let Some(slot) = cited.slot() else { continue };
            // Events are numbered after their auth events, so a lower number replaces no higher one.
            if self.get(slot)?.is_some_and(|present| present.index >= index)
                || self.visited.contains(&index)
                || self.visited.len() == MAX_APPLIED
            {
                continue;
            }
            self.visited.push(index);
            self.apply_auth_events_of(&cited)?;
            let is_next = self.get(slot)?.is_none_or(|present| cited.auth.contains(&present.index));
            if is_next && self.allows(&cited)? {
                self.applied.insert(slot, cited);
            }
        }
        Ok(())
    }

    fn allows(&self, event: &Event) -> Result<bool> {
        let version = self.buffer.cache.version;
        let Ok(slots) = event.auth_slots(version) else { return Ok(false) };
        let events = slots.into_iter().filter_map(|slot| self.get(slot).transpose());
        Ok(events.collect::<Result<AuthEvents>>()?.check(version, event).is_ok())
    }

    fn get(&self, slot: Slot) -> Result<Option<Arc<Event>>> {
        match self.applied.get(&slot) {
            Some(event) => Ok(Some(event.clone())),
            None => self.current.event(self.buffer, slot),
        }
    }
}
