//! A supplied state never lacks what we have derived for one of its event's parents (ruling 9).
//!
//! The event takes the place of those parents among the heads. So a member could undo anything by
//! withholding a parent that descends from it, telling a state without it, and then handing the
//! parent over. A second parent that does not exist would keep us from ever deriving the true state.

use wade_graph::{
    Edits, Event, EventHash, EventIndex, Graph, Prefix, State, filled, without_forbidden,
};
use wade_store::rooms::{AuthResult, LogIndex};

use super::Corrections;
use crate::{Result, engine::base::AuthMode, our_join::own_state_after};

impl Corrections<'_> {
    /// The state before `child` has just been supplied.
    pub(super) fn await_parents(&mut self, child: EventIndex) -> Result<()> {
        let event = self.base.buffer.event(child)?;
        let parents = event.prev_events().iter().filter_map(|id| EventHash::of(id));
        self.base.supplied.children.extend(parents.map(|parent| (parent, child)));
        self.fill_from_parents(child).map(drop)
    }

    /// `parent` has just been authorized under full state. Says whether a supplied state lacked
    /// some of the state after it.
    pub(crate) fn fill_children_of(&mut self, parent: &Event) -> Result<bool> {
        let mut has_changed = false;
        for child in self.supplied_children_of(parent) {
            has_changed |= self.fill_from_parents(child)?;
        }
        Ok(has_changed)
    }

    /// Those children of `parent` whose state a peer has supplied.
    pub(super) fn supplied_children_of(&self, parent: &Event) -> Vec<EventIndex> {
        let range = (parent.hash(), EventIndex(0))..=(parent.hash(), EventIndex(u32::MAX));
        self.base.supplied.children.range(range).map(|&(_, child)| child).collect()
    }

    fn fill_from_parents(&mut self, child: EventIndex) -> Result<bool> {
        let meta = self.base.buffer.meta(child)?;
        let Some(supplied) = meta.supplied_state else { return Ok(false) };
        let (is_guess, row) = (meta.grounds.told.is_none(), meta.log_index);
        let (event, mut states) = (self.base.buffer.event(child)?, Vec::new());
        let mut has_late_parent = false;
        for parent in event.prev_events() {
            if let Some((parent, meta)) = self.base.buffer.find_meta(parent)?
                && let Some(AuthResult { after, .. }) = meta.under_full_state
                // The child may belong to a made-up participation, whose members must not learn that state.
                && !self.base.has_sealed_state(parent)?
                && (is_guess || meta.has_known_full_state())
                && (own_state_after(&meta, self.base.row_of_join()).is_some()
                    || meta.has_known_full_state() && !self.base.is_boundary_event(&event)
                    || self.has_more_since_join(after, supplied)?)
            {
                states.push(after);
                has_late_parent |= row.is_some() && meta.log_index > row;
            }
        }
        let participation = self.base.log.participation();
        if states.is_empty() || self.judge().leads_to_state_at_join(participation, child)? {
            return Ok(false);
        }
        let state = match self.judge().derive_now(AuthMode::Full, &event)? {
            Some(derived) => {
                let known = self.judge().known_from_parents(&event, derived.state)?;
                self.overrule_supplied_state(child, derived.state, known)?;
                return Ok(self.base.buffer.meta(child)?.supplied_state != Some(supplied));
            }
            None => {
                let known = self.base.resolve_now(&self.base.merge_in(AuthMode::Full, states))?;
                // A parent may be on any old branch, with events that the room has since forbidden.
                let present = if self.base.join.is_partial() {
                    supplied
                } else {
                    self.present.current.state()
                };
                let (graph, version) = (&mut self.base.buffer, self.base.version);
                let known = without_forbidden(graph, version, known, present, supplied)?;
                let state = filled(graph, version, known, supplied)?;
                if has_late_parent {
                    state
                } else {
                    self.with_guarded_entries(state, supplied, row)?
                }
            }
        };
        let differs = state.digest(&self.base.buffer)? != supplied.digest(&self.base.buffer)?;
        Ok(differs && self.judge().replace_supplied_state(child, supplied, state)?)
    }

    /// `state`, with those events of our graph that both `supplied` and our own state had when it was taken, at `row`.
    /// They are not on the peer's word. They may be there to make that harmless, and need not pass on an old parent's branch.
    fn with_guarded_entries(
        &mut self,
        state: State,
        supplied: State,
        row: Option<LogIndex>,
    ) -> Result<State> {
        let ours = match row {
            Some(row) => self.base.buffer.log_row(row)?.and_then(|row| row.state.full()),
            None => self.base.state(self.present).full(),
        };
        let Some(ours) = ours else { return Ok(state) };
        let mut kept = Edits::new();
        for entry in
            state.diff(&self.base.buffer, supplied, Prefix::ALL)?.iter().filter_map(|it| it.new)
        {
            let meta = self.base.buffer.meta(entry.event)?;
            if ours.state().get(&self.base.buffer, entry.slot)? == Some(entry)
                && own_state_after(&meta, self.base.row_of_join()).is_some()
                && !meta.is_rejected()
            {
                kept.insert(entry.slot, Some(entry));
            }
        }
        self.base.edit_state(state, kept)
    }

    /// Whether `state` has an event from after our join that `other` lacks. An event that seems older
    /// than our join may have lied about its depth.
    fn has_more_since_join(&mut self, state: State, other: State) -> Result<bool> {
        for change in other.diff(&self.base.buffer, state, Prefix::ALL)? {
            if let Some(new) = change.new
                && own_state_after(&self.base.buffer.meta(new.event)?, self.base.row_of_join())
                    .is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
