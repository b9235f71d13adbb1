//! Vouching for a join to a room that is restricted to the members of others.

use futures_util::{StreamExt, stream::FuturesUnordered};
use ruma::{
    CanonicalJsonObject, OwnedRoomId, OwnedUserId, RoomId, ServerName, UserId,
    api::error::ErrorCode, events::StateEventType,
};
use serde_json::Value;
use wade_graph::{AuthEvents, Graph, Membership, Prefix, Slot};
use wade_http::MatrixError;
use wade_rooms::{Room, Rooms, View};

use crate::gate::{Result, catches_up};

/// The field of a join that names the member on whose authority it is made.
pub const AUTHORISER: &str = "join_authorised_via_users_server";

#[derive(PartialEq, Eq)]
pub(super) enum Entitlement {
    /// The room is not restricted, or the user is invited or in it. The auth rules decide alone.
    NotOursToDecide,
    /// The user is in one of the rooms that the join rules name, which only we can attest.
    OnOurWord,
}

/// What a join by `user`, of this server or another, needs from us in its content.
pub async fn vouch_for(
    rooms: &Rooms,
    room: &Room,
    user: &UserId,
    us: &ServerName,
) -> wade_http::Result<CanonicalJsonObject> {
    Ok(match entitlement(rooms, room, user).await? {
        Entitlement::NotOursToDecide => [].into(),
        Entitlement::OnOurWord => {
            [(AUTHORISER.to_owned(), authoriser(room, us).await?.as_str().into())].into()
        }
    })
}

/// Refuses a user who needs our word and cannot have it.
pub(super) async fn entitlement(rooms: &Rooms, room: &Room, user: &UserId) -> Result<Entitlement> {
    let list = || {
        let applicant = user.to_owned();
        room.read(move |view| rooms_that_admit(view, &applicant))
    };
    // The auth rules do not check the list, so nothing else would stop a join on one that is old.
    if room.may_be_behind() && list().await?.is_some() {
        match user.server_name() == room.status().us {
            true => drop(room.current().await?),
            false => room.soon_current().await?,
        }
    }
    let Some(allowed) = list().await? else { return Ok(Entitlement::NotOursToDecide) };
    let mut is_certain = true;
    let mut others = FuturesUnordered::from_iter(allowed.iter().map(|id| current(rooms, id)));
    while let Some(other) = others.next().await {
        let Some(other) = other else {
            is_certain = false;
            continue;
        };
        let user = user.to_owned();
        match other.read(move |view| view.has_as_member(&user)).await? {
            Some(true) => return Ok(Entitlement::OnOurWord),
            Some(false) => {}
            None => is_certain = false,
        }
    }
    Err(if is_certain {
        MatrixError::forbidden("The user is in none of the rooms that give access to this one")
    } else {
        let why = "This server cannot see every room that gives access to this one";
        MatrixError::bad_request(ErrorCode::UnableToAuthorizeJoin, why)
    }
    .into())
}

/// The rooms that give access to `room` and that we are in, but on whose state we cannot vouch yet.
pub async fn unsettled_rooms_that_admit(
    rooms: &Rooms,
    room: &Room,
    user: &UserId,
) -> wade_http::Result<Vec<Room>> {
    let user = user.to_owned();
    let allowed = room.read(move |view| rooms_that_admit(view, &user)).await?;
    let is_unsettled = |other: &Room| {
        let status = other.status();
        status.local_members > 0 && (status.state.is_partial() || other.may_be_behind())
    };
    Ok(allowed.iter().flatten().filter_map(|id| rooms.get(id)).filter(is_unsettled).collect())
}

/// A membership in a partial or an old state may be false, and our word cannot be taken back.
async fn current(rooms: &Rooms, id: &RoomId) -> Option<Room> {
    let room = rooms.get(id)?;
    let has_caught_up = catches_up(&room).await && room.soon_current().await.is_ok();
    let status = room.status();
    (has_caught_up && status.local_members > 0 && !status.state.is_partial()).then_some(room)
}

/// `None` if no restriction applies to `user`.
fn rooms_that_admit(view: &View, user: &UserId) -> Result<Option<Vec<OwnedRoomId>>> {
    let state = view.status().state;
    let rules = state.event(view, StateEventType::RoomJoinRules)?;
    let rules: Value = rules.and_then(|event| event.content_as()).unwrap_or_default();
    let version = &view.version().rules().authorization;
    let is_restricted = match rules["join_rule"].as_str() {
        Some("restricted") => version.restricted_join_rule,
        Some("knock_restricted") => version.knock_restricted_join_rule,
        _ => false,
    };
    if !is_restricted
        || matches!(
            state.known_membership(view, user)?,
            Some(Membership::Join | Membership::Invite | Membership::Ban)
        )
    {
        return Ok(None);
    }
    let conditions = rules["allow"].as_array().into_iter().flatten();
    let conditions = conditions.filter(|condition| condition["type"] == "m.room_membership");
    Ok(Some(conditions.filter_map(|c| c["room_id"].as_str()?.try_into().ok()).collect()))
}

/// One of our users who is in the room and may invite.
async fn authoriser(room: &Room, us: &ServerName) -> Result<OwnedUserId> {
    let ours = Prefix::server(us);
    room.read(move |view| {
        let state = view.status().state.known();
        let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
        let levels = slots.into_iter().filter_map(|slot| state.event(view, slot).transpose());
        let levels: AuthEvents = levels.collect::<wade_rooms::Result<_>>()?;
        for entry in state.entries(view, ours) {
            let entry = entry?;
            if entry.membership == Some(Membership::Join)
                && let Some(user) = view.event(entry.event)?.target()
                && levels.may_invite(view.version(), user)
                && !view.status().is_held(user)
            {
                return Ok(user.to_owned());
            }
        }
        let why = "No user of this server may invite to the room";
        Err(MatrixError::bad_request(ErrorCode::UnableToGrantJoin, why).into())
    })
    .await
}
