//! Invites and knocks in rooms whose graph we do not follow.

use ruma::{RoomId, UserId};
use wade_graph::{Membership, Pdu, RoomVersion, Unverified};
use wade_rooms::Rooms;
use wade_store::{Result, Store};

/// The invite or knock with which `user` stands outside `room`, and a room version that gives it
/// its ID. Versions that agree on that agree on the IDs and signatures of leaves and bans too.
pub async fn outside_event(
    store: &Store,
    user: &UserId,
    room: &RoomId,
) -> Result<Option<(RoomVersion, Pdu)>> {
    let (user, room) = (user.to_owned(), room.to_owned());
    let record = store.read(move |store| store.membership(&user, &room)).await?;
    let record = record.filter(|r| matches!(r.membership, Membership::Invite | Membership::Knock));
    Ok(record.and_then(|record| {
        let (id, outside) = record.event_id.zip(record.outside)?;
        RoomVersion::ALL.into_iter().rev().find_map(|version| {
            let event = Unverified::parse(version, &outside.pdu).ok()?;
            (event.id() == id).then(|| (version, event.claimed().clone()))
        })
    }))
}

/// [`outside_event`], or else the one that the room's graph brought while we followed that.
pub(crate) async fn invite_or_knock(
    store: &Store,
    rooms: &Rooms,
    user: &UserId,
    id: &RoomId,
) -> wade_rooms::Result<Option<(RoomVersion, Pdu)>> {
    let (outside, user) = (outside_event(store, user, id).await?, user.to_owned());
    let (None, Some(room)) = (&outside, rooms.get(id)) else { return Ok(outside) };
    let version = room.version();
    room.read(move |view| {
        let record = view.membership(&user)?;
        let record =
            record.filter(|r| matches!(r.membership, Membership::Invite | Membership::Knock));
        let event =
            record.and_then(|record| record.event_id).map(|id| view.find(&id)).transpose()?;
        Ok(event.flatten().map(|event| (version, event.pdu.clone())))
    })
    .await
}
