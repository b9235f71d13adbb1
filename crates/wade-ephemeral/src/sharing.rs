//! Whose word counts in a room, and which servers are told.

use std::collections::BTreeSet;

use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName, UserId};
use serde::Serialize;
use wade_edus::{Edu, EduQueue};
use wade_graph::{Lookup, Membership, Slot};
use wade_http::{MatrixError, Result};
use wade_rooms::{Room, Rooms, View};
use wade_store::{Batch, receipts::Receipt, seen_users::SeenUser};

#[derive(Clone)]
pub(crate) struct Sharing {
    rooms: Rooms,
    queue: EduQueue,
}

impl Sharing {
    pub(crate) fn new(rooms: Rooms, queue: EduQueue) -> Self {
        Self { rooms, queue }
    }

    pub(crate) fn room(&self, id: &RoomId) -> Option<Room> {
        self.rooms.get(id)
    }

    pub(crate) fn all_rooms(&self) -> Vec<Room> {
        self.rooms.all()
    }

    /// The room, if one of our users is in it.
    pub(crate) async fn joined_room(&self, id: &RoomId, user: &UserId) -> Result<Room> {
        self.rooms.check_not_lost(id, Some(user))?;
        let (room, user) = (self.rooms.get(id).ok_or_else(not_in_room)?, user.to_owned());
        room.read(move |view| view.admits(&user)).await?.then_some(room).ok_or_else(not_in_room)
    }

    /// The room, if `origin` may speak in it for `user`.
    pub(crate) async fn remote_room(
        &self,
        origin: &ServerName,
        id: &RoomId,
        user: &UserId,
    ) -> Result<Room> {
        require_own_user(origin, user)?;
        let (room, user) = (self.rooms.get(id).ok_or_else(not_in_room)?, user.to_owned());
        let is_member = room.read(move |view| is_remote_member(view, &user)).await?;
        if !is_member {
            // It may have lost the ban with a disk, and this is all that a reader shows.
            room.record_request_from(origin).await?;
        }
        is_member.then_some(room).ok_or_else(not_in_room)
    }

    pub(crate) fn is_stranger(&self, server: &ServerName) -> bool {
        self.rooms.is_stranger(server)
    }

    /// The small rooms that another server's user is known to be in. This blocks.
    pub(crate) fn small_rooms_of(&self, user: &UserId) -> Result<Vec<OwnedRoomId>> {
        let mut ids = Vec::new();
        for room in self.rooms.shared_with(user.server_name()) {
            let view = room.view();
            // That a partial state may omit them makes them no member.
            if view.status().is_small()
                && is_remote_member(&view, user)?
                && view.has_as_member(user)? == Some(true)
            {
                ids.push(room.id().to_owned());
            }
        }
        Ok(ids)
    }

    /// Sends an EDU once to each server that is in any of `rooms`, leaving out the large rooms.
    pub(crate) fn send<'r>(
        &self,
        rooms: impl IntoIterator<Item = &'r RoomId>,
        edu_type: &str,
        content: &impl Serialize,
    ) -> Result<()> {
        let servers = self.servers_in(rooms);
        if !servers.is_empty() {
            self.queue.send_once(servers, &Edu::new(edu_type, content)?);
        }
        Ok(())
    }

    /// Commits `batch`, which sets the public `receipt`, and tells the servers in its room.
    pub(crate) async fn commit_receipt(&self, batch: Batch, receipt: &Receipt) -> Result<()> {
        let status = self.rooms.get(&receipt.room_id).map(|room| room.status());
        let (withheld, readers) = status.map_or_else(Default::default, |status| {
            status.edu_members().cloned().partition(|it| status.withholds_edus_from(it))
        });
        Ok(self.queue.commit_receipt(batch, receipt, readers, withheld).await?)
    }

    /// Commits `batch`, which has these `changes` of presence, and tells each one's servers.
    pub(crate) async fn commit_presence(
        &self,
        batch: Batch,
        changes: Vec<(SeenUser, BTreeSet<OwnedServerName>)>,
    ) -> Result<()> {
        Ok(self.queue.commit_presence(batch, changes).await?)
    }

    /// Those to which [`Self::send`] sends.
    pub(crate) fn servers_in<'r>(
        &self,
        rooms: impl IntoIterator<Item = &'r RoomId>,
    ) -> BTreeSet<OwnedServerName> {
        let mut servers = BTreeSet::new();
        let statuses = rooms.into_iter().filter_map(|id| Some(self.rooms.get(id)?.status()));
        statuses.for_each(|status| servers.extend(status.edu_readers().cloned()));
        servers
    }
}

pub(crate) fn require_own_user(origin: &ServerName, user: &UserId) -> Result<()> {
    let is_own = user.server_name() == origin && user.as_str().len() <= ruma::ID_MAX_BYTES;
    is_own.then_some(()).ok_or_else(|| MatrixError::forbidden("That is another server's user"))
}

/// The room's ACL applies to these EDUs too (Server-Server API, "Server Access Control Lists").
/// A partial state may omit the user, and then it is enough that their server is in the room.
pub(crate) fn is_remote_member(view: &View, user: &UserId) -> wade_rooms::Result<bool> {
    Ok(view.status().is_live()
        && view.is_open_to(user.server_name())?
        && match view.lookup(view.status().state, Slot::member(user))? {
            Lookup::Unknown => true,
            known => known.found().is_some_and(|entry| entry.membership == Some(Membership::Join)),
        })
}

fn not_in_room() -> MatrixError {
    MatrixError::forbidden("The user is not in this room")
}
