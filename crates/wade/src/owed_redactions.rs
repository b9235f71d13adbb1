//! Signing again the redactions that were lost with a disk. One that had reached no peer would otherwise
//! leave the content on other servers, and their state different from ours.

use std::time::Duration;

use anyhow::Result;
use ruma::{CanonicalJsonObject, OwnedRoomId, OwnedUserId, events::TimelineEventType};
use wade_graph::{Draft, Unauthorized};
use wade_rooms::{Error, Room, Rooms, SendCondition, View};
use wade_store::{Batch, LostRedaction, Store};
use wade_tasks::{Backoff, spawn};

/// While the room itself has yet to come back, or the disk fails.
const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(1));

pub(crate) fn start(store: &Store, rooms: &Rooms) -> Result<()> {
    for (room, owed) in store.owed_redactions()? {
        spawn(settle_all(store.clone(), rooms.clone(), room, owed));
    }
    Ok(())
}

async fn settle_all(store: Store, rooms: Rooms, id: OwnedRoomId, mut owed: Vec<LostRedaction>) {
    let mut pause = Duration::ZERO;
    while let Some(lost) = owed.last() {
        if let Some(room) = rooms.get(&id) {
            match settle(&store, &room, lost).await {
                Ok(()) => {
                    owed.pop();
                    continue;
                }
                Err(error) => tracing::warn!(room = %id, "a lost redaction has to wait: {error}"),
            }
        }
        pause = RETRIES.after(pause);
        tokio::time::sleep(pause).await;
    }
}

async fn settle(store: &Store, room: &Room, lost: &LostRedaction) -> Result<()> {
    // By then the redaction has come back, if any peer that answers has it.
    room.until(|it| it.local_members > 0 && it.catching_up.is_none() && !it.state.is_partial())
        .await;
    let target = lost.target.clone();
    let author_if_due = move |view: &View| -> wade_rooms::Result<_> {
        let Some(event) = view.find(&target)? else { return Ok(None) };
        let author = event.sender().to_owned();
        Ok(view
            .shown(event)?
            .redacted_because
            .is_none_or(|it| !it.is_redaction())
            .then_some(author))
    };
    if let Some(author) = room.read(author_if_due).await? {
        match sign_again(room, lost, author).await {
            Err(Error::Unauthorized(why)) => {
                // One that is newer than the copy has come back whole.
                room.erase_again(vec![lost.target.clone()]).await?;
                let (room, event) = (room.id(), &lost.target);
                tracing::warn!(%room, %event, "a moderator must make a lost redaction again: {why}");
            }
            outcome => outcome?,
        }
    }
    let mut batch = Batch::default();
    batch.remove_owed_redaction(room.id(), &lost.target);
    Ok(store.commit(batch).await.map(drop)?)
}

async fn sign_again(
    room: &Room,
    lost: &LostRedaction,
    author: OwnedUserId,
) -> wade_rooms::Result<()> {
    let is_ours = author.server_name() == room.status().us;
    let sender = lost.sender.clone().or(is_ours.then_some(author));
    let sender =
        sender.ok_or_else(|| Unauthorized("the ledger does not say who made it".into()))?;
    let content = CanonicalJsonObject::from([("redacts".into(), lost.target.as_str().into())]);
    let draft = Draft { sender, kind: TimelineEventType::RoomRedaction, state_key: None, content };
    // A redaction of another server's event passes the rules without power, and then does nothing.
    let room = if is_ours { room.clone() } else { room.provided(SendCondition::MayRedact) };
    room.send(draft, None).await.map(drop)
}
