//! Whose word counts in a room (ruling 9).
//!
//! It is never up to whoever sent the event in question. A witness is the resident, or a server in
//! the room that our user named when joining or that has a moderator. What it says holds for that
//! room alone.

use std::collections::HashSet;

use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use wade_rooms::{MAX_MODERATORS, Result, Room, View};

const MAX_CHOSEN: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Witnesses {
    pub room: OwnedRoomId,
    /// The resident, and the rest of the join's `via`.
    chosen: Vec<OwnedServerName>,
    moderators: Vec<OwnedServerName>,
    /// The server that has brought the events in question.
    supplier: Option<OwnedServerName>,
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
        Self { room: room.to_owned(), chosen, moderators, supplier: None }
    }

    /// For a room that we are not in.
    pub fn none(room: &RoomId) -> Self {
        Self::new(room, [], Vec::new())
    }

    pub async fn of(room: &Room) -> Result<Self> {
        let witnesses = |view: &View| -> Result<_> {
            let keep = |servers: &[OwnedServerName]| -> Result<Vec<_>> {
                let mut kept = Vec::new();
                for server in servers {
                    kept.extend(view.is_witness(server)?.then(|| server.clone()));
                }
                Ok(kept)
            };
            let moderators = view.moderators_servers(MAX_MODERATORS)?;
            Ok(Self::new(view.id(), keep(&view.status().via)?, keep(&moderators)?))
        };
        room.read(witnesses).await
    }

    /// Those whose word counts for the keys of events that `origin` brings.
    pub(crate) async fn for_keys(room: &Room, origin: &ServerName) -> Result<Self> {
        let Self { chosen, mut moderators, .. } = Self::of(room).await?;
        if !room.status().state.is_partial() {
            moderators.extend(room.read(View::unseen_moderators_servers).await?);
        }
        Ok(Self::new(room.id(), chosen, moderators).carried_by(origin))
    }

    pub(crate) fn carried_by(self, member: &ServerName) -> Self {
        Self { supplier: Some(member.to_owned()), ..self }
    }

    pub(crate) fn supplier(&self) -> &Option<OwnedServerName> {
        &self.supplier
    }

    /// A member that is no witness, and that may hold what the witnesses have signed.
    pub(crate) fn bearer(&self) -> Option<&OwnedServerName> {
        self.supplier.as_ref().filter(|it| self.all().next().is_some() && !self.includes(it))
    }

    /// The servers that would be witnesses if they were in the room. They are worth asking, since a
    /// lie may have left them out, but their word counts only as far as the room says.
    pub async fn named_in(room: &Room) -> Result<Self> {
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
