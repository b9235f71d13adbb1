//! Soft failure: hiding an accepted event that the room's current state does not allow.
//!
//! This is check 6 of "Checks performed on receipt of a PDU" in the server-server API. It hides an
//! event for good, so it must not strike merely because our current state is behind. That happens
//! whenever the sender's join is on a branch that we have not merged yet.

use std::{collections::HashMap, sync::Arc};

use wade_graph::{AuthEvents, Event, EventIndex, Graph, Slot, State};
use wade_store::rooms::AuthResult;

use super::authorize::AuthMode;
use crate::{
    Result,
    engine::{Engine, buffer::WriteBuffer},
};

/// The most auth events that are applied for one event, which bounds what a sender can make us do.
const MAX_APPLIED: usize = 32;

impl Engine {
    /// Nothing soft-fails under partial state, where a forged ban would hide honest events.
    pub(super) fn soft_fails(&mut self, event: &Event, auth_result: AuthResult) -> Result<bool> {
        let current = self.progress.state;
        if self.mode() != AuthMode::Full
            || current == auth_result.before
            || self.check_at(AuthMode::Full, event, &event.auth, current)?.is_ok()
        {
            return Ok(false);
        }
        let mut state = CaughtUp::new(&self.buffer, current);
        state.apply_auth_events_of(event)?;
        Ok(!state.allows(event)?)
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
