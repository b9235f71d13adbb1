//! Pushed events that cannot be checked for want of a key. Their senders will not push them again,
//! so they are kept on disk and tried again until the key turns up.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use ruma::OwnedServerName;
use tokio::time;
use wade_graph::Unverified;
use wade_keys::{KeyNeed, Refused, Route, WayIn, verify::usable};
use wade_limits::{members, strangers};
use wade_resync::{
    peer_client::PeerClients,
    waiting_quota::{HAS_A_PLACE_FOR, WaitingQuota},
};
use wade_rooms::{Error, Result, Room, Rooms};
use wade_store::{Batch, Store, parked::Ticket};
use wade_tasks::{Backoff, spawn_worker};

use super::spool::Spool;

const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(10));

/// For those that have had to give up their places.
const BETWEEN_ROUNDS: Duration = Duration::from_hours(1);

#[derive(Clone)]
pub(super) struct KeyQueue {
    store: Store,
    rooms: Rooms,
    peer_clients: PeerClients,
    spool: Spool,
    places: Arc<Mutex<WaitingQuota>>,
}

impl KeyQueue {
    pub(super) async fn open(
        store: Store,
        rooms: Rooms,
        peer_clients: PeerClients,
        spool: Spool,
    ) -> wade_store::Result<Self> {
        let tickets = store.read(Store::parked).await?;
        let places =
            Arc::new(WaitingQuota::new(members::AWAITING_KEYS, strangers::AWAITING_KEYS).into());
        let key_queue = Self { store, rooms, peer_clients, spool, places };
        let young = tickets.into_iter().filter(|ticket| ticket.age() < HAS_A_PLACE_FOR);
        young.for_each(|ticket| key_queue.attend(ticket));
        spawn_worker("wait long for keys", key_queue.clone().attend_the_old());
        Ok(key_queue)
    }

    /// Returns once the events are on disk. Takes none of them, and fails with [`Error::Busy`], if
    /// there is no room for them all.
    pub(super) async fn queue_for_keys(
        &self,
        room: &Room,
        events: &[Unverified],
        origin: &OwnedServerName,
    ) -> Result<()> {
        if events.is_empty() {
            return Ok(());
        } else if !self.places.lock().has_room_for(
            room,
            origin,
            events.iter().map(Unverified::hash),
        ) {
            return Err(Error::Busy);
        }
        room.spend_disk(origin, events.iter().map(|event| event.json().get().len()).sum())?;
        let (mut batch, mut tickets) = (Batch::default(), Vec::new());
        for event in events {
            let ticket = Ticket::new(event.hash(), origin, event.room_id());
            batch.queue_for_key(&ticket, event.json());
            tickets.push(ticket);
        }
        self.store.commit(batch).await?;
        tickets.into_iter().for_each(|ticket| self.attend(ticket));
        let changes = events.iter().filter(|it| it.listed().is_some());
        room.note_keyless(changes.map(|it| it.claimed().clone()).collect(), origin.clone()).await
    }

    /// Has the room go on without those of some pulled, `keyless` messages whose key has just been sought in vain.
    /// If the queue has no room for them they are taken off the list, since the room seeks them itself.
    pub(super) async fn pass_pulled(
        &self,
        room: &Room,
        keyless: &mut Vec<Unverified>,
        origin: &OwnedServerName,
    ) -> Result<()> {
        let is_passed = |event: &Unverified| {
            event.claimed().is_plain_message()
                && KeyNeed::of(event).any(|need| self.peer_clients.keys.is_out_of_reach(&need))
        };
        let passed = Vec::from_iter(keyless.extract_if(.., |it| is_passed(it)));
        if passed.is_empty() {
            return Ok(());
        }
        room.pass_keyless_messages(passed.iter().map(|it| it.claimed().clone()).collect()).await?;
        let all = passed.iter().chain(&*keyless).map(Unverified::hash);
        if self.places.lock().has_room_for(room, origin, all) {
            keyless.extend(passed);
        }
        Ok(())
    }

    fn attend(&self, ticket: Ticket) {
        if !self.places.lock().take(self.rooms.get(&ticket.room).as_ref(), &ticket) {
            return;
        }
        let key_queue = self.clone();
        spawn_worker("wait for a key", async move {
            let (mut pause, mut lacking) = (RETRIES.first, Vec::new());
            while ticket.age() < HAS_A_PLACE_FOR {
                let arrival = key_queue.peer_clients.keys.until_one_comes(&lacking);
                time::timeout(pause, arrival).await.ok();
                match key_queue.retry(&ticket).await {
                    Wait::GoesOn(needs) => lacking = needs,
                    Wait::Over => break,
                }
                pause = RETRIES.after(pause);
            }
            key_queue.places.lock().give_up(&ticket);
        });
    }

    /// Goes round the events that have no place, and so no task of their own, one at a time.
    async fn attend_the_old(self) {
        time::sleep(RETRIES.first).await;
        loop {
            let mut tickets = self.store.read(Store::parked).await.unwrap_or_default();
            tickets.retain(|ticket| !self.places.lock().has(ticket));
            for ticket in tickets {
                self.retry(&ticket).await;
            }
            time::sleep(BETWEEN_ROUNDS).await;
        }
    }

    async fn retry(&self, ticket: &Ticket) -> Wait {
        self.dequeue_if_taken(ticket).await.unwrap_or_else(|error| {
            tracing::warn!(event = ?ticket.event, "it goes on waiting for a key: {error}");
            Wait::GoesOn(Vec::new())
        })
    }

    async fn dequeue_if_taken(&self, ticket: &Ticket) -> Result<Wait> {
        let wait = self.offer_to_room(ticket).await?;
        if wait == Wait::Over {
            let mut batch = Batch::default();
            batch.dequeue(ticket);
            self.store.commit(batch).await?;
        }
        Ok(wait)
    }

    async fn offer_to_room(&self, ticket: &Ticket) -> Result<Wait> {
        let Some(room) = self.rooms.get(&ticket.room) else {
            return Ok(Wait::Over);
        };
        let (version, copy) = (room.version(), ticket.clone());
        let json = self.store.read(move |store| store.parked_event(&copy)).await?;
        let Some(event) = json.and_then(|json| usable(Unverified::parse(version, &json))) else {
            return Ok(Wait::Over);
        };

        let lacking = self.peer_clients.keys.lacking_for(&event).collect();
        let way = WayIn::new(Route::KeyQueue, &room, &ticket.origin);
        match self.peer_clients.verifier.verify_one(&way, event).await {
            Ok(copy) => {
                let copy =
                    self.peer_clients.source(&room, ticket.origin.clone()).best_copy(copy).await;
                self.spool.receive(&room, vec![copy], &ticket.origin, None).await?;
            }
            Err(Refused::KeyUnavailable { .. }) => return Ok(Wait::GoesOn(lacking)),
            Err(_) => room.review_keyless_changes(vec![ticket.event]).await?,
        }
        Ok(Wait::Over)
    }
}

#[derive(PartialEq, Eq)]
enum Wait {
    /// The arrival of one of these keys ends the next pause.
    GoesOn(Vec<KeyNeed>),
    Over,
}

#[cfg(test)]
mod tests;
