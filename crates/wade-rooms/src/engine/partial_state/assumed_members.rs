//! Memberships that an event has only because its state was assumed
//! (journal/bugs/a-returning-user-read-the-branch-of-their-ban.md).
//!
//! The state before our join stands in for that of an event whose parents we lack, and its descendants
//! inherit it. It may have one of our users joined from an earlier stay. The event may be from before
//! that stay, or follow a ban that the resident lacked. So such a membership opens nothing.

use wade_graph::{Graph, Slot};
use wade_store::rooms::EventMeta;

/// Whether what the event that has `meta` says of the member in `slot` is only assumed.
pub(crate) fn is_only_assumed<G: Graph>(
    graph: &G,
    meta: &EventMeta,
    slot: Slot,
) -> Result<bool, G::Error> {
    let Some(guess) = meta.provisional.filter(|_| meta.under_full_state.is_none()) else {
        return Ok(false);
    };
    let state = guess.auth_result.after;
    if state.get(graph, slot)?.is_none_or(|member| member.event >= guess.join) {
        return Ok(false);
    }
    // For what follows our join, that state is the resident's word and no guess.
    let join = graph.event(guess.join)?;
    let joiner = state.event(graph, Slot::member(join.sender()))?;
    Ok(joiner
        .is_none_or(|it| it.index < join.index || it.origin_server_ts() < join.origin_server_ts()))
}
