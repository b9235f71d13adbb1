//! Bridges: events that were added to the graph while a parent was absent.
//!
//! That parent is still sought, and the bridge is authorized again when it turns up. Nearly all have the state
//! of [their other parents](crate::engine::receive::absent_parents). A further join of ours may have a told one,
//! and so may any bridge in an older database.

use std::collections::{BTreeMap, BTreeSet};

use ruma::ServerName;
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventHash, EventIndex, Graph, Pdu};
use wade_store::rooms::LogIndex;

use crate::{
    NeededAs, Result,
    ancestry::parents,
    engine::{Engine, receive::authorize::AuthMode},
};

/// An older database lists here the heads that were taken for ancestors of a bridge, by that bridge.
const OUTLIVED_FIELD: &str = "outlived heads";

/// The ancestors that each bridge was added without, each with the bridge.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Bridges(BTreeSet<(EventHash, EventIndex)>);

impl Engine {
    /// `event` is about to be added to the graph with a state that is told or assumed. The parents of a boundary
    /// event are not sought, since their states would rest on a peer's word too.
    pub(crate) fn bridge(&mut self, event: &Event) {
        let sought = parents(event).filter(|_| !self.is_boundary_event(event));
        self.bridge_over(event, sought.collect());
    }

    /// `event` is about to be added to the graph without the `absent` ancestors.
    pub(crate) fn bridge_over(&mut self, event: &Event, absent: Vec<EventHash>) {
        self.record_skip(event);
        if !absent.is_empty() {
            self.bridges.0.extend(absent.into_iter().map(|parent| (parent, event.index)));
        }
    }

    pub(crate) fn is_bridge_over(&self, child: EventIndex, parent: EventHash) -> bool {
        self.bridges.0.contains(&(parent, child))
    }

    pub(crate) fn is_bridge(&self, event: &Event) -> bool {
        parents(event).any(|parent| self.is_bridge_over(event.index, parent))
    }

    /// The ancestors that `child` was added without.
    fn bridged_by(&self, child: &Event) -> BTreeSet<EventHash> {
        let (mut unvisited, mut found) = (Vec::from_iter(parents(child)), BTreeSet::new());
        while let Some(next) = unvisited.pop() {
            if self.is_bridge_over(child.index, next) && found.insert(next) {
                unvisited.extend(self.buffer.passed_through.get(&next).into_iter().flatten());
            }
        }
        found
    }

    /// The parents of `child` may be owed to us, and a server that we know of only from its state
    /// may have them.
    pub(crate) fn seek_holes(&mut self, child: &Event, origin: &ServerName) -> Result<()> {
        for parent in self.bridged_by(child).iter().map(EventHash::event_id) {
            if self.buffer.find(&parent)?.is_some() {
                self.request_parent(&parent, child, origin)?;
            } else if self.pending.get(&parent).is_none() {
                self.pending.seek(&parent, self.request(NeededAs::Hole, child, origin));
            }
        }
        Ok(())
    }

    /// Keeps the heads of [`OUTLIVED_FIELD`] behind their bridges, as if they were parents of an absent parent.
    /// To resolve one with its own future could undo what has happened since.
    pub(crate) fn keep_outlived_heads_behind(&mut self) -> Result<()> {
        let cache = self.cache();
        let outlived: Option<BTreeMap<EventIndex, Vec<EventHash>>> =
            cache.store.room_field(cache.number, OUTLIVED_FIELD)?;
        for (bridge, heads) in outlived.into_iter().flatten() {
            for parent in parents(&*self.buffer.event(bridge)?) {
                let stored = self.buffer.find_meta_of(parent)?;
                if stored.is_none_or(|(_, meta)| meta.under_full_state.is_none()) {
                    self.buffer.passed_through.entry(parent).or_default().extend(&heads);
                }
            }
            self.buffer.batch.remove_room_field(self.buffer.cache.number, OUTLIVED_FIELD);
        }
        Ok(())
    }

    /// A hole is closed only when `parent` is in the graph. Its child is not pending, and so would
    /// not notice that it has been stored as an outlier, or has had to make way.
    pub(crate) fn seek_if_bridged(&mut self, parent: &Pdu) -> Result<()> {
        let child = self.bridged_children(parent.hash()).next();
        let Some(child) = child.filter(|_| self.pending.get(parent.id()).is_none()) else {
            return Ok(());
        };
        let child = self.buffer.event(child)?;
        self.seek_holes(&child, &self.author_or_us(&child))
    }

    pub(crate) fn resume_seeking_holes(&mut self) -> Result<()> {
        let children = BTreeSet::from_iter(self.bridges.0.iter().map(|&(_, child)| child));
        for child in children {
            let child = self.buffer.event(child)?;
            self.seek_holes(&child, &self.author_or_us(&child))?;
        }
        Ok(())
    }

    /// A new participation leaves the parents that are still missing to backfill, until its state is full.
    pub(crate) fn leave_holes_to_backfill(&mut self) -> Result<()> {
        for (parent, child) in std::mem::take(&mut self.bridges.0) {
            let (of_parent, of_child) =
                (self.buffer.find_meta_of(parent)?, self.buffer.meta(child)?);
            // One that is stored may still have been waiting for its own parents.
            if of_parent.is_none_or(|(_, it)| it.log_index.is_none()) {
                self.widen_gap(&*self.buffer.event(child)?)?;
            }
            if of_parent.is_none_or(|(_, it)| it.under_full_state.is_none())
                && of_child.under_full_state.is_some()
                && of_child.supplied_state.is_none()
            {
                self.supplied.left_bridges.insert((parent, child));
            }
        }
        Ok(())
    }

    /// Seeks again the parents that earlier participations went on without. Their verdicts still stand, and the
    /// state at our join may follow from their states. Peers that denied a parent to a server which was out now serve it.
    pub(crate) fn take_up_left_bridges(&mut self) -> Result<()> {
        if self.supplied.left_bridges.is_empty() {
            return Ok(());
        }
        self.bridges.0.append(&mut self.supplied.left_bridges);
        self.resume_seeking_holes()
    }

    /// `child` leaves the graph, so its parents are of no more use.
    pub(crate) fn forget_bridge(&mut self, child: &Event) {
        if self.supplied.left_bridges.iter().any(|&(_, it)| it == child.index) {
            self.supplied.left_bridges.retain(|&(_, it)| it != child.index);
        }
        for parent in self.bridged_by(child) {
            self.bridges.0.remove(&(parent, child.index));
            if !self.is_bridged(parent) {
                self.pending.give_up_hole(&parent.event_id());
                self.absent.stop_awaiting(parent);
                if self.buffer.passed_through.contains_key(&parent) {
                    self.buffer.passed_through.remove(&parent);
                }
            }
        }
    }

    /// Whether a child of `parent` was added to the graph without it.
    pub(crate) fn is_bridged(&self, parent: EventHash) -> bool {
        self.bridged_children(parent).next().is_some()
    }

    /// The row of the first bridge that may still lack an ancestor. Those before it have all theirs,
    /// back to our join.
    pub(crate) fn first_row_after_a_gap(&mut self) -> Result<LogIndex> {
        let mut spans = BTreeSet::new();
        for (parent, child) in self.bridges.0.clone() {
            let filled = self.buffer.find_meta_of(parent)?.and_then(|(_, it)| it.log_index);
            let bridged = self.buffer.meta(child)?.log_index;
            spans.extend(bridged.map(|row| (row, filled.unwrap_or(LogIndex::MAX))));
        }
        // A gap may have been filled only with a further bridge.
        let earlier = |first, (bridged, filled)| if filled >= first { bridged } else { first };
        Ok(spans.into_iter().rev().fold(LogIndex::MAX, earlier))
    }

    pub(crate) fn has_bridges(&self) -> bool {
        !self.bridges.0.is_empty()
    }

    pub(crate) fn has_a_bridge_after(&mut self, row: LogIndex) -> Result<bool> {
        for child in
            BTreeSet::from_iter(self.bridges.0.iter().map(|&(_, child)| child)).into_iter().rev()
        {
            if self.buffer.meta(child)?.log_index > Some(row) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn bridged_children(&self, parent: EventHash) -> impl Iterator<Item = EventIndex> {
        let range = self.bridges.0.range((parent, EventIndex(0))..=(parent, EventIndex(u32::MAX)));
        range.map(|&(_, child)| child)
    }

    /// `parent` has just been added to the graph.
    pub(crate) fn check_bridges_from(&mut self, parent: &Event) -> Result<()> {
        let children = BTreeSet::from_iter(self.bridged_children(parent.hash()));
        for &child in &children {
            if let Some(own) = self.buffer.meta(child)?.log_index {
                let row = self.filled_gaps.outermost_bridge(own);
                self.reconsider_ancestors(parent, row)?;
                // Until now we could not tell what a change of the levels in the gap descends from.
                if let Some(then) = self.buffer.log_row(row)?.and_then(|row| row.state.full()) {
                    let heads = self.heads.indexes().collect();
                    self.weigh_crossed_redactions(heads, then.state(), self.current.state())?;
                }
            }
        }
        if !children.is_empty() {
            self.withdraw_redactions_of_those_who_are_out()?;
        }
        children.into_iter().try_for_each(|child| self.replace_told_state(child))
    }

    /// `parent` has got a state, or is cut off. Has all authorized again that this changes, and says whether there is any.
    pub(crate) fn correct_bridges_from(&mut self, parent: &Event) -> Result<bool> {
        let mut has_changed = false;
        for child in Vec::from_iter(self.bridged_children(parent.hash())) {
            has_changed |= self.correct_derived_state(child)?;
            // Those that `parent` does not lead to count again.
            if self.buffer.passed_through.contains_key(&parent.hash())
                && self.buffer.meta(child)?.supplied_state.is_some()
            {
                self.reauthorize_from_supplied(child)?;
            }
        }
        Ok(has_changed)
    }

    /// For the end of a re-authorization, which passes a bridge before it passes the parents that came late.
    pub(crate) fn check_all_bridges(&mut self) -> Result<()> {
        for child in BTreeSet::from_iter(self.bridges.0.iter().map(|&(_, child)| child)) {
            self.replace_told_state(child)?;
            self.correct_derived_state(child)?;
        }
        Ok(())
    }

    /// Says whether the parents of `bridge` now give another state.
    fn correct_derived_state(&mut self, bridge: EventIndex) -> Result<bool> {
        let (event, meta) = (self.buffer.event(bridge)?, self.buffer.meta(bridge)?);
        let result = meta.under_full_state.filter(|_| meta.supplied_state.is_none());
        let Some((result, parents)) = result.zip(self.parents_with_a_say(&event)?) else {
            return Ok(false);
        };
        let derived = self.resolve_now(&parents.states)?;
        let differs = !self.is_same_state(derived, result.before)?;
        if differs {
            self.note_correction();
        }
        // The states that were told since then lack whatever we had wrongly rejected.
        if differs && meta.log_index < Some(self.log.floor()) {
            for told in self.supplied.at().clone() {
                if !self.supplied.is_earlier(told) {
                    self.supplied.check(told, &self.identity.server_name);
                }
            }
        }
        if differs || self.has_better_grounds(&event, derived)? {
            self.reauthorize_from_supplied(bridge)?;
        }
        Ok(differs)
    }

    fn replace_told_state(&mut self, bridge: EventIndex) -> Result<()> {
        if self.buffer.meta(bridge)?.supplied_state.is_some()
            && let event = self.buffer.event(bridge)?
            && let Some(derived) = self.derive_now(AuthMode::Full, &event)?
        {
            let known = self.known_from_parents(&event, derived.state)?;
            self.overrule_supplied_state(bridge, derived.state, known)?;
        }
        Ok(())
    }
}
