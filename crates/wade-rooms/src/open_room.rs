//! The one test of whether a room is *open* (ruling 16, who reads follows from a state).
//!
//! In an open room anybody could read everything by joining, under a new name if need be. So only there
//! is a message shown past a missing event, or passed on while its state is provisional. The one other case is
//! that of a [lone newcomer](has_a_lone_newcomer).

use ruma::{ServerName, events::StateEventType};
use wade_graph::{Graph, RoomState, Slot, State};

use crate::restrictions::{Restrictions, is_stricter_setting, lets_anybody_join};

/// Whether anybody may join, and we hold no history visibility stricter than `shared`, even one that is
/// pending or has lost. Under partial state `current` may have a forgery, which `confirmed` has not.
pub(crate) fn is_open<G: Graph>(
    graph: &G,
    current: State,
    confirmed: State,
    held: &Restrictions,
) -> Result<bool, G::Error> {
    for state in [current].into_iter().chain((confirmed != current).then_some(confirmed)) {
        let rule = state.event(graph, Slot::of(StateEventType::RoomJoinRules))?;
        if rule.is_none_or(|it| !lets_anybody_join(&it)) || !shares_all_history(graph, state, held)?
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether `state` is partial, has one user of ours, and all history is shared. To them the room is as good
/// as open: a peer gives us a message only while it counts them in. Nor could they wait, since in a busy room
/// it takes seconds to fetch all that was sent while word of their join spread.
pub(crate) fn has_a_lone_newcomer<G: Graph>(
    graph: &G,
    state: RoomState,
    us: &ServerName,
    held: &Restrictions,
) -> Result<bool, G::Error> {
    Ok(state.is_partial()
        && state.known_on(graph, us)?.joined == 1
        && shares_all_history(graph, state.known(), held)?)
}

/// Whether neither `state` nor any event that we hold has a history visibility stricter than `shared`.
pub(crate) fn shares_all_history<G: Graph>(
    graph: &G,
    state: State,
    held: &Restrictions,
) -> Result<bool, G::Error> {
    let setting = state.event(graph, Slot::of(StateEventType::RoomHistoryVisibility))?;
    Ok(!held.may_close_the_room() && setting.is_none_or(|it| !is_stricter_setting(&it)))
}
