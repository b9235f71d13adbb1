//! The one test of whether a room is *open* (ruling 16, who reads follows from a state).
//!
//! In an open room anybody could read everything by joining, under a new name if need be. So only there
//! is a message shown past a missing event, or passed on while its state is provisional.

use ruma::events::StateEventType;
use wade_graph::{Graph, Slot, State};

use crate::{
    Attested,
    restrictions::{Restrictions, is_stricter_setting, lets_anybody_join},
};

/// Whether anybody may join, and we hold no history visibility stricter than `shared`, even one that is
/// pending or has lost. Under partial state `current` may have a forgery, which `confirmed` has not.
pub(crate) fn is_open<G: Graph>(
    graph: &G,
    current: State,
    confirmed: State,
    (held, attested): (&Restrictions, &Attested),
) -> Result<bool, G::Error> {
    if attested.has_a_closing() {
        return Ok(false);
    }
    for state in [current].into_iter().chain((confirmed != current).then_some(confirmed)) {
        let rule = state.event(graph, Slot::of(StateEventType::RoomJoinRules))?;
        if rule.is_none_or(|it| !lets_anybody_join(&it)) || !shares_all_history(graph, state, held)?
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether neither `state` nor any event that we hold has a history visibility stricter than `shared`.
fn shares_all_history<G: Graph>(
    graph: &G,
    state: State,
    held: &Restrictions,
) -> Result<bool, G::Error> {
    let setting = state.event(graph, Slot::of(StateEventType::RoomHistoryVisibility))?;
    Ok(!held.may_close_the_room() && setting.is_none_or(|it| !is_stricter_setting(&it)))
}
