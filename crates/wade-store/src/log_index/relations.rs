//! The rows of a log whose events claim a relation. Whether one still holds is for its reader to check.

use std::{collections::HashSet, ops::Range};

use ruma::{UserId, api::Direction};
use wade_graph::EventHash;

use crate::{
    Batch, Result, Store,
    rooms::{LogIndex, RoomNumber},
    value::{Key, Row, params},
};

#[derive(Clone, Debug)]
pub struct RelationRow {
    pub parent: EventHash,
    pub log_index: LogIndex,
    pub child: EventHash,
    pub sender: String,
    /// Whether the row of the log was hidden when it was indexed.
    pub was_hidden: bool,
}

impl Store {
    /// Those of `events` that have an edit, a reference or a reply in a thread, in one round trip.
    pub fn with_bundled_relations(
        &self,
        room: RoomNumber,
        events: impl Iterator<Item = EventHash>,
    ) -> Result<HashSet<EventHash>> {
        let sql = "SELECT parent FROM relations WHERE room = ?1 AND parent = ?2
                   AND rel_type IN ('m.reference', 'm.replace', 'm.thread') LIMIT 1";
        let each = Vec::from_iter(events.map(|event| params![room, event]));
        let rows = self.database.query_each(sql, &each)?.into_iter();
        rows.map(|row| Row::read(row).map(|(parent,)| parent)).collect()
    }

    /// The children of `parent`, of one type or of all, from one end of `range`.
    pub fn children(
        &self,
        room: RoomNumber,
        parent: EventHash,
        rel_type: Option<&str>,
        range: Range<LogIndex>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<RelationRow>> {
        let sql = match direction {
            Direction::Forward => {
                "SELECT parent, log_index, child, sender, was_hidden FROM relations
                 WHERE room = ?1 AND parent = ?2 AND log_index >= ?3 AND log_index < ?4
                 AND (?5 = '' OR rel_type = ?5) ORDER BY log_index LIMIT ?6"
            }
            Direction::Backward => {
                "SELECT parent, log_index, child, sender, was_hidden FROM relations
                 WHERE room = ?1 AND parent = ?2 AND log_index >= ?3 AND log_index < ?4
                 AND (?5 = '' OR rel_type = ?5) ORDER BY log_index DESC LIMIT ?6"
            }
        };
        let rel_type = Key(rel_type.unwrap_or_default());
        let params = params![room, parent, range.start, range.end, rel_type, limit as u64];
        self.rows(sql, params).map(relation_rows)
    }

    /// One user's children of `parent` of one type, the last first.
    pub fn children_by(
        &self,
        room: RoomNumber,
        parent: EventHash,
        rel_type: &str,
        sender: &UserId,
        limit: usize,
    ) -> Result<Vec<RelationRow>> {
        let sql = "SELECT parent, log_index, child, sender, was_hidden FROM relations
                   WHERE room = ?1 AND parent = ?2 AND rel_type = ?3 AND sender = ?4
                   ORDER BY log_index DESC LIMIT ?5";
        let params = params![room, parent, Key(rel_type), Key(sender.as_str()), limit as u64];
        self.rows(sql, params).map(relation_rows)
    }

    /// Where the grandchildren and great-grandchildren of `parent` are, in no order. Up to `limit`
    /// are followed in each generation.
    pub fn indirect_children(
        &self,
        room: RoomNumber,
        parent: EventHash,
        limit: usize,
    ) -> Result<Vec<LogIndex>> {
        let sql = "WITH one AS (
                       SELECT child FROM relations WHERE room = ?1 AND parent = ?2
                       ORDER BY log_index DESC LIMIT ?3
                   ), two AS (
                       SELECT child, log_index FROM relations
                       WHERE room = ?1 AND parent IN (SELECT child FROM one) LIMIT ?3
                   ), three AS (
                       SELECT log_index FROM relations
                       WHERE room = ?1 AND parent IN (SELECT child FROM two) LIMIT ?3
                   )
                   SELECT log_index FROM two UNION SELECT log_index FROM three";
        self.values(sql, params![room, parent, limit as u64])
    }

    /// How many replies to `root` each user has in `range`, without the [doubtful](Self::doubtful_replies) ones.
    pub fn reply_counts(
        &self,
        room: RoomNumber,
        root: EventHash,
        range: Range<LogIndex>,
    ) -> Result<Vec<(String, u64)>> {
        let sql = "SELECT sender, COUNT(*) FROM relations
                   WHERE room = ?1 AND parent = ?2 AND log_index >= ?3 AND log_index < ?4
                   AND rel_type = 'm.thread' AND was_hidden = 0
                   AND NOT EXISTS (SELECT 1 FROM redactions WHERE target = child) GROUP BY sender";
        self.rows(sql, params![room, root, range.start, range.end])
    }

    /// The replies to `root` in `range` that were hidden, or that some redaction names, the last first.
    pub fn doubtful_replies(
        &self,
        room: RoomNumber,
        root: EventHash,
        range: Range<LogIndex>,
        limit: usize,
    ) -> Result<Vec<RelationRow>> {
        let sql = "SELECT parent, log_index, child, sender, was_hidden FROM relations
                   WHERE room = ?1 AND parent = ?2 AND log_index >= ?3 AND log_index < ?4
                   AND rel_type = 'm.thread'
                   AND (was_hidden <> 0 OR EXISTS (SELECT 1 FROM redactions WHERE target = child))
                   ORDER BY log_index DESC LIMIT ?5";
        self.rows(sql, params![room, root, range.start, range.end, limit as u64]).map(relation_rows)
    }

    /// The replies in all threads that come before `end`, the last first, each with its root.
    pub fn thread_replies(
        &self,
        room: RoomNumber,
        end: LogIndex,
        limit: usize,
    ) -> Result<Vec<(LogIndex, EventHash)>> {
        let sql = "SELECT log_index, parent FROM relations
                   WHERE room = ?1 AND rel_type = 'm.thread' AND log_index < ?2
                   ORDER BY log_index DESC LIMIT ?3";
        self.rows(sql, params![room, end, limit as u64])
    }
}

fn relation_rows(rows: Vec<(EventHash, LogIndex, EventHash, String, bool)>) -> Vec<RelationRow> {
    let row = |(parent, log_index, child, sender, was_hidden)| RelationRow {
        parent,
        log_index,
        child,
        sender,
        was_hidden,
    };
    rows.into_iter().map(row).collect()
}

impl Batch {
    pub fn set_relation(&mut self, room: RoomNumber, rel_type: &str, row: &RelationRow) {
        let RelationRow { parent, log_index, child, ref sender, was_hidden } = *row;
        self.push(
            "INSERT INTO relations VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)
             ON CONFLICT (room, parent, log_index) DO UPDATE SET was_hidden = excluded.was_hidden",
            params![room, parent, log_index, Key(rel_type), child, Key(sender), was_hidden],
        );
    }
}
