//! The resident's side of a [referral](wade_protocol::referral).

use ruma::UserId;
use wade_graph::Membership;
use wade_http::MatrixError;
use wade_keys::{KeyRing, Witnesses};
use wade_protocol::referral::{FIELD, Referral};
use wade_resync::cross_check::has_small_state;
use wade_rooms::{Room, View};

use super::{
    gate::{Result, still_joining},
    key_hints::is_open_to_all,
};

/// The refusal that names the witnesses at once, if `room` cannot let `user` in for some time. A small
/// room is waited for instead, since its witnesses' lists are short and its history can stand in for them.
pub(super) async fn instead_of_waiting(
    keys: &KeyRing,
    room: &Room,
    user: &UserId,
) -> Result<Option<MatrixError>> {
    let is_waiting = {
        let status = room.watch();
        let status = status.borrow();
        status.awaits_witnesses || status.catching_up.is_some()
    };
    if !is_waiting || room.read(has_small_state).await? {
        return Ok(None);
    }
    refusal(keys, room, user, true).await
}

/// The same for a `room` that has had its time.
pub(super) async fn after_waiting(
    keys: &KeyRing,
    room: &Room,
    user: &UserId,
) -> Result<Option<MatrixError>> {
    refusal(keys, room, user, false).await
}

async fn refusal(
    keys: &KeyRing,
    room: &Room,
    user: &UserId,
    is_early: bool,
) -> Result<Option<MatrixError>> {
    let applicant = user.to_owned();
    if !room.read(move |view| may_refer(view, &applicant)).await? {
        return Ok(None);
    }
    let (us, named, witnesses) =
        (room.status().us, Witnesses::named_in(room).await?, Witnesses::of(room).await?);
    let mut referral = Referral { is_early, ..Referral::default() };
    for server in named.all().filter(|&it| *it != us && it != user.server_name()) {
        let list = match (witnesses.includes(server), named.has_chosen(server)) {
            (true, true) => &mut referral.chosen,
            (true, false) => &mut referral.moderators,
            (false, _) => &mut referral.outside,
        };
        list.push(server.clone());
        referral.silent.extend(keys.has_always_failed(server).then(|| server.clone()));
    }
    if referral.residents().next().is_none() {
        return Ok(None);
    }
    let referral = serde_json::to_value(referral).map_err(MatrixError::internal)?;
    Ok(Some(MatrixError::from(still_joining()).with_field(FIELD, referral)))
}

/// Only an open room goes on without a witness that is out of reach (ruling 24), and only there may
/// anybody learn who the witnesses are. A member asks for a template to learn our heads.
fn may_refer(view: &View, user: &UserId) -> wade_rooms::Result<bool> {
    let (status, server) = (view.status(), user.server_name());
    Ok(status.local_members > 0
        && !status.destinations.contains(server)
        && status.acl.allows(server)
        && !view.may_refuse(user)?
        && status.state.known_membership(view, user)? != Some(Membership::Ban)
        && view.is_open()?
        && is_open_to_all(view)?)
}
