//! Joining one of our users to a room.

use ruma::{OwnedRoomId, OwnedRoomOrAliasId, OwnedServerName, OwnedUserId, api::error::ErrorCode};
use serde::Deserialize;
use serde_json::{Value, json};
use wade_client::Memberships;
use wade_federation::Remote;
use wade_graph::{Draft, Membership};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_rooms::Rooms;
use wade_store::Store;

use crate::admin::Admin;

/// The room's own rules decide, as if the user had asked. Where those need an invite, the admin sends it.
/// If the join is refused even so, the invite is rejected.
pub(crate) async fn force(
    (store, rooms, memberships, remote): (Store, Rooms, Memberships, Remote),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Body {
        user_id: OwnedUserId,
    }
    let (target, Body { user_id }) = (request.path_arg(0)?, request.json()?);
    let user = user_id.clone();
    if store.read(move |store| store.account(&user)).await?.is_none_or(|it| it.is_deactivated) {
        return Err(MatrixError::not_found("No such user is active on this server"));
    }
    let (id, mut via) = locate(&store, &remote, target, &admin).await?;
    via.extend(named_servers(&request)?);
    let join = || memberships.join(&id, &user_id, via.clone(), [].into());
    match (join().await, rooms.get(&id)) {
        (Err(refusal), Some(room)) if *refusal.errcode() == ErrorCode::Forbidden => {
            room.check_bans(&user_id, Some(Membership::Join)).await?;
            let invite = Draft::membership(&admin.user_id, &user_id, Membership::Invite, [].into());
            memberships.set(&room, invite).await.map_err(|_| refusal)?;
            let outcome = join().await;
            if outcome.as_ref().is_err_and(|it| *it.errcode() == ErrorCode::Forbidden) {
                memberships.leave(&id, &user_id, None).await?;
            }
            outcome?;
        }
        (outcome, _) => outcome.map_err(MatrixError::as_told_to_an_admin)?,
    }
    admin.did(format_args!("has joined {user_id} to {id}"));
    Ok(Json(json!({ "room_id": id })))
}

fn named_servers(request: &Incoming) -> Result<Vec<OwnedServerName>> {
    let query: Vec<(String, String)> = request.query()?;
    let named = query.iter().filter(|(key, _)| key == "server_name" || key == "via");
    named.map(|(_, name)| name.parse().map_err(MatrixError::invalid_param)).collect()
}

/// The room's ID, and the servers to join it through.
async fn locate(
    store: &Store,
    remote: &Remote,
    target: OwnedRoomOrAliasId,
    admin: &Admin,
) -> Result<(OwnedRoomId, Vec<OwnedServerName>)> {
    match OwnedRoomId::try_from(target) {
        Ok(id) => Ok((id, Vec::new())),
        Err(alias) if alias.server_name() == admin.user_id.server_name() => {
            let found = store.read(move |store| store.alias(&alias)).await?;
            Ok((found.ok_or_else(|| MatrixError::not_found("No such alias"))?.room_id, Vec::new()))
        }
        Err(alias) => {
            let found = remote.resolve_alias(&alias).await?;
            Ok((found.room_id, found.servers))
        }
    }
}
