//! Pushed events that cannot be checked for want of a key. Their senders will not push them again,
//! so they are kept on disk and tried again until the key turns up.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use ruma::OwnedServerName;
use tokio::time;
use wade_graph::Unverified;
use wade_keys::{Refused, Route, WayIn, verify::usable};
use wade_limits::{members, strangers};
use wade_resync::{peer_client::PeerClients, waiting_quota::WaitingQuota};
use wade_rooms::{Arrival, Error, Result, Room, Rooms};
use wade_store::{Batch, Store, parked::Ticket};
use wade_tasks::{Backoff, spawn_worker};

use crate::transaction::MAX_PDUS;

const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(10));

/// An older event gives up its place if its sender has no room for another transaction, or would be
/// refused for good. If a later event cites it after all, it is fetched like any missing parent.
const KEPT_FOR: Duration = Duration::from_hours(7 * 24);

#[derive(Clone)]
pub(super) struct KeyQueue {
    store: Store,
    rooms: Rooms,
    peer_clients: PeerClients,
    places: Arc<Mutex<WaitingQuota>>,
}

impl KeyQueue {
    pub(super) async fn open(
        store: Store,
        rooms: Rooms,
        peer_clients: PeerClients,
    ) -> wade_store::Result<Self> {
        let tickets = store.read(Store::parked).await?;
        let places =
            Arc::new(WaitingQuota::new(members::AWAITING_KEYS, strangers::AWAITING_KEYS).into());
        let key_queue = Self { store, rooms, peer_clients, places };
        tickets.into_iter().for_each(|ticket| key_queue.attend(ticket));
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
        let (mut batch, mut tickets) = (Batch::default(), Vec::new());
        for event in events {
            let ticket = Ticket::new(event.hash(), origin, event.room_id());
            batch.queue_for_key(&ticket, event.json());
            tickets.push(ticket);
        }
        self.store.commit(batch).await?;
        tickets.into_iter().for_each(|ticket| self.attend(ticket));
        Ok(())
    }

    fn attend(&self, ticket: Ticket) {
        if !self.places.lock().take(self.rooms.get(&ticket.room).as_ref(), &ticket) {
            return;
        }
        let key_queue = self.clone();
        spawn_worker("wait for a key", async move {
            let mut pause = RETRIES.first;
            loop {
                time::sleep(pause).await;
                match key_queue.retry(&ticket).await {
                    Ok(Wait::Over) => break,
                    Ok(Wait::GoesOn) => {}
                    Err(error) => {
                        tracing::warn!(event = ?ticket.event, "it goes on waiting for a key: {error}")
                    }
                }
                pause = RETRIES.after(pause);
            }
            key_queue.places.lock().give_up(&ticket);
        });
    }

    async fn retry(&self, ticket: &Ticket) -> Result<Wait> {
        if self.offer_to_room(ticket).await? == Wait::GoesOn && self.may_stay(ticket) {
            return Ok(Wait::GoesOn);
        }
        let mut batch = Batch::default();
        batch.dequeue(ticket);
        self.store.commit(batch).await?;
        Ok(Wait::Over)
    }

    fn may_stay(&self, ticket: &Ticket) -> bool {
        let room = self.rooms.get(&ticket.room);
        ticket.age() < KEPT_FOR
            || self.places.lock().has_places(room.as_ref(), &ticket.origin, MAX_PDUS as usize)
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

        let way = WayIn::new(Route::KeyQueue, &room, &ticket.origin);
        match self.peer_clients.verifier.verify_one(&way, event).await {
            Ok(copy) => {
                let copy =
                    self.peer_clients.source(&room, ticket.origin.clone()).best_copy(copy).await;
                room.receive(vec![copy], ticket.origin.clone(), Arrival::Pushed).await?;
            }
            Err(Refused::KeyUnavailable { .. }) => return Ok(Wait::GoesOn),
            Err(_) => {}
        }
        Ok(Wait::Over)
    }
}

#[derive(PartialEq, Eq)]
enum Wait {
    GoesOn,
    Over,
}
