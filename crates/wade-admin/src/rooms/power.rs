//! Lending the power that one of our users has in a room.

use ruma::{
    Int, OwnedUserId,
    events::{StateEventType, TimelineEventType, room::power_levels::UserPowerLevel},
};
use serde::Deserialize;
use serde_json::{Value, json};
use wade_client::Memberships;
use wade_graph::{AuthEvents, Draft, Membership, Slot};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_rooms::{Error, Rooms, View};

use super::named;
use crate::admin::Admin;

/// What is given by a creator, who outranks every level.
const ADMINS_LEVEL: i32 = 100;

/// Our most powerful member gives a user their own level, and invites them if they are not in the room.
pub(crate) async fn make_admin(
    (rooms, memberships): (Rooms, Memberships),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Body {
        user_id: Option<OwnedUserId>,
    }
    let room = named(&rooms, &request).await?.current().await?;
    let user = request.json::<Body>()?.user_id.unwrap_or_else(|| admin.user_id.clone());
    let plan = || {
        let user = user.clone();
        room.read(move |view| promotion(view, user))
    };
    // Power cannot be taken back from an equal, so it is given last.
    let (levels, invite) = plan().await?;
    let needs_invite = invite.is_some();
    if let Some(invite) = invite {
        if let Some(levels) = levels {
            room.build(levels).await?;
        }
        memberships.set(&room, invite).await?;
        admin.did(format_args!("has invited {user} to {}", room.id()));
    }
    // The levels may have changed while another server was signing the invite.
    let promote = async {
        if let (Some(levels), _) = plan().await? {
            room.send(levels, None).await?;
        }
        Ok(())
    };
    promote.await.map_err(|error: MatrixError| {
        if !needs_invite {
            return error;
        }
        let why = format!("{user} is invited, but has no more power: {}", error.message());
        MatrixError::new(error.status(), error.errcode().clone(), why)
    })?;
    admin.did(format_args!("has made {user} an admin of {}", room.id()));
    Ok(Json(json!({})))
}

/// The new levels and the invite, each if it is needed.
fn promotion(view: &View, user: OwnedUserId) -> Result<(Option<Draft>, Option<Draft>)> {
    let state = view.status().state;
    state.full().ok_or(Error::PartialState)?;
    if view.status().catching_up.is_some() {
        return Err(Error::CatchingUp.into());
    }
    if user.server_name() == view.status().us
        && view.store().account(&user)?.is_none_or(|it| it.is_deactivated)
    {
        return Err(MatrixError::not_found("No such user is active on this server"));
    }
    let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
    let powers = AuthEvents::select(view, state, &slots, &AuthEvents::default())?;
    let ours = view.store().users_in(view.id())?.into_iter().filter(|it| it.1 == Membership::Join);
    let strongest = ours.map(|(user, _)| (powers.power_of(view.version(), &user), user)).max();
    let strongest = strongest.filter(|(_, user)| powers.moderators(view.version()).contains(user));
    let (power, sender) = strongest
        .ok_or_else(|| MatrixError::forbidden("No user of this server has power in that room"))?;
    let content = powers.in_slot(slots[1]).and_then(|it| it.content_as::<Value>());
    let level = match power {
        UserPowerLevel::Int(level) => level,
        // A creator's power cannot be given, so they give enough for all that the room has a level for.
        _ => {
            let lists = content.iter().flat_map(|it| [it, &it["events"], &it["notifications"]]);
            let needed = lists.filter_map(Value::as_object).flatten();
            let needed = needed.filter_map(|(_, level)| level.as_i64()?.try_into().ok());
            needed.fold(ADMINS_LEVEL.into(), Int::max)
        }
    };

    let is_in =
        matches!(state.known_membership(view, &user)?, Some(Membership::Join | Membership::Invite));
    let invite = (!is_in).then(|| Draft::membership(&sender, &user, Membership::Invite, [].into()));
    if powers.power_of(view.version(), &user) >= level {
        return Ok((None, invite));
    }
    let mut content = content
        .filter(|it| it.get("users").is_none_or(Value::is_object))
        .ok_or_else(|| MatrixError::forbidden("That room has no power levels to change"))?;
    content["users"][user.as_str()] = json!(level);
    let content = serde_json::from_value(content).map_err(MatrixError::bad_json)?;
    let (kind, state_key) = (TimelineEventType::RoomPowerLevels, Some(String::new()));
    Ok((Some(Draft { sender, kind, state_key, content }), invite))
}
