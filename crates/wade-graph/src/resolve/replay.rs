//! The iterative auth checks.
//!
//! ruma's `resolve` has this loop too, but with its own reading of power-level changes built in.
//! A change that Synapse accepts would be accepted on receipt and then lost in the next merge.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use ruma::events::StateEventType;

use super::{conflict::Conflict, order};
use crate::{AuthEvents, Entry, Event, EventIndex, Graph, RoomVersion, Slot, graph::Part};

/// Replays the full conflicted set, and gives the events that passed last in each slot.
pub(super) fn replay<G: Graph>(
    graph: &G,
    version: RoomVersion,
    conflict: &Conflict<'_>,
    full_conflicted_set: &BTreeSet<EventIndex>,
) -> Result<HashMap<Slot, Entry>, G::Error> {
    let load = |&index| Ok((index, graph.event(index)?));
    let mut events = full_conflicted_set.iter().map(load).collect::<Result<_, _>>()?;
    let mut replay = Replay { graph, version, conflict, passed: HashMap::new() };

    replay.apply(order::take_power_events(graph, version, &mut events)?)?;
    let power_levels = replay.get(Slot::of(StateEventType::RoomPowerLevels))?;
    replay.apply(order::by_mainline(graph, power_levels.map(|entry| entry.event), events)?)?;
    Ok(replay.passed)
}

struct Replay<'a, G> {
    graph: &'a G,
    version: RoomVersion,
    conflict: &'a Conflict<'a>,
    passed: HashMap<Slot, Entry>,
}

impl<G: Graph> Replay<'_, G> {
    fn get(&self, slot: Slot) -> Result<Option<Entry>, G::Error> {
        match self.passed.get(&slot) {
            Some(&entry) => Ok(Some(entry)),
            None if self.version.resolution().begin_iterative_auth_checks_with_empty_state_map => {
                Ok(None)
            }
            None => self.conflict.unconflicted(self.graph, slot),
        }
    }

    fn apply(&mut self, events: Vec<Arc<Event>>) -> Result<(), G::Error> {
        for event in events {
            if let Some(Part { entry, auth_slots: Some(slots) }) = event.part(self.version)
                && self.allows(&event, slots)?
            {
                self.passed.insert(entry.slot, *entry);
            }
        }
        Ok(())
    }

    fn allows(&self, event: &Event, slots: &[Slot]) -> Result<bool, G::Error> {
        let entries = slots.iter().map(|&slot| self.get(slot)).collect::<Result<Vec<_>, _>>()?;
        // Mostly it meets just what it cites, and it has passed that check before.
        if entries.iter().flatten().all(|entry| event.auth.contains(&entry.event)) {
            return Ok(true);
        }
        let cited = AuthEvents::load(self.graph, &event.auth)?;
        let mut state = Vec::new();
        for (&slot, entry) in slots.iter().zip(entries) {
            state.extend(match entry {
                Some(entry) => Some(self.graph.event(entry.event)?),
                None => cited.in_slot(slot).cloned(),
            });
        }
        Ok(AuthEvents::from_iter(state).check(self.version, event).is_ok())
    }
}
