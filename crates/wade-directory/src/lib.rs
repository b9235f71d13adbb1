//! What someone outside a room may know of it: its summary, and its place in the public directory.
//!
//! Clients and other servers ask the same questions, so both APIs use this crate. It reads rooms
//! and never changes one.

mod hierarchy;
mod published;
mod summary;

use std::sync::Arc;

use ruma::{OwnedServerName, RoomId, ServerName, api::federation::space::get_hierarchy};
use tokio::sync::Mutex;
use wade_http::{MatrixError, Result};
use wade_limits::sizes;
use wade_net::{Limits, Transport};
use wade_rooms::{Room, Rooms};
use wade_store::Store;

pub use self::{
    hierarchy::Hierarchy,
    published::{Page, Query},
    summary::{Asker, Summary},
};

/// How many of the servers named in a link are asked about its room, one after another.
const MAX_SERVERS_ASKED: usize = 3;

/// Cheap to clone.
#[derive(Clone)]
pub struct Directory {
    server_name: OwnedServerName,
    store: Store,
    rooms: Rooms,
    transport: Transport,
    /// Listing reads every published room, and anybody may ask for it. So it is done for one
    /// caller at a time, which leaves the store's other threads to the users.
    listing: Arc<Mutex<()>>,
}

impl Directory {
    pub fn new(
        server_name: OwnedServerName,
        store: Store,
        rooms: Rooms,
        transport: Transport,
    ) -> Self {
        Self { server_name, store, rooms, transport, listing: Arc::default() }
    }

    /// A room's summary, from our own state if we are in the room, and otherwise from one of the
    /// servers in `via`. A room that `asker` may not know of is reported as not found.
    pub async fn summary(
        &self,
        id: &RoomId,
        via: &[OwnedServerName],
        asker: &Asker,
    ) -> Result<Summary> {
        let summary = match self.live_room(id) {
            Some(room) => Some(room.read(Summary::of).await?),
            // Nobody who has not logged in may make us contact other servers.
            None if *asker == Asker::Anonymous => None,
            None => self.ask_for_summary(id, via).await,
        };
        match summary {
            Some(summary) if self.may_preview(asker, &summary).await? => Ok(summary),
            _ => Err(not_found()),
        }
    }

    async fn ask_for_summary(&self, id: &RoomId, via: &[OwnedServerName]) -> Option<Summary> {
        let mut asked: Vec<&ServerName> = Vec::new();
        for server in via.iter().map(AsRef::as_ref).chain(id.server_name()) {
            if server == self.server_name || asked.contains(&server) {
                continue;
            } else if asked.len() == MAX_SERVERS_ASKED {
                break;
            }
            asked.push(server);
            let mut request = get_hierarchy::v1::Request::new(id.to_owned());
            request.suggested_only = true;
            match self.transport.send_within(server, request, Limits::up_to(sizes::ROOM_LIST)).await
            {
                Ok(answer) if answer.room.summary.room_id == id => {
                    return Some(answer.room.summary.into());
                }
                Ok(_) => tracing::debug!(%server, room = %id, "got the summary of another room"),
                Err(error) => tracing::debug!(%server, room = %id, %error, "got no summary"),
            }
        }
        None
    }

    /// Once all our users have left a room, what we hold of it is out of date.
    fn live_room(&self, id: &RoomId) -> Option<Room> {
        self.rooms.get(id).filter(|room| room.status().is_live())
    }
}

fn not_found() -> MatrixError {
    MatrixError::not_found("No such room, or you may not preview it")
}
