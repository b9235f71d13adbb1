//! A partial room that a client followed lazily, until it asked for all members.
//!
//! The room is held back from then on (ruling 7), while the client's token moves on. So is one that its user
//! may have been put out of (ruling 37).

use std::borrow::Cow;

use ruma::UserId;
use wade_graph::Membership;
use wade_poll::UserRoom;
use wade_rooms::{Result, View};
use wade_store::{Moment, change_index::Cursor};

use super::{Ask, update::has_moved};
use crate::reading::{is_followed_until, moment_for};

impl Ask {
    pub(super) fn held_back_by_synapse_after(&self) -> Option<u64> {
        self.unsent.full_rooms_after.filter(|_| !self.is_lazy())
    }
}

/// Takes `ask` and `now` back to where the room has stood for the user, if they were [held](wade_rooms::View::position_for).
pub(super) fn apply_holds<'a>(
    ask: &'a Ask,
    room: &UserRoom,
    now: Moment,
) -> Result<(Cow<'a, Ask>, Moment)> {
    let (user, mut ask) = (&ask.session.user_id, Cow::Borrowed(ask));
    let Some(graph) = room.graph.as_ref().filter(|it| it.was_ever_held(user)) else {
        return Ok((ask, now));
    };
    let view = graph.view();
    if let Some(since) = ask.position()
        && let position = view.position_for(user, since)?
        && position != since
    {
        ask.to_mut().since = Some(Cursor { position, ..Cursor::default() });
    }
    Ok((ask, moment_for(&view, user, now)?))
}

/// A hold that began as the user came back stands at a moment at which they were out. To give the room as
/// joined until then would repeat its events, since the next answer takes a client there to have had none.
pub(super) fn is_out_at(view: &View, user: &UserId, held_at: Moment) -> Result<bool> {
    let member = view.mark(held_at.position)?.map(|it| it.state.known_membership(view, user));
    Ok(member.transpose()?.flatten() != Some(Membership::Join))
}

/// Takes `ask` back to the client's last lazy answer, if it has heard nothing of the room since.
pub(super) fn resume<'a>(mut ask: Cow<'a, Ask>, room: &UserRoom) -> Result<Cow<'a, Ask>> {
    if let Some((after, graph)) = ask.held_back_by_synapse_after().zip(room.graph.as_ref())
        && let view = graph.view()
        && room.is_joined()
        && view.store().full_in_synapse_since(view.number())? > Some(after)
    {
        ask.to_mut().since = Some(Cursor::default());
        return Ok(ask);
    }
    let may_have_news = room.is_joined() || has_moved(&room.record, ask.position());
    let until = ask.lazy_until.filter(|_| may_have_news && !ask.was_lazy());
    let (Some(until), Some(since), Some(graph)) = (until, ask.position(), &room.graph) else {
        return Ok(ask);
    };
    let view = graph.view();
    if let Some(held) = view.mark(since)?
        && is_followed_until(&view, &ask.session.user_id, until, held)?
    {
        ask.to_mut().since = Some(Cursor { position: until, ..Cursor::default() });
    }
    Ok(ask)
}
