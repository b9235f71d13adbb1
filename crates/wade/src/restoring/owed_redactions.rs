//! Signing again the redactions that were lost with a disk. One that had reached no peer would otherwise
//! leave the content on other servers, and their state different from ours.
//!
//! A redaction is owed until one is in force here. Meanwhile the rooms hide its target.

use std::time::Duration;

use anyhow::Result;
use ruma::{
    CanonicalJsonObject, EventId, OwnedEventId, OwnedRoomId, OwnedUserId, events::TimelineEventType,
};
use wade_graph::{Draft, EventHash, Graph, Membership};
use wade_rooms::{Error, Room, Rooms, SendCondition, View};
use wade_store::{Batch, LostRedaction, Store};
use wade_tasks::{Backoff, spawn};

/// While the room or the target has yet to come back, nobody may sign, or the disk fails.
const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(1));

struct Debt {
    lost: LostRedaction,
    is_logged: bool,
}

/// What a room has of a redaction that is owed.
#[derive(Default)]
struct Found {
    /// That of the target, if it is here.
    author: Option<OwnedUserId>,
    is_in_force: bool,
    /// Whether this server has signed one, which cannot be in force without the target.
    is_signed: bool,
}

pub(crate) fn start(store: &Store, rooms: &Rooms) -> Result<()> {
    for (room, owed) in store.owed_redactions()? {
        let debts = owed.into_iter().map(|lost| Debt { lost, is_logged: false });
        spawn(settle_all(store.clone(), rooms.clone(), room, debts.collect()));
    }
    Ok(())
}

async fn settle_all(store: Store, rooms: Rooms, id: OwnedRoomId, mut debts: Vec<Debt>) {
    let mut pause = Duration::ZERO;
    while !debts.is_empty() {
        tokio::time::sleep(pause).await;
        pause = RETRIES.after(pause);
        let Some(room) = rooms.get(&id) else { continue };
        for mut debt in std::mem::take(&mut debts) {
            let is_settled = settle(&store, &room, &mut debt).await.unwrap_or_else(|error| {
                tracing::warn!(room = %id, "a lost redaction has to wait: {error}");
                false
            });
            debts.extend((!is_settled).then_some(debt));
        }
    }
}

/// Says whether this run has no more to do about it.
async fn settle(store: &Store, room: &Room, debt: &mut Debt) -> Result<bool> {
    // By then the redaction has come back, if any peer that answers has it.
    let status = room
        .until(|it| it.local_members > 0 && it.catching_up.is_none() && !it.state.is_partial())
        .await;
    let look = |target: OwnedEventId| room.read(move |view| find(view, &target));
    let Debt { lost, is_logged } = debt;
    let mut found = look(lost.target.clone()).await?;
    if found.author.is_none() && status.destinations.servers().next().is_none() {
        // No server is left to show the target.
        return Ok(true);
    } else if !found.is_in_force && !found.is_signed {
        sign_again(store, room, lost, found.author).await?;
        found = look(lost.target.clone()).await?;
    }
    if found.is_in_force {
        let mut batch = Batch::default();
        batch.remove_owed_redaction(room.id(), &lost.target);
        store.commit(batch).await?;
    } else if (!found.is_signed || found.author.is_some()) && !std::mem::replace(is_logged, true) {
        let (room, event) = (room.id(), &lost.target);
        tracing::warn!(%room, %event, "a moderator must make a lost redaction again, since none of our users may");
    }
    Ok(found.is_in_force || found.is_signed)
}

fn find(view: &View, target: &EventId) -> wade_rooms::Result<Found> {
    let mut found = Found::default();
    if let Some(hash) = EventHash::of(target) {
        for redaction in view.store().redactions(view.number(), hash)? {
            found.is_signed |= view.event(redaction)?.sender().server_name() == view.status().us;
        }
    }
    if let Some(event) = view.find(target)? {
        found.author = Some(event.sender().to_owned());
        found.is_in_force = view.shown(event)?.redacted_because.is_some();
    }
    Ok(found)
}

/// It does nothing if none of our users may. Every server honours a redaction from its target's own server,
/// so if its sender is out of the room, another member's name does for that.
async fn sign_again(
    store: &Store,
    room: &Room,
    lost: &LostRedaction,
    author: Option<OwnedUserId>,
) -> Result<()> {
    let us = room.status().us;
    // A redaction of another server's event passes the rules without power, and then does nothing.
    let is_foreign = author.as_ref().is_some_and(|it| it.server_name() != us);
    let signer = if is_foreign { room.provided(SendCondition::MayRedact) } else { room.clone() };
    let mut senders = Vec::from_iter(lost.sender.clone());
    if let Some(author) = author.filter(|_| !is_foreign) {
        let id = room.id().to_owned();
        let users = store.read(move |store| store.users_in(&id)).await?.into_iter();
        senders.push(author);
        senders.extend(users.filter(|it| it.1 == Membership::Join).map(|(user, _)| user));
    }
    for sender in senders {
        let content = CanonicalJsonObject::from([("redacts".into(), lost.target.as_str().into())]);
        let kind = TimelineEventType::RoomRedaction;
        match signer.send(Draft { sender, kind, state_key: None, content }, None).await {
            Err(Error::Unauthorized(_)) => {}
            outcome => return Ok(outcome.map(drop)?),
        }
    }
    Ok(())
}
