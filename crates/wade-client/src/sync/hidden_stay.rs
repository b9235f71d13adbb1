//! A stay in a room whose end the user's present membership would hide.
//!
//! An invite, a knock or their end from outside has no timeline. If one has followed a join since the
//! token, the room is first given as left, with all that was said until then. The membership follows
//! in the next answer, since clients differ on which of two sections is the later.

use ruma::UserId;
use wade_graph::Membership;
use wade_poll::{Source, UserRoom};
use wade_rooms::{Result, View};
use wade_store::StreamPosition;

/// The room, if a client at `since` has not been given the end of such a stay.
pub(super) fn after(
    UserRoom { record, source, graph, .. }: &UserRoom,
    user: &UserId,
    since: Option<StreamPosition>,
) -> Result<Option<View>> {
    let has_no_timeline = matches!(record.membership, Membership::Invite | Membership::Knock)
        || matches!(source, Source::Outside(_));
    let since = since.filter(|&since| has_no_timeline && record.position > since);
    let (Some(since), Some(left), Some(graph)) = (since, record.departure, graph) else {
        return Ok(None);
    };
    let view = graph.view();
    let is_untold = match view.mark(since)? {
        // A join can also lose in resolution, which need add no row.
        Some(mark) if mark.log_end >= left.log_end => {
            mark.state.known_membership(&view, user)? == Some(Membership::Join)
        }
        _ => true,
    };
    Ok(is_untold.then_some(view))
}
