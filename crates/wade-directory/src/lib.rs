//! What someone outside a room may know of it: its summary, its place in a space or in the
//! public directory, and the names of its members.
//!
//! Clients and other servers ask the same questions, so both APIs use this crate. It reads rooms
//! and never changes one.

mod asking;
mod cache;
mod children;
mod hierarchy;
mod listed;
mod published;
mod residents;
mod summary;
mod users;
mod walk;

use std::sync::Arc;

use ruma::{OwnedServerName, RoomId};
use tokio::sync::Mutex;
use wade_http::{MatrixError, Result};
use wade_limits::directory::SUMMARIES_BYTES;
use wade_net::Transport;
use wade_rooms::{Derived, Room, Rooms};
use wade_store::Store;

pub use self::{
    hierarchy::Hierarchy,
    published::{Page, Query},
    summary::{Asker, Summary},
    users::{FoundUsers, UserDirectory},
    walk::{Scope, SpacePage},
};

/// Cheap to clone.
#[derive(Clone)]
pub struct Directory {
    server_name: OwnedServerName,
    store: Store,
    rooms: Rooms,
    transport: Transport,
    /// Listing looks at every published room, and anybody may ask for it. So it is done for one
    /// caller at a time, which leaves the store's other threads to the users.
    listing: Arc<Mutex<published::LastListed>>,
    summaries: Arc<Derived<Summary>>,
    describing: Arc<hierarchy::Describing>,
    walks: Arc<walk::Walks>,
    silences: asking::Silences,
}

impl Directory {
    pub fn new(
        server_name: OwnedServerName,
        store: Store,
        rooms: Rooms,
        transport: Transport,
    ) -> Self {
        Self {
            server_name,
            store,
            rooms,
            transport,
            listing: Arc::default(),
            summaries: Arc::new(Derived::new(SUMMARIES_BYTES, Summary::of, Summary::weight)),
            describing: Arc::default(),
            walks: Arc::default(),
            silences: asking::Silences::default(),
        }
    }

    /// A room's summary, from our own state if we are in the room, and otherwise from one of the
    /// servers in `via` or in the invite of `asker`.
    /// A room that `asker` may not know of is reported as not found.
    pub async fn summary(
        &self,
        id: &RoomId,
        via: &[OwnedServerName],
        asker: &Asker,
    ) -> Result<Summary> {
        let found = match self.live_room(id) {
            Some(room) => Some(hierarchy::Parent::childless(self.summary_of(room).await?).into()),
            // Nobody who has not logged in may make us contact other servers.
            None if *asker == Asker::Anonymous => None,
            None => self.ask_about(id, &self.likely_residents(asker, id, via).await?, true).await,
        };
        Ok(self.previewable(asker, found, true).await?.ok_or_else(not_found)?.room.summary)
    }

    fn live_room(&self, id: &RoomId) -> Option<Room> {
        self.rooms.get(id).filter(is_live)
    }

    async fn summary_of(&self, room: Room) -> Result<Summary> {
        let summaries = self.summaries.clone();
        let summary = match summaries.current(&room) {
            Some(summary) => summary,
            None => self.store.read(move |_| summaries.of(&room)).await?,
        };
        Ok(Arc::unwrap_or_clone(summary))
    }
}

/// Once all our users have left a room, what we hold of it is out of date.
fn is_live(room: &Room) -> bool {
    room.watch().borrow().is_live()
}

fn not_found() -> MatrixError {
    MatrixError::not_found("No such room, or you may not preview it")
}
