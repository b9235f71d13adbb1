//! Whether a peer's word on a state lets in readers whom the event's known parents keep out.

use wade_graph::{
    Entry, GraphMut, HistoryVisibility, Membership, Prefix, RoomState, RoomVersion, State, filled,
};

use crate::full_state::full;

/// Whether `told` admits more than `known` does, with all that it may have gained on another branch.
pub(crate) fn admits_more_readers<G: GraphMut>(
    graph: &mut G,
    version: RoomVersion,
    known: State,
    told: State,
) -> Result<bool, G::Error> {
    let possible = filled(graph, version, known, told)?;
    let setting = |state| HistoryVisibility::in_state(&*graph, RoomState::Full(full(state)));
    let changes = possible.diff(&*graph, told, Prefix::MEMBERS)?;
    Ok(setting(told)? > setting(possible)?
        || changes.iter().any(|it| access(it.new) > access(it.old)))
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
