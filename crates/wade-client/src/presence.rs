//! Setting and asking for presence.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use ruma::{
    UserId,
    api::client::presence::{get_presence::v3 as get, set_presence::v3 as set},
    presence::PresenceState,
};
use wade_ephemeral::Presence;
use wade_graph::{Membership, Slot};
use wade_http::{MatrixError, Result};
use wade_poll::{Poller, Snapshot};
use wade_rooms::Room;

use crate::{rooms::StateWait, session::Session};

pub(crate) async fn set(
    presence: Presence,
    session: Session,
    set::Request { user_id, presence: state, status_msg, .. }: set::Request,
) -> Result<set::Response> {
    session.require_own(&user_id)?;
    presence.set(&user_id, &session.device_id, state, status_msg).await?;
    Ok(set::Response::new())
}

pub(crate) async fn get(
    (presence, poller, state_wait): (Presence, Poller, StateWait),
    session: Session,
    get::Request { user_id, .. }: get::Request,
) -> Result<get::Response> {
    if user_id != session.user_id {
        let mut poll = poller.poll(&session.user_id, None, None, Duration::ZERO);
        let other = user_id.clone();
        let rooms = poll.now(move |_, snapshot| perhaps_shared(snapshot, &other)).await?;
        require_shared_room(state_wait, &rooms, &user_id).await?;
    }
    let Some(known) = presence.look_up(&user_id).await? else {
        return Ok(get::Response::new(PresenceState::Offline));
    };
    let mut response = get::Response::new(known.presence);
    response.status_msg = known.status_msg;
    response.currently_active = Some(known.currently_active);
    response.last_active_ago = Some(Duration::from_millis(known.last_active_ago.into()));
    Ok(response)
}

/// A room that `other` is in, or else those whose partial state may have omitted them.
fn perhaps_shared(snapshot: &Snapshot, other: &UserId) -> Result<Vec<Room>> {
    let mut partial = Vec::new();
    for room in snapshot.rooms.by_id.values().filter_map(|room| room.joined()) {
        let view = room.view();
        let status = view.status();
        if status.state.known_membership(&view, other)? == Some(Membership::Join) {
            return Ok(vec![room.clone()]);
        } else if status.state.is_partial() && status.destinations.contains(other.server_name()) {
            partial.push(room.clone());
        }
    }
    Ok(partial)
}

async fn require_shared_room(state_wait: StateWait, rooms: &[Room], other: &UserId) -> Result<()> {
    let mut entries: FuturesUnordered<_> =
        rooms.iter().map(|room| state_wait.lookup(room, Slot::member(other))).collect();
    let mut refusal = MatrixError::forbidden("You share no room with that user");
    while let Some(entry) = entries.next().await {
        match entry {
            Ok(Some(entry)) if entry.membership == Some(Membership::Join) => return Ok(()),
            Ok(_) => {}
            Err(unknown) => refusal = unknown,
        }
    }
    Err(refusal)
}
