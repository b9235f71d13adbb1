//! The rooms that have yet to be told of a user's new name or avatar.

use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};
use wade_graph::Membership;

use crate::{
    Batch, Result, Store, StreamPosition,
    value::{Packed, params},
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnannouncedProfile {
    pub user_id: OwnedUserId,
    pub room_id: OwnedRoomId,
    /// That of the latest change.
    pub position: StreamPosition,
}

fn record(
    (user_id, room_id, position): (OwnedUserId, OwnedRoomId, StreamPosition),
) -> UnannouncedProfile {
    UnannouncedProfile { user_id, room_id, position }
}

impl Store {
    pub fn users_with_unannounced_profiles(&self) -> Result<Vec<OwnedUserId>> {
        self.values("SELECT DISTINCT user_id FROM unannounced_profiles", params![])
    }

    pub fn unannounced_profiles(&self, user: &UserId) -> Result<Vec<UnannouncedProfile>> {
        let sql = "SELECT user_id, room_id, position FROM unannounced_profiles WHERE user_id = ?1";
        Ok(self.rows(sql, params![user])?.into_iter().map(record).collect())
    }

    pub fn unannounced_profile(
        &self,
        user: &UserId,
        room: &RoomId,
    ) -> Result<Option<UnannouncedProfile>> {
        let sql = "SELECT user_id, room_id, position FROM unannounced_profiles
                   WHERE user_id = ?1 AND room_id = ?2";
        Ok(self.row(sql, params![user, room])?.map(record))
    }
}

impl Batch {
    /// For each room that the user is in.
    pub fn add_unannounced_profiles(&mut self, user: &UserId) {
        self.push_at_position(
            "INSERT INTO unannounced_profiles SELECT user_id, room_id, ?3 FROM memberships
             WHERE user_id = ?1 AND membership = ?2
             ON CONFLICT (user_id, room_id) DO UPDATE SET position = excluded.position",
            params![user, Packed(Membership::Join)],
        );
    }

    pub fn add_unannounced_profile(&mut self, user: &UserId, room: &RoomId) {
        self.push_at_position(
            "INSERT INTO unannounced_profiles VALUES (?1, ?2, ?3)
             ON CONFLICT (user_id, room_id) DO UPDATE SET position = excluded.position",
            params![user, room],
        );
    }

    /// Does nothing if the profile has changed again.
    pub fn remove_unannounced_profile(&mut self, done: &UnannouncedProfile) {
        self.push(
            "DELETE FROM unannounced_profiles WHERE user_id = ?1 AND room_id = ?2 AND position = ?3",
            params![&*done.user_id, &*done.room_id, done.position],
        );
    }
}
