//! Getting each room what it lacks: missing events, and the states before its boundary events.
//!
//! [`missing_events`] and [`state`] decide whom to ask and when. They take the time and an input and
//! give effects, and never give up. A [`driver`] for each room that lacks something connects them to
//! the room and to the network. Nothing is saved: after a restart the room says again what it lacks.

mod agenda;
mod auth_batches;
mod driver;
mod forgone;
mod missing_events;
mod shortcut;
mod sources;
mod state;
mod state_request;
#[cfg(test)]
mod tests;
mod witnesses;

use std::{collections::HashMap, sync::Arc};

use ruma::{OwnedEventId, OwnedServerName};
use tokio::task::{self, JoinSet};
use wade_rooms::{Room, Rooms};
use wade_tasks::spawn_service;

use self::driver::{Driver, lacks_something};
pub use self::sources::Sources;
use crate::peer_client::PeerClients;

/// Something that can fetch a long gap from its older end, while we walk back from the newer.
pub trait PullBacklog: Send + Sync {
    /// The gap before `event` has turned out to be long, and `peer` has it.
    fn pull_backlog(&self, room: &Room, peer: &OwnedServerName, event: OwnedEventId);
}

/// Keeps a driver running for every room that needs one, for as long as the server runs.
pub async fn supervise(rooms: Rooms, peer_clients: PeerClients, repair: Arc<dyn PullBacklog>) {
    spawn_service("asking witnesses", witnesses::supervise(rooms.clone(), peer_clients.clone()));
    let (mut drivers, mut driven) = (JoinSet::new(), HashMap::<task::Id, Room>::new());
    loop {
        let needy = tokio::select! {
            rooms = rooms.awaiting_fetches() => rooms,
            Some(ended) = drivers.join_next_with_id() => {
                let task = ended.map_or_else(|error| error.id(), |(task, ())| task);
                // It may have come to lack something just as its driver left.
                Vec::from_iter(driven.remove(&task).filter(|room| room.status().is_live() && lacks_something(&room.status())))
            }
        };
        for room in needy {
            if driven.values().all(|other| other.id() != room.id()) {
                let driver = Driver::new(room.clone(), peer_clients.clone(), repair.clone());
                driven.insert(drivers.spawn(driver.run()).id(), room);
            }
        }
    }
}
