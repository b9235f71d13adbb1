//! A user's pending invites, for a setting that decides which of them they are shown.

use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId, serde::Raw};
use wade_graph::{EventHash, Membership};

use crate::{
    Batch, Result, Store, StreamPosition,
    rooms::MembershipRecord,
    value::{Packed, params},
};

impl Store {
    /// The rooms to which `user` is invited, each with who invited them.
    pub fn inviters(&self, user: &UserId) -> Result<Vec<(OwnedRoomId, OwnedUserId)>> {
        let mut found = Vec::new();
        for record in self.memberships(user)? {
            if record.membership == Membership::Invite
                && let Some(sender) = self.sender_of_membership(&record)?
            {
                found.push((record.room_id, sender));
            }
        }
        Ok(found)
    }

    /// The rooms whose invites a setting has uncovered after `since`. Some may have ended.
    pub fn uncovered_invites(
        &self,
        user: &UserId,
        since: StreamPosition,
    ) -> Result<Vec<OwnedRoomId>> {
        let sql = "SELECT room_id FROM uncovered_invites WHERE user_id = ?1 AND position > ?2";
        self.values(sql, params![user, since])
    }

    /// Who sent the member event of `record`.
    fn sender_of_membership(&self, record: &MembershipRecord) -> Result<Option<OwnedUserId>> {
        if let Some(outside) = &record.outside {
            return Ok(Raw::<()>::from_json(outside.pdu.clone())
                .get_field("sender")
                .ok()
                .flatten());
        }
        let Some(hash) = record.event_id.as_deref().and_then(EventHash::of) else {
            return Ok(None);
        };
        let id = &*record.room_id;
        for number in self.values("SELECT room FROM rooms WHERE room_id = ?1", params![id])? {
            if let Some(index) = self.index_of(number, hash)? {
                return Ok(Some(self.event(number, id, index)?.sender().to_owned()));
            }
        }
        Ok(None)
    }
}

impl Batch {
    /// Notes that this commit uncovers the user's invites to `rooms`, and may uncover any that have come
    /// since those were `read_at`.
    pub fn uncover_invites<'r>(
        &mut self,
        user: &UserId,
        rooms: impl IntoIterator<Item = &'r RoomId>,
        read_at: StreamPosition,
    ) {
        for room in rooms {
            self.push_at_position(
                "INSERT INTO uncovered_invites VALUES (?1, ?2, ?3)
                 ON CONFLICT (user_id, room_id) DO UPDATE SET position = excluded.position",
                params![user, room],
            );
        }
        self.push_at_position(
            "INSERT INTO uncovered_invites SELECT user_id, room_id, ?4 FROM memberships
             WHERE user_id = ?1 AND membership = ?2 AND position > ?3
             ON CONFLICT (user_id, room_id) DO UPDATE SET position = excluded.position",
            params![user, Packed(Membership::Invite), read_at],
        );
    }
}
