//! Old messages of a user who was shut out before our join, by a ban or by the closing of the room.
//!
//! The state before such a message allows it, and its sender can make one at any time. Soft failure
//! hides those that are pushed under full state, but not those that come earlier or as history. Only
//! an ancestor of our join is surely as old as it claims. So every other old message is noted as
//! *unanchored*, and is hidden once we know that its sender was shut out.

use ruma::events::StateEventType;
use wade_graph::{
    AuthEvents, Entry, Event, EventIndex, Graph, Membership, RoomState, Slot, State, cites,
};

use super::lineage::NOT_FAR;
use crate::{Result, engine::Engine};

impl Engine {
    /// For an event that seems older than our join, is no known ancestor of it, and is about to get a row.
    pub(crate) fn note_unanchored(&mut self, event: &Event) -> Result<()> {
        // One that has a row may have been found to be an ancestor.
        if event.state_key().is_none() && self.row_of(event.index)?.is_none() {
            self.unanchored.add(&self.buffer.cache, event.index)?;
        }
        Ok(())
    }

    /// For an ancestor of a join of ours. Says whether it has been taken for backdated.
    pub(super) fn anchor(&mut self, event: EventIndex) -> Result<bool> {
        let was_backdated = self.is_backdated(event)?;
        self.unanchored.remove(&self.buffer.cache, event)?;
        Ok(was_backdated)
    }

    pub(crate) fn is_backdated(&mut self, event: EventIndex) -> Result<bool> {
        if !self.unanchored.has(&self.buffer.cache, event)? {
            return Ok(false);
        }
        let row = self.row_of(event)?.map_or(self.log.end(), |row| row.log_index);
        let at_join = self.state_at_start_of(row.participation())?;
        let Some(at_join) = at_join.filter(|it| !it.is_partial()).map(RoomState::known) else {
            return Ok(false);
        };
        let event = self.buffer.event(event)?;
        let slot = Slot::member(event.sender());
        let cited = AuthEvents::load(&self.buffer, &event.auth)?;
        let Some(join) = cited.in_slot(slot).and_then(|join| join.entry()) else {
            return Ok(false);
        };
        match at_join.get(&self.buffer, slot)? {
            // The ban may have been lifted on a branch that our join did not cite.
            Some(ban) if ban.membership == Some(Membership::Ban) => {
                Ok(!cites(&self.buffer, join, ban)?)
            }
            Some(_) => Ok(false),
            None => self.has_slipped_in(join, at_join),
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
