//! Supplied states that nothing since our join rests on, and that are therefore not cross-checked yet.
//!
//! A join into a busy room leaves dozens: those of old events that nothing later derives its state
//! from, and those that were asked for to show history. Such a state decides whether one old event
//! is shown, and checking it would cost a whole list from each plain witness. So in a large room it
//! is checked only if it has other settings than ours, rejects an event, decides who reads one, or can change
//! the room's state (journal/cross-checking-state.md).

use ruma::{ServerName, events::StateEventType};
use wade_graph::{
    Event, EventIndex, Graph, HistoryVisibility, Membership, Prefix, RoomState, Slot, State,
};

use crate::{
    Result,
    ancestry::{Next, walk},
    engine::Engine,
    tuning::SMALL_STATE,
};

impl Engine {
    /// Has the `state` that `source` has supplied before `event` checked, now or when it is used.
    pub(crate) fn check_when_used(
        &mut self,
        event: EventIndex,
        state: State,
        source: &ServerName,
    ) -> Result<()> {
        let is_small = state.tally(&self.buffer, Prefix::ALL)?.entries <= SMALL_STATE;
        // Other power levels or another history visibility may show what ought to be hidden.
        let (ours, mut has_other_settings) = (self.current.state(), false);
        for slot in
            [StateEventType::RoomPowerLevels, StateEventType::RoomHistoryVisibility].map(Slot::of)
        {
            has_other_settings |= ours.get(&self.buffer, slot)? != state.get(&self.buffer, slot)?;
        }
        if is_small || has_other_settings || self.unconfirmed_auth.cited_by(event).is_some() {
            self.supplied.check(event, source);
        } else {
            self.supplied.check_later(event, source);
        }
        Ok(())
    }

    /// Has the supplied states checked through which `event` may change the room's state, whatever
    /// its verdict. It has just been authorized under full state.
    pub(crate) fn check_states_used_by(&mut self, event: &Event) -> Result<()> {
        if !self.supplied.has_unused() {
            return Ok(());
        }
        let meta = self.buffer.meta(event.index)?;
        // No one server's word may reject an event.
        if meta.below_join && !meta.is_rejected() && !self.has_decisive_members(event)? {
            return Ok(());
        }
        let unvisited = walk(&mut self.buffer, [event.hash()], |_, ancestor, meta| {
            // Any other ancestor has had its own turn here.
            if !meta.below_join && ancestor.index != event.index {
                return Ok(Next::NoFurther);
            } else if meta.supplied_state.is_none() {
                return Ok(Next::Parents);
            }
            self.supplied.mark_used(ancestor.index);
            Ok(Next::NoFurther)
        })?;
        if unvisited.is_cut_short {
            self.supplied.mark_all_used();
        }
        Ok(())
    }

    fn has_decisive_members(&mut self, event: &Event) -> Result<bool> {
        if !self.supplied.is_unused(event.index) {
            return Ok(false);
        }
        let supplied = self.buffer.meta(event.index)?.supplied_state;
        let at_join = self.state_at_start_of(self.log.participation())?;
        decides_who_reads(&self.buffer, event, supplied, at_join)
    }
}

/// Whether it matters to `event` and its descendants that the state `supplied` before it has other members
/// than the one `at_join`. Nearly every state beside a join into a busy room has, so that alone is no sign.
///
/// It matters where only members may read. Under shared history it does if a user is joined whose ban or
/// leave may have been hidden: the sender, a banned user, or the last on a server.
pub(crate) fn decides_who_reads<G: Graph>(
    graph: &G,
    event: &Event,
    supplied: Option<State>,
    at_join: Option<RoomState>,
) -> Result<bool, G::Error> {
    let (Some(supplied), Some(at_join @ RoomState::Full(_))) = (supplied, at_join) else {
        return Ok(false);
    };
    let is_strict = HistoryVisibility::in_state(graph, at_join)? < HistoryVisibility::Shared;
    for change in supplied.diff(graph, at_join.known(), Prefix::MEMBERS)? {
        let [then, now] = [change.old, change.new].map(|it| it.and_then(|it| it.membership));
        if then == now {
            continue;
        } else if is_strict {
            return Ok(true);
        }
        let Some(join) = change.old.filter(|_| then == Some(Membership::Join)) else { continue };
        let join = graph.event(join.event)?;
        if now == Some(Membership::Ban)
            || join.sender() == event.sender()
            || at_join.known_on(graph, join.sender().server_name())?.joined == 0
        {
            return Ok(true);
        }
    }
    Ok(false)
}
