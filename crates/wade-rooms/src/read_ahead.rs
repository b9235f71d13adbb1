//! Reading what the writer will need for some events, before they are given to it.
//!
//! The writer makes about eight reads for a sender whom it has not met, each of which depends on the
//! last. With the database a millisecond away and nothing cached, as after a takeover, it would fall
//! behind a busy room. Here the reads of many events overlap, and leave their rows in the store's cache.

use std::{cmp::Reverse, collections::HashSet};

use ruma::events::StateEventType;
use wade_graph::{EventHash, Graph, Pdu, Slot, Verified};

use crate::{Result, Room, View, engine::stored_counts};

/// How far back a start follows the auth chain of the power levels. Each step is a round trip.
const MAX_CHAIN_STEPS: usize = 256;

/// After a start, fills the cache with what the rooms are likely to need, the last to have changed first.
pub(crate) async fn warm_up(mut rooms: Vec<Room>) {
    rooms.sort_by_cached_key(|room| Reverse(room.status().position));
    for room in rooms {
        if let Err(error) = room.read(warm_up_one).await {
            // Whatever is needed is read then.
            return tracing::debug!("cannot warm the cache up: {error}");
        }
    }
}

fn warm_up_one(view: &View) -> Result<()> {
    let (store, room) = (view.store(), view.number());
    let (events, nodes) = stored_counts(store, room)?;
    read_chain_of_power_levels(view)?;
    store.warm_up(room, events, nodes)?;
    if view.status().pending > 0 {
        let mut pending = store.pending(room)?;
        pending.sort_by_key(|record| record.event.depth());
        store.map_in_parallel(&pending, |record| read_for(view, &record.event))?;
    }
    Ok(())
}

/// The writer follows this chain, one event at a time, to resolve its first fork. It leads all over
/// the room, so the reads in bulk would bring it last, and would slow the writer's until then.
fn read_chain_of_power_levels(view: &View) -> Result<()> {
    let levels =
        view.status().state.known().get(view, Slot::of(StateEventType::RoomPowerLevels))?;
    let (mut step, mut seen) = (Vec::from_iter(levels.map(|it| it.event)), HashSet::new());
    for _ in 0..MAX_CHAIN_STEPS {
        view.preload(step.iter().copied())?;
        for index in std::mem::take(&mut step) {
            step.extend(view.event(index)?.auth.iter().filter(|&&cited| seen.insert(cited)));
        }
        if step.is_empty() {
            break;
        }
    }
    Ok(())
}

impl Room {
    /// Gives `events` back.
    pub(crate) async fn read_ahead(&self, events: Vec<Verified>) -> Result<Vec<Verified>> {
        if !self.cache().store.is_remote() {
            return Ok(events);
        }
        self.read(|view| {
            view.store().map_in_parallel(&events, |event| read_for(view, event))?;
            Ok(events)
        })
        .await
    }
}

fn read_for(view: &View, event: &Pdu) -> Result<()> {
    let parents = event.prev_events().iter().filter_map(|id| EventHash::of(id));
    parents.chain([event.hash()]).try_for_each(|hash| view.has(hash).map(drop))?;
    for id in event.auth_events() {
        let Some(cited) = view.find(id)? else { continue };
        view.meta(cited.index)?;
        // Resolving a fork asks what else rests on the event that a new one replaces.
        if cited.slot() == event.slot() {
            view.citers(cited.index, cited.index)?;
        }
    }
    view.status().state.known().get(view, Slot::member(event.sender())).map(drop)
}
