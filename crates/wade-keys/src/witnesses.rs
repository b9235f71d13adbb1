//! Whose word counts in a room (ruling 9).
//!
//! It is never up to whoever sent the event in question. A witness is a server that our user named
//! when joining, or one with a moderator, and what it says holds for that room alone.

use std::collections::HashSet;

use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use wade_rooms::{Result, Room};

const MAX_CHOSEN: usize = 6;
pub const MAX_MODERATORS: usize = 10;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Witnesses {
    pub room: OwnedRoomId,
    /// The resident, and the rest of the join's `via`.
    chosen: Vec<OwnedServerName>,
    moderators: Vec<OwnedServerName>,
}

impl Witnesses {
    pub fn new(
        room: &RoomId,
        via: impl IntoIterator<Item = OwnedServerName>,
        moderators: impl IntoIterator<Item = OwnedServerName>,
    ) -> Self {
        let mut seen = HashSet::new();
        let mut is_new = |server: &OwnedServerName| seen.insert(server.clone());
        let chosen = via.into_iter().filter(&mut is_new).take(MAX_CHOSEN).collect();
        let moderators = moderators.into_iter().filter(is_new).take(MAX_MODERATORS).collect();
        Self { room: room.to_owned(), chosen, moderators }
    }

    /// For a room that we are not in.
    pub fn none(room: &RoomId) -> Self {
        Self::new(room, [], Vec::new())
    }

    pub async fn of(room: &Room) -> Result<Self> {
        let moderators = room.read(|view| view.moderators_servers(MAX_MODERATORS)).await?;
        Ok(Self::new(room.id(), room.status().via.iter().cloned(), moderators))
    }

    /// Each once, the most trusted first.
    pub fn all(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.chosen.iter().chain(&self.moderators)
    }

    pub fn includes(&self, server: &ServerName) -> bool {
        self.all().any(|witness| witness == server)
    }

    /// Whether our user named `server` when joining.
    pub fn has_chosen(&self, server: &ServerName) -> bool {
        self.chosen.iter().any(|chosen| chosen == server)
    }
}
