//! Signing again the redactions that were lost with a disk. One that had reached no peer would otherwise
//! leave the content on other servers, and their state different from ours.

use std::time::Duration;

use anyhow::Result;
use ruma::{CanonicalJsonObject, OwnedRoomId, events::TimelineEventType};
use wade_graph::Draft;
use wade_rooms::{Error, Room, Rooms, View};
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
    let (target, sender) = (lost.target.clone(), lost.sender.clone());
    let draft = move |view: &View| -> wade_rooms::Result<_> {
        let Some(event) = view.find(&target)? else { return Ok(None) };
        let author = Some(event.sender()).filter(|it| it.server_name() == view.status().us);
        let sender = sender.or(author.map(ToOwned::to_owned));
        let is_due = view.shown(event)?.redacted_because.is_none();
        let content = CanonicalJsonObject::from([("redacts".into(), target.as_str().into())]);
        let kind = TimelineEventType::RoomRedaction;
        Ok(sender.filter(|_| is_due).map(|sender| Draft { sender, kind, state_key: None, content }))
    };
    if let Some(draft) = room.read(draft).await? {
        match room.send(draft, None).await {
            Err(Error::Unauthorized(why)) => {
                let (room, event) = (room.id(), &lost.target);
                tracing::warn!(%room, %event, "a moderator must make a lost redaction again: {why}");
            }
            outcome => drop(outcome?),
        }
    }
    let mut batch = Batch::default();
    batch.remove_owed_redaction(room.id(), &lost.target);
    Ok(store.commit(batch).await.map(drop)?)
}
