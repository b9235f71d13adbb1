//! Rooms that an admin has blocked or purged, and closed ones. Nobody gets into one through this server.

use ruma::RoomId;
use wade_graph::{Membership, Unauthorized};
use wade_store::{Store, rooms::Purge};

use crate::Result;

/// Refuses a `membership` that leads into a blocked room. The ways out stay open.
pub(crate) async fn check(
    store: &Store,
    room: &RoomId,
    membership: Option<Membership>,
) -> Result<()> {
    if !matches!(membership, Some(Membership::Join | Membership::Invite | Membership::Knock)) {
        return Ok(());
    }
    let room = room.to_owned();
    let refusal = move |store: &Store| -> Result<_> {
        Ok(if store.blocker_of(&room)?.is_some() {
            Some("the room is blocked on this server")
        } else if store.purge_of(&room)? == Some(Purge::AwaitingRestart) {
            Some("the room has been purged from this server, which has yet to restart")
        } else if store.is_closed(&room)? {
            Some("the room has been purged from this server, whose admin has yet to confirm that")
        } else {
            None
        })
    };
    store.read(refusal).await?.map_or(Ok(()), |why| Err(Unauthorized(why.to_owned()).into()))
}
