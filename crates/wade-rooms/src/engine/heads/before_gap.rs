//! Heads from before a gap, which the event after the gap most likely descends from.
//!
//! While the gap is open we cannot see that it does. To resolve such a head with its own future can
//! undo what has happened since: it puts out whoever joined a room that has been closed again. So
//! where that would change the state, the head is *outlived*, and is a tip until the gap is filled.
//!
//! The harm comes from power events, which resolution replays before all else. So a head gives way
//! only to one that seems newer and wins. A member without power has no say in its depth or time.
//! It can hide one behind a gap, though, so that holds only until the event has come by another way.

use std::{collections::BTreeMap, sync::Arc};

use ruma::events::StateEventType::{RoomJoinRules, RoomPowerLevels};
use wade_graph::{
    Entry, Event, EventHash, EventIndex, Graph, Membership, Prefix, Slot, State, cites,
};
use wade_store::rooms::LogIndex;

use super::{resolve::Merge, room_heads::Heads};
use crate::{
    Result,
    ancestry::{Descent, any_descends, descends},
    engine::{Engine, receive::authorize::AuthMode},
    join_boundary::seems_newer,
};

/// The changes are read and resolved on the room's writer.
const MOST_CHANGES: usize = 4096;
/// Each may stay for good, and is looked at for every event.
const MOST_BRIDGES: usize = 8;
/// Each costs a walk.
const MOST_UNDONE: usize = 8;

/// The [bridges](crate::engine::told_states::bridges) that have outlived heads, with those heads.
pub(crate) type Outlived = BTreeMap<EventIndex, Vec<EventHash>>;

impl Engine {
    /// `event` has just come to count among `heads`, in `row`. The events before a lost one may come
    /// after those that follow it, so it may be outlived itself.
    pub(crate) fn drop_outlived(
        &mut self,
        heads: &mut Heads,
        event: &Event,
        row: LogIndex,
    ) -> Result<()> {
        if self.buffer.meta(event.index)?.supplied_state.is_some() && !self.is_boundary_event(event)
        {
            return self.drop_outlived_by(event, event, heads, heads.with_states().collect());
        }
        for bridge in Vec::from_iter(self.outlived.keys().copied()) {
            let its_row = self.buffer.meta(bridge)?.log_index;
            if its_row.is_some_and(|it| it < row && it.participation() == row.participation()) {
                self.drop_if_outlived(&*self.buffer.event(bridge)?, event, heads)?;
            }
        }
        if let Some(slot) = event.slot()
            && heads.contains(event.index)
            && heads.indexes().count() > 1
            && (is_power_event(event, slot) || self.has_a_head_before_a_gap(heads)?)
        {
            let bridges = self.open_bridges_before(row, MOST_BRIDGES)?;
            if bridges.is_empty() || !self.may_outlive_a_head(event, &bridges, heads)? {
                return Ok(());
            }
            for bridge in bridges {
                if self.is_any_older_than(&bridge, heads.indexes())?
                    && descends(&mut self.buffer, event, &bridge)? != Descent::No
                {
                    self.drop_outlived_by(&bridge, event, heads, heads.with_states().collect())?;
                }
            }
        }
        Ok(())
    }

    /// The first test of [`Self::drop_outlived_by`], made once for all `bridges`. Nearly every event fails it,
    /// and would otherwise cost a walk and a comparison of states for each.
    fn may_outlive_a_head(
        &mut self,
        event: &Event,
        bridges: &[Arc<Event>],
        heads: &Heads,
    ) -> Result<bool> {
        let Some(result) = self.buffer.meta(event.index)?.under_full_state else {
            return Ok(false);
        };
        for (head, state) in heads.with_states() {
            let head = self.buffer.event(head)?;
            if bridges.iter().any(|bridge| seems_newer(bridge, &head))
                && self.power_events_since(&head, state, result.after)?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Such a head may be harmless beside a power event, until a later change puts one of its entries in conflict.
    fn has_a_head_before_a_gap(&self, heads: &Heads) -> Result<bool> {
        let Some(bridge) = self.last_bridge() else { return Ok(false) };
        self.is_any_older_than(&*self.buffer.event(bridge)?, heads.indexes().take(MOST_BRIDGES))
    }

    fn is_any_older_than(
        &self,
        bridge: &Event,
        heads: impl Iterator<Item = EventIndex>,
    ) -> Result<bool> {
        for head in heads {
            if seems_newer(bridge, &*self.buffer.event(head)?) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For an `event` that has come to count later than `bridge`. The power event may follow that too.
    fn drop_if_outlived(&mut self, bridge: &Event, event: &Event, heads: &mut Heads) -> Result<()> {
        if !seems_newer(bridge, event) {
            return Ok(());
        }
        let others = heads.indexes().filter(|&head| head != event.index && head != bridge.index);
        for latest in Vec::from_iter([bridge.index].into_iter().chain(others.take(MOST_BRIDGES))) {
            let latest = self.buffer.event(latest)?;
            if heads.contains(event.index)
                && descends(&mut self.buffer, &latest, bridge)? != Descent::No
            {
                let new = heads.with_states().filter(|&(head, _)| head == event.index).collect();
                self.drop_outlived_by(bridge, &latest, heads, new)?;
            }
        }
        Ok(())
    }

    /// Compares the `candidates` with the state after `latest`, which is `bridge` or follows it.
    fn drop_outlived_by(
        &mut self,
        bridge: &Event,
        latest: &Event,
        heads: &mut Heads,
        candidates: Vec<(EventIndex, State)>,
    ) -> Result<()> {
        let Some(result) = self.buffer.meta(latest.index)?.under_full_state else { return Ok(()) };
        // That may be the power event itself, such as a kick of whoever set the topic in the gap.
        let (mut earlier, mut states) = (Vec::new(), vec![result.after]);
        for (head, state) in candidates {
            let head = self.buffer.event(head)?;
            if seems_newer(bridge, &head)
                && let Some(power_events) = self.power_events_since(&head, state, result.after)?
            {
                earlier.push((head, power_events));
                states.push(state);
            }
        }
        if earlier.is_empty()
            || earlier.len() == heads.indexes().count()
            || self.parents(AuthMode::Full, bridge)?.is_some()
        {
            return Ok(());
        }
        let resolved = self.resolve_now(&Merge::from_iter(states))?;
        if resolved.digest(&self.buffer)? == result.after.digest(&self.buffer)? {
            return Ok(());
        }
        let mut past = Vec::new();
        for (head, power_events) in earlier {
            if latest.index != bridge.index
                && self.undoes_only_what_crossed(&head, result.after, resolved)?
            {
                continue;
            }
            for entry in power_events {
                if resolved.get(&self.buffer, entry.slot)? == Some(entry)
                    && !self.is_seen_to_cross(entry.event, &head)?
                {
                    past.push(head);
                    break;
                }
            }
        }
        if past.is_empty() {
            return Ok(());
        }
        heads.give_up(&Vec::from_iter(past.iter().map(|head| head.index)));
        past.iter().try_for_each(|head| self.add_lasting_tip(head))?;
        let is_tip = |hash: &EventHash| self.tips.lasting().server_of(*hash).is_some();
        let outlived = self.outlived.entry(bridge.index).or_default();
        outlived.extend(past.iter().map(|head| head.hash()));
        outlived.retain(is_tip);
        if self.outlived.len() > MOST_BRIDGES {
            self.outlived.pop_first();
        }
        Ok(())
    }

    /// The power events by which `later` differs from the `state` after `head`. `None` if there are
    /// none, or if any of the differences does not seem newer.
    fn power_events_since(
        &self,
        head: &Event,
        state: State,
        later: State,
    ) -> Result<Option<Vec<Entry>>> {
        let changes = state.diff(&self.buffer, later, Prefix::ALL)?;
        if changes.len() > MOST_CHANGES {
            return Ok(None);
        }
        let mut power_events = Vec::new();
        for change in changes {
            let Some(new) = change.new else { return Ok(None) };
            // These cite what they replace. A ban must not give way to what merely crossed it.
            let is_citing = new.slot.is_member() || new.slot == Slot::of(RoomPowerLevels);
            if let Some(old) = change.old.filter(|_| is_citing)
                && !cites(&self.buffer, new, old)?
            {
                return Ok(None);
            }
            let event = self.buffer.event(new.event)?;
            if !seems_newer(&event, head) {
                return Ok(None);
            }
            power_events.extend(is_power_event(&event, new.slot).then_some(new));
        }
        Ok(Some(power_events).filter(|found| !found.is_empty()))
    }

    /// Whether all that `state` loses by being `resolved` with `head` is seen to be on a branch beside it.
    fn undoes_only_what_crossed(
        &mut self,
        head: &Event,
        state: State,
        resolved: State,
    ) -> Result<bool> {
        let changes = state.diff(&self.buffer, resolved, Prefix::ALL)?;
        for undone in changes.iter().filter_map(|it| it.old).take(MOST_UNDONE) {
            if !self.is_seen_to_cross(undone.event, head)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn is_seen_to_cross(&mut self, event: EventIndex, head: &Event) -> Result<bool> {
        Ok(any_descends(&mut self.buffer, [event], head)? == Descent::No)
    }

    /// `event` has been added to the graph. If heads gave way to it that it has crossed, they count again.
    pub(crate) fn restore_outlived_if_crossed(&mut self, event: &Event) -> Result<()> {
        let Some(entry) = event.entry().filter(|it| is_power_event(event, it.slot)) else {
            return Ok(());
        };
        for (bridge, heads) in Outlived::clone(&self.outlived) {
            let meta = self.buffer.meta(bridge)?;
            let Some((result, row)) = meta.under_full_state.zip(meta.log_index) else { continue };
            if result.before.get(&self.buffer, entry.slot)? != Some(entry) {
                continue;
            }
            for head in heads {
                if self.tips.lasting().server_of(head).is_some()
                    && let Some((head, _)) = self.buffer.find_meta_of(head)?
                    && self.is_seen_to_cross(event.index, &*self.buffer.event(head)?)?
                {
                    self.reauthorize_from(row);
                }
            }
        }
        Ok(())
    }

    /// Once the parents of `bridge` are here, those heads that they do not lead to count again.
    pub(crate) fn restore_outlived_if_filled(&mut self, bridge: &Event) -> Result<()> {
        if self.outlived.contains_key(&bridge.index)
            && self.parents(AuthMode::Full, bridge)?.is_some()
            && let Some(heads) = self.outlived.remove(&bridge.index)
            && heads.into_iter().any(|head| self.tips.lasting().server_of(head).is_some())
            && let Some(row) = self.buffer.meta(bridge.index)?.log_index
        {
            self.reauthorize_from(row);
        }
        Ok(())
    }
}

fn is_power_event(event: &Event, slot: Slot) -> bool {
    let is_removal = matches!(event.membership(), Some(Membership::Leave | Membership::Ban));
    [RoomPowerLevels, RoomJoinRules].map(Slot::of).contains(&slot)
        || is_removal && slot.is_member() && slot != Slot::member(event.sender())
}
