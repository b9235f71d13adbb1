//! Being the resident through which another server's user joins, leaves or knocks.

use std::sync::Arc;

use futures_util::future::OptionFuture;
use http::StatusCode;
use ruma::{
    CanonicalJsonObject, OwnedUserId, RoomId, RoomVersionId, ServerName, UserId,
    api::{
        error::ErrorCode,
        federation::membership::{
            create_join_event::v2 as send_join, create_knock_event::v1 as send_knock,
            create_leave_event::v2 as send_leave, prepare_join_event::v1 as make_join,
            prepare_knock_event::v1 as make_knock, prepare_leave_event::v1 as make_leave,
        },
    },
    serde::Raw,
};
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};
use wade_graph::{Draft, Event, Identity, Membership};
use wade_http::{Incoming, Json, JsonStream, MatrixError};
use wade_keys::{KeyRing, Route, WayIn, verify::Verifier};
use wade_limits::Address;
use wade_protocol::fast_join;
use wade_protocol::{Extension, ExtensionMode};
use wade_resync::{cross_check::CrossChecks, peer_client::PeerClients};
use wade_rooms::{Room, Rooms};

use super::{
    EntryRates, Primers, Streams,
    former_resident::{left_with_knock_of, pass_on},
    gate::{Denial, Result, as_resident, record_request, require_caught_up, still_joining},
    key_hints::{Applicant, KeyHintCache, is_open_to_all},
    offer::Offer,
    peer::Peer,
    referral,
    welcome::Welcome,
};
use crate::{
    preview,
    restricted::{self, AUTHORISER},
};

/// What it takes to let another server's user in or out.
#[derive(Clone)]
pub(crate) struct Resident {
    pub(crate) identity: Arc<Identity>,
    pub(crate) keys: KeyRing,
    pub(crate) verifier: Verifier,
    pub(crate) rooms: Rooms,
    pub(crate) cross_checks: CrossChecks,
}

pub(crate) async fn make_join(
    (resident, key_hint_cache, primers): (Resident, KeyHintCache, Primers),
    mut applicant: Applicant,
    request: make_join::Request,
) -> wade_http::Result<Json<fast_join::Offer>> {
    let room = resident.rooms.get(&request.room_id).filter(|_| applicant.is_fast_join);
    let is_open = OptionFuture::from(room.as_ref().map(|room| room.read(is_open_to_all))).await;
    // A template changes nothing, and `send_join` will wait for the proof.
    if is_open.transpose().map_err(Denial::from)? != Some(true) {
        applicant.prove().await?;
    }
    let user = &request.user_id;
    let may_refer = applicant.takes_referrals && user.server_name() == applicant.claims_to_be;
    let referring = room.as_ref().filter(|_| may_refer);
    if let Some(room) = referring
        && let Some(refusal) = referral::instead_of_waiting(&resident.keys, room, user).await?
    {
        return Err(refusal);
    }
    match resident.join_template(&applicant.claims_to_be, &request).await {
        Ok(offer) => {
            // A primer uses the time that the proof takes.
            let primers = applicant.is_being_proven().then_some(&primers);
            let key_hints =
                room.as_ref().map(|room| key_hint_cache.of(room, &offer.event, primers));
            let key_hints = OptionFuture::from(key_hints).await;
            Ok(Json(fast_join::Offer {
                key_hints: key_hints.transpose().map_err(Denial::from)?,
                ..offer
            }))
        }
        Err(denial) => {
            let denial = MatrixError::from(denial);
            if let Some(room) = referring.filter(|_| denial.status() == StatusCode::NOT_FOUND)
                && let Some(refusal) = referral::after_waiting(&resident.keys, room, user).await?
            {
                return Err(refusal);
            }
            // The reason may be that this user is banned, which is for their own server to hear.
            applicant.prove().await.and(Err(denial))
        }
    }
}

pub(crate) async fn make_leave(
    resident: Resident,
    Peer(origin): Peer,
    request: make_leave::Request,
) -> wade_http::Result<make_leave::Response> {
    let (id, user) = (&request.room_id, &request.user_id);
    let room = match left_with_knock_of(&resident.rooms, id, user, &origin).await? {
        Some(room) => room,
        None => resident.room_for(&origin, id, user)?,
    };
    let is_behind = || room.watch().borrow().catching_up.is_some();
    let (was_behind, template) =
        (is_behind(), || resident.template(&room, user, Membership::Leave, [].into()));
    let template = match template().await {
        // A refusal ends the user's invite or knock, which we may have lost with a disk.
        Err(_) if was_behind || is_behind() => {
            require_caught_up(&room).await?;
            template().await?
        }
        outcome => outcome?,
    };
    Ok(make_leave::Response::new(Some(room.version().id()), template))
}

pub(crate) async fn make_knock(
    resident: Resident,
    Peer(origin): Peer,
    request: make_knock::Request,
) -> wade_http::Result<make_knock::Response> {
    let room = resident.room_for(&origin, &request.room_id, &request.user_id)?;
    check_version(&room, &request.ver)?;
    let template = resident.template(&room, &request.user_id, Membership::Knock, [].into()).await?;
    Ok(make_knock::Response::new(room.version().id(), template))
}

pub(crate) async fn send_join(
    (resident, streams, rates, primers): (Resident, Streams, EntryRates, Primers),
    (Peer(origin), address): (Peer, Address),
    request: send_join::Request,
    incoming: Incoming,
) -> wade_http::Result<JsonStream> {
    let (room, id) = (&*request.room_id, &*request.event_id);
    let offer = Offer { origin: &origin, room, id, membership: Membership::Join };
    let (room, join) = rates.join(address, room, resident.admit(offer, &request.pdu)).await?;
    let welcome = Welcome::prepare(&room, join).await?;
    if request.omit_members {
        let is_wade = resident.keys.shares(&origin, Extension::Snapshots);
        let speaks = if is_wade { ExtensionMode::Extended } else { ExtensionMode::Plain };
        welcome.without_members(&streams, speaks, primers.named_by(&incoming, room.id())).await
    } else {
        welcome.in_full(&streams).await
    }
}

pub(crate) async fn send_leave(
    (resident, peer_clients): (Resident, PeerClients),
    Peer(origin): Peer,
    request: send_leave::Request,
) -> wade_http::Result<send_leave::Response> {
    let (room, id) = (&*request.room_id, &*request.event_id);
    let offer = Offer { origin: &origin, room, id, membership: Membership::Leave };
    let (room, leave) = resident.admit(offer, &request.pdu).await?;
    if room.status().local_members == 0 {
        pass_on(&peer_clients, &room, leave.index).await?;
    }
    Ok(send_leave::Response::new())
}

/// Gone from the specification, but gomatrixserverlib falls back on it after any 404, and would
/// take our not knowing the path for the reason of the refusal.
pub(crate) async fn send_join_v1(
    parts: (Resident, Streams, EntryRates, Primers),
    peer: (Peer, Address),
    incoming: Incoming,
) -> wade_http::Result<JsonStream> {
    Ok(send_join(parts, peer, incoming.parse()?, incoming).await?.between("[200,", "]"))
}

/// See [`send_join_v1`].
pub(crate) async fn send_leave_v1(
    parts: (Resident, PeerClients),
    peer: Peer,
    incoming: Incoming,
) -> wade_http::Result<Json<Value>> {
    send_leave(parts, peer, incoming.parse()?).await?;
    Ok(Json(json!([200, {}])))
}

pub(crate) async fn send_knock(
    (resident, rates): (Resident, EntryRates),
    (Peer(origin), address): (Peer, Address),
    request: send_knock::Request,
) -> wade_http::Result<send_knock::Response> {
    let (room, id) = (&*request.room_id, &*request.event_id);
    let offer = Offer { origin: &origin, room, id, membership: Membership::Knock };
    let (room, _) = rates.join(address, room, resident.admit(offer, &request.pdu)).await?;
    let preview = room.read(|view| preview::of(view, None)).await.map_err(Denial::from)?;
    Ok(send_knock::Response::new(preview))
}

impl Resident {
    fn room_for(&self, origin: &ServerName, room: &RoomId, user: &UserId) -> Result<Room> {
        if user.server_name() != origin {
            return Err(MatrixError::forbidden("That user is not on your server").into());
        }
        as_resident(&self.rooms, room, origin)
    }

    /// A server that is in the room may be asking for our heads, or joining again after a loss of its
    /// own, and we may need it in order to catch up.
    async fn catch_up_before_letting_in(&self, room: &RoomId, origin: &ServerName) -> Result<()> {
        let room = as_resident(&self.rooms, room, origin)?;
        let is_in = room.watch().borrow().destinations.contains(origin);
        if is_in { Ok(()) } else { require_caught_up(&room).await }
    }

    /// Our resident may have hidden a ban from us, and what a new server reads cannot be taken back.
    async fn hear_witnesses_before_letting_in(
        &self,
        room: &Room,
        origin: &ServerName,
    ) -> Result<()> {
        let is_in = room.watch().borrow().destinations.contains(origin);
        if is_in || self.cross_checks.hear_before_admitting(room).await {
            Ok(())
        } else {
            Err(still_joining())
        }
    }

    async fn join_template(
        &self,
        origin: &ServerName,
        request: &make_join::Request,
    ) -> Result<fast_join::Offer> {
        let (user, us) = (&request.user_id, &self.identity.server_name);
        self.catch_up_before_letting_in(&request.room_id, origin).await?;
        let room = self.room_for(origin, &request.room_id, user)?;
        // A server without our extensions asks for a template to learn our heads.
        record_request(&self.rooms, room.id(), origin).await;
        check_version(&room, &request.ver)?;
        self.hear_witnesses_before_letting_in(&room, origin).await?;
        check_no_witness_objects(&room, user).await?;
        let content = restricted::vouch_for(&self.rooms, &room, user, us).await?;
        let event = self.template(&room, user, Membership::Join, content).await?;
        Ok(fast_join::Offer { room_version: Some(room.version().id()), event, key_hints: None })
    }

    #[expect(clippy::disallowed_methods, reason = "a template is in no room")]
    async fn template(
        &self,
        room: &Room,
        user: &UserId,
        membership: Membership,
        content: CanonicalJsonObject,
    ) -> Result<Box<RawValue>> {
        let mut event =
            room.build(Draft::membership(user, user, membership, content)).await?.to_object();
        // Our signature would authorize a restricted join that was never shown to us.
        event.remove("signatures");
        event.remove("hashes");
        event.insert("origin".to_owned(), self.identity.server_name.as_str().into());
        Ok(to_raw_value(&event).map_err(MatrixError::internal)?)
    }

    async fn room_of(&self, offer: &Offer<'_>, json: &RawValue) -> Result<Room> {
        if offer.membership == Membership::Leave
            && let Ok(Some(user)) =
                Raw::<()>::from_json(json.to_owned()).get_field::<OwnedUserId>("sender")
            && let Some(room) =
                left_with_knock_of(&self.rooms, offer.room, &user, offer.origin).await?
        {
            return Ok(room);
        }
        as_resident(&self.rooms, offer.room, offer.origin)
    }

    /// Checks a user's own change of membership, saves it, and queues it for the rest of the room.
    async fn admit(&self, offer: Offer<'_>, json: &RawValue) -> Result<(Room, Arc<Event>)> {
        if offer.membership != Membership::Leave {
            self.catch_up_before_letting_in(offer.room, offer.origin).await?;
        }
        let room = self.room_of(&offer, json).await?;
        let way = WayIn::new(Route::Handshake, &room, offer.origin);
        let (membership, is_join) = (offer.membership, offer.membership == Membership::Join);
        if is_join {
            self.hear_witnesses_before_letting_in(&room, offer.origin).await?;
        }
        let mut event = offer.parse(room.version(), json)?;
        if event.target != event.sender {
            return Err(MatrixError::bad_json("The event is not about its sender").into());
        }
        let user = event.sender.clone();
        room.check_bans(&user, Some(membership)).await?;
        if membership != Membership::Leave {
            check_no_witness_objects(&room, &user).await?;
        }
        // The answer would have the state that the hold keeps from its server.
        if is_join
            && room.watch().borrow().holds_server(user.server_name())
            && let user = user.clone()
            && room.read(move |view| view.may_refuse(&user)).await?
        {
            return Err(still_joining());
        }
        if is_join && !room.read(move |view| view.is_listed_as_joined(&user)).await? {
            require_caught_up(&room).await?;
        }
        if let Some(authoriser) = event.content.get(AUTHORISER).filter(|_| is_join) {
            let authoriser = authoriser.as_str().and_then(|user| <&UserId>::try_from(user).ok());
            if authoriser.is_none_or(|user| user.server_name() != self.identity.server_name) {
                return Err(MatrixError::invalid_param("The join's authoriser is not here").into());
            }
            restricted::entitlement(&self.rooms, &room, &event.sender).await?;
            event = event.countersign(&self.identity)?;
        }
        let event = event.verify(&self.verifier, &way).await?;
        let (origin, size) = (event.sender().server_name().to_owned(), event.size());
        room.check_disk(&origin, size)?;
        // What is refused is not stored, and must not use up what the members may still send.
        let event = room.admit(event).await?;
        room.charge_disk(&origin, size);
        self.keys.keep(room.id(), event.sender().server_name());
        Ok((room, event))
    }
}

/// A witness has shown a ban or a closing that we cannot count. Another resident can decide meanwhile.
/// A ban that is only pending refuses nobody here, since its target's server asks for a template to learn whether that counts.
async fn check_no_witness_objects(room: &Room, user: &UserId) -> Result<()> {
    let (user, may_object) = (user.to_owned(), room.watch().borrow().attested.closes_anything());
    match may_object && room.read(move |view| view.may_refuse(&user)).await? {
        true => Err(still_joining()),
        false => Ok(()),
    }
}

fn check_version(room: &Room, supported: &[RoomVersionId]) -> Result<()> {
    let version = room.version().id();
    if supported.contains(&version) {
        return Ok(());
    }
    let why = "Your server does not support the room's version";
    let error = MatrixError::bad_request(ErrorCode::IncompatibleRoomVersion, why);
    Err(error.with_field("room_version", version.as_str()).into())
}
