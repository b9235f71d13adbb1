//! Replacing a room by one of another version (Client-Server API, "Room Upgrades").
//!
//! The new room is made whole before the tombstone points to it. So an upgrade that is cut short
//! leaves the old room as it was, [gives up](super::unfinished_upgrades) the new one, and can be asked
//! for again. What changes in the old room meanwhile is copied too, up to the tombstone. Once there is a tombstone, a repeat does what is left to do, and names the same room.

mod plan;

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use ruma::{
    OwnedUserId, RoomId,
    api::{
        client::room::upgrade_room::v3::{Request, Response},
        error::ErrorCode,
    },
    events::StateEventType as Kind,
};
use serde_json::json;
use wade_graph::{Draft, Malformed, RoomVersion, State};
use wade_http::{MatrixError, Result};
use wade_rooms::{Error, Room, Rooms, View};
use wade_store::Batch;

use self::plan::{Upgrade, draft};
use super::{
    Aliases, Memberships, StateWait, Successors, UnfinishedUpgrades, aliases::Age, state_content,
    successors::successor_of,
};
use crate::session::Session;

/// Events that are copied at a time, so that they share commits.
const COPIES_AT_ONCE: usize = 64;

pub(crate) async fn upgrade(
    (rooms, state_wait, aliases, memberships, (successors, unfinished)): (
        Rooms,
        StateWait,
        Aliases,
        Memberships,
        (Successors, UnfinishedUpgrades),
    ),
    Session { user_id: user, .. }: Session,
    request: Request,
) -> Result<Response> {
    let version = RoomVersion::try_from(&request.new_version)
        .map_err(|error| MatrixError::bad_request(ErrorCode::UnsupportedRoomVersion, error))?;
    let old = state_wait.find_joined(&rooms, &request.room_id, &user).await?;
    // The bans are among the members, so these must all be known.
    state_wait.full_state(&old).await?;
    // That refuses it if somebody else turns out to have replaced the room.
    let old = old.ready_for(&draft(&user, Kind::RoomTombstone, json!({}))).await?.current().await?;
    let turn = unfinished.claim(old.id()).await?;
    let successor = successor_of(&rooms, &old).await?;
    let trial = old.build(draft(&user, Kind::RoomTombstone, json!({}))).await?;

    let upgrade = Upgrade { user: user.clone(), version, creators: request.additional_creators };
    let mut predecessor = json!({ "room_id": old.id() });
    if !upgrade.ranks_creators() {
        predecessor["event_id"] = json!(trial.prev_events().first());
    }
    let introduction = memberships.introduction(&user, None).await?;
    let (content, planner) = (introduction.clone(), upgrade.clone());
    let plan = old.read(move |view| planner.plan(view, predecessor, content)).await?;
    let age = if successor.is_some() { Age::Old } else { Age::New };
    let new = if let Some(new) = successor {
        let asked = upgrade.clone();
        if !new.read(move |view| has_been_made_by(view, &asked)).await? {
            let why = format!("This room has already been replaced by {}", new.id());
            return Err(MatrixError::bad_request(ErrorCode::BadState, why));
        }
        new
    } else {
        let (old_id, creator) = (old.id().to_owned(), user.clone());
        let record = move |new: &RoomId, batch: &mut Batch| {
            batch.add_unfinished_upgrade(new, &old_id, &creator);
        };
        let replaced = async {
            let created =
                rooms.create_with(version, user.clone(), plan.creation, plan.first, record);
            let new = created.await.map_err(refusal)?;
            send_copies(&new, plan.copies).await.map_err(refusal)?;
            // Thousands of copies take seconds. The user can copy all that follows until the levels are set.
            let (copied, copies, levels) = changes(&old, &upgrade, plan.state).await?;
            send_copies(&new, copies).await.map_err(refusal)?;
            state_wait.set_state(&new, levels).await?;

            successors.owe(&user, new.id()).await?;
            let tombstone =
                json!({ "body": "This room has been replaced", "replacement_room": new.id() });
            state_wait.send(&old, draft(&user, Kind::RoomTombstone, tombstone), None).await?;
            let (_, copies, levels) = changes(&old, &upgrade, copied).await?;
            if_allowed(send_copies(&new, copies).await)?;
            match state_wait.set_state(&new, levels).await {
                Err(refusal) if *refusal.errcode() == ErrorCode::Forbidden => {}
                outcome => drop(outcome?),
            }
            Ok::<_, MatrixError>(new)
        };
        let replaced = replaced.await;
        let ended = unfinished.end(old.id(), &turn).await;
        replaced.and_then(|new| ended.map(|()| new))?
    };
    aliases.move_all(old.id(), new.id(), age).await?;
    let carried = successors.carry_over(&user, new.id()).await;
    close(&old, &upgrade).await?;
    memberships.renew_introduction(new.id(), &user, &introduction).await?;
    carried.map(|()| Response::new(new.id().to_owned()))
}

/// Whether the room `new` is what `upgrade` asks for.
fn has_been_made_by(new: &View, upgrade: &Upgrade) -> Result<bool> {
    let create = new.status().state.event(new, Kind::RoomCreate)?;
    let creators = state_content(new, Kind::RoomCreate)?["additional_creators"].take();
    let creators: BTreeSet<OwnedUserId> = serde_json::from_value(creators).unwrap_or_default();
    Ok(new.version() == upgrade.version
        && create.is_some_and(|create| create.sender() == upgrade.user)
        && (!upgrade.ranks_creators() || creators == upgrade.creators.iter().cloned().collect()))
}

/// The state of `old`, what the new room needs of it beyond the state that was `copied`, and the new room's levels.
async fn changes(
    old: &Room,
    upgrade: &Upgrade,
    copied: State,
) -> Result<(State, Vec<Draft>, Draft)> {
    let upgrade = upgrade.clone();
    old.read(move |view| {
        Ok((view.status().state.known(), upgrade.changes(view, copied)?, upgrade.levels(view)?))
    })
    .await
}

/// Silences `old`. Each event edits the one that it replaces, so it is made again if that has changed.
async fn close(old: &Room, upgrade: &Upgrade) -> Result<()> {
    loop {
        let (upgrade, mut is_closed) = (upgrade.clone(), true);
        for (replaced, closing) in old.read(move |view| upgrade.closing(view)).await? {
            if_allowed(match replaced {
                Some(replaced) => {
                    old.replace(replaced, closing).await.map(|it| is_closed &= it.is_some())
                }
                None => old.send(closing, None).await.map(drop),
            })?;
        }
        if is_closed {
            return Ok(());
        }
    }
}

async fn send_copies(new: &Room, copies: Vec<Draft>) -> wade_rooms::Result<()> {
    let copies = stream::iter(copies).map(|copy| send_copy(new, copy));
    let results: Vec<_> = copies.buffered(COPIES_AT_ONCE).collect().await;
    results.into_iter().collect()
}

/// A ban that no longer fits in an event goes without its reason.
async fn send_copy(new: &Room, mut copy: Draft) -> wade_rooms::Result<()> {
    match new.send(copy.clone(), None).await {
        Err(Error::Malformed(Malformed::TooLarge)) if copy.stated_membership().is_some() => {
            copy.content.remove("reason");
            new.send(copy, None).await.map(drop)
        }
        sent => sent.map(drop),
    }
}

/// Why the new room cannot have the old one's state.
fn refusal(error: Error) -> MatrixError {
    match error {
        Error::Unauthorized(why) => MatrixError::bad_request(ErrorCode::InvalidRoomState, why),
        Error::Malformed(Malformed::TooLarge) => MatrixError::too_large(
            "An event of this room's state is too large to be copied. Shorten the one that has nearly 64 KiB.",
        ),
        error => error.into(),
    }
}

/// Whoever may replace a room need not be allowed to close it, or to change the new one once that has its levels.
fn if_allowed(sent: wade_rooms::Result<()>) -> Result<()> {
    match sent {
        Ok(()) | Err(Error::Unauthorized(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
