//! Blocking a room, so that nobody joins it or is invited to it through this server.

use ruma::{OwnedRoomId, RoomId};
use serde::Deserialize;
use serde_json::{Value, json};
use wade_http::{Incoming, Json, Result};
use wade_store::{Batch, Store};

use crate::admin::Admin;

pub(crate) async fn get(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    let room: OwnedRoomId = request.path_arg(0)?;
    Ok(Json(match store.read(move |store| store.blocker_of(&room)).await? {
        Some(blocker) => json!({ "block": true, "user_id": blocker }),
        None => json!({ "block": false }),
    }))
}

/// Those who are in the room stay in it.
pub(crate) async fn set(store: Store, admin: Admin, request: Incoming) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Body {
        block: bool,
    }
    let (room, Body { block }): (OwnedRoomId, _) = (request.path_arg(0)?, request.json()?);
    set_blocked(&store, &admin, &room, block).await?;
    Ok(Json(json!({ "block": block })))
}

pub(super) async fn set_blocked(
    store: &Store,
    admin: &Admin,
    room: &RoomId,
    is_blocked: bool,
) -> Result<()> {
    let mut batch = Batch::default();
    match is_blocked {
        true => batch.block_room(room, &admin.user_id),
        false => batch.unblock_room(room),
    }
    store.commit(batch).await?;
    admin.did(format_args!("has {} {room}", if is_blocked { "blocked" } else { "unblocked" }));
    Ok(())
}
