//! After our join no peer's word enters a state (ruling 31; journal/derived-states.md).
//!
//! Any member can cite a parent that does not exist, and tell whatever state suits it. So a word there only
//! names events, which are then placed by [their own parents](crate::engine::flows::receive::absent_parents).

use ruma::{EventId, ServerName};
use wade_graph::{Event, Graph, Membership, Prefix, State};
use wade_store::rooms::{EventMeta, FullGround};

use super::Corrections;
use crate::{
    Error, NeededAs, Result,
    engine::base::{Arrival, AuthMode},
    our_join::{is_since_join, is_up_to_join},
};

impl Corrections<'_> {
    /// Whether `event` seems older than our join, and no parent of it shows that to be false.
    pub(crate) fn needs_a_told_state(&mut self, event: &Event) -> Result<bool> {
        Ok(self.base.is_join_parent(event)
            || self.base.is_boundary_event(event)
                && self.base.log.join_boundary().has_a_past()
                && !self.has_an_own_parent(event)?)
    }

    /// Whether we have added a parent of `event` to the graph since our join, which cannot be an ancestor of that.
    fn has_an_own_parent(&mut self, event: &Event) -> Result<bool> {
        let (mode, join) = (self.base.mode(), self.base.row_of_join());
        let is_own =
            |meta: &EventMeta| mode.auth_result(meta).is_some() && is_since_join(meta, join);
        for parent in event.prev_events() {
            if self.base.buffer.find_meta(parent)?.is_some_and(|(_, meta)| is_own(&meta)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `event` is a join of ours, or is seen not to descend from the one that began this participation.
    fn is_at_or_beside_a_join(&mut self, event: &Event) -> Result<bool> {
        let meta = self.base.buffer.meta(event.index)?;
        let is_our_join = event.membership() == Some(Membership::Join)
            && event.sender().server_name() == self.base.identity.server_name;
        if is_our_join
            || is_up_to_join(&meta, self.base.row_of_join())
            || self.base.has_assumed_state(event.index)
            || self.needs_a_told_state(event)?
            || self.base.follows_sealed_state(event)?
        {
            return Ok(true);
        }
        for parent in event.prev_events() {
            let Some((parent, meta)) = self.base.buffer.find_meta(parent)? else {
                return Ok(false);
            };
            if !meta.below_join && !self.needs_a_told_state(&*self.base.buffer.event(parent)?)? {
                return Ok(false);
            }
        }
        Ok(self.base.log.join_boundary().has_a_past() && !self.has_an_own_parent(event)?)
    }

    /// Whether all parents of `event` are here, and we cannot resolve their states for want of what a redaction
    /// has stripped from their power levels.
    fn merges_redacted_levels(&mut self, event: &Event) -> Result<bool> {
        let mut states = Vec::new();
        for parent in event.prev_events() {
            let result =
                self.base.buffer.find_meta(parent)?.and_then(|(_, it)| it.under_full_state);
            let Some(result) = result else { return Ok(false) };
            states.push(result.after);
        }
        self.judge().differ_in_redacted_levels(&states)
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
            self.base.buffer.find_meta(id)?.ok_or_else(|| Error::Lacks(id.to_owned()))?;
        let event = self.base.buffer.event(index)?;
        if source == self.base.identity.server_name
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
            && self.judge().is_same_state(ours.before, told)?
        {
            self.base.buffer.set_told_state(index, Some(ours.before))?;
            self.judge().reauthorize_from_supplied(index)?;
        }
        self.base.pending.mark_told(id);
        self.base.close_boundary_event(index, id);
        Ok(false)
    }

    /// Has those events of `state` added to the graph that are new to us, and no older than our join. One that
    /// our own state forbids may have been made up for the purpose, so it waits until something cites it.
    fn place_events_of(&mut self, state: State, source: &ServerName) -> Result<()> {
        let (mode, ours) = (
            self.base.mode(),
            self.base.join.last_supplied().unwrap_or(self.present.current.state()),
        );
        for named in
            ours.diff(&self.base.buffer, state, Prefix::ALL)?.iter().filter_map(|it| it.new)
        {
            let meta = self.base.buffer.meta(named.event)?;
            if mode.auth_result(&meta).or(AuthMode::Full.auth_result(&meta)).is_none()
                && let event = self.base.buffer.event(named.event)?
                && !self.base.is_boundary_event(&event)
                && !self.base.is_pending_or_shelved(&event)
                && (mode != AuthMode::Full || !self.judge().soft_fails_against(&event, ours)?)
                && let Some(stored) = self.base.stored_as_received(named.event)?
            {
                self.base.pending.add(stored, source, NeededAs::Parent, Arrival::Fetched);
            }
        }
        Ok(())
    }
}
