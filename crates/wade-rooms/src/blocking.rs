//! Rooms that an admin has blocked or purged, closed ones, and the users and rooms on a ban list.
//! Nobody gets into such a room through this server, and no such user into any.

use ruma::{RoomId, UserId};
use wade_graph::{Membership, Unauthorized};
use wade_store::{Store, rooms::Purge};

use crate::{Result, cache::Caches};

fn leads_in(membership: Option<Membership>) -> bool {
    matches!(membership, Some(Membership::Join | Membership::Invite | Membership::Knock))
}

/// Refuses a `membership` that leads into a blocked room. The ways out stay open.
pub(crate) async fn check(
    store: &Store,
    room: &RoomId,
    membership: Option<Membership>,
) -> Result<()> {
    if !leads_in(membership) {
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

/// Refuses a `membership` that leads in, if its sender or its room is on a ban list.
pub(crate) fn check_bans(
    caches: &Caches,
    room: &RoomId,
    sender: &UserId,
    membership: Option<Membership>,
) -> Result<()> {
    let banned = match caches.blocklist.get().filter(|_| leads_in(membership)) {
        Some(list) if list.bans_user(sender) => sender.as_str(),
        Some(list) if list.bans_room(room) => "the room",
        _ => return Ok(()),
    };
    Err(Unauthorized(format!("{banned} is on a ban list that this server follows")).into())
}
