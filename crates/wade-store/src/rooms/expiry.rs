//! Removing a room's old records. Which of them may go is for the room to say.

use std::{collections::BTreeSet, ops::Range};

use ruma::api::Direction::Forward;
use wade_graph::{EventIndex, NodeId};

use super::{
    LogIndex, Mark, OutboxIndex, RoomNumber, index_of,
    record::{NEAR, Record},
};
use crate::{
    Batch, Result, Store,
    tables::{Table, fingerprint},
    value::{params, unpack},
};

const RECORDS_AT_ONCE: usize = 1024;
const FAR_PARENTS: &str = "far parents";

impl Store {
    /// False once it has been removed.
    pub fn has_event(&self, room: RoomNumber, event: EventIndex) -> Result<bool> {
        Ok(self.record(Table::Hashes, room, event.0.into())?.is_some())
    }

    /// Takes up to `most` events off the start of `range`, and gives the messages among them.
    pub fn messages_among(
        &self,
        room: RoomNumber,
        range: &mut Range<EventIndex>,
        most: usize,
    ) -> Result<Vec<EventIndex>> {
        let (mut unread, mut messages) = (range.start.0.into()..range.end.0.into(), Vec::new());
        for (index, bytes) in self.stretch(Table::Events, room, &mut unread, Forward, most)? {
            let is_message = unpack::<Record<'_>>(&bytes)?.summary()?.slot.is_none();
            messages.extend(is_message.then(|| index_of(index)));
        }
        range.start = index_of(unread.start);
        Ok(messages)
    }

    /// The lowest number among the events that the outbox has from `start` on.
    pub fn lowest_in_outbox(
        &self,
        room: RoomNumber,
        start: OutboxIndex,
    ) -> Result<Option<EventIndex>> {
        let sql = "SELECT MIN(event) FROM outbox WHERE key >= ?1 AND key < ?2";
        Ok(self.value(sql, params![room.key(start.0), room.keys().end])?.flatten())
    }

    /// Has `batch` remove `events`, which nothing may cite as auth events. The room must have nothing
    /// else that is uncommitted, since their children are rewritten to name them by their hashes.
    pub fn remove_events(
        &self,
        room: RoomNumber,
        events: &BTreeSet<EventIndex>,
        batch: &mut Batch,
    ) -> Result<()> {
        let (removed, changes) =
            (self.hashes_of(room, events.iter().copied())?, &mut batch.changes);
        for (&index, hash) in &removed.0 {
            for table in [Table::Events, Table::Hashes, Table::EventMeta] {
                changes.remove(table, room, index.0.into());
            }
            changes.removals.ids.insert((fingerprint(&hash.0), room, index));
        }
        let far = self.far_parents(room)?.into_iter();
        let far = far.filter(|(parent, child)| events.contains(parent) && !events.contains(child));
        let far = far.map(|(_, child)| child.0.into()..u64::from(child.0) + 1);
        for mut unread in where_children_may_be(events).into_iter().chain(far) {
            while !unread.is_empty() {
                let some = self.stretch(Table::Events, room, &mut unread, Forward, RECORDS_AT_ONCE);
                for (number, bytes) in some? {
                    // A copy that this batch has erased names no parent by its number.
                    if !changes.records.contains_key(&(Table::Events, room, number))
                        && let Some(record) =
                            unpack::<Record<'_>>(&bytes)?.apart_from(index_of(number), &removed)
                    {
                        changes.put(Table::Events, room, number, record);
                    }
                }
            }
        }
        Ok(())
    }

    /// Each parent that a child names by its number from further than [`NEAR`], with that child. No new
    /// record does, so only the first call reads all of the room's events. It blocks.
    pub fn far_parents(&self, room: RoomNumber) -> Result<Vec<(EventIndex, EventIndex)>> {
        if let Some(found) = self.room_field(room, FAR_PARENTS)? {
            return Ok(found);
        }
        let (mut unread, mut found) = (u64::from(NEAR)..u64::from(u32::MAX), Vec::new());
        while !unread.is_empty() {
            let some = self.stretch(Table::Events, room, &mut unread, Forward, RECORDS_AT_ONCE)?;
            for (number, bytes) in some {
                let (record, child) = (unpack::<Record<'_>>(&bytes)?, index_of(number));
                found.extend(record.far_parents(child).map(|parent| (parent, child)));
            }
        }
        let mut batch = Batch::default();
        batch.set_room_field(room, FAR_PARENTS, &found);
        self.commit_blocking(batch).map(|_| found)
    }

    /// Removes some of the outbox's first entries before `end`, up to the first whose event is not
    /// below `events_end`, and says whether there may be more. It blocks.
    pub fn trim_outbox(
        &self,
        room: RoomNumber,
        end: OutboxIndex,
        events_end: EventIndex,
    ) -> Result<bool> {
        let sql =
            "SELECT key, event FROM outbox WHERE key >= ?1 AND key < ?2 ORDER BY key LIMIT ?3";
        let start = room.keys().start;
        let first: Vec<(u64, EventIndex)> =
            self.rows(sql, params![start, room.key(end.0), RECORDS_AT_ONCE as u64])?;
        let old = first.into_iter().take_while(|&(_, event)| event < events_end);
        let (Some((last, _)), mut batch) = (old.last(), Batch::default()) else { return Ok(false) };
        batch.push("DELETE FROM outbox WHERE key >= ?1 AND key <= ?2", params![start, last]);
        self.commit_blocking(batch).map(|_| true)
    }

    /// Removes some of the marks that were left before the log reached `horizon`, and says whether
    /// there may be more. It blocks.
    pub fn remove_marks_before(&self, room: RoomNumber, horizon: LogIndex) -> Result<bool> {
        let mut batch = Batch::default();
        let oldest = self.stretch(Table::Marks, room, &mut (0..u64::MAX), Forward, RECORDS_AT_ONCE);
        for (position, mark) in oldest? {
            if unpack::<Mark>(&mark)?.log_end < horizon {
                batch.changes.remove(Table::Marks, room, position);
            }
        }
        Ok(!batch.is_empty() && self.commit_blocking(batch).map(|_| true)?)
    }
}

/// The runs of numbers within [`NEAR`] after any of `events`, without those of `events` themselves
/// at the start of a run.
fn where_children_may_be(events: &BTreeSet<EventIndex>) -> Vec<Range<u64>> {
    let mut runs: Vec<Range<u64>> = Vec::new();
    for number in events.iter().map(|index| u64::from(index.0)) {
        let end = number + u64::from(NEAR) + 1;
        match runs.last_mut().filter(|run| run.end > number) {
            Some(run) => *run = run.start + u64::from(run.start == number)..end,
            None => runs.push(number + 1..end),
        }
    }
    runs
}

impl Batch {
    pub fn remove_log_row(&mut self, room: RoomNumber, log_index: LogIndex) {
        self.changes.remove(Table::Log, room, log_index.0);
    }

    pub fn remove_state_node(&mut self, room: RoomNumber, id: NodeId) {
        self.changes.remove(Table::Nodes, room, id.0.get());
    }

    pub fn remove_redaction(&mut self, room: RoomNumber, redaction: EventIndex) {
        self.push("DELETE FROM redactions WHERE key = ?1", params![room.key(redaction.0)]);
    }

    pub fn remove_client_transaction(&mut self, room: RoomNumber, event: EventIndex) {
        self.push("DELETE FROM client_transactions WHERE key = ?1", params![room.key(event.0)]);
    }
}
