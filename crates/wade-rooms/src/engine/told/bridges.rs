//! Bridges: events that were added to the graph while a parent was absent.
//!
//! That parent is still sought, and the bridge is authorized again when it turns up. Nearly all have the state
//! of [their other parents](crate::engine::flows::receive::absent_parents). A further join of ours may have a told one,
//! and so may any bridge in an older database.

use std::collections::BTreeSet;

use wade_graph::{Event, EventHash, EventIndex, Graph};

use super::Corrections;
use crate::{Result, ancestry::parents, engine::base::AuthMode};

impl Corrections<'_> {
    /// `event` is about to be added to the graph with a state that is told or assumed. The parents of a boundary
    /// event are not sought, since their states would rest on a peer's word too.
    pub(crate) fn bridge(&mut self, event: &Event) {
        let sought = parents(event).filter(|_| !self.base.is_boundary_event(event));
        self.bridge_over(event, sought.collect());
    }

    /// `event` is about to be added to the graph without the `absent` ancestors.
    pub(crate) fn bridge_over(&mut self, event: &Event, absent: Vec<EventHash>) {
        self.timeline().record_skip(event);
        self.base.evidence.bridges.add(absent.into_iter().map(|parent| (parent, event.index)));
    }

    pub(crate) fn resume_seeking_holes(&mut self) -> Result<()> {
        let children =
            BTreeSet::from_iter(self.base.evidence.bridges.0.iter().map(|&(_, child)| child));
        for child in children {
            let child = self.base.buffer.event(child)?;
            self.base.seek_holes(&child, &self.base.author_or_us(&child))?;
        }
        Ok(())
    }

    /// A new participation leaves the parents that are still missing to backfill, until its state is full.
    pub(crate) fn leave_holes_to_backfill(&mut self) -> Result<()> {
        for (parent, child) in std::mem::take(&mut self.base.evidence.bridges.0) {
            let (of_parent, of_child) =
                (self.base.buffer.find_meta_of(parent)?, self.base.buffer.meta(child)?);
            // One that is stored may still have been waiting for its own parents.
            if of_parent.is_none_or(|(_, it)| it.log_index.is_none()) {
                let child = self.base.buffer.event(child)?;
                self.history().widen_gap(&child)?;
            }
            if of_parent.is_none_or(|(_, it)| it.under_full_state.is_none())
                && of_child.under_full_state.is_some()
                && of_child.supplied_state.is_none()
            {
                self.base.supplied.left_bridges.insert((parent, child));
            }
        }
        Ok(())
    }

    /// Seeks again the parents that earlier participations went on without. Their verdicts still stand, and the
    /// state at our join may follow from their states. Peers that denied a parent to a server which was out now serve it.
    pub(crate) fn take_up_left_bridges(&mut self) -> Result<()> {
        if self.base.supplied.left_bridges.is_empty() {
            return Ok(());
        }
        self.base.evidence.bridges.0.append(&mut self.base.supplied.left_bridges);
        self.resume_seeking_holes()
    }

    /// `child` leaves the graph, so its parents are of no more use.
    pub(crate) fn forget_bridge(&mut self, child: &Event) {
        if self.base.supplied.left_bridges.iter().any(|&(_, it)| it == child.index) {
            self.base.supplied.left_bridges.retain(|&(_, it)| it != child.index);
        }
        for parent in self.base.bridged_by(child) {
            self.base.evidence.bridges.0.remove(&(parent, child.index));
            if !self.base.is_bridged(parent) {
                self.base.pending.give_up_hole(&parent.event_id());
                self.base.agenda.absent.stop_awaiting(parent);
                if self.base.buffer.passed_through.contains_key(&parent) {
                    self.base.buffer.passed_through.remove(&parent);
                }
            }
        }
    }

    /// `parent` has just been added to the graph.
    pub(crate) fn check_bridges_from(&mut self, parent: &Event) -> Result<()> {
        let children = BTreeSet::from_iter(self.base.bridged_children(parent.hash()));
        for &child in &children {
            if let Some(own) = self.base.buffer.meta(child)?.log_index {
                let row = self.timeline.filled_gaps.outermost_bridge(own);
                self.timeline().reconsider_ancestors(parent, row)?;
                // Until now we could not tell what a change of the levels in the gap descends from.
                if let Some(then) = self.base.buffer.log_row(row)?.and_then(|row| row.state.full())
                {
                    let heads = self.present.heads.indexes().collect();
                    let current = self.present.current.state();
                    self.timeline().weigh_crossed_redactions(heads, then.state(), current)?;
                }
            }
        }
        if !children.is_empty() {
            self.timeline().withdraw_redactions_of_those_who_are_out()?;
        }
        children.into_iter().try_for_each(|child| self.replace_told_state(child))
    }

    /// `parent` has got a state, or is cut off. Has all authorized again that this changes, and says whether there is any.
    pub(crate) fn correct_bridges_from(&mut self, parent: &Event) -> Result<bool> {
        let mut has_changed = false;
        for child in Vec::from_iter(self.base.bridged_children(parent.hash())) {
            has_changed |= self.correct_derived_state(child)?;
            // Those that `parent` does not lead to count again.
            if self.base.buffer.passed_through.contains_key(&parent.hash())
                && self.base.buffer.meta(child)?.supplied_state.is_some()
            {
                self.judge().reauthorize_from_supplied(child)?;
            }
        }
        Ok(has_changed)
    }

    /// For the end of a re-authorization, which passes a bridge before it passes the parents that came late.
    pub(crate) fn check_all_bridges(&mut self) -> Result<()> {
        for child in
            BTreeSet::from_iter(self.base.evidence.bridges.0.iter().map(|&(_, child)| child))
        {
            self.replace_told_state(child)?;
            self.correct_derived_state(child)?;
        }
        Ok(())
    }

    /// Says whether the parents of `bridge` now give another state.
    fn correct_derived_state(&mut self, bridge: EventIndex) -> Result<bool> {
        let (event, meta) = (self.base.buffer.event(bridge)?, self.base.buffer.meta(bridge)?);
        let result = meta.under_full_state.filter(|_| meta.supplied_state.is_none());
        let Some((result, parents)) = result.zip(self.judge().parents_with_a_say(&event)?) else {
            return Ok(false);
        };
        let derived = self.base.resolve_now(&parents.states)?;
        let differs = !self.judge().is_same_state(derived, result.before)?;
        if differs {
            self.judge().note_correction();
        }
        // The states that were told since then lack whatever we had wrongly rejected.
        if differs && meta.log_index < Some(self.base.log.floor()) {
            for told in self.base.supplied.at().clone() {
                if !self.base.supplied.is_earlier(told) {
                    self.base.supplied.check(told, &self.base.identity.server_name);
                }
            }
        }
        if differs || self.judge().has_better_grounds(&event, derived)? {
            self.judge().reauthorize_from_supplied(bridge)?;
        }
        Ok(differs)
    }

    fn replace_told_state(&mut self, bridge: EventIndex) -> Result<()> {
        if self.base.buffer.meta(bridge)?.supplied_state.is_some()
            && let event = self.base.buffer.event(bridge)?
            && let Some(derived) = self.judge().derive_now(AuthMode::Full, &event)?
        {
            let known = self.judge().known_from_parents(&event, derived.state)?;
            self.overrule_supplied_state(bridge, derived.state, known)?;
        }
        Ok(())
    }
}
