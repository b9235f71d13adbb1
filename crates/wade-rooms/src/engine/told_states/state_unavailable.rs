//! Getting past a boundary event whose state no peer will supply (journal/the-join-boundary.md).
//!
//! The room may still have built on such an event. Synapse gives no state at an event that it has
//! rejected, and a server that was supplied the state at its child knows none either. Or ours may be the
//! only copy, which we give to nobody until we know its state. So we follow its parents to states that
//! peers can tell.

use ruma::EventId;
use wade_graph::{AuthEvents, Event, Graph, Slot, State};

use crate::{
    Arrival, Display, NeededAs, Result, ancestry,
    ancestry::Next,
    engine::{Engine, readers::known_ancestors::is_never_told, receive::authorize::AuthMode},
};

impl Engine {
    pub(crate) fn set_aside(&mut self, id: &EventId) -> Result<()> {
        let Some(index) = self.buffer.find(id)? else { return Ok(()) };
        let boundary_event = self.buffer.event(index)?;
        // Once the state at the join is known, its parents are ordinary boundary events.
        if self.has_assumed_state(index)
            && (self.has_state_at_join() || !self.is_join_parent(&boundary_event))
        {
            self.close_boundary_event(index, id);
        }
        let is_old = self.is_boundary_event(&boundary_event) && self.pending.get(id).is_some();
        if is_old && !self.join.is_partial() {
            self.pending.put_behind(id, 0);
        }
        let sought = self.pending.len() + self.pending.missing.len();
        self.look_behind(&boundary_event)?;
        let has_new_leads = self.pending.len() + self.pending.missing.len() > sought;
        self.add_auth_events_to_graph(&boundary_event)?;
        if is_old {
            // Its branch may be cut off by a lost event, and then nothing else leads to its parents.
            self.keep_as_history(&boundary_event)?;
        }
        // To give up is to serve it redacted, and Synapse keeps the first copy that it gets.
        if !(is_old && (has_new_leads || self.asks_at_an_ancestor(&boundary_event)?)) {
            self.go_by_known_ancestors(&boundary_event)?;
        }
        // Before our join that is often an auth event without a state, by which nobody could be given it.
        if let Some(ancestor) = self.buffer.meta(index)?.grounds.known_ancestor
            && is_old
            && boundary_event.state_key().is_none()
        {
            self.seek_state_before(ancestor)?;
        }
        self.ask_at_newest_descendant(id)?;
        if self.pending.get(id).is_some() {
            self.unshelve_children_of(&boundary_event)?;
        }
        for (child, _) in self.pending.children_of(id) {
            let stored = self.buffer.find_meta(&child)?;
            if stored
                .is_some_and(|(_, meta)| meta.supplied_state.is_none() && !meta.fails_auth_events)
            {
                self.ask_for_state_at(&child);
            }
        }
        self.give_up_on_unconfirmed_auth()
    }

    /// Whether the peers may yet tell the state before one of the pending ancestors of `event`.
    fn asks_at_an_ancestor(&mut self, event: &Event) -> Result<bool> {
        let (pending, mut asks) = (&self.pending, false);
        ancestry::walk(&mut self.buffer, [event.hash()], |_, it, meta| {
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
    fn add_auth_events_to_graph(&mut self, event: &Event) -> Result<()> {
        let Some(origin) = self.pending.get(event.id()).map(|waiting| waiting.origin.clone())
        else {
            return Ok(());
        };
        for &index in &event.auth {
            if self.mode().auth_result(&self.buffer.meta(index)?).is_none()
                && let Some(cited) = self.stored_as_received(index)?
                && !self.is_boundary_event(&cited)
            {
                self.pending.add(cited, &origin, NeededAs::Parent, Arrival::Fetched);
            }
        }
        Ok(())
    }

    /// Our user's `event` follows a boundary event that is set aside, and must not wait with it
    /// (ruling 5). `state` resolves those of its ancestors whose state is known, and is replaced once
    /// its parents have theirs.
    pub(crate) fn assume_state_for_own_event(&mut self, event: &Event, state: State) -> Result<()> {
        let state = self.with_senders_membership(event, state)?;
        self.buffer.amend(event.index, |meta| meta.supplied_state = Some(state))?;
        self.supplied.insert(event.index);
        self.bridge(event);
        Ok(())
    }

    /// Whether our user's `message` fails the state `before` it only because their join has lost there, while
    /// that state is a guess. Guesses are replaced one at a time, and clients must not lose it in between.
    pub(crate) fn fails_only_by_a_guess(&mut self, message: &Event, before: State) -> Result<bool> {
        if message.sender().server_name() != self.identity.server_name
            || message.state_key().is_some()
            || message.is_redaction()
            || self.row_of(message.index)?.is_none_or(|row| row.display != Display::Live)
            || self.buffer.meta(message.index)?.supplied_state.is_some()
            || self.buffer.meta(message.index)?.grounds.told.is_some()
            || self.known_from_parents(message, before)?.is_some()
        {
            return Ok(false);
        }
        let state = self.with_senders_membership(message, before)?;
        Ok(self.check_at(AuthMode::Full, message, &message.auth, state)?.is_ok())
    }

    /// The sender's join may lose among only some of the branches. A later ban is another matter.
    fn with_senders_membership(&mut self, event: &Event, mut state: State) -> Result<State> {
        let slot = Slot::member(event.sender());
        if let Some(cited) = AuthEvents::load(&self.buffer, &event.auth)?.in_slot(slot)
            && let Some(membership) = cited.entry()
            && state.get(&self.buffer, slot)?.is_none_or(|entry| entry.event < cited.index)
        {
            state = state.with(&mut self.buffer, membership)?;
        }
        Ok(state)
    }
}
