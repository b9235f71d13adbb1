//! The two orders in which conflicted events are replayed.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use ruma::{
    EventId,
    events::TimelineEventType,
    state_res::{
        reverse_topological_power_sort,
        utils::{event_id_map::EventIdMap, event_id_set::EventIdSet},
    },
};

use crate::{AuthEvents, Event, EventIndex, Graph, Membership, RoomVersion};

pub(super) type Events = BTreeMap<EventIndex, Arc<Event>>;

/// Takes the power events out of `events`, with the ancestors that they reach without leaving
/// that set, and sorts them in reverse topological power order.
pub(super) fn take_power_events<G: Graph>(
    graph: &G,
    version: RoomVersion,
    events: &mut Events,
) -> Result<Vec<Arc<Event>>, G::Error> {
    let mut wanted: Vec<_> =
        events.values().filter(|e| is_power_event(e)).map(|e| e.index).collect();
    let mut taken = Events::new();
    while let Some(index) = wanted.pop() {
        if let Some(event) = events.remove(&index) {
            wanted.extend(&event.auth);
            taken.insert(index, event);
        }
    }

    let mut edges: EventIdMap<&EventId, EventIdSet<&EventId>> = EventIdMap::new();
    let mut details = HashMap::new();
    for event in taken.values() {
        let cited = event.auth.iter().filter_map(|index| Some(taken.get(index)?.id()));
        edges.insert(event.id(), cited.collect());
        let power = AuthEvents::load(graph, &event.auth)?.power_of(version, event.sender());
        details.insert(event.id(), (event, power));
    }
    let tie_breaker = |id: &EventId| Ok((details[id].1, details[id].0.origin_server_ts()));
    let sorted = reverse_topological_power_sort(&edges, tie_breaker)
        .expect("only the tie-breaker could fail");
    Ok(sorted.into_iter().map(|id| details[id].0.clone()).collect())
}

fn is_power_event(event: &Event) -> bool {
    use TimelineEventType::{RoomCreate, RoomJoinRules, RoomPowerLevels};
    match event.membership() {
        Some(Membership::Leave | Membership::Ban) => event.target() != Some(event.sender()),
        _ => {
            matches!(event.kind(), RoomCreate | RoomJoinRules | RoomPowerLevels)
                && event.state_key() == Some("")
        }
    }
}

/// Sorts `events` by the mainline of `power_levels`.
pub(super) fn by_mainline<G: Graph>(
    graph: &G,
    power_levels: Option<EventIndex>,
    events: Events,
) -> Result<Vec<Arc<Event>>, G::Error> {
    let mut mainline = Mainline { graph, walked: BTreeSet::new(), next: power_levels };
    let mut positioned = Vec::with_capacity(events.len());
    for event in events.into_values() {
        positioned.push((mainline.position(event.index)?, event));
    }
    positioned.sort_by(|(a_at, a), (b_at, b)| {
        (a_at, a.origin_server_ts(), a.id()).cmp(&(b_at, b.origin_server_ts(), b.id()))
    });
    Ok(positioned.into_iter().map(|(_, event)| event).collect())
}

/// The chain of power-level events, walked only as far back as the events in question reach.
struct Mainline<'g, G> {
    graph: &'g G,
    walked: BTreeSet<EventIndex>,
    next: Option<EventIndex>,
}

impl<G: Graph> Mainline<'_, G> {
    /// The closest mainline event. Indexes rise along the mainline, so they serve as positions.
    fn position(&mut self, event: EventIndex) -> Result<Option<EventIndex>, G::Error> {
        let mut candidate = Some(event);
        while let Some(index) = candidate {
            while let Some(next) = self.next.filter(|&next| next >= index) {
                self.walked.insert(next);
                self.next = self.cited_power_levels(next)?;
            }
            if self.walked.contains(&index) {
                break;
            }
            candidate = self.cited_power_levels(index)?;
        }
        Ok(candidate)
    }

    fn cited_power_levels(&self, event: EventIndex) -> Result<Option<EventIndex>, G::Error> {
        let cited = AuthEvents::load(self.graph, &self.graph.event(event)?.auth)?;
        Ok(cited.find(&TimelineEventType::RoomPowerLevels, "").map(|event| event.index))
    }
}
