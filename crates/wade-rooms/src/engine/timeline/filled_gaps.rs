//! Showing the events of a gap that [soft-failed](crate::engine::judge::soft_failure) only because it was bridged.
//!
//! Since the bridge, the current state has had the effects of what follows the gap, so each event in it has been
//! tested against what came after it. Once the gap is filled they are tested again, against the state from
//! before the bridge. A gap may be of any length, so that takes as many turns as it needs.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;
use wade_graph::{Event, Graph, Membership, Slot};
use wade_store::rooms::{LogIndex, LogRow};

use super::{
    Timeline,
    display::Finding,
    state_before_gap::{Continuations, StateBeforeGap},
};
use crate::{
    Result,
    cache::ReadCache,
    engine::base::{Saved, impl_part},
};

pub(crate) struct FilledGaps {
    /// The rows to go back from, each with the row of the bridge that descends from it.
    unvisited: Saved<BTreeSet<(LogIndex, LogIndex)>>,
    /// A long gap can be bridged several times, from its far end backwards. These are the rows of the bridges
    /// that a way back has reached, each with the row of the first bridge that descends from it.
    inner_bridges: Saved<BTreeMap<LogIndex, LogIndex>>,
    /// The numbers of the events that have been tested.
    visited: RoaringBitmap,
    last_bridge: LogIndex,
}

impl FilledGaps {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let unvisited = Saved::load(cache, "filled gaps")?;
        let inner_bridges = Saved::load(cache, "inner bridges")?;
        Ok(Self {
            unvisited,
            inner_bridges,
            visited: RoaringBitmap::new(),
            last_bridge: LogIndex::MIN,
        })
    }

    /// The row of the first bridge that is known to descend from the one at `row`, or else that row.
    pub(crate) fn outermost_bridge(&self, row: LogIndex) -> LogIndex {
        self.inner_bridges.get(&row).copied().unwrap_or(row)
    }

    pub(crate) fn has_work(&self) -> bool {
        !self.unvisited.is_empty()
    }
}

impl_part!(FilledGaps { parts: [unvisited, inner_bridges], rest: [visited, last_bridge] });

impl Timeline<'_> {
    /// `parent` has turned up, and its child was added without it at the row `bridge`.
    pub(crate) fn reconsider_ancestors(&mut self, parent: &Event, bridge: LogIndex) -> Result<()> {
        let row = self.base.buffer.meta(parent.index)?.log_index;
        // What lies behind a later bridge may soft-fail yet.
        if let Some(row) = row
            && (self.judge().has_soft_failed_since(bridge)
                || self.base.has_a_bridge_after(bridge)?)
        {
            // A long gap has many bridges, and is not gone through again for each later one.
            if bridge < std::mem::replace(&mut self.own.filled_gaps.last_bridge, bridge) {
                self.own.filled_gaps.visited.clear();
            }
            self.own.filled_gaps.unvisited.insert((row, bridge));
        }
        Ok(())
    }

    /// Does one turn's share.
    pub(crate) fn reconsider_filled_gaps(&mut self) -> Result<()> {
        let mut share = 0..self.base.cache().tuning.reconsidered_rows;
        let mut known = Continuations::new();
        while self.own.filled_gaps.has_work()
            && share.next().is_some()
            && let Some((row, bridge)) = self.own.filled_gaps.unvisited.pop_last()
        {
            self.reconsider_row(row, bridge, &mut known)?;
        }
        Ok(())
    }

    fn reconsider_row(
        &mut self,
        row: LogIndex,
        bridge: LogIndex,
        known: &mut Continuations,
    ) -> Result<()> {
        let then = self.base.buffer.log_row(bridge)?;
        let (Some(then), Some(ancestor)) = (then, self.base.buffer.log_row(row)?) else {
            return Ok(());
        };
        if bridge < self.base.horizon.kept_from
            || !self.own.filled_gaps.visited.insert(ancestor.event.0)
        {
            return Ok(());
        }
        if let Some(message) = self.judge().hidden_event(row)?
            && match then.state.full() {
                Some(state) => {
                    let before = StateBeforeGap { row: bridge, state: state.state() };
                    self.passes_from(before, &message, known)?
                }
                None => self.passes_under_partial_state(&message, row, then, known)?,
            }
        {
            self.reconcile(&message, Finding::CurrentState { is_allowed: true })?;
        }
        let ancestor = self.base.buffer.event(ancestor.event)?;
        if self.base.is_bridge(&ancestor) && bridge < self.own.filled_gaps.outermost_bridge(row) {
            self.own.filled_gaps.inner_bridges.insert(row, bridge);
        }
        for parent in ancestor.prev_events() {
            if let Some((index, meta)) = self.base.buffer.find_meta(parent)?
                && let Some(row) = meta.log_index.filter(|&row| row >= bridge)
                && !self.own.filled_gaps.visited.contains(index.0)
            {
                self.own.filled_gaps.unvisited.insert((row, bridge));
            }
        }
        Ok(())
    }

    /// The state before `bridge` omits members and may rest on a forgery. So the state at our join must
    /// allow `message` too, and only its sender's own leave may have hidden it in `row`.
    fn passes_under_partial_state(
        &mut self,
        message: &Event,
        row: LogIndex,
        bridge: LogRow,
        known: &mut Continuations,
    ) -> Result<bool> {
        let join = LogIndex::start_of(bridge.log_index.participation());
        let join = self.base.buffer.log_row(join)?.filter(|_| join >= self.base.horizon.kept_from);
        let Some((join, (_, hidden_by))) = join.zip(self.hidden_while_out(row)?) else {
            return Ok(false);
        };
        let Some(at_join) = self.base.buffer.meta(join.event)?.under_full_state else {
            return Ok(false);
        };
        let (sender, before) = (Slot::member(message.sender()), bridge.state.known());
        // Anybody else needed the room to be open still.
        let membership = at_join.after.get(&self.base.buffer, sender)?.and_then(|it| it.membership);
        let is_omitted = matches!(membership, Some(Membership::Join | Membership::Invite))
            && before.get(&self.base.buffer, sender)?.is_none();
        let from_join = StateBeforeGap { row: join.log_index, state: at_join.after };
        let from_bridge = StateBeforeGap { row: bridge.log_index, state: before };
        Ok(self.passes_from(from_join, message, known)?
            && self.judge().would_pass_if_joined(message, before)?
            && (is_omitted || self.passes_from(from_bridge, message, known)?)
            && self.judge().would_pass_if_joined(message, hidden_by)?
            && self.has_only_left(sender, hidden_by)?)
    }
}
