//! Old messages of a user who was shut out before our join, by a ban or by the closing of the room.
//!
//! The state before such a message allows it, and its sender can make one at any time. Soft failure
//! hides those that are pushed under full state, but not those that come earlier or as history. Only
//! an ancestor of our join is surely as old as it claims. So every other old event is noted as
//! *unanchored*, and such a message is held back once we know that its sender was shut out.
//!
//! To lose a true message is worse than to show a false one. So it is shown after all if it proves
//! to be an ancestor, if we can no longer tell, or if the current state does not shut its sender out.

use std::collections::{BTreeMap, BTreeSet};

use ruma::events::{StateEventType, TimelineEventType};
use serde::{Deserialize, Serialize};
use wade_graph::{
    AuthEvents, Entry, Event, EventIndex, Graph, Membership, RoomState, Slot, State, cites,
};

use super::lineage::NOT_FAR;
use crate::{
    Result,
    engine::{Engine, display::Finding},
};

/// Each is looked up when the state changes. What further senders say is shown.
const MOST_SENDERS: usize = 256;
/// A sender's further messages are shown.
const MOST_PER_SENDER: usize = 1000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Backdated {
    /// The participations in which backfill has followed the join's ancestry without a break.
    traced: BTreeSet<u32>,
    /// The messages that nothing else hides, by sender.
    held_back: BTreeMap<Slot, BTreeSet<EventIndex>>,
    /// The current state that they were last checked against.
    #[serde(skip)]
    checked: Option<State>,
}

impl Engine {
    pub(super) fn begin_tracing_ancestry(&mut self, participation: u32) {
        self.backdated.traced.insert(participation);
    }

    /// An ancestor of our join is lost, and any old message may be one of its own.
    pub(super) fn stop_tracing_ancestry(&mut self, participation: u32) -> Result<()> {
        if self.backdated.traced.contains(&participation) {
            self.backdated.traced.remove(&participation);
            let all = Vec::from_iter(self.backdated.held_back.values().flatten().copied());
            self.release_unless_backdated(all)?;
        }
        Ok(())
    }

    /// For an event that seems older than our join, is no known ancestor of it, and is about to get a row.
    pub(crate) fn note_unanchored(&mut self, event: &Event) -> Result<()> {
        // One that has a row may have been found to be an ancestor.
        if self.row_of(event.index)?.is_none() {
            self.unanchored.add(&self.buffer.cache, event.index)?;
        }
        Ok(())
    }

    /// For an ancestor of a join of ours. Says whether that is news about an event with a row.
    pub(super) fn anchor(&mut self, event: EventIndex) -> Result<bool> {
        let was_unanchored = self.unanchored.remove(&self.buffer.cache, event)?;
        if was_unanchored {
            self.release_unless_backdated([event])?;
        }
        Ok(was_unanchored)
    }

    /// Whether this rule hides `event`, which would be shown otherwise.
    pub(crate) fn holds_back(&mut self, event: &Event) -> Result<bool> {
        if !self.is_backdated(event.index)? {
            return Ok(false);
        }
        let (held, sender) = (&mut self.backdated.held_back, Slot::member(event.sender()));
        if held.len() >= MOST_SENDERS && !held.contains_key(&sender) {
            return Ok(false);
        }
        let messages = held.entry(sender).or_default();
        if messages.len() < MOST_PER_SENDER {
            messages.insert(event.index);
        }
        Ok(messages.contains(&event.index))
    }

    /// Says whether `event` was held back.
    pub(crate) fn forget_held_back(&mut self, event: &Event) -> bool {
        let sender = Slot::member(event.sender());
        let held = self.backdated.held_back.get(&sender);
        let was_held = held.is_some_and(|it| it.contains(&event.index));
        if was_held {
            let held = &mut self.backdated.held_back;
            if held.get_mut(&sender).is_some_and(|it| it.remove(&event.index) && it.is_empty()) {
                held.remove(&sender);
            }
        }
        was_held
    }

    /// Shows the messages of those whom the current state no longer shuts out.
    pub(crate) fn review_held_back(&mut self) -> Result<()> {
        let state = self.current.state();
        if self.backdated.held_back.is_empty()
            || self.join.is_partial()
            || self.backdated.checked == Some(state)
        {
            return Ok(());
        }
        self.backdated.checked = Some(state);
        let mut cleared = Vec::new();
        for messages in self.backdated.held_back.values() {
            if let Some(&first) = messages.first()
                && !self.shuts_out(state, &*self.buffer.event(first)?)?
            {
                cleared.extend(messages);
            }
        }
        self.release_unless_backdated(cleared)
    }

    fn release_unless_backdated(
        &mut self,
        events: impl IntoIterator<Item = EventIndex>,
    ) -> Result<()> {
        for index in events {
            let event = self.buffer.event(index)?;
            if !self.is_backdated(index)? && self.forget_held_back(&event) {
                self.reconcile(&event, Finding::CurrentState { is_allowed: true })?;
            }
        }
        Ok(())
    }

    pub(super) fn is_backdated(&mut self, event: EventIndex) -> Result<bool> {
        if !self.unanchored.has(&self.buffer.cache, event)? {
            return Ok(false);
        }
        let row = self.row_of(event)?.map_or(self.log.end(), |row| row.log_index);
        let at_join = self.state_at_start_of(row.participation())?;
        let Some(at_join) = at_join.filter(|it| !it.is_partial()).map(RoomState::known) else {
            return Ok(false);
        };
        let event = self.buffer.event(event)?;
        // A hidden redaction would not apply, and a backdated use of power has a rule of its own.
        Ok(event.state_key().is_none()
            && *event.kind() != TimelineEventType::RoomRedaction
            && self.backdated.traced.contains(&row.participation())
            && self.shuts_out(at_join, &event)?
            && (self.join.is_partial() || self.shuts_out(self.current.state(), &event)?))
    }

    /// Whether the full `state` has ended the membership that `message` cites by a ban, or never had it.
    fn shuts_out(&self, state: State, message: &Event) -> Result<bool> {
        let slot = Slot::member(message.sender());
        let cited = AuthEvents::load(&self.buffer, &message.auth)?;
        let Some(join) = cited.in_slot(slot).and_then(|join| join.entry()) else {
            return Ok(false);
        };
        match state.get(&self.buffer, slot)? {
            // The ban may have been lifted on a branch that our join did not cite.
            Some(ban) if ban.membership == Some(Membership::Ban) => {
                Ok(!cites(&self.buffer, join, ban)?)
            }
            Some(_) => Ok(false),
            None => self.has_slipped_in(join, state),
        }
    }

    /// Whether `join` rests on nothing but a join rule that was public before `state` closed the room.
    fn has_slipped_in(&self, join: Entry, state: State) -> Result<bool> {
        let rules = Slot::of(StateEventType::RoomJoinRules);
        let Some(closing) = state.event(&self.buffer, rules)? else { return Ok(false) };
        if is_public(&closing) {
            return Ok(false);
        }
        let mut member = self.buffer.event(join.event)?;
        for _ in 0..NOT_FAR {
            let cited = AuthEvents::load(&self.buffer, &member.auth)?;
            if member.target() != Some(member.sender()) {
                return Ok(false);
            }
            let Some(replaced) = cited.in_slot(join.slot) else {
                let rule = cited.in_slot(rules);
                return Ok(rule.is_some_and(|it| is_public(it) && it.depth() < closing.depth()));
            };
            member = replaced.clone();
        }
        // No honest newcomer has made so many changes on a side branch.
        Ok(true)
    }
}

fn is_public(rules: &Event) -> bool {
    rules.content_as::<serde_json::Value>().is_some_and(|it| it["join_rule"] == "public")
}
