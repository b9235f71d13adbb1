//! The invites that our users have not answered, and rejecting a wave of them.

use futures_util::{StreamExt, stream};
use ruma::{OwnedRoomId, OwnedUserId, serde::Raw};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use wade_client::Memberships;
use wade_graph::ServerAcl;
use wade_http::{Incoming, Json, Result};
use wade_rooms::Rooms;
use wade_store::Store;

use crate::admin::Admin;

const REJECTED_AT_ONCE: usize = 16;

#[derive(Serialize)]
struct Invite {
    sender: OwnedUserId,
    user_id: OwnedUserId,
    room_id: OwnedRoomId,
}

pub(crate) async fn list(
    (store, rooms): (Store, Rooms),
    _: Admin,
    _: Incoming,
) -> Result<Json<Value>> {
    Ok(Json(json!({ "invites": store.read(move |store| all(store, &rooms)).await? })))
}

pub(crate) async fn reject(
    (store, rooms, memberships): (Store, Rooms, Memberships),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Body {
        /// A user, a server, or a pattern of hosts.
        from: String,
    }
    let Body { from } = request.json()?;
    let hosts = ServerAcl::from_content(&json!({ "allow": [from] }));
    let mut invites = store.read(move |store| all(store, &rooms)).await?;
    invites.retain(|Invite { sender, .. }| {
        sender.as_str() == from
            || sender.server_name().as_str() == from
            || hosts.allows(sender.server_name())
    });
    let reject = |Invite { user_id: user, room_id: room, .. }| {
        let memberships = memberships.clone();
        async move {
            let outcome = memberships.reject_invite(&room, &user).await;
            outcome
                .inspect_err(|error| tracing::warn!(%room, %user, "an invite stays: {error}"))
                .is_ok()
        }
    };
    let outcomes: Vec<bool> =
        stream::iter(invites).map(reject).buffer_unordered(REJECTED_AT_ONCE).collect().await;
    let rejected = outcomes.iter().filter(|&&is_rejected| is_rejected).count();
    admin.did(format_args!("has rejected {rejected} invites from {from:?}"));
    Ok(Json(json!({ "rejected": rejected, "failed": outcomes.len() - rejected })))
}

fn all(store: &Store, rooms: &Rooms) -> Result<Vec<Invite>> {
    let mut invites = Vec::new();
    for (user_id, room_id) in store.all_invited()? {
        let Some(record) = store.membership(&user_id, &room_id)? else { continue };
        let sender = match (record.outside, rooms.get(&room_id).zip(record.event_id)) {
            (Some(outside), _) => {
                Raw::<()>::from_json(outside.pdu).get_field("sender").ok().flatten()
            }
            (None, Some((room, id))) => room.view().find(&id)?.map(|it| it.sender().to_owned()),
            (None, None) => None,
        };
        invites.extend(sender.map(|sender| Invite { sender, user_id, room_id }));
    }
    Ok(invites)
}
