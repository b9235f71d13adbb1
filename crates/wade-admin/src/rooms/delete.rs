//! Taking this server out of a room, and purging the room.
//!
//! Our users leave before the request is answered. A purged room is erased after the next start
//! (journal/moderation.md), unless no other server has our last message by then.

use std::{collections::HashSet, time::Duration};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedUserId, RoomId};
use serde::Deserialize;
use serde_json::{Value, json, value::to_raw_value};
use tokio::time::{Instant, sleep};
use wade_client::{Memberships, Notices};
use wade_graph::{Graph, Membership};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_rooms::{MembershipRecord, Outside, Room, Rooms, View, is_dummy};
use wade_store::{
    Batch, Store,
    rooms::{OutboxIndex, Purge},
};

use super::{block::set_blocked, unknown};
use crate::admin::Admin;

/// Delivery saves its progress about once a second, and a restart may follow the answer at once.
const TIME_TO_DELIVER: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Deserialize)]
struct Body {
    #[serde(default)]
    block: bool,
    purge: Option<bool>,
    /// Whether to give up our messages that no other server has.
    #[serde(default)]
    force_purge: bool,
    /// The reason in each user's leave.
    message: Option<String>,
    /// Synapse would move the users into a new room of this user's, to show them `message`. We send a notice.
    new_room_user_id: Option<String>,
}

/// Answers in the shapes of both versions of the endpoint at once. A deletion's ID is the room's.
pub(crate) async fn delete(
    (store, rooms, memberships, notices): (Store, Rooms, Memberships, Notices),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let (id, body): (OwnedRoomId, Body) = (request.path_arg(0)?, request.json()?);
    if body.block {
        set_blocked(&store, &admin, &id, true).await?;
    }
    rooms.check_not_lost(&id, None)?;
    let mut closed = store.read(Store::closed_rooms).await?;
    closed.retain(|(_, it)| *it == id);
    let is_held = rooms.get(&id).is_some() || !closed.is_empty();
    if !body.block && !is_held && users_in(&store, &id).await?.is_empty() {
        return Err(unknown());
    }
    let room = rooms.caught_up(&id).await;

    let (kicked, failed) = leave(&store, &memberships, &id, body.message.clone()).await?;
    if body.new_room_user_id.is_some() {
        tell(&notices, &kicked, &id, body.message).await?;
    }
    let mut batch = Batch::default();
    batch.remove_aliases_of(&id);
    batch.unpublish_room(&id);
    let aliases = store.read({
        let id = id.clone();
        move |store| store.aliases_of(&id)
    });
    let aliases = aliases.await?;
    store.commit(batch).await?;
    admin.did(format_args!("has taken this server out of {id}"));

    let mut awaits_delivery = false;
    if body.purge.unwrap_or(true) && (room.is_some() || !closed.is_empty()) {
        let (mut batch, kept_for) = match &room {
            Some(room) => room.read(move |view| purge(view, body.force_purge)).await?,
            None => Default::default(),
        };
        closed.iter().for_each(|(number, id)| batch.purge_room(*number, id));
        store.commit(batch).await?;
        admin.did(format_args!("has purged {id}, which will be erased after the next start"));
        if let Some((room, place)) = room.zip(kept_for) {
            awaits_delivery = stays_undelivered(&room, place).await?;
        }
    }
    Ok(Json(json!({
        "delete_id": id,
        "kicked_users": kicked,
        "failed_to_kick_users": failed,
        "local_aliases": aliases,
        "new_room_id": null,
        "org.riverbendcommons.awaits_delivery": awaits_delivery,
    })))
}

/// Gives those who have left, and those who could not.
async fn leave(
    store: &Store,
    memberships: &Memberships,
    room: &RoomId,
    reason: Option<String>,
) -> Result<(Vec<OwnedUserId>, Vec<OwnedUserId>)> {
    let (mut tried, mut left, mut failed) = (HashSet::new(), Vec::new(), Vec::new());
    // A leave waits for a room that is catching up, which may bring back more members.
    loop {
        let mut users = users_in(store, room).await?;
        users.retain(|(user, membership)| {
            !matches!(membership, Membership::Leave | Membership::Ban) && tried.insert(user.clone())
        });
        if users.is_empty() {
            return Ok((left, failed));
        }
        for (user, _) in users {
            match memberships.leave(room, &user, reason.clone()).await {
                Ok(()) => left.push(user),
                Err(error) => {
                    tracing::warn!(%room, %user, "a room could not be left: {error}");
                    failed.push(user);
                }
            }
        }
    }
}

async fn tell(
    notices: &Notices,
    users: &[OwnedUserId],
    room: &RoomId,
    why: Option<String>,
) -> Result<()> {
    let text = format!(
        "An admin has shut down the room {room} on this server. {}",
        why.unwrap_or_default()
    );
    let content = to_raw_value(&json!({ "msgtype": "m.text", "body": text.trim_end() }));
    let content = content.map_err(MatrixError::internal)?;
    for user in users {
        if let Err(error) = notices.send(user, &content, None).await {
            tracing::warn!(%room, %user, "a user could not be told of a shutdown: {error}");
        }
    }
    Ok(())
}

/// Invites and knocks are on record even for a room that we do not have.
async fn users_in(store: &Store, room: &RoomId) -> Result<Vec<(OwnedUserId, Membership)>> {
    let room = room.to_owned();
    Ok(store.read(move |store| store.users_in(&room)).await?)
}

/// Each user's last member event is kept apart from the room, so that a client which syncs only
/// after the erasure still learns that its user has left. Also gives the event that the room is kept for.
fn purge(view: &View, is_forced: bool) -> Result<(Batch, Option<OutboxIndex>)> {
    if view.status().local_members > 0 {
        return Err(MatrixError::forbidden(
            "The room is not purged, since some users could not leave it",
        ));
    }
    let mut batch = Batch::default();
    for (user, _) in view.store().users_in(view.id())? {
        let Some(record) = view.membership(&user)? else { continue };
        let mut outside = record.outside;
        if outside.is_none()
            && let Some(id) = &record.event_id
            && let Some(event) = view.find(id)?
        {
            let pdu = view.shown(event)?.event.json().to_owned();
            outside = Some(Outside {
                pdu,
                stripped_state: Vec::new(),
                declined_at: None,
                via: Vec::new(),
            });
        }
        // A server that has not heard of the leave will remind us of the join, and must not undo it.
        if let Some(outside) = &mut outside {
            outside.declined_at = outside.declined_at.max(Some(MilliSecondsSinceUnixEpoch::now()));
        }
        batch.detach_membership(&user, MembershipRecord { outside, ..record });
    }
    batch.purge_room(view.number(), view.id());
    let kept_for = if is_forced { None } else { last_message(view)? };
    batch.keep_purged_room_for(view.number(), kept_for);
    if let Some(place) = kept_for
        && view.store().has_only_copy(view.number(), view.id(), place)?
    {
        batch.note_purge_as_awaiting_delivery(view.id());
    }
    Ok((batch, kept_for))
}

/// The place of the last event in the outbox that is more than a user's own coming or going.
fn last_message(view: &View) -> Result<Option<OutboxIndex>> {
    for place in (0..view.status().outbox_end.0).rev().map(OutboxIndex) {
        let found = view.store().outbox(view.number(), place..OutboxIndex(place.0 + 1))?;
        // Only what was delivered expires.
        let Some(&index) = found.first() else { break };
        let event = view.event(index)?;
        if !is_dummy(&event) && event.target() != Some(event.sender()) {
            return Ok(Some(place));
        }
    }
    Ok(None)
}

async fn stays_undelivered(room: &Room, place: OutboxIndex) -> Result<bool> {
    let end = Instant::now() + TIME_TO_DELIVER;
    while room.read(move |view| view.store().has_only_copy(view.number(), view.id(), place)).await?
    {
        if Instant::now() >= end {
            return Ok(true);
        }
        sleep(LOOK_EVERY).await;
    }
    Ok(false)
}

pub(crate) async fn status(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    Ok(Json(describe(&store, request.path_arg(0)?).await?))
}

pub(crate) async fn statuses(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    Ok(Json(json!({ "results": [describe(&store, request.path_arg(0)?).await?] })))
}

async fn describe(store: &Store, room: OwnedRoomId) -> Result<Value> {
    let id = room.clone();
    let status = match store.read(move |store| store.purge_of(&id)).await? {
        Some(Purge::AwaitingRestart) => "scheduled",
        Some(Purge::Erasing) => "active",
        Some(Purge::Complete) => "complete",
        None => return Err(MatrixError::not_found("That room has not been purged")),
    };
    Ok(json!({ "delete_id": room, "room_id": room, "status": status }))
}
