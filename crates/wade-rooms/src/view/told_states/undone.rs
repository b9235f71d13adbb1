//! Entries that a stale supplied state has undone here, and that a peer has kept (ruling 9).
//!
//! Each server guards a member's word with its own state of that moment. One that hears it early keeps it,
//! since it does no harm yet. One that hears it after a demotion fills it up with the room's later changes.
//! For the two to agree, the first must take those changes from the second. Whether it may is read
//! from the graph alone, so it does not matter what came when.

use std::{collections::BTreeSet, sync::Arc};

use wade_graph::{
    AuthEvents, Edits, Entry, Event, EventIndex, Graph, Prefix, State, cites, without_forbidden,
};

use crate::{
    Result, View,
    ancestry::{Descent, plausibly_descends},
    join_boundary::own_state_after,
    scratch::Scratch,
};

/// How many changes of one slot are searched for one that was made on top of an entry.
const MOST_CHANGES: usize = 256;

impl View {
    /// Those of a stranger's `additions` to the state `supplied` before `event` for which our own graph vouches,
    /// though they seem newer than the event or our present state forbids them. None unless that has lost one.
    pub(super) fn regained(
        &self,
        supplied: State,
        event: &Event,
        additions: &Edits,
    ) -> Result<Edits> {
        let mut regained = Edits::new();
        let Some(present) = self.status.state.full().map(|it| it.state()) else {
            return Ok(regained);
        };
        // Once the gap is filled, we know better than any peer.
        if self.own_states_of_parents(event)?.len() == event.prev_events().len() {
            return Ok(regained);
        }
        // No change since our join belongs in the state at our join.
        let is_before_join = !self.behind_state_at_join(&[event.index])?.is_empty();
        let unbeaten =
            if is_before_join { BTreeSet::new() } else { self.unbeaten(additions, present)? };
        // A witness's word decides who reads, so it gets only what was lost.
        let (is_guess, mut has_lost) = (self.meta(event.index)?.grounds.told.is_none(), false);
        for &entry in additions.values().flatten() {
            let is_vouched_for = unbeaten.contains(&entry.event)
                && plausibly_descends(self, &*self.event(entry.event)?, event)? != Descent::Yes;
            let was_lost = self.was_lost_to(supplied, event, entry)?
                || is_vouched_for && self.has_dropped(present, entry)?;
            if was_lost || is_vouched_for && is_guess {
                regained.insert(entry.slot, Some(entry));
            }
            has_lost |= was_lost;
        }
        Ok(if has_lost { regained } else { Edits::new() })
    }

    /// `state`, with the entry of `present` wherever that forbids its own, unless that is merely an earlier entry of the same branch.
    pub(super) fn without_beaten(
        &self,
        scratch: &mut Scratch<'_>,
        state: State,
        present: State,
    ) -> Result<State> {
        let allowed = without_forbidden(scratch, self.version(), state, present, present)?;
        let mut old = Edits::new();
        for change in allowed.diff(scratch, state, Prefix::ALL)? {
            if change.new.map_or(Ok(false), |it| self.was_made_on_top_of(change.old, it))? {
                old.insert(change.slot, change.new);
            }
        }
        allowed.edited(scratch, old)
    }

    /// Whether `state` has neither `entry` nor what has replaced it.
    fn has_dropped(&self, state: State, entry: Entry) -> Result<bool> {
        let Some(held) = state.get(self, entry.slot)? else { return Ok(true) };
        Ok(!cites(self, held, entry)? && !self.was_made_on_top_of(Some(held), entry)?)
    }

    /// Whether `state` has nothing in the slot of `entry`, or what that has replaced.
    pub(super) fn has_fallen_behind(&self, state: State, entry: Entry) -> Result<bool> {
        let Some(held) = state.get(self, entry.slot)? else { return Ok(true) };
        Ok(held != entry && self.is_later(Some(entry), held)?)
    }

    /// Those of `additions` that are in our graph and have lost no race. The `present` state allows each,
    /// but for changes that were made on top of it, and for such auth events of its own as are undone too.
    fn unbeaten(&self, additions: &Edits, present: State) -> Result<BTreeSet<EventIndex>> {
        let at_join = self.state_at_join()?.unwrap_or(State::EMPTY);
        let mut unvisited = BTreeSet::from_iter(additions.values().flatten().map(|it| it.event));
        let (mut unbeaten, mut events) = (BTreeSet::new(), Vec::<(Arc<Event>, Entry)>::new());
        while let Some(index) = unvisited.pop_last() {
            let event = self.event(index)?;
            let Some(entry) = event.entry() else { continue };
            if own_state_after(&self.meta(index)?, self.row_of_join()).is_some()
                || at_join.get(self, entry.slot)? == Some(entry)
            {
                for cited in AuthEvents::load(self, &event.auth)?.iter().filter_map(|it| it.entry())
                {
                    unvisited
                        .extend(self.has_fallen_behind(present, cited)?.then_some(cited.event));
                }
                events.push((event, entry));
            }
        }
        for (event, entry) in events.into_iter().rev() {
            let Ok(slots) = event.auth_slots(self.version()) else { continue };
            let (cited, mut in_force) = (AuthEvents::load(self, &event.auth)?, Vec::new());
            let was_at_join = at_join.get(self, entry.slot)? == Some(entry);
            for slot in slots {
                let (own, held) =
                    (cited.in_slot(slot).and_then(|it| it.entry()), present.get(self, slot)?);
                let undone = own.filter(|it| unbeaten.contains(&it.event));
                let keeps_its_own = undone
                    .map_or(Ok(false), |it| self.has_fallen_behind(present, it))?
                    || was_at_join && held == at_join.get(self, slot)?
                    || self.was_made_on_top_of(held, entry)?;
                let decisive = if keeps_its_own { own } else { held };
                in_force.extend(decisive.map(|it| self.event(it.event)).transpose()?);
            }
            let passes = AuthEvents::from_iter(in_force).check(self.version(), &event).is_ok();
            unbeaten.extend(
                (passes || present.get(self, entry.slot)? == Some(entry)).then_some(event.index),
            );
        }
        Ok(unbeaten)
    }

    /// Whether `entry` was in the state before `change`, or before an earlier change of that slot.
    fn was_made_on_top_of(&self, mut change: Option<Entry>, entry: Entry) -> Result<bool> {
        for _ in 0..MOST_CHANGES {
            let Some(Entry { slot, event, .. }) = change else { break };
            let Some(result) = self.meta(event)?.under_full_state else { break };
            if result.before.get(self, entry.slot)? == Some(entry) {
                return Ok(true);
            }
            change = result.before.get(self, slot)?;
        }
        Ok(false)
    }
}
