//! Setting and asking for presence.

use std::time::Duration;

use ruma::{
    UserId,
    api::client::presence::{get_presence::v3 as get, set_presence::v3 as set},
    presence::PresenceState,
};
use wade_ephemeral::Presence;
use wade_graph::Membership;
use wade_http::{MatrixError, Result};
use wade_poll::{Poller, Snapshot};

use crate::session::Session;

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
    (presence, poller): (Presence, Poller),
    session: Session,
    get::Request { user_id, .. }: get::Request,
) -> Result<get::Response> {
    if user_id != session.user_id {
        let (poll, other) = (poller.poll(&session.user_id, None, Duration::ZERO), user_id.clone());
        poll.now(None, move |_, snapshot| require_shared_room(snapshot, &other)).await?;
    }
    let Some(known) = presence.of(&user_id) else {
        return Ok(get::Response::new(PresenceState::Offline));
    };
    let mut response = get::Response::new(known.presence);
    response.status_msg = known.status_msg;
    response.currently_active = Some(known.currently_active);
    response.last_active_ago = Some(Duration::from_millis(known.last_active_ago.into()));
    Ok(response)
}

fn require_shared_room(snapshot: &Snapshot, other: &UserId) -> Result<()> {
    for view in snapshot.rooms.by_id.values().filter_map(|room| Some(room.joined()?.view())) {
        if view.status().state.known_membership(&view, other)? == Some(Membership::Join) {
            return Ok(());
        }
    }
    Err(MatrixError::forbidden("You share no room with that user"))
}
