//! Keeping a backlog from expiring until the plain peer that was pushed it has stored all of it.
//!
//! Synapse acknowledges events into a queue, and throws most of them away when that has a hundred. It
//! fetches them again when a user scrolls back, so that does no harm unless they have expired here
//! (journal/backlogs-under-retention.md). So a backlog goes out at full speed, and is noted. Once the
//! room's events expire, the peer is asked for each, and pushed what it lacks at its own pace.

use std::{collections::HashSet, ops::Range, sync::Arc, time::Duration};

use http::StatusCode;
use parking_lot::Mutex;
use ruma::{
    EventId, OwnedRoomId, OwnedServerName, RoomId, ServerName, api::federation::event::get_event,
};
use tokio::{sync::Semaphore, time};
use wade_limits::sizes;
use wade_net::Limits;
use wade_rooms::{Disclosed, OutboxIndex, Result, Room};
use wade_store::Batch;
use wade_tasks::{Backoff, spawn_worker};

use super::sender::Sender;
use crate::transaction::{MAX_PDUS, Transaction};

const PAUSES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(10));
/// A peer that has taken an event so often, over more than an hour, does not want it.
const MOST_PUSHES: u32 = 16;
const PEERS_AT_ONCE: usize = 8;

/// Clones share their work.
#[derive(Clone)]
pub(super) struct Backlogs {
    sender: Arc<Sender>,
    under_way: Arc<Mutex<HashSet<(OwnedRoomId, OwnedServerName)>>>,
    turns: Arc<Semaphore>,
}

/// How one peer's backlog is getting on.
#[derive(Default)]
struct Progress {
    pause: Duration,
    /// How often the first event that it lacks has been pushed again.
    pushes: u32,
    /// The event after the last push. Synapse may have fetched it for the state there, and then serves it
    /// without having it in its timeline.
    after_push: Option<OutboxIndex>,
}

enum Sighting {
    Held,
    Lacking,
    /// The peer holds that one of us is out of the room.
    Refused,
    Unanswered,
}

impl Backlogs {
    pub(super) fn new(sender: Arc<Sender>) -> Self {
        Self { sender, under_way: Arc::default(), turns: Semaphore::new(PEERS_AT_ONCE).into() }
    }

    /// Where the first backlog in `room` begins. It sets about confirming them all.
    pub(super) async fn first_unconfirmed(&self, room: &RoomId) -> Result<Option<OutboxIndex>> {
        let id = room.to_owned();
        let all = self.sender.store.read(move |store| store.pushed_backlogs(&id)).await?;
        for (peer, _) in &all {
            let (backlogs, subject) = (self.clone(), (room.to_owned(), peer.clone()));
            if self.under_way.lock().insert(subject.clone()) {
                spawn_worker("confirm a backlog", async move {
                    backlogs.confirm(&subject.0, &subject.1).await;
                    backlogs.under_way.lock().remove(&subject);
                });
            }
        }
        Ok(all.into_iter().map(|(_, start)| start).min())
    }

    async fn confirm(&self, room: &RoomId, peer: &ServerName) {
        let mut progress = Progress::default();
        while let Some(room) = self.sender.rooms.get(room) {
            match self.confirm_some(&room, peer, &mut progress).await {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%peer, %error, "a backlog cannot be confirmed yet");
                    progress.pause = PAUSES.after(progress.pause);
                }
            }
            time::sleep(progress.pause).await;
        }
    }

    /// Goes through up to a transaction's worth. Says whether nothing is left.
    async fn confirm_some(
        &self,
        room: &Room,
        peer: &ServerName,
        progress: &mut Progress,
    ) -> Result<bool> {
        let (_turn, id, name) = (self.turns.acquire().await, room.id().to_owned(), peer.to_owned());
        let backlog = self.sender.store.read(move |store| store.pushed_backlog(&id, &name)).await?;
        let Some(backlog) = backlog else { return Ok(true) };
        let Some(owed) = room.status().destinations.owed(peer, backlog.clone()) else {
            return self.advance(room, peer, backlog.end, progress).await.map(|()| false);
        };
        let (mut at, mut sighting) = (owed.start, Sighting::Held);
        while at < window(&owed).end {
            let next = OutboxIndex(at.0 + 1);
            for event in self.sender.load(peer, vec![(room.id().to_owned(), at..next)]).await? {
                sighting = match progress.after_push == Some(at) {
                    true if !self.push(peer, &[event.clone()]).await => Sighting::Unanswered,
                    _ => self.ask(peer, event.id()).await,
                };
            }
            if !matches!(sighting, Sighting::Held) {
                break;
            }
            at = next;
        }
        if at > backlog.start {
            self.advance(room, peer, at, progress).await?;
        }
        let rest = window(&(at..owed.end));
        match sighting {
            Sighting::Held => return Ok(false),
            Sighting::Refused => self.advance(room, peer, backlog.end, progress).await?,
            Sighting::Lacking if progress.pushes == MOST_PUSHES => {
                tracing::warn!(room = %room.id(), %peer, "a peer takes some events, and never stores them");
                self.advance(room, peer, rest.end, progress).await?;
            }
            Sighting::Lacking => {
                let events = self.sender.load(peer, vec![(room.id().into(), rest.clone())]).await?;
                if self.push(peer, &events).await {
                    (progress.pushes, progress.after_push) = (progress.pushes + 1, Some(rest.end));
                }
            }
            Sighting::Unanswered => {}
        }
        progress.pause = PAUSES.after(progress.pause);
        Ok(false)
    }

    async fn advance(
        &self,
        room: &Room,
        peer: &ServerName,
        to: OutboxIndex,
        progress: &mut Progress,
    ) -> Result<()> {
        let mut batch = Batch::default();
        batch.confirm_pushed_backlog(room.id(), peer, to);
        self.sender.store.commit(batch).await?;
        (progress.pause, progress.pushes) = Default::default();
        Ok(())
    }

    async fn push(&self, peer: &ServerName, events: &[Disclosed]) -> bool {
        let transaction = Transaction::new(&self.sender.origin, events.iter().map(Disclosed::json));
        transaction.send(&self.sender.transport, peer).await.is_ok()
    }

    async fn ask(&self, peer: &ServerName, event: &EventId) -> Sighting {
        let (request, limits) =
            (get_event::v1::Request::new(event.to_owned()), Limits::up_to(sizes::EVENT_ANSWER));
        match self.sender.transport.send_within(peer, request, limits).await {
            Ok(_) => Sighting::Held,
            Err(error) => match error.denial() {
                Some(StatusCode::NOT_FOUND) => Sighting::Lacking,
                Some(StatusCode::FORBIDDEN) => Sighting::Refused,
                _ => Sighting::Unanswered,
            },
        }
    }
}

/// As much of `range` as one transaction holds.
fn window(range: &Range<OutboxIndex>) -> Range<OutboxIndex> {
    range.start..range.end.min(OutboxIndex(range.start.0 + MAX_PDUS))
}
