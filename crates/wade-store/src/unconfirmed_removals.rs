//! Kicks and bans of invited users, which the inviter's server has yet to bear out.

use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedUserId, ServerName, UserId};
use wade_graph::Pdu;

use crate::{Batch, Result, Store, value::params};

impl Store {
    /// The invites that have such a removal.
    pub fn disputed_invites(&self) -> Result<Vec<(OwnedUserId, OwnedRoomId, OwnedEventId)>> {
        let sql = "SELECT DISTINCT user_id, room_id, invite_id FROM unconfirmed_removals";
        self.rows(sql, params![])
    }

    /// The ID and the JSON of each.
    pub fn unconfirmed_removals(&self, invite: &EventId) -> Result<Vec<(OwnedEventId, String)>> {
        let sql =
            "SELECT event_id, pdu FROM unconfirmed_removals WHERE invite_id = ?1 ORDER BY server";
        self.rows(sql, params![invite])
    }
}

impl Batch {
    /// Replaces any other removal by the same server.
    pub fn add_unconfirmed_removal(&mut self, user: &UserId, invite: &EventId, removal: &Pdu) {
        let (room, server) = (removal.room_id(), removal.sender().server_name());
        self.push(
            "INSERT INTO unconfirmed_removals VALUES (?1, ?2, ?3, ?4, ?5, ?6)
             ON CONFLICT (invite_id, server) DO UPDATE SET event_id = excluded.event_id, pdu = excluded.pdu",
            params![user, room, invite, server, removal.id(), removal.json().get()],
        );
    }

    pub fn forget_unconfirmed_removal(&mut self, invite: &EventId, server: &ServerName) {
        let sql = "DELETE FROM unconfirmed_removals WHERE invite_id = ?1 AND server = ?2";
        self.push(sql, params![invite, server]);
    }

    pub fn forget_unconfirmed_removals(&mut self, invite: &EventId) {
        self.push("DELETE FROM unconfirmed_removals WHERE invite_id = ?1", params![invite]);
    }
}
