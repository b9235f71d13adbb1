//! Whose word counts in a room (ruling 9).
//!
//! A witness is a server that our user named when joining, or one with a moderator, and what it says
//! holds for that room alone. Whoever brought the event in question is heard only about a server
//! that the room has never heard of.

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
    bearer: Option<OwnedServerName>,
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
        Self { room: room.to_owned(), chosen, moderators, bearer: None }
    }

    /// For a room that we are not in.
    pub fn none(room: &RoomId) -> Self {
        Self::new(room, [], Vec::new())
    }

    pub async fn of(room: &Room) -> Result<Self> {
        let moderators = room.read(|view| view.moderators_servers(MAX_MODERATORS)).await?;
        Ok(Self::new(room.id(), room.status().via.iter().cloned(), moderators))
    }

    /// These and the member that has brought an event, for the keys of a server that has no members
    /// and no power in the room. By inventing such a key it gains only a name, and names are free.
    /// Without it, a room whose moderators are all our own would have no witness at all.
    pub(crate) fn and_bearer(&self, bearer: &ServerName) -> Self {
        let is_new = self.all().all(|witness| witness != bearer);
        Self { bearer: is_new.then(|| bearer.to_owned()), ..self.clone() }
    }

    /// Each once, the most trusted first.
    pub fn all(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.chosen.iter().chain(&self.moderators).chain(&self.bearer)
    }

    /// Whether our user named `server` when joining.
    pub fn has_chosen(&self, server: &ServerName) -> bool {
        self.chosen.iter().any(|chosen| chosen == server)
    }
}
