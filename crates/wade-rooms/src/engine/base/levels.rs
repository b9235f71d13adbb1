//! The power levels that were in force at each point of a stretch of history.

use std::collections::BTreeMap;

use ruma::{OwnedEventId, events::StateEventType};
use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Slot, State};

use super::{Base, buffer::WriteBuffer};
use crate::Result;

/// A power-level event, or the time before the first.
pub(crate) type Levels = Option<EventIndex>;

/// For each event that backfill is yet to reach, the newest levels that do not descend from it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LevelsInForce(BTreeMap<OwnedEventId, Levels>);

impl LevelsInForce {
    /// Of two ways to an event, the one with the older levels has shown more to descend from it.
    pub(crate) fn reach(&mut self, events: &[OwnedEventId], levels: Levels) {
        for id in events {
            self.0
                .entry(id.clone())
                .and_modify(|known| *known = levels.min(*known))
                .or_insert(levels);
        }
    }

    /// The levels in force when `event` came.
    pub(crate) fn at(&self, buffer: &WriteBuffer, event: &Event) -> Result<Levels> {
        self.0.get(event.id()).map_or_else(|| cited_levels(buffer, event), |&levels| Ok(levels))
    }

    /// Gives the levels in force when `event` came, and hands them on to its parents.
    pub(crate) fn pass(&mut self, buffer: &WriteBuffer, event: &Event) -> Result<Levels> {
        let levels = levels_before(buffer, event, self.at(buffer, event)?)?;
        self.0.remove(event.id());
        self.reach(event.prev_events(), levels);
        Ok(levels)
    }

    pub(crate) fn keep_only(&mut self, frontier: &[OwnedEventId]) {
        self.0.retain(|id, _| frontier.contains(id));
    }
}

impl Base {
    pub(crate) fn levels_in(&self, state: State) -> Result<Levels> {
        let entry = state.get(&self.buffer, Slot::of(StateEventType::RoomPowerLevels))?;
        Ok(entry.map(|entry| entry.event))
    }
}

/// The newest of `levels` and those that led to them, once we have gone back past `event`.
pub(crate) fn levels_before(buffer: &WriteBuffer, event: &Event, levels: Levels) -> Result<Levels> {
    if event.slot() != Some(Slot::of(StateEventType::RoomPowerLevels)) {
        return Ok(levels);
    }
    // Only a change that led to these levels counts. Anyone can make others on a fork.
    let mut earlier = levels;
    while let Some(index) = earlier.filter(|&index| index > event.index) {
        earlier = cited_levels(buffer, &*buffer.event(index)?)?;
    }
    if earlier == Some(event.index) { cited_levels(buffer, event) } else { Ok(levels) }
}

pub(crate) fn cited_levels(buffer: &WriteBuffer, event: &Event) -> Result<Levels> {
    let cited = AuthEvents::load(buffer, &event.auth)?;
    Ok(cited.in_slot(Slot::of(StateEventType::RoomPowerLevels)).map(|levels| levels.index))
}
