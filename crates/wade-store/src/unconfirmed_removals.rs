//! Kicks and bans of invited users, which the inviter's server has yet to bear out.
//!
//! Each server that is known to have had the invite has one row. That has no event if the server has
//! only cited the invite in an answer.

use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, ServerName, UserId};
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
        let sql = "SELECT event_id, pdu FROM unconfirmed_removals
                   WHERE invite_id = ?1 AND pdu <> '' ORDER BY server";
        self.rows(sql, params![invite])
    }

    /// The servers that have cited `invite`, in a removal or in an answer.
    pub fn holders_of_invite(&self, invite: &EventId) -> Result<Vec<OwnedServerName>> {
        self.values("SELECT server FROM unconfirmed_removals WHERE invite_id = ?1", params![invite])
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

    pub fn add_holder_of_invite(&mut self, user: &UserId, invite: &Pdu, server: &ServerName) {
        self.push(
            "INSERT INTO unconfirmed_removals VALUES (?1, ?2, ?3, ?4, ?3, '') ON CONFLICT DO NOTHING",
            params![user, invite.room_id(), invite.id(), server],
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
