//! Supplied states that nothing since our join rests on, and that are therefore not cross-checked yet.
//!
//! A join into a busy room leaves dozens: those of old events that nothing later derives its state
//! from, and those that were asked for to show history. Such a state decides whether one old event
//! is shown, and checking it would cost a whole list from each plain witness. So in a large room it
//! is checked only if it has other settings than ours, rejects an event, decides who reads one, or can change
//! the room's state (journal/cross-checking-state.md).

use ruma::{ServerName, events::StateEventType};
use wade_graph::{Event, EventIndex, Prefix, Slot, State};

use super::Corrections;
use crate::{
    Result,
    ancestry::{Next, walk},
    tuning::SMALL_STATE,
    who_reads::decides_who_reads,
};

impl Corrections<'_> {
    /// Has the `state` that `source` has supplied before `event` checked, now or when it is used.
    pub(super) fn check_when_used(
        &mut self,
        event: EventIndex,
        state: State,
        source: &ServerName,
    ) -> Result<()> {
        let is_small = state.tally(&self.base.buffer, Prefix::ALL)?.entries <= SMALL_STATE;
        // Other power levels or another history visibility may show what ought to be hidden.
        let (ours, mut has_other_settings) = (self.present.current.state(), false);
        for slot in
            [StateEventType::RoomPowerLevels, StateEventType::RoomHistoryVisibility].map(Slot::of)
        {
            has_other_settings |=
                ours.get(&self.base.buffer, slot)? != state.get(&self.base.buffer, slot)?;
        }
        if is_small
            || has_other_settings
            || self.base.evidence.unconfirmed_auth.cited_by(event).is_some()
        {
            self.base.supplied.check(event, source);
        } else {
            self.base.supplied.check_later(event, source);
        }
        Ok(())
    }

    /// Has the supplied states checked through which `event` may change the room's state, whatever
    /// its verdict. It has just been authorized under full state.
    pub(crate) fn check_states_used_by(&mut self, event: &Event) -> Result<()> {
        if !self.base.supplied.has_unused() {
            return Ok(());
        }
        let meta = self.base.buffer.meta(event.index)?;
        // No one server's word may reject an event.
        if meta.below_join && !meta.is_rejected() && !self.has_decisive_members(event)? {
            return Ok(());
        }
        let unvisited = walk(&mut self.base.buffer, [event.hash()], |_, ancestor, meta| {
            // Any other ancestor has had its own turn here.
            if !meta.below_join && ancestor.index != event.index {
                return Ok(Next::NoFurther);
            } else if meta.supplied_state.is_none() {
                return Ok(Next::Parents);
            }
            self.base.supplied.mark_used(ancestor.index);
            Ok(Next::NoFurther)
        })?;
        if unvisited.is_cut_short {
            self.base.supplied.mark_all_used();
        }
        Ok(())
    }

    fn has_decisive_members(&mut self, event: &Event) -> Result<bool> {
        if !self.base.supplied.is_unused(event.index) {
            return Ok(false);
        }
        let supplied = self.base.buffer.meta(event.index)?.supplied_state;
        let at_join = self.base.state_at_start_of(self.base.log.participation())?;
        decides_who_reads(&self.base.buffer, event, supplied, at_join)
    }
}
