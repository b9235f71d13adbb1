//! How far each user has read in each room.

use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};

use crate::{
    Batch, Result, Store, StreamPosition,
    change_index::Kind,
    rooms::LogIndex,
    value::{Row, params},
};

#[derive(Clone, Debug)]
pub struct Receipt {
    pub room_id: OwnedRoomId,
    pub user_id: OwnedUserId,
    pub is_private: bool,
    /// `main` or the ID of a thread's root. `None` if the receipt is for all threads.
    pub thread: Option<String>,
    /// As it was given. Another server's may not even have the form of an event ID.
    pub event_id: String,
    /// All rows up to this one are read. `None` if the event was not in the room's log when the receipt came.
    pub log_index: Option<LogIndex>,
    /// In milliseconds since the Unix epoch.
    pub time: u64,
}

type Columns = (OwnedRoomId, OwnedUserId, bool, String, String, Option<LogIndex>, u64);

fn receipt(columns: Columns) -> Receipt {
    let (room_id, user_id, is_private, thread, event_id, log_index, time) = columns;
    let thread = Some(thread).filter(|thread| !thread.is_empty());
    Receipt { room_id, user_id, is_private, thread, event_id, log_index, time }
}

impl Store {
    /// A user's own receipts, public and private, that came after `since`.
    pub fn receipts_of(&self, user: &UserId, since: StreamPosition) -> Result<Vec<Receipt>> {
        let sql = "SELECT room_id, user_id, is_private, thread, event_id, log_index, time
                   FROM receipts WHERE user_id = ?1 AND position > ?2";
        Ok(self.rows(sql, params![user, since])?.into_iter().map(receipt).collect())
    }

    /// A user's own receipts in one room.
    pub fn receipts_in(&self, user: &UserId, room: &RoomId) -> Result<Vec<Receipt>> {
        Ok(self.dated_receipts_in(user, room)?.into_iter().map(|(_, it)| it).collect())
    }

    /// The same, each with the position at which it was last sent.
    pub fn dated_receipts_in(
        &self,
        user: &UserId,
        room: &RoomId,
    ) -> Result<Vec<(StreamPosition, Receipt)>> {
        let sql = "SELECT room_id, user_id, is_private, thread, event_id, log_index, time, position
                   FROM receipts WHERE user_id = ?1 AND room_id = ?2";
        let rows = self.database.query(sql, &[user.into(), room.into()])?;
        let dated = rows.into_iter().map(|mut row| {
            let (position,) = Row::read(Vec::from_iter(row.pop()))?;
            Ok((position, receipt(Row::read(row)?)))
        });
        dated.collect()
    }

    /// For each room, the oldest `limit` public receipts that came after `since`, and the others of
    /// the last one's commit. Also gives the earliest position after which a room may have more.
    pub fn page_of_public_receipts<'r>(
        &self,
        rooms: impl IntoIterator<Item = &'r RoomId>,
        since: StreamPosition,
        limit: u32,
    ) -> Result<(Vec<Receipt>, Option<StreamPosition>)> {
        let sql = "SELECT room_id, user_id, is_private, thread, event_id, log_index, time, page_end
                   FROM receipts, (SELECT (SELECT position FROM receipts
                       WHERE room_id = ?1 AND is_private = 0 AND position > ?2
                       ORDER BY position LIMIT 1 OFFSET ?3) AS page_end) AS page
                   WHERE room_id = ?1 AND is_private = 0 AND position > ?2
                   AND position <= COALESCE(page_end, 9223372036854775807)";
        let each = Vec::from_iter(rooms.into_iter().map(|id| params![id, since, limit - 1]));
        let (mut receipts, mut earliest) = (Vec::new(), None);
        for mut row in self.database.query_each(sql, &each)? {
            let (end,): (Option<StreamPosition>,) = Row::read(Vec::from_iter(row.pop()))?;
            earliest = earliest.into_iter().chain(end).min();
            receipts.push(receipt(Row::read(row)?));
        }
        Ok((receipts, earliest))
    }
}

impl Batch {
    pub fn remove_receipts(&mut self, user: &UserId, room: &RoomId) {
        self.push("DELETE FROM receipts WHERE user_id = ?1 AND room_id = ?2", params![user, room]);
    }

    /// Has clients given a public `receipt` again, unless it has been written since `position`.
    pub fn repeat_receipt(&mut self, receipt: &Receipt, position: StreamPosition) {
        let (room, user) = (&*receipt.room_id, &*receipt.user_id);
        self.push_at_position(
            "UPDATE receipts SET position = ?5
             WHERE user_id = ?1 AND room_id = ?2 AND is_private = 0 AND thread = ?3 AND position <= ?4",
            params![user, room, receipt.thread.as_deref().unwrap_or_default(), position],
        );
        self.touch(room, Kind::Receipts);
    }

    /// The user has sent a `receipt` that goes no further than their last, but which follows some late rows.
    pub fn renew_receipt(&mut self, receipt: &Receipt) {
        let (room, user) = (&*receipt.room_id, &*receipt.user_id);
        self.push_at_position(
            "UPDATE receipts SET position = ?5
             WHERE user_id = ?1 AND room_id = ?2 AND is_private = ?3 AND thread = ?4",
            params![user, room, receipt.is_private, receipt.thread.as_deref().unwrap_or_default()],
        );
        self.touch(user, Kind::Receipts);
    }

    /// A receipt never moves back to an earlier row. Given `max_threads`, the user keeps at most that many threads'
    /// receipts that have no place in the room's log, and loses the oldest.
    pub fn set_receipt(&mut self, receipt: &Receipt, max_threads: Option<u32>) {
        let Receipt { room_id, user_id, is_private, thread, event_id, log_index, time } = receipt;
        let (room, user, thread) = (&**room_id, &**user_id, thread.as_deref().unwrap_or_default());
        self.push_at_position(
            "INSERT INTO receipts VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)
             ON CONFLICT (user_id, room_id, is_private, thread) DO UPDATE SET
                event_id = excluded.event_id, log_index = excluded.log_index,
                time = excluded.time, position = excluded.position
             WHERE excluded.log_index IS NULL OR receipts.log_index IS NULL
                OR excluded.log_index > receipts.log_index
                OR excluded.log_index = receipts.log_index AND excluded.event_id <> receipts.event_id",
            params![room, user, *is_private, thread, &**event_id, *log_index, *time],
        );
        if let Some(max_threads) = max_threads.filter(|_| thread.starts_with('$')) {
            self.push(
                "DELETE FROM receipts
                 WHERE user_id = ?1 AND room_id = ?2 AND is_private = ?3 AND thread IN (
                    SELECT thread FROM receipts
                    WHERE user_id = ?1 AND room_id = ?2 AND is_private = ?3 AND thread LIKE '$%'
                    AND log_index IS NULL ORDER BY position DESC LIMIT 1 OFFSET ?4)",
                params![user, room, *is_private, max_threads],
            );
        }
        self.touch(user, Kind::Receipts);
        if !is_private {
            self.touch(room, Kind::Receipts);
        }
    }
}
