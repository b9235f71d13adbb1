//! Whether a peer's word on a state lets in readers whom the event's known parents keep out.

use ruma::{ServerName, events::StateEventType};
use wade_graph::{
    Edits, Entry, FullState, Graph, GraphMut, HistoryVisibility, Membership, Prefix, RoomState,
    RoomVersion, Slot, State, filled,
};

use crate::full_state::full;

/// Whether `told` admits more than `known` does, with all that it may have gained on another branch.
pub(crate) fn admits_more_readers<G: GraphMut>(
    graph: &mut G,
    version: RoomVersion,
    known: State,
    told: State,
) -> Result<bool, G::Error> {
    Ok(!edits_to_close(graph, version, known, told)?.is_empty())
}

/// The edits after which `told` does not. None of them admits anybody.
pub(crate) fn edits_to_close<G: GraphMut>(
    graph: &mut G,
    version: RoomVersion,
    known: State,
    told: State,
) -> Result<Edits, G::Error> {
    let possible = filled(graph, version, known, told)?;
    let mut changes = possible.diff(&*graph, told, Prefix::MEMBERS)?;
    changes.retain(|it| access(it.new) > access(it.old));
    let mut edits = Edits::from_iter(changes.iter().map(|it| (it.slot, it.old)));
    let setting = |state| HistoryVisibility::in_state(&*graph, RoomState::Full(full(state)));
    if setting(told)? > setting(possible)? {
        let slot = Slot::of(StateEventType::RoomHistoryVisibility);
        edits.insert(slot, possible.get(&*graph, slot)?);
    }
    Ok(edits)
}

/// The edits after which `told` opens nothing that `other`, a second word on the same state, closes. They change
/// only the history visibility and the members on `server`, so that a lie in `other` rejects nobody else's events.
pub(crate) fn edits_to_allow_no_more<G: Graph>(
    graph: &G,
    told: FullState,
    other: FullState,
    server: &ServerName,
) -> Result<Edits, G::Error> {
    let mut changes = other.state().diff(graph, told.state(), Prefix::server(server))?;
    changes.retain(|it| access(it.new) > access(it.old));
    let mut edits = Edits::from_iter(changes.iter().map(|it| (it.slot, it.old)));
    let setting = |state| HistoryVisibility::in_state(graph, RoomState::Full(state));
    if setting(told)? > setting(other)? {
        let slot = Slot::of(StateEventType::RoomHistoryVisibility);
        edits.insert(slot, other.state().get(graph, slot)?);
    }
    Ok(edits)
}

#[derive(PartialEq, PartialOrd)]
pub(crate) enum Access {
    Out,
    Invited,
    Joined,
}

pub(crate) fn access(member: Option<Entry>) -> Access {
    match member.and_then(|it| it.membership) {
        Some(Membership::Join) => Access::Joined,
        Some(Membership::Invite) => Access::Invited,
        _ => Access::Out,
    }
}
