//! Omissions in a supplied state that do no harm when it is told, and would later (ruling 9).
//!
//! Resolution puts back what one state lacks only if its sender may still send it. So a kick, a
//! demotion or a closing can turn an omission into a removal.

use std::sync::Arc;

use ruma::events::StateEventType::RoomPowerLevels;
use wade_graph::{AuthEvents, Edits, Entry, Event, Graph, Prefix, Slot, State, cites};

use crate::{
    Result, View, join_boundary::seems_newer, our_join::own_state_after, scratch::Scratch,
};

impl View {
    /// What `state`, before `event`, lacks though its power levels follow it, in the slots in which it differs from
    /// `fuller`. No true fork has a promotion without what came before it.
    pub(super) fn implied_by_levels(
        &self,
        scratch: &Scratch<'_>,
        event: &Event,
        state: State,
        fuller: State,
    ) -> Result<Edits> {
        let mut edits = Edits::new();
        let levels = state.event(scratch, Slot::of(RoomPowerLevels))?;
        let Some((then, first)) = self.own_state_after_levels(levels)? else { return Ok(edits) };
        if first.is_some() && self.has_only_a_told_state(event)? {
            return Ok(edits);
        }
        for change in state.diff(scratch, fuller, Prefix::ALL)? {
            let known = then.get(self, change.slot)?.filter(|&it| Some(it) != change.old);
            if let Some((entry, first)) = known.zip(first.as_ref())
                && !seems_newer(first, &*self.event(entry.event)?)
            {
                continue;
            }
            if known.is_some() && change.old.map_or(Ok(true), |old| self.is_later(known, old))? {
                edits.insert(change.slot, known);
            }
        }
        Ok(edits)
    }

    /// The state after `levels`, or after the last that they replace which is in our own graph. We do not
    /// know what levels from before our join follow, so those come with the state at our join.
    fn own_state_after_levels(
        &self,
        mut levels: Option<Arc<Event>>,
    ) -> Result<Option<(State, Option<Arc<Event>>)>> {
        let (slot, at_join) = (Slot::of(RoomPowerLevels), self.state_at_join()?);
        let oldest = at_join.unwrap_or(State::EMPTY).get(self, slot)?.map(|entry| entry.event);
        while let Some(event) = levels.take_if(|it| Some(it.index) > oldest) {
            if let Some(own) = own_state_after(&self.meta(event.index)?, self.row_of_join()) {
                return Ok(Some((own, None)));
            }
            levels = AuthEvents::load(self, &event.auth)?.in_slot(slot).cloned();
        }
        Ok(at_join.filter(|_| levels.is_some()).map(|state| (state, levels)))
    }

    /// Whether our state had `entry` when we took `supplied` for the one before `event`, and has since
    /// fallen back to what that has in its place, or to what `entry` had replaced. Once the gap is filled, we know better than any peer.
    pub(super) fn was_lost_to(&self, supplied: State, event: &Event, entry: Entry) -> Result<bool> {
        let Some(row) = self.meta(event.index)?.log_index else { return Ok(false) };
        let then = self.store().log_row(self.number(), row)?.and_then(|row| row.state.full());
        let Some((then, present)) = then.zip(self.status.state.full()) else { return Ok(false) };
        let now = present.state().get(self, entry.slot)?;
        Ok(then.state().get(self, entry.slot)? == Some(entry)
            && (now == supplied.get(self, entry.slot)?
                || now.filter(|&it| it != entry).map_or(Ok(false), |it| cites(self, entry, it))?)
            && self.own_states_of_parents(event)?.len() < event.prev_events().len())
    }
}
