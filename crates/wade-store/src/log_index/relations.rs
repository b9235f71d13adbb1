//! The rows of a log whose events claim a relation. Whether one still holds is for its reader to check.

use std::{collections::HashSet, ops::Range};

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

    /// Which of those three types of relation each of `parents` has, in one round trip.
    pub fn bundled_relations(
        &self,
        room: RoomNumber,
        parents: impl Iterator<Item = EventHash>,
    ) -> Result<HashSet<(EventHash, String)>> {
        let sql = "SELECT CAST(?2 AS BLOB), rel_type
                   FROM (SELECT 'm.reference' AS rel_type UNION ALL SELECT 'm.replace'
                       UNION ALL SELECT 'm.thread') AS bundled
                   WHERE (SELECT 1 FROM relations WHERE room = ?1 AND parent = ?2
                       AND relations.rel_type = bundled.rel_type ORDER BY sender LIMIT 1) = 1";
        let each = Vec::from_iter(parents.map(|parent| params![room, parent]));
        self.database.query_each(sql, &each)?.into_iter().map(Row::read).collect()
    }

    /// The parent that the event at `row` had when it was indexed, and whether it was a reply in its thread.
    pub fn parent_at(&self, room: RoomNumber, row: LogIndex) -> Result<Option<(EventHash, bool)>> {
        let sql = "SELECT parent, CASE WHEN rel_type = 'm.thread' THEN 1 ELSE 0 END FROM relations
                   WHERE room = ?1 AND log_index = ?2";
        let found: Option<(_, u32)> = self.rows(sql, params![room, row])?.pop();
        Ok(found.map(|(parent, is_reply)| (parent, is_reply == 1)))
    }

    /// The replies in any thread among `rows`, each with its root.
    pub fn replies_among(
        &self,
        room: RoomNumber,
        rows: Range<LogIndex>,
    ) -> Result<Vec<(LogIndex, EventHash)>> {
        let sql = "SELECT log_index, parent FROM relations
                   WHERE room = ?1 AND log_index >= ?2 AND log_index < ?3 AND rel_type = 'm.thread'";
        self.rows(sql, params![room, rows.start, rows.end])
    }

    /// Up to `limit` replies in `range` to each of the `roots`, the last row first, in one round trip.
    pub fn replies(
        &self,
        room: RoomNumber,
        roots: impl Iterator<Item = EventHash>,
        range: Range<LogIndex>,
        limit: usize,
    ) -> Result<Vec<RelationRow>> {
        let sql = "SELECT parent, log_index, child, sender, was_hidden FROM relations
                   WHERE room = ?1 AND parent = ?2 AND log_index >= ?3 AND log_index < ?4
                   AND rel_type = ?5 ORDER BY log_index DESC LIMIT ?6";
        let each =
            roots.map(|root| params![room, root, range.start, range.end, "m.thread", limit as u64]);
        let rows = self.database.query_each(sql, &Vec::from_iter(each))?;
        rows.into_iter().map(Row::read).collect::<Result<_>>().map(relation_rows)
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
