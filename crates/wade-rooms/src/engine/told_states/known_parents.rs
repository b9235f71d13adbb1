//! A supplied state never lacks what we have derived for one of its event's parents (ruling 9).
//!
//! The event takes the place of those parents among the heads. So a member could undo anything by
//! withholding a parent that descends from it, telling a state without it, and then handing the
//! parent over. A second parent that does not exist would keep us from ever deriving the true state.

use ruma::events::StateEventType::RoomPowerLevels;
use wade_graph::{
    Edits, Event, EventHash, EventIndex, Graph, Prefix, Slot, State, filled, without_forbidden,
};
use wade_store::rooms::{AuthResult, LogIndex};

use crate::{
    Result,
    engine::{Engine, receive::authorize::AuthMode},
    guesses::known_state_after,
    join_boundary::own_state_after,
    losers::without_losers,
};

impl Engine {
    /// The state before `child` has just been supplied.
    pub(super) fn await_parents(&mut self, child: EventIndex) -> Result<()> {
        let event = self.buffer.event(child)?;
        let parents = event.prev_events().iter().filter_map(|id| EventHash::of(id));
        self.supplied.children.extend(parents.map(|parent| (parent, child)));
        self.fill_from_parents(child).map(drop)
    }

    /// The state before `child` is an arbiter's, which has filled it from these parents already. To fill it again
    /// could give another state on each server. A parent that is yet to come still counts.
    pub(super) fn stop_filling_from_known_parents(&mut self, child: EventIndex) -> Result<()> {
        for id in self.buffer.event(child)?.prev_events() {
            if let Some(parent) = EventHash::of(id)
                && self.buffer.find_meta(id)?.is_some_and(|(_, it)| it.under_full_state.is_some())
            {
                self.supplied.children.remove(&(parent, child));
            }
        }
        Ok(())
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
    pub(crate) fn supplied_children_of(&self, parent: &Event) -> Vec<EventIndex> {
        let range = (parent.hash(), EventIndex(0))..=(parent.hash(), EventIndex(u32::MAX));
        self.supplied.children.range(range).map(|&(_, child)| child).collect()
    }

    /// A member may have told a state that has `event` before that reached us. So may one that passed for a
    /// witness by the very power levels that lose to it.
    ///
    /// Call it only when `event` is added to the graph. In a re-authorization, a parent could put back
    /// what this takes out, without end.
    pub(crate) fn drop_losers_of_races_with(&mut self, event: &Event) -> Result<()> {
        let Some(entry) = event.entry() else { return Ok(()) };
        let (join, row) = (self.row_of_join(), self.buffer.meta(event.index)?.log_index);
        // A peer's state is made of events that are on disk, so most events are sought in none.
        let may_have_it = match self.buffer.is_uncommitted(event) {
            true => self.supplied_children_of(event),
            false => self.supplied.at().iter().copied().collect(),
        };
        for at in may_have_it.into_iter().rev() {
            let meta = self.buffer.meta(at)?;
            if let Some(supplied) =
                meta.supplied_state.filter(|_| meta.log_index < row && !meta.below_join)
                && supplied.get(&self.buffer, entry.slot)? == Some(entry)
            {
                let edits = without_losers(
                    &mut self.buffer,
                    self.version,
                    supplied,
                    [entry],
                    |buffer, it| Ok(known_state_after(&buffer.meta(it)?, join)),
                    |buffer, one, other| crate::ancestry::descends(buffer, one, other),
                )?;
                let levels = Slot::of(RoomPowerLevels);
                if edits.keys().any(|&slot| slot == levels || meta.grounds.told.is_none())
                    && self.parents(AuthMode::Full, &*self.buffer.event(at)?)?.is_none()
                {
                    self.buffer.amend(at, |meta| meta.grounds.told = None)?;
                    let state = self.edit_state(supplied, edits)?;
                    self.replace_supplied_state(at, supplied, state)?;
                }
            }
        }
        Ok(())
    }

    fn fill_from_parents(&mut self, child: EventIndex) -> Result<bool> {
        let meta = self.buffer.meta(child)?;
        let Some(supplied) = meta.supplied_state else { return Ok(false) };
        let (is_guess, row) = (meta.grounds.told.is_none(), meta.log_index);
        let (event, mut states) = (self.buffer.event(child)?, Vec::new());
        let mut has_late_parent = false;
        for parent in event.prev_events() {
            if let Some((parent, meta)) = self.buffer.find_meta(parent)?
                && let Some(AuthResult { after, .. }) = meta.under_full_state
                // The child may belong to a made-up participation, whose members must not learn that state.
                && !self.has_sealed_state(parent)?
                && (is_guess || meta.has_known_full_state())
                && (own_state_after(&meta, self.row_of_join()).is_some()
                    || meta.has_known_full_state() && !self.is_boundary_event(&event)
                    || self.has_more_since_join(after, supplied)?)
            {
                states.push(after);
                has_late_parent |= row.is_some() && meta.log_index > row;
            }
        }
        if states.is_empty() || self.leads_to_state_at_join(self.log.participation(), child)? {
            return Ok(false);
        }
        let state = match self.derive_now(AuthMode::Full, &event)? {
            Some(derived) => {
                let known = self.known_from_parents(&event, derived.state)?;
                self.overrule_supplied_state(child, derived.state, known)?;
                return Ok(self.buffer.meta(child)?.supplied_state != Some(supplied));
            }
            None => {
                let known = self.resolve_now(&self.merge_in(AuthMode::Full, states))?;
                // A parent may be on any old branch, with events that the room has since forbidden.
                let present = if self.join.is_partial() { supplied } else { self.current.state() };
                let (graph, version) = (&mut self.buffer, self.version);
                let known = without_forbidden(graph, version, known, present, supplied)?;
                let state = filled(graph, version, known, supplied)?;
                if has_late_parent {
                    state
                } else {
                    self.with_guarded_entries(state, supplied, row)?
                }
            }
        };
        let differs = state.digest(&self.buffer)? != supplied.digest(&self.buffer)?;
        Ok(differs && self.replace_supplied_state(child, supplied, state)?)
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
            Some(row) => self.buffer.log_row(row)?.and_then(|row| row.state.full()),
            None => self.state().full(),
        };
        let Some(ours) = ours else { return Ok(state) };
        let mut kept = Edits::new();
        for entry in state.diff(&self.buffer, supplied, Prefix::ALL)?.iter().filter_map(|it| it.new)
        {
            let meta = self.buffer.meta(entry.event)?;
            if ours.state().get(&self.buffer, entry.slot)? == Some(entry)
                && own_state_after(&meta, self.row_of_join()).is_some()
                && !meta.is_rejected()
            {
                kept.insert(entry.slot, Some(entry));
            }
        }
        self.edit_state(state, kept)
    }

    /// What has expired is as good as older than our join.
    fn row_of_join(&self) -> LogIndex {
        self.log.start().max(self.horizon.kept_from)
    }

    /// Whether `state` has an event from after our join that `other` lacks. An event that seems older
    /// than our join may have lied about its depth.
    fn has_more_since_join(&mut self, state: State, other: State) -> Result<bool> {
        for change in other.diff(&self.buffer, state, Prefix::ALL)? {
            if let Some(new) = change.new
                && own_state_after(&self.buffer.meta(new.event)?, self.row_of_join()).is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
