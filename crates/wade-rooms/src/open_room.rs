//! The one test of whether a room is *open* (ruling 16, who reads follows from a state).
//!
//! In an open room anybody could read everything by joining, under a new name if need be. So only there
//! is a message shown before its state is known, or passed on while that state is provisional.

use ruma::events::StateEventType;
use wade_graph::{Graph, Slot, State};

use crate::restrictions::{Restrictions, is_stricter_setting, lets_anybody_join};

/// Whether anybody may join, and we hold no history visibility stricter than `shared`, even one that is
/// pending or has lost. Under partial state `current` may have a forgery, which `confirmed` has not.
pub(crate) fn is_open<G: Graph>(
    graph: &G,
    current: State,
    confirmed: State,
    held: &Restrictions,
) -> Result<bool, G::Error> {
    if held.may_close_the_room() {
        return Ok(false);
    }
    for state in [current].into_iter().chain((confirmed != current).then_some(confirmed)) {
        let rule = state.event(graph, Slot::of(StateEventType::RoomJoinRules))?;
        let setting = state.event(graph, Slot::of(StateEventType::RoomHistoryVisibility))?;
        if rule.is_none_or(|it| !lets_anybody_join(&it))
            || setting.is_some_and(|it| is_stricter_setting(&it))
        {
            return Ok(false);
        }
    }
    Ok(true)
}
