//! Lost redactions that other servers may never have had.

use std::collections::BTreeMap;

use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId};
use wade_graph::EventHash;

use crate::{Batch, Result, Store, value::params};

pub struct LostRedaction {
    pub target: OwnedEventId,
    /// The ledgers of earlier builds do not have it.
    pub sender: Option<OwnedUserId>,
}

impl Store {
    pub fn owed_redactions(&self) -> Result<BTreeMap<OwnedRoomId, Vec<LostRedaction>>> {
        let (sql, mut owed) =
            ("SELECT room_id, target, sender FROM owed_redactions", BTreeMap::<_, Vec<_>>::new());
        for (room, target, sender) in self.rows(sql, params![])? {
            owed.entry(room).or_default().push(LostRedaction { target, sender });
        }
        Ok(owed)
    }

    /// Whether the event must be hidden, though no redaction of it may be here. It does not block.
    pub fn is_redaction_owed(&self, event: EventHash) -> bool {
        self.committer.targets.is_owed(event)
    }
}

impl Batch {
    pub fn add_owed_redaction(&mut self, room: &RoomId, lost: &LostRedaction) {
        self.owed_targets.extend(EventHash::of(&lost.target));
        let sql = "INSERT INTO owed_redactions VALUES (?1, ?2, ?3) ON CONFLICT DO NOTHING";
        self.push(sql, params![room, &*lost.target, lost.sender.as_deref()]);
    }

    pub fn remove_owed_redaction(&mut self, room: &RoomId, target: &EventId) {
        let sql = "DELETE FROM owed_redactions WHERE room_id = ?1 AND target = ?2";
        self.push(sql, params![room, target]);
    }
}
