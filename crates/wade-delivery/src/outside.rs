//! Invites and knocks in rooms whose graph we do not follow.

use ruma::{EventId, OwnedEventId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId};
use serde_json::value::RawValue;
use wade_graph::{Membership, Pdu, RoomVersion, Unverified};
use wade_rooms::{MembershipRecord, Outside, Rooms};
use wade_store::{Result, Store, knocks::BegunKnock};

/// An invite or a knock that a peer may end.
pub(crate) struct Standing {
    pub(crate) version: RoomVersion,
    pub(crate) event: Pdu,
    /// For a knock that has not been answered, the member event that is recorded in its place.
    pub(crate) replaces: Option<OwnedEventId>,
}

/// Whether `event`, which was made when the user's member event was `known`, comes after the
/// `present` one. Whatever else has been recorded meanwhile may be the answer to it.
pub fn follows(event: &Pdu, known: Option<&EventId>, present: Option<&MembershipRecord>) -> bool {
    // A state that merely lacks the user is nobody's word.
    present.and_then(|record| record.event_id.as_deref()).is_none_or(|present| {
        Some(present) == known || event.auth_events().iter().any(|cited| cited == present)
    })
}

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
    Ok(record.as_ref().and_then(recorded_event))
}

/// The member event of `record`, unless that came through the room's graph.
pub fn recorded_event(record: &MembershipRecord) -> Option<(RoomVersion, Pdu)> {
    parse_as(record.event_id.as_ref()?, &record.outside.as_ref()?.pdu)
}

/// The servers that an invite's preview or the room's ID names. The inviter's may have left since.
pub fn named_servers(room: &RoomId, outside: &Outside) -> Vec<OwnedServerName> {
    let senders = (outside.stripped_state.iter())
        .filter_map(|event| event.get_field::<OwnedUserId>("sender").ok().flatten());
    let servers = senders.map(|sender| sender.server_name().to_owned());
    servers.chain(room.server_name().map(Into::into)).collect()
}

/// An invite whose end has lost in the room's resolution.
pub(crate) struct Revived {
    pub(crate) invite: Unverified,
    pub(crate) end: OwnedEventId,
}

/// `pdu`, if it is an invite from `origin` that somebody other than its target has ended, as `record` shows.
pub(crate) fn revived(
    record: &MembershipRecord,
    pdu: &RawValue,
    origin: &ServerName,
) -> Option<Revived> {
    let (version, end) = recorded_event(record)?;
    let invite = Unverified::parse(version, pdu).ok()?;
    let claimed = invite.claimed();
    let was_ended = claimed.membership() == Some(Membership::Invite)
        && (claimed.room_id(), claimed.target()) == (end.room_id(), end.target())
        && claimed.sender().server_name() == origin
        // One without parents is our own record that the invite had lost.
        && (end.target() != Some(end.sender()) || end.prev_events().is_empty())
        && ends(&end, claimed, Some(origin));
    was_ended.then(|| Revived { invite, end: end.id().to_owned() })
}

/// [`outside_event`] for a knock that has not been answered.
pub fn event_of(knock: &BegunKnock) -> Option<(RoomVersion, Pdu)> {
    parse_as(&knock.id, serde_json::from_str(&knock.pdu).ok()?)
}

pub(crate) fn parse_as(id: &EventId, pdu: &RawValue) -> Option<(RoomVersion, Pdu)> {
    RoomVersion::ALL.into_iter().rev().find_map(|version| {
        let event = Unverified::parse(version, pdu).ok()?;
        (event.id() == id).then(|| (version, event.claimed().clone()))
    })
}

/// The user's invite or knock, and those of their knocks that have not been answered.
pub(crate) async fn standing(
    store: &Store,
    rooms: &Rooms,
    user: &UserId,
    room: &RoomId,
) -> wade_rooms::Result<Vec<Standing>> {
    // These first, since a knock is recorded before its note is removed.
    let (who, id) = (user.to_owned(), room.to_owned());
    let begun = store.read(move |store| store.begun_knocks_of(&id, &who)).await?;
    let begun = begun.into_iter().filter_map(|knock| Some((event_of(&knock)?, knock.replaces)));
    let recorded = invite_or_knock(store, rooms, user, room).await?.map(|event| (event, None));
    let standing = |((version, event), replaces)| Standing { version, event, replaces };
    Ok(recorded.into_iter().chain(begun).map(standing).collect())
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

/// From outside we cannot tell who has the power to remove whom. We believe the inviter's server, which
/// could as well take the invite back. A knock's ID is known only to those who are in the room.
pub(crate) fn ends(event: &Pdu, standing: &Pdu, pusher: Option<&ServerName>) -> bool {
    let inviters = standing.sender().server_name();
    let is_inviters_word = event.sender().server_name() == inviters || pusher == Some(inviters);
    let cites_it = event.auth_events().iter().any(|cited| cited == standing.id());
    match event.membership() {
        Some(Membership::Leave | Membership::Ban) if cites_it => {
            is_inviters_word || standing.membership() == Some(Membership::Knock)
        }
        // It is no ancestor of the invite, and a ban wins against an invite that it has crossed.
        Some(Membership::Ban) => is_inviters_word && event.depth() >= standing.depth(),
        // The inviter's server would have cited an invite that it had sent to the room, so this one has failed.
        Some(Membership::Leave) => {
            standing.membership() == Some(Membership::Invite)
                && event.sender().server_name() == inviters
                && event.depth() >= standing.depth()
                && event.origin_server_ts() > standing.origin_server_ts()
        }
        _ => false,
    }
}

/// Whether `removal` would end the `invite` if the inviter's server bore it out.
pub(crate) fn disputes(removal: &Pdu, invite: &Pdu) -> bool {
    ends(removal, invite, Some(invite.sender().server_name()))
        && removal.auth_events().iter().any(|cited| cited == invite.id())
}
