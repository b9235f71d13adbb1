//! Taking an invite for one of our users.

use ruma::{
    OwnedUserId, RoomId, ServerName, UserId,
    api::{error::ErrorCode, federation::membership::create_invite::v2 as invite},
    events::AnyStrippedStateEvent,
    serde::Raw,
};
use serde_json::value::RawValue;
use wade_account_data::check_takes_invites;
use wade_appservices::Appservices;
use wade_delivery::{inbound::Inbox, outside::recorded_event};
use wade_graph::{Membership, Pdu, RoomVersion};
use wade_http::MatrixError;
use wade_keys::{Route, WayIn};
use wade_limits::{Address, Payer, strangers};
use wade_rooms::{MembershipRecord, Outside};
use wade_store::Store;

use super::{
    EntryRates,
    gate::{Denial, apply_acl},
    membership::Resident,
    offer::Offer,
    peer::Peer,
};
use crate::{handshake_event, membership::is_contested, preview::stripped_state};

pub(crate) async fn invite(
    (Resident { identity, verifier, rooms, .. }, store, rates, appservices, inbox): (
        Resident,
        Store,
        EntryRates,
        Appservices,
        Inbox,
    ),
    (Peer(origin), address): (Peer, Address),
    request: invite::Request,
) -> wade_http::Result<invite::Response> {
    rates.invite(address)?;
    let version = RoomVersion::try_from(&request.room_version).map_err(|error| {
        MatrixError::bad_request(ErrorCode::IncompatibleRoomVersion, error)
            .with_field("room_version", request.room_version.as_str())
    })?;
    let (room, id) = (&*request.room_id, &*request.event_id);
    // An ACL that we saw before we left may long have been lifted.
    let mut way = WayIn::among(Route::Handshake, &rooms, room, &origin);
    if let Some(room) = rooms.get(room).filter(|room| room.status().is_live())
        && let Err(denial) = apply_acl(&room, &origin)
    {
        // The ACL of a made-up state must not keep the true room out.
        if !is_contested(verifier.keys(), &room).await.unwrap_or(false) {
            return Err(denial.into());
        }
        way = way.despite_the_acl();
    }
    let offer = Offer { origin: &origin, room, id, membership: Membership::Invite };
    let event = offer.parse(version, &request.event)?;
    if event.target.server_name() != identity.server_name {
        return Err(MatrixError::invalid_param("The invited user is not on this server"));
    }
    rooms.check_not_blocked(room, &event.sender).await.map_err(Denial::from)?;
    appservices.provision(Payer::Stranger(address), &event.target).await?;
    let preview = stripped_state(request.invite_room_state);
    let (user, room) = (event.target.clone(), room.to_owned());
    let size = size_of(&request.event, &preview);
    let is_outsiders = rooms.get(&room).map(|room| room.status());
    let is_outsiders =
        is_outsiders.is_some_and(|it| it.local_members > 0 && !it.destinations.contains(&origin));
    let is_stranger = rooms.is_stranger(&origin);
    let check = move |store: &Store| -> wade_http::Result<_> {
        check_quota(store, &user, &room, &origin, size)?;
        check_takes_invites(store, &user)?;
        rates.invite_of(&user, &origin, is_stranger)?;
        // In this order, since a leave is noted as unheard before it is recorded.
        Ok((store.membership(&user, &room)?, store.has_unheard_leave(&room, &user)?))
    };
    let (record, is_unheard) = store.read(check).await?;
    let present = record.as_ref().map(|record| record.membership);
    let event = event.countersign(&identity)?.verify(&verifier, &way).await?;
    // An outsider's invite replaces nothing that the room has. If it is true, the room will get it,
    // unless we are out by then. So it is kept beside a join.
    if !is_outsiders || matches!(present, None | Some(Membership::Leave | Membership::Join)) {
        let knock = record.as_ref().filter(|it| it.membership == Membership::Knock);
        let knock = knock.and_then(recorded_event);
        // A leave that the room may lack beats nothing, and is not sent again after an invite.
        let winner = record.filter(|it| !is_unheard && loses_to(&event, it));
        let is_news = |present: Option<&MembershipRecord>| {
            winner.zip(present).is_none_or(|(winner, it)| winner.event_id != it.event_id)
        };
        rooms
            .record_outside_if(is_news, &event, preview, Vec::new())
            .await
            .map_err(Denial::from)?;
        if let Some((_, knock)) = knock {
            inbox.keep_knock(&knock, id).await.map_err(Denial::from)?;
        }
    }
    Ok(invite::Response::new(handshake_event::json(&event).to_owned()))
}

/// Whether the user has since left by themselves, by an event that `invite` has crossed. Resolution
/// takes the later of the two, and no server would tell us so.
fn loses_to(invite: &Pdu, present: &MembershipRecord) -> bool {
    let left = present.outside.as_ref().filter(|_| present.membership == Membership::Leave);
    let Some(Outside { pdu, declined_at: Some(declined_at), .. }) = left else { return false };
    let depth = Raw::<()>::from_json(pdu.clone()).get_field::<u64>("depth").ok().flatten();
    invite.auth_events().iter().all(|cited| Some(cited) != present.event_id.as_ref())
        && invite.origin_server_ts() < *declined_at
        && Some(invite.depth()) <= depth
}

/// Refuses an invite for nobody, and one of `size` bytes for a user who has too many unanswered.
fn check_quota(
    store: &Store,
    user: &UserId,
    room: &RoomId,
    origin: &ServerName,
    size: usize,
) -> wade_http::Result<()> {
    store.profile(user)?.ok_or_else(|| MatrixError::forbidden("There is no such user here"))?;
    let (mut own, mut all) = (size, size);
    for record in store.memberships(user)? {
        // An invite that was taken back counts too, since the user's syncs still show it.
        let is_kept = !record.is_forgotten && record.room_id != room;
        let Some(Outside { pdu, stripped_state, .. }) = record.outside.filter(|_| is_kept) else {
            continue;
        };
        let size = size_of(&pdu, &stripped_state);
        let sender = Raw::<()>::from_json(pdu).get_field::<OwnedUserId>("sender").ok().flatten();
        match sender.as_ref().map(|sender| sender.server_name()) {
            Some(server) if server == user.server_name() => {}
            Some(server) if server == origin => (own, all) = (own + size, all + size),
            _ => all += size,
        }
    }
    Ok(strangers::OPEN_INVITE_BYTES.check(own, all)?)
}

fn size_of(event: &RawValue, preview: &[Raw<AnyStrippedStateEvent>]) -> usize {
    event.get().len() + preview.iter().map(|event| event.json().get().len()).sum::<usize>()
}
