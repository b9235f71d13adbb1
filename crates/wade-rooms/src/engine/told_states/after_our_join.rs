//! After our join no peer's word enters a state (ruling 31; journal/derived-states.md).
//!
//! Any member can cite a parent that does not exist, and tell whatever state suits it. So a word there only
//! names events, which are then placed by [their own parents](crate::engine::receive::absent_parents).

use ruma::{EventId, ServerName};
use wade_graph::{Event, Graph, Membership, Prefix, State};
use wade_store::rooms::{EventMeta, FullGround};

use crate::{
    Arrival, Error, NeededAs, Result,
    engine::{Engine, receive::authorize::AuthMode},
};

impl Engine {
    /// Whether `event` seems older than our join, and no parent of it shows that to be false.
    pub(crate) fn needs_a_told_state(&mut self, event: &Event) -> Result<bool> {
        Ok(self.is_join_parent(event)
            || self.is_boundary_event(event)
                && self.has_a_past()
                && !self.has_an_own_parent(event)?)
    }

    /// Nothing is older than the room's creation.
    fn has_a_past(&self) -> bool {
        self.log.join_boundary().depth > 1
    }

    /// Whether we have added a parent of `event` to the graph since our join, which cannot be an ancestor of that.
    fn has_an_own_parent(&mut self, event: &Event) -> Result<bool> {
        let (mode, join) = (self.mode(), self.row_of_join());
        let is_own = |meta: &EventMeta| {
            mode.auth_result(meta).is_some() && !meta.below_join && meta.log_index >= Some(join)
        };
        for parent in event.prev_events() {
            if self.buffer.find_meta(parent)?.is_some_and(|(_, meta)| is_own(&meta)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `event` is a join of ours, or is seen not to descend from the one that began this participation.
    fn is_at_or_beside_a_join(&mut self, event: &Event) -> Result<bool> {
        let meta = self.buffer.meta(event.index)?;
        let is_our_join = event.membership() == Some(Membership::Join)
            && event.sender().server_name() == self.identity.server_name;
        if is_our_join
            || meta.below_join
            || meta.log_index.is_some_and(|row| row <= self.row_of_join())
            || self.has_assumed_state(event.index)
            || self.needs_a_told_state(event)?
            || self.follows_sealed_state(event)?
        {
            return Ok(true);
        }
        for parent in event.prev_events() {
            let Some((parent, meta)) = self.buffer.find_meta(parent)? else { return Ok(false) };
            if !meta.below_join && !self.needs_a_told_state(&*self.buffer.event(parent)?)? {
                return Ok(false);
            }
        }
        Ok(self.has_a_past() && !self.has_an_own_parent(event)?)
    }

    /// Whether all parents of `event` are here, and we cannot resolve their states for want of what a redaction
    /// has stripped from their power levels.
    fn merges_redacted_levels(&mut self, event: &Event) -> Result<bool> {
        let mut states = Vec::new();
        for parent in event.prev_events() {
            let result = self.buffer.find_meta(parent)?.and_then(|(_, it)| it.under_full_state);
            let Some(result) = result else { return Ok(false) };
            states.push(result.after);
        }
        self.differ_in_redacted_levels(&states)
    }

    /// Says whether what `source` has `told` of the state before `id` may become that state. If not, this makes
    /// of it all that it is good for. A witness that `vouches` for the very state that we have makes that known.
    pub(crate) fn hear_state(
        &mut self,
        id: &EventId,
        told: State,
        source: &ServerName,
        vouches: bool,
    ) -> Result<bool> {
        let (index, meta) =
            self.buffer.find_meta(id)?.ok_or_else(|| Error::Lacks(id.to_owned()))?;
        let event = self.buffer.event(index)?;
        if source == self.identity.server_name
            || meta.supplied_state.is_some()
            || self.is_at_or_beside_a_join(&event)?
            || self.merges_redacted_levels(&event)?
        {
            return Ok(true);
        }
        self.place_events_of(told, source)?;
        if let Some(ours) = meta.under_full_state.filter(|_| vouches)
            && matches!(meta.grounds.full, FullGround::Unknown { .. })
            && meta.grounds.told.is_none()
            && self.is_same_state(ours.before, told)?
        {
            self.buffer.amend(index, |meta| meta.grounds.told = Some(ours.before))?;
            self.reauthorize_from_supplied(index)?;
        }
        self.pending.mark_told(id);
        self.close_boundary_event(index, id);
        Ok(false)
    }

    /// Has those events of `state` added to the graph that are new to us, and no older than our join. One that
    /// our own state forbids may have been made up for the purpose, so it waits until something cites it.
    fn place_events_of(&mut self, state: State, source: &ServerName) -> Result<()> {
        let (mode, ours) = (self.mode(), self.join.last_supplied().unwrap_or(self.current.state()));
        for named in ours.diff(&self.buffer, state, Prefix::ALL)?.iter().filter_map(|it| it.new) {
            let meta = self.buffer.meta(named.event)?;
            if mode.auth_result(&meta).or(AuthMode::Full.auth_result(&meta)).is_none()
                && let event = self.buffer.event(named.event)?
                && !self.is_boundary_event(&event)
                && !self.is_pending_or_shelved(&event)
                && (mode != AuthMode::Full || !self.soft_fails_against(&event, ours)?)
                && let Some(stored) = self.stored_as_received(named.event)?
            {
                self.pending.add(stored, source, NeededAs::Parent, Arrival::Fetched);
            }
        }
        Ok(())
    }
}
