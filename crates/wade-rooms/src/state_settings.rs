//! Who may join a room and who may ban there, according to one state.

use std::sync::Arc;

use ruma::events::StateEventType;
use wade_graph::{AuthEvents, Event, Graph, Slot, State};

use crate::{
    cache::{Moderators, ReadCache},
    restrictions::lets_anybody_join,
};

pub(crate) fn is_public_in<G: Graph>(graph: &G, state: State) -> Result<bool, G::Error> {
    let rules = state.event(graph, Slot::of(StateEventType::RoomJoinRules))?;
    Ok(rules.is_some_and(|rules| lets_anybody_join(&rules)))
}

/// The moderators according to `state`. They are asked for with each key and each turn, and listed only once.
pub(crate) fn moderators_in<G: Graph>(
    cache: &ReadCache,
    graph: &G,
    state: State,
) -> Result<Moderators, G::Error> {
    let event = |kind| state.event(graph, Slot::of(kind));
    let events = [event(StateEventType::RoomCreate)?, event(StateEventType::RoomPowerLevels)?];
    let key = |event: &Arc<Event>| (event.hash(), event.content().get().len());
    let key @ (version, _) =
        (cache.version.get(), events.each_ref().map(|it| it.as_ref().map(key)));
    let list =
        || Ok(AuthEvents::from_iter(events.into_iter().flatten()).moderators(version).into());
    cache.caches.moderators.get_or_insert_with(&key, list)
}
