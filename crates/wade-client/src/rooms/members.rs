//! The endpoints with which users come and go.

use ruma::{
    CanonicalJsonObject, CanonicalJsonValue,
    api::client::{
        knock::knock_room::v3 as knock,
        membership::{
            ban_user::v3 as ban,
            forget_room::v3 as forget,
            invite_user::v3::{self as invite, InvitationRecipient},
            join_room_by_id::v3 as join_by_id,
            join_room_by_id_or_alias::v3 as join,
            joined_rooms::v3 as joined_rooms,
            kick_user::v3 as kick,
            leave_room::v3 as leave,
            unban_user::v3 as unban,
        },
    },
};
use serde_json::value::RawValue;
use wade_graph::{Draft, Membership};
use wade_http::{Incoming, MatrixError, Result};
use wade_rooms::Rooms;
use wade_store::Store;

use super::{Aliases, Invites, Memberships, Notices, Successors, content_from, find, texts};
use crate::{lookups::Enquirer, session::Session};

pub(crate) async fn join(
    (memberships, aliases, successors, store): (Memberships, Aliases, Successors, Store),
    session: Session,
    request: join::Request,
    incoming: Incoming,
) -> Result<join::Response> {
    let join = async {
        let (user, target) = (&*session.user_id, request.room_id_or_alias);
        let (room_id, via) = aliases.locate(Enquirer::user(user), target, request.via).await?;
        successors.join(memberships, &room_id, user, via, own_content(&incoming)?).await?;
        Ok(join::Response::new(room_id))
    };
    session.explain(&store, join.await).await
}

pub(crate) async fn join_by_id(
    (memberships, successors, store): (Memberships, Successors, Store),
    session: Session,
    request: join_by_id::Request,
    incoming: Incoming,
) -> Result<join_by_id::Response> {
    let content = own_content(&incoming)?;
    let join =
        successors.join(memberships, &request.room_id, &session.user_id, Vec::new(), content);
    session.explain(&store, join.await).await?;
    Ok(join_by_id::Response::new(request.room_id))
}

/// As in Synapse, the body of a join goes into its member event: `reason`, and any field of the
/// client's own.
fn own_content(incoming: &Incoming) -> Result<CanonicalJsonObject> {
    let mut content = content_from(&incoming.json::<Box<RawValue>>()?)?;
    content
        .retain(|name, value| name != "third_party_signed" && *value != CanonicalJsonValue::Null);
    Ok(content)
}

pub(crate) async fn knock(
    (memberships, aliases): (Memberships, Aliases),
    session: Session,
    request: knock::Request,
) -> Result<knock::Response> {
    let (room_id, via) = aliases
        .locate(Enquirer::user(&*session.user_id), request.room_id_or_alias, request.via)
        .await?;
    memberships.knock(&room_id, &session.user_id, via, request.reason).await?;
    Ok(knock::Response::new(room_id))
}

pub(crate) async fn leave(
    (memberships, notices): (Memberships, Notices),
    session: Session,
    request: leave::Request,
) -> Result<leave::Response> {
    notices.check_may_leave(&session.user_id, &request.room_id).await?;
    memberships.leave(&request.room_id, &session.user_id, request.reason).await?;
    Ok(leave::Response::new())
}

pub(crate) async fn forget(
    memberships: Memberships,
    session: Session,
    request: forget::Request,
) -> Result<forget::Response> {
    memberships.forget(&request.room_id, &session.user_id).await?;
    Ok(forget::Response::new())
}

pub(crate) async fn joined_rooms(
    memberships: Memberships,
    session: Session,
    _: joined_rooms::Request,
) -> Result<joined_rooms::Response> {
    Ok(joined_rooms::Response::new(memberships.joined_rooms(&session.user_id).await?))
}

pub(crate) async fn invite(
    (memberships, rooms, invites): (Memberships, Rooms, Invites),
    session: Session,
    request: invite::Request,
) -> Result<invite::Response> {
    let InvitationRecipient::UserId(invitee) = request.recipient else {
        return Err(MatrixError::forbidden("This server invites only by user ID"));
    };
    invites.admit(&session, vec![invitee.user_id.clone()]).await?;
    let content =
        memberships.invitation(&session.user_id, &invitee.user_id, invitee.reason).await?;
    let draft = Draft::membership(&session.user_id, &invitee.user_id, Membership::Invite, content);
    memberships.set(&find(&rooms, &request.room_id).await?, draft).await?;
    Ok(invite::Response::new())
}

pub(crate) async fn kick(
    memberships: Memberships,
    session: Session,
    kick::Request { room_id, user_id, reason, .. }: kick::Request,
) -> Result<kick::Response> {
    let from = &[Membership::Join, Membership::Invite, Membership::Knock];
    memberships.remove(&room_id, &session.user_id, &user_id, from, reason).await?;
    Ok(kick::Response::new())
}

pub(crate) async fn ban(
    (memberships, rooms): (Memberships, Rooms),
    session: Session,
    ban::Request { room_id, user_id, reason, .. }: ban::Request,
) -> Result<ban::Response> {
    let content = texts([("reason", reason)]);
    let draft = Draft::membership(&session.user_id, &user_id, Membership::Ban, content);
    memberships.set(&find(&rooms, &room_id).await?, draft).await?;
    Ok(ban::Response::new())
}

pub(crate) async fn unban(
    memberships: Memberships,
    session: Session,
    unban::Request { room_id, user_id, reason, .. }: unban::Request,
) -> Result<unban::Response> {
    memberships.remove(&room_id, &session.user_id, &user_id, &[Membership::Ban], reason).await?;
    Ok(unban::Response::new())
}
