//! Pushed events that cannot be checked for want of a key. Their senders will not push them again,
//! so they are kept on disk and tried again until the key turns up.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use ruma::OwnedServerName;
use tokio::time;
use wade_graph::Unverified;
use wade_keys::{Refused, Route, WayIn, verify::usable};
use wade_resync::{peer_client::PeerClients, waiting_quota::WaitingQuota};
use wade_rooms::{Arrival, Result, Rooms};
use wade_store::{Batch, Store, parked::Ticket};

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// If a later event cites it after all, it is fetched like any missing parent.
const KEPT_FOR: Duration = Duration::from_hours(7 * 24);

#[derive(Debug, thiserror::Error)]
#[error("a key that signed it is unavailable, and too many events are waiting for keys")]
pub(crate) struct Full;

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
        let key_queue = Self { store, rooms, peer_clients, places: Arc::default() };
        tickets.into_iter().for_each(|ticket| key_queue.attend(ticket));
        Ok(key_queue)
    }

    /// Returns once the event is on disk.
    pub(super) async fn queue_for_key(
        &self,
        event: &Unverified,
        origin: &OwnedServerName,
    ) -> Result<Result<(), Full>> {
        if !self.places.lock().has_room_for(origin) {
            return Ok(Err(Full));
        }
        let ticket = Ticket::new(event.hash(), origin, event.room_id());
        let mut batch = Batch::default();
        batch.queue_for_key(&ticket, event.json());
        self.store.commit(batch).await?;
        self.attend(ticket);
        Ok(Ok(()))
    }

    fn attend(&self, ticket: Ticket) {
        if !self.places.lock().take(&ticket) {
            return;
        }
        let key_queue = self.clone();
        tokio::spawn(async move {
            let mut pause = SHORTEST_PAUSE;
            loop {
                time::sleep(pause).await;
                match key_queue.retry(&ticket).await {
                    Ok(Stay::Over) => break,
                    Ok(Stay::GoesOn) => {}
                    Err(error) => tracing::warn!(event = ?ticket.event, "it stays parked: {error}"),
                }
                pause = LONGEST_PAUSE.min(pause * 2);
            }
            key_queue.places.lock().give_up(&ticket);
        });
    }

    async fn retry(&self, ticket: &Ticket) -> Result<Stay> {
        if ticket.age() < KEPT_FOR && self.offer_to_room(ticket).await? == Stay::GoesOn {
            return Ok(Stay::GoesOn);
        }
        let mut batch = Batch::default();
        batch.dequeue(ticket);
        self.store.commit(batch).await?;
        Ok(Stay::Over)
    }

    async fn offer_to_room(&self, ticket: &Ticket) -> Result<Stay> {
        let Some(room) = self.rooms.get(&ticket.room) else {
            return Ok(Stay::Over);
        };
        let (version, copy) = (room.version(), ticket.clone());
        let json = self.store.read(move |store| store.parked_event(&copy)).await?;
        let Some(event) = json.and_then(|json| usable(Unverified::parse(version, &json))) else {
            return Ok(Stay::Over);
        };

        let way = WayIn::new(Route::KeyQueue, &room, &ticket.origin);
        match self.peer_clients.verifier.verify_one(&way, event).await {
            Ok(copy) => {
                let copy =
                    self.peer_clients.source(&room, ticket.origin.clone()).best_copy(copy).await;
                room.receive(vec![copy], ticket.origin.clone(), Arrival::Pushed).await?;
            }
            Err(Refused::KeyUnavailable { .. }) => return Ok(Stay::GoesOn),
            Err(_) => {}
        }
        Ok(Stay::Over)
    }
}

#[derive(PartialEq, Eq)]
enum Stay {
    GoesOn,
    Over,
}
