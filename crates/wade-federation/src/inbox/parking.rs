//! Pushed events that cannot be checked for want of a key. Their senders will not push them again,
//! so they are kept on disk and tried again until the key turns up.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName};
use tokio::time;
use wade_graph::{EventHash, Unverified};
use wade_rooms::{Arrival, Result, Rooms};
use wade_store::{Batch, Store, parked::Ticket};

use crate::{
    Unproven,
    examine::{Examiner, KeySearch, usable},
};

const MAX_PER_ORIGIN: usize = 500;
const MAX_IN_ALL: usize = 10_000;

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
const KEY_PATIENCE: Duration = Duration::from_secs(20);

/// If a later event cites it after all, it is fetched like any missing parent.
const KEPT_FOR: Duration = Duration::from_hours(7 * 24);

#[derive(Debug, thiserror::Error)]
#[error("a key that signed it is unavailable, and too many events are waiting for keys")]
pub(crate) struct Full;

#[derive(Clone)]
pub(super) struct Parking {
    store: Store,
    rooms: Rooms,
    examiner: Examiner,
    places: Arc<Mutex<Places>>,
}

#[derive(Default)]
struct Places {
    by_origin: HashMap<OwnedServerName, HashSet<EventHash>>,
    taken: usize,
}

impl Parking {
    pub(super) async fn open(
        store: Store,
        rooms: Rooms,
        examiner: Examiner,
    ) -> wade_store::Result<Self> {
        let tickets = store.read(Store::parked).await?;
        let parking = Self { store, rooms, examiner, places: Arc::default() };
        tickets.into_iter().for_each(|ticket| parking.attend(ticket));
        Ok(parking)
    }

    /// Returns once the event is on disk.
    pub(super) async fn park(
        &self,
        event: &Unverified,
        origin: &OwnedServerName,
    ) -> Result<Result<(), Full>> {
        if !self.places.lock().has_room_for(origin) {
            return Ok(Err(Full));
        }
        let (room, origin) = (event.room_id().to_owned(), origin.clone());
        let ticket = Ticket { event: event.hash(), origin, room, since: Timestamp::now() };
        let mut batch = Batch::default();
        batch.park(&ticket, event.json());
        self.store.commit(batch).await?;
        self.attend(ticket);
        Ok(Ok(()))
    }

    fn attend(&self, ticket: Ticket) {
        if !self.places.lock().take(&ticket) {
            return;
        }
        let parking = self.clone();
        tokio::spawn(async move {
            let mut pause = SHORTEST_PAUSE;
            loop {
                time::sleep(pause).await;
                match parking.retry(&ticket).await {
                    Ok(Stay::Over) => break,
                    Ok(Stay::GoesOn) => {}
                    Err(error) => tracing::warn!(event = ?ticket.event, "it stays parked: {error}"),
                }
                pause = LONGEST_PAUSE.min(pause * 2);
            }
            parking.places.lock().give_up(&ticket);
        });
    }

    async fn retry(&self, ticket: &Ticket) -> Result<Stay> {
        let age = ticket.since.to_system_time().and_then(|since| since.elapsed().ok());
        if age < Some(KEPT_FOR) && self.offer_to_room(ticket).await? == Stay::GoesOn {
            return Ok(Stay::GoesOn);
        }
        let mut batch = Batch::default();
        batch.unpark(ticket);
        self.store.commit(batch).await?;
        Ok(Stay::Over)
    }

    async fn offer_to_room(&self, ticket: &Ticket) -> Result<Stay> {
        let Some(room) = self.rooms.get(&ticket.room).filter(|room| room.status().is_live()) else {
            return Ok(Stay::Over);
        };
        let (version, copy) = (room.version(), ticket.clone());
        let json = self.store.read(move |store| store.parked_event(&copy)).await?;
        let Some(event) = json.and_then(|json| usable(Unverified::parse(version, &json))) else {
            return Ok(Stay::Over);
        };

        let search = KeySearch::new(&room, KEY_PATIENCE);
        match self.examiner.verify(vec![event], &search).await.swap_remove(0) {
            Ok(event) => room.receive(vec![event], ticket.origin.clone(), Arrival::Pushed).await?,
            Err(Unproven::KeyUnavailable { .. }) => return Ok(Stay::GoesOn),
            Err(Unproven::BadSignature(_)) => {}
        }
        Ok(Stay::Over)
    }
}

#[derive(PartialEq, Eq)]
enum Stay {
    GoesOn,
    Over,
}

impl Places {
    fn has_room_for(&self, origin: &OwnedServerName) -> bool {
        self.taken < MAX_IN_ALL
            && self.by_origin.get(origin).map_or(0, HashSet::len) < MAX_PER_ORIGIN
    }

    /// False if the ticket has a place already.
    fn take(&mut self, ticket: &Ticket) -> bool {
        let is_new = self.by_origin.entry(ticket.origin.clone()).or_default().insert(ticket.event);
        self.taken += usize::from(is_new);
        is_new
    }

    fn give_up(&mut self, ticket: &Ticket) {
        self.taken -= 1;
        if let Some(events) = self.by_origin.get_mut(&ticket.origin)
            && events.remove(&ticket.event)
            && events.is_empty()
        {
            self.by_origin.remove(&ticket.origin);
        }
    }
}
