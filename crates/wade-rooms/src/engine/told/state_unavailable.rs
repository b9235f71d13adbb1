//! Getting past a boundary event whose state no peer will supply (journal/the-join-boundary.md).
//!
//! The room may still have built on such an event. Synapse gives no state at an event that it has
//! rejected, and a server that was supplied the state at its child knows none either. Or ours may be the
//! only copy, which we give to nobody until we know its state. So we follow its parents to states that
//! peers can tell.

use wade_graph::{Event, State};

use super::Corrections;
use crate::{
    NeededAs, Result, ancestry, ancestry::Next, engine::base::Arrival, who_reads::is_never_told,
};

impl Corrections<'_> {
    /// Whether the peers may yet tell the state before one of the pending ancestors of `event`.
    pub(crate) fn asks_at_an_ancestor(&mut self, event: &Event) -> Result<bool> {
        let (pending, mut asks) = (&self.base.pending, false);
        ancestry::walk(&mut self.base.buffer, [event.hash()], |_, it, meta| {
            if asks || pending.get(it.id()).is_none() || is_never_told(meta) {
                return Ok(Next::NoFurther);
            }
            asks = it.index != event.index && pending.boundary_events.contains_key(it.id());
            Ok(Next::Parents)
        })?;
        Ok(asks)
    }

    /// The auth events of `event` are among its ancestors. If its parents are lost, nothing else
    /// may lead to them, and they would never count in the state.
    pub(crate) fn add_auth_events_to_graph(&mut self, event: &Event) -> Result<()> {
        let Some(origin) = self.base.pending.get(event.id()).map(|waiting| waiting.origin.clone())
        else {
            return Ok(());
        };
        for &index in &event.auth {
            if self.base.mode().auth_result(&self.base.buffer.meta(index)?).is_none()
                && let Some(cited) = self.base.stored_as_received(index)?
                && !self.base.is_boundary_event(&cited)
            {
                self.base.pending.add(cited, &origin, NeededAs::Parent, Arrival::Fetched);
            }
        }
        Ok(())
    }

    /// Our user's `event` follows a boundary event that is set aside, and must not wait with it
    /// (ruling 5). `state` resolves those of its ancestors whose state is known, and is replaced once
    /// its parents have theirs.
    pub(crate) fn assume_state_for_own_event(&mut self, event: &Event, state: State) -> Result<()> {
        let state = self.judge().with_senders_membership(event, state)?;
        self.base.buffer.set_supplied_state(event.index, Some(state))?;
        self.base.supplied.insert(event.index);
        self.bridge(event);
        Ok(())
    }
}
