//! Who may join a room and who may ban there, according to one state.

use ruma::{OwnedUserId, events::StateEventType};
use wade_graph::{AuthEvents, Graph, RoomVersion, Slot, State};

use crate::restrictions::lets_anybody_join;

pub(crate) fn is_public_in<G: Graph>(graph: &G, state: State) -> Result<bool, G::Error> {
    let rules = state.event(graph, Slot::of(StateEventType::RoomJoinRules))?;
    Ok(rules.is_some_and(|rules| lets_anybody_join(&rules)))
}

/// The users who may ban according to `state`, the most powerful first.
pub(crate) fn moderators_in<G: Graph>(
    graph: &G,
    version: RoomVersion,
    state: State,
) -> Result<Vec<OwnedUserId>, G::Error> {
    let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
    let levels = slots.into_iter().filter_map(|slot| state.event(graph, slot).transpose());
    Ok(Vec::from_iter(levels.collect::<Result<AuthEvents, _>>()?.moderators(version)))
}
