//! How far each sender's events have been shown.

use std::collections::BTreeMap;

use ruma::UserId;
use wade_graph::Slot;

use super::{LogIndex, RoomNumber};
use crate::{
    Batch, Result, Store,
    value::{column_type, params},
};

/// A sender, by 64 bits of a hash. It sorts as its rows do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SenderKey(i64);

column_type!(SenderKey as Integer: |sender| sender.0, |n| Some(Self(n)));

impl SenderKey {
    pub fn of(sender: &UserId) -> Self {
        let [.., a, b, c, d, e, f, g, h] = Slot::member(sender).0;
        Self(i64::from_be_bytes([a, b, c, d, e, f, g, h]))
    }
}

/// Where an event is in the log, and where its sender says that it is in the graph and in time.
#[derive(Clone, Copy, Debug)]
pub struct LastShown {
    pub log_index: LogIndex,
    pub depth: u64,
    pub time: u64,
}

impl Store {
    pub fn last_shown(&self, room: RoomNumber, sender: SenderKey) -> Result<Option<LastShown>> {
        let sql = "SELECT place, depth, time FROM speakers WHERE room = ?1 AND sender = ?2";
        let row = self.rows(sql, params![room, sender])?.pop();
        Ok(row.map(|(log_index, depth, time)| LastShown { log_index, depth, time }))
    }

    /// [`Self::last_shown`] for every sender.
    pub fn all_last_shown(&self, room: RoomNumber) -> Result<BTreeMap<SenderKey, LastShown>> {
        let sql = "SELECT sender, place, depth, time FROM speakers WHERE room = ?1";
        let rows = self.rows(sql, params![room])?.into_iter();
        Ok(rows
            .map(|(who, log_index, depth, time)| (who, LastShown { log_index, depth, time }))
            .collect())
    }
}

impl Batch {
    /// Writes nothing if the speaker's row is already at or past both `log_index` and `depth`.
    pub fn set_last_shown_unless_past(
        &mut self,
        room: RoomNumber,
        sender: SenderKey,
        new: LastShown,
        (log_index, depth): (LogIndex, u64),
    ) {
        self.push(
            "INSERT INTO speakers VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (room, sender) DO UPDATE
             SET place = excluded.place, depth = excluded.depth, time = excluded.time
             WHERE speakers.place < ?6 OR speakers.depth < ?7",
            params![room, sender, new.log_index, new.depth, new.time, log_index, depth],
        );
    }
}
