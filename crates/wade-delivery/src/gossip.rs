//! Passing a large room's events on among its Wade servers (journal/gossip.md).
//!
//! Each server has a few [`neighbours`], drawn at random, and streams them its log. A log has
//! parents first, so every stream has too, and the first copy of an event can always be added to
//! the graph. Each event comes by several paths, so a neighbour that dies or censors is not even
//! noticed.
//!
//! In each room a [`driver`] keeps the neighbours and writes the [`tail`] of the log to them. A
//! [`link`] reads one neighbour's stream, and the [`intake`] gives the room what is new in any of
//! them. Nothing is saved, and no backlog is streamed: that is pulled, once, by [`crate::repair`].

mod activity;
mod driver;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod intake;
mod link;
mod neighbours;
mod packing;
mod read_ahead;
mod seen;
mod strangers;
mod tail;
#[cfg(test)]
mod tests;
mod wire;

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName, ServerName};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use wade_limits::members;
use wade_protocol::gossip::{Format, Role};
use wade_resync::peer_client::PeerClients;
use wade_rooms::{Room, Rooms};

use self::driver::{Driver, Input};
use crate::{
    inbound::Inbox,
    repair::Repair,
    roster::{Rosters, Servers, Survey},
};

/// The streams that we write in all rooms together. Each keeps a connection for good, and most of
/// those that members may open must be left for their requests.
const MAX_STREAMS: usize = members::CONNECTIONS.total / 3;

/// Clones share their rooms.
#[derive(Clone)]
pub struct Gossip {
    parts: Arc<Parts>,
    hubs: Arc<Mutex<HashMap<OwnedRoomId, Hub>>>,
    stream_places: Arc<Semaphore>,
}

/// What the relays of all rooms use.
pub struct Parts {
    pub rooms: Rooms,
    pub rosters: Rosters,
    pub peer_clients: PeerClients,
    pub inbox: Inbox,
    pub repair: Repair,
}

/// A handle on one room's driver.
#[derive(Clone)]
struct Hub {
    inputs: mpsc::Sender<Input>,
    /// `None` while no neighbour can be found.
    entries: watch::Receiver<Option<Vec<OwnedServerName>>>,
    /// To how many servers the room's [`activity`] lets us push beside those.
    places: watch::Receiver<usize>,
}

/// How our own events reach a room's Wade servers.
#[derive(Clone, Debug, Default)]
pub struct Route {
    /// These are pushed each event, and their answers show that it is safely elsewhere.
    pub entries: Vec<OwnedServerName>,
    /// These are pushed each event too, so that they depend on no third server.
    pub(crate) direct: Servers,
    /// These get it from others.
    pub(crate) gossiped: Servers,
    /// So do these, most likely. Any that turns out not to is still owed all of it.
    pub(crate) presumed: Servers,
}

impl Route {
    /// Whether gossip has no part in it.
    pub(crate) fn is_direct(&self) -> bool {
        self.entries.is_empty() && self.gossiped.is_empty() && self.presumed.is_empty()
    }

    pub(crate) fn reaches(&self, server: &ServerName) -> bool {
        self.gossiped.contains(server) || self.presumed.contains(server)
    }
}

impl Gossip {
    pub fn new(parts: Parts) -> Self {
        let stream_places = Semaphore::new(MAX_STREAMS).into();
        Self { parts: parts.into(), hubs: Arc::default(), stream_places }
    }

    /// Starts a driver for each room that is or becomes large.
    pub async fn supervise(self) {
        let mut survey = Survey::new(self.parts.rosters.clone(), self.parts.rooms.clone());
        loop {
            for room in self.parts.rooms.awaiting_destination_changes().await {
                survey.cover(&room);
                if self.parts.rosters.of(&room).is_large {
                    self.hub(&room);
                }
            }
        }
    }

    /// Nobody is relayed in a small room, or when we have no neighbours. Nor once we have left,
    /// since we then compare heads with nobody. A change has the room's delivery looked at again.
    pub(crate) fn route(&self, room: &Room, most_direct: usize) -> Route {
        let roster = self.parts.rosters.of(room);
        let is_gossiped = roster.is_large && room.status().local_members > 0;
        let entries = is_gossiped.then(|| self.hub(room).entries.borrow().clone()).flatten();
        let Some(entries) = entries else { return Route::default() };
        let places = most_direct.min(*self.hub(room).places.borrow());
        let direct = self.parts.rosters.longest_known(room, places);
        let pushed = entries.iter().chain(&direct);
        let gossiped = pushed.fold(roster.wade, |rest, server| rest.without(server));
        Route { entries, direct, gossiped, presumed: roster.likely_wade }
    }

    /// The stream for a server that is in the room, unless we have no place for it.
    pub async fn admit(
        &self,
        room: &Room,
        server: OwnedServerName,
        role: Role,
        format: Format,
    ) -> Option<mpsc::Receiver<Bytes>> {
        let place = self.stream_places.clone().try_acquire_owned().ok()?;
        let (answer, stream) = oneshot::channel();
        self.hub(room)
            .inputs
            .try_send(Input::Asked { server, role, format, place, answer })
            .ok()?;
        stream.await.ok()
    }

    fn hub(&self, room: &Room) -> Hub {
        let mut hubs = self.hubs.lock();
        let hub = hubs.entry(room.id().to_owned());
        hub.or_insert_with(|| Driver::spawn(room.clone(), self.parts.clone())).clone()
    }
}
