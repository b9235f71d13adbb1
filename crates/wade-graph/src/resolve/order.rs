//! The two orders in which conflicted events are replayed.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, UInt,
    state_res::{
        reverse_topological_power_sort,
        utils::{event_id_map::EventIdMap, event_id_set::EventIdSet},
    },
};

use super::{mainline::Mainline, memo::Reader, summary::Summary};
use crate::{EventIndex, Graph};

pub(super) type Events = BTreeMap<EventIndex, Arc<Summary>>;

/// Takes the power events out of `events`, with the ancestors that they reach without leaving
/// that set, and sorts them in reverse topological power order.
pub(super) fn take_power_events<G: Graph>(
    reader: &Reader<'_, G>,
    events: &mut Events,
) -> Result<Vec<Arc<Summary>>, G::Error> {
    let mut wanted: Vec<_> =
        events.values().filter(|e| e.is_power_event).map(|e| e.index).collect();
    let mut taken = Events::new();
    while let Some(index) = wanted.pop() {
        if let Some(event) = events.remove(&index) {
            wanted.extend(&event.auth);
            taken.insert(index, event);
        }
    }

    if taken.len() < 2 {
        return Ok(taken.into_values().collect());
    }

    let mut edges: EventIdMap<&EventId, EventIdSet<&EventId>> = EventIdMap::new();
    let mut details = HashMap::new();
    for event in taken.values() {
        let cited = event.auth.iter().filter_map(|index| Some(&*taken.get(index)?.id));
        edges.insert(&event.id, cited.collect());
        details.insert(&*event.id, (event, reader.senders_power(event.index)?));
    }
    // ruma's times cannot be negative, so it is given their ranks.
    let mut times = Vec::from_iter(taken.values().map(|event| event.time));
    times.sort_unstable();
    let tie_breaker = |id: &EventId| {
        let (event, power) = details[id];
        let rank = times.partition_point(|&time| time < event.time);
        Ok((power, MilliSecondsSinceUnixEpoch(UInt::new_saturating(rank as u64))))
    };
    let sorted = reverse_topological_power_sort(&edges, tie_breaker)
        .expect("only the tie-breaker could fail");
    Ok(sorted.into_iter().map(|id| details[id].0.clone()).collect())
}

/// Sorts `events` by the mainline of `power_levels`.
pub(super) fn by_mainline<G: Graph>(
    reader: &Reader<'_, G>,
    power_levels: Option<EventIndex>,
    events: Events,
) -> Result<Vec<Arc<Summary>>, G::Error> {
    let needed = power_levels.filter(|_| events.len() > 1);
    let mainline = needed.map(|newest| Mainline::of(reader, newest)).transpose()?;
    let mut positioned = Vec::with_capacity(events.len());
    for event in events.into_values() {
        positioned.push((
            mainline.as_ref().map(|line| line.position(reader, event.index)).transpose()?,
            event,
        ));
    }
    positioned.sort_by(|(a_at, a), (b_at, b)| (a_at, a.time, &a.id).cmp(&(b_at, b.time, &b.id)));
    Ok(positioned.into_iter().map(|(_, event)| event).collect())
}
