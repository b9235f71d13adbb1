//! The iterative auth checks of state resolution.
//!
//! ruma's `resolve` has this loop too, but with its own reading of power-level changes built in.
//! A change that Synapse accepts would be accepted on receipt and then lost in the next merge.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use ruma::events::StateEventType;

use super::{memo::Reader, order, summary::Summary};
use crate::{Entry, EventIndex, Graph, Slot};

/// Looks a slot up in the unconflicted state.
type Unconflicted<'a, E> = &'a dyn Fn(Slot) -> Result<Option<EventIndex>, E>;

/// Replays the full conflicted set, and gives the events that passed last in each slot.
pub(super) fn replay<G: Graph>(
    reader: &Reader<'_, G>,
    unconflicted: Unconflicted<'_, G::Error>,
    full_conflicted_set: BTreeSet<EventIndex>,
) -> Result<HashMap<Slot, Entry>, G::Error> {
    let load = |index| Ok((index, reader.summary(index)?));
    let mut events = full_conflicted_set.into_iter().map(load).collect::<Result<_, _>>()?;
    let mut replay = Replay { reader, unconflicted, passed: HashMap::new() };

    replay.apply(order::take_power_events(reader, &mut events)?)?;
    let power_levels = replay.get(Slot::of(StateEventType::RoomPowerLevels))?;
    replay.apply(order::by_mainline(reader, power_levels, events)?)?;
    Ok(replay.passed)
}

struct Replay<'a, G: Graph> {
    reader: &'a Reader<'a, G>,
    unconflicted: Unconflicted<'a, G::Error>,
    passed: HashMap<Slot, Entry>,
}

impl<G: Graph> Replay<'_, G> {
    /// What the state that has been replayed so far has in `slot`.
    fn get(&self, slot: Slot) -> Result<Option<EventIndex>, G::Error> {
        let rules = self.reader.version.resolution();
        match self.passed.get(&slot) {
            Some(entry) => Ok(Some(entry.event)),
            None if rules.begin_iterative_auth_checks_with_empty_state_map => Ok(None),
            None => (self.unconflicted)(slot),
        }
    }

    fn apply(&mut self, events: Vec<Arc<Summary>>) -> Result<(), G::Error> {
        for event in events {
            if let (Some(entry), Some(slots)) = (event.entry, &event.depends_on)
                && self.allows(&event, slots)?
            {
                self.passed.insert(entry.slot, entry);
            }
        }
        Ok(())
    }

    fn allows(&self, event: &Summary, slots: &[Slot]) -> Result<bool, G::Error> {
        let found = slots.iter().map(|&slot| self.get(slot)).collect::<Result<Vec<_>, _>>()?;
        // Most events meet just the auth events that they cite, and have passed that check before.
        if found.iter().flatten().all(|found| event.auth.contains(found)) {
            return Ok(true);
        }
        // Where the state has nothing, the event's own auth events fill in.
        let mut against = Vec::from_iter(found.iter().flatten().copied());
        let is_empty = |slot| slots.iter().zip(&found).any(|it| it == (&slot, &None));
        for &cited in &event.auth {
            if self.reader.summary(cited)?.entry.is_some_and(|entry| is_empty(entry.slot)) {
                against.push(cited);
            }
        }
        self.reader.allows(event.index, against)
    }
}
