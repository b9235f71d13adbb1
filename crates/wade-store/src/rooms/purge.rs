//! Erasing a room, in steps that each survive a crash (journal/moderation.md).
//!
//! A room is first [marked](Batch::purge_room). At the next start, while nothing uses it, it is
//! [unlisted](Store::unlist_purged_rooms), which frees its ID. What is filed under its number is then
//! out of everybody's reach, and is [erased](Store::erase_unlisted_rooms) a little at a time.

use ruma::{OwnedRoomId, RoomId};

use super::RoomNumber;
use crate::{Batch, Result, Store, Value, ledger_entry::Entry, value::params};

/// How far the latest purge of a room has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purge {
    AwaitingRestart,
    Erasing,
    Complete,
}

const BY_ID: &[&str] = &[
    "DELETE FROM abandoned_joins WHERE room_id = ?1",
    "DELETE FROM aliases WHERE room_id = ?1",
    "DELETE FROM begun_joins WHERE room_id = ?1",
    "DELETE FROM begun_knocks WHERE room_id = ?1",
    "DELETE FROM checked_rooms WHERE room_id = ?1",
    "DELETE FROM closed_memberships WHERE room_id = ?1",
    "DELETE FROM closed_rooms WHERE room_id = ?1",
    "DELETE FROM delayed_events WHERE room_id = ?1",
    "DELETE FROM delivery_cursors WHERE room_id = ?1",
    "DELETE FROM device_list_changes WHERE scope = ?1",
    "DELETE FROM early_invites WHERE room_id = ?1",
    "DELETE FROM held_invites WHERE room_id = ?1",
    "DELETE FROM uncovered_invites WHERE room_id = ?1",
    "DELETE FROM unannounced_profiles WHERE room_id = ?1",
    "DELETE FROM former_aliases WHERE room_id = ?1",
    "DELETE FROM lost_slots WHERE room_id = ?1",
    "DELETE FROM memberships WHERE room_id = ?1 AND outside IS NULL",
    "DELETE FROM network_rooms WHERE room_id = ?1",
    "DELETE FROM notice_rooms WHERE room_id = ?1",
    "DELETE FROM parked WHERE room_id = ?1",
    "DELETE FROM carried_settings WHERE room_id = ?1",
    "DELETE FROM followed_upgrades WHERE room_id = ?1 OR successor = ?1",
    "DELETE FROM owed_receipts WHERE room_id = ?1",
    "DELETE FROM owed_redactions WHERE room_id = ?1",
    "DELETE FROM published_rooms WHERE room_id = ?1",
    "DELETE FROM pushed_backlogs WHERE room_id = ?1",
    "DELETE FROM receipts WHERE room_id = ?1",
    "DELETE FROM refused_events WHERE room_id = ?1",
    "DELETE FROM stripped WHERE room_id = ?1",
    "DELETE FROM sent_joins WHERE room_id = ?1",
    "DELETE FROM unconfirmed_removals WHERE room_id = ?1",
    "DELETE FROM unfinished_upgrades WHERE room_id = ?1",
    // A mark names rows and state nodes, which would be another room's if this one is joined again.
    "UPDATE memberships SET departure = NULL WHERE room_id = ?1",
];

/// Some of a room's rows in one table.
struct Rows {
    table: &'static str,
    any: &'static str,
    /// Its last parameter says how many. The fixed limit is for PostgreSQL, which may plan without that.
    delete_some: &'static str,
}

/// Few enough that other commits hardly wait.
const ROWS_AT_ONCE: usize = 1000;

macro_rules! rows {
    ($table:literal ($key:literal) where $condition:literal limit $limit:literal) => {
        Rows {
            table: $table,
            any: concat!("SELECT 1 FROM ", $table, " WHERE ", $condition, " LIMIT 1"),
            delete_some: concat!(
                "DELETE FROM ",
                $table,
                " WHERE (",
                $key,
                ") IN (SELECT * FROM (SELECT ",
                $key,
                " FROM ",
                $table,
                " WHERE ",
                $condition,
                " LIMIT 1000) AS found LIMIT ",
                $limit,
                ")"
            ),
        }
    };
}

/// The tables that hold rooms' events and states, and what is derived from those.
pub(super) fn tables_of_history() -> impl Iterator<Item = &'static str> {
    BY_NUMBER.iter().chain(BY_KEY).chain([&EVENT_IDS]).map(|rows| rows.table).chain(["recent"])
}

const BY_NUMBER: &[Rows] = &[
    rows!("audience" ("room, server_name") where "room = ?1" limit "?2"),
    rows!("block_kinds" ("room, number") where "room = ?1" limit "?2"),
    rows!("changed_events" ("room, position, event") where "room = ?1" limit "?2"),
    rows!("content_changes" ("room, position, event") where "room = ?1" limit "?2"),
    rows!("erasures" ("room, position, target") where "room = ?1" limit "?2"),
    rows!("gap_notices" ("room, position") where "room = ?1" limit "?2"),
    rows!("indexed_stretches" ("room, participation") where "room = ?1" limit "?2"),
    rows!("log" ("room, number") where "room = ?1" limit "?2"),
    rows!("log_blocks" ("room, number") where "room = ?1" limit "?2"),
    rows!("mentions" ("room, name, log_index") where "room = ?1" limit "?2"),
    rows!("moved_rows" ("room, log_index, anchor, rank") where "room = ?1" limit "?2"),
    rows!("pending" ("room, name") where "room = ?1" limit "?2"),
    rows!("reinstatements" ("room, position, log_index") where "room = ?1" limit "?2"),
    rows!("relations" ("room, parent, log_index") where "room = ?1" limit "?2"),
    rows!("room_notes" ("room, name") where "room = ?1" limit "?2"),
    rows!("speakers" ("room, sender") where "room = ?1" limit "?2"),
    rows!("spool" ("room, place, number") where "room = ?1" limit "?2"),
    rows!("swept" ("room") where "room = ?1" limit "?2"),
    rows!("withdrawals" ("room, position, event_id") where "room = ?1" limit "?2"),
];

const BY_KEY: &[Rows] = &[
    rows!("citers" ("key, last") where "key >= ?1 AND key < ?2" limit "?3"),
    rows!("client_transactions" ("key") where "key >= ?1 AND key < ?2" limit "?3"),
    rows!("event_hashes" ("key") where "key >= ?1 AND key < ?2" limit "?3"),
    rows!("events" ("key") where "key >= ?1 AND key < ?2" limit "?3"),
    rows!("marks" ("key") where "key >= ?1 AND key < ?2" limit "?3"),
    rows!("outbox" ("key") where "key >= ?1 AND key < ?2" limit "?3"),
    rows!("redactions" ("target, key") where "key >= ?1 AND key < ?2" limit "?3"),
    rows!("standings" ("key") where "key >= ?1 AND key < ?2" limit "?3"),
    rows!("state_nodes" ("key") where "key >= ?1 AND key < ?2" limit "?3"),
];

/// There a room's rows are scattered among all others, so it is searched a stretch at a time.
const EVENT_IDS: Rows = rows!("event_ids" ("fingerprint, key")
    where "key >= ?1 AND key < ?2 AND fingerprint >= ?3 AND fingerprint < ?4" limit "?5");
const FINGERPRINTS_AT_ONCE: i64 = 1 << 24;

impl Store {
    pub fn purge_of(&self, room: &RoomId) -> Result<Option<Purge>> {
        let sql =
            "SELECT is_erased, (SELECT COUNT(*) FROM rooms WHERE rooms.room = purged_rooms.room)
                   FROM purged_rooms WHERE room_id = ?1 ORDER BY room DESC";
        Ok(self.row(sql, params![room])?.map(|(is_erased, is_listed)| {
            match (is_erased, is_listed) {
                (_, true) => Purge::AwaitingRestart,
                (false, false) => Purge::Erasing,
                (true, false) => Purge::Complete,
            }
        }))
    }

    /// The purged rooms that have yet to be [unlisted](Self::unlist_purged_rooms).
    pub fn listed_purged_rooms(&self) -> Result<Vec<(RoomNumber, OwnedRoomId)>> {
        self.rows("SELECT room, rooms.room_id FROM rooms JOIN purged_rooms USING (room)", params![])
    }

    /// No room may have been loaded yet, and nothing else may be committing.
    pub fn unlist_purged_rooms(&self) -> Result<()> {
        let rooms = self.listed_purged_rooms()?;
        if rooms.is_empty() {
            return Ok(());
        }
        // Or a later flush would write some of their rows again.
        self.tidy()?;
        let mut batch = Batch::default();
        for (number, id) in rooms {
            if self.purge_awaits_delivery(number, &id)? {
                tracing::warn!(
                    "{id} is purged, and is not erased until another server has our last message"
                );
                continue;
            }
            for leave in self.undelivered_leaves(number, &id)? {
                batch.add_unheard_leave(leave);
            }
            batch.push("DELETE FROM rooms WHERE room = ?1", params![number]);
            BY_ID.iter().for_each(|sql| batch.push(sql, params![&*id]));
        }
        self.commit_blocking(batch)?;
        self.committer.reload();
        Ok(())
    }

    fn unlisted_rooms(&self) -> Result<Vec<RoomNumber>> {
        let sql = "SELECT room FROM purged_rooms
                   WHERE is_erased = 0 AND room NOT IN (SELECT room FROM rooms)";
        self.values(sql, params![])
    }

    pub fn is_erasing_rooms(&self) -> Result<bool> {
        Ok(!self.unlisted_rooms()?.is_empty())
    }

    /// It runs beside everything else.
    pub async fn erase_unlisted_rooms(&self) -> Result<()> {
        for room in self.read(Self::unlisted_rooms).await? {
            let keys = room.keys();
            for rows in BY_NUMBER {
                self.erase(rows, params![room]).await?;
            }
            for rows in BY_KEY {
                self.erase(rows, params![keys.start, keys.end]).await?;
            }
            for from in (i32::MIN..=i32::MAX).step_by(FINGERPRINTS_AT_ONCE as usize).map(i64::from)
            {
                let params = params![keys.start, keys.end, from, from + FINGERPRINTS_AT_ONCE];
                self.erase(&EVENT_IDS, params).await?;
            }
            // Free pages and the write-ahead log still have the bytes.
            self.read(Self::reclaim).await?;
            let mut batch = Batch::default();
            batch.push("UPDATE purged_rooms SET is_erased = 1 WHERE room = ?1", params![room]);
            self.commit(batch).await?;
        }
        Ok(())
    }

    async fn erase(&self, &Rows { any, delete_some, .. }: &Rows, params: Vec<Value>) -> Result<()> {
        loop {
            let (mut with_limit, params) = (params.clone(), params.clone());
            if self.read(move |store| store.value::<i64>(any, params)).await?.is_none() {
                return Ok(());
            }
            let rows = self.read(|store| store.make_room_to_delete(ROWS_AT_ONCE)).await?;
            with_limit.extend(params![rows as u64]);
            let mut batch = Batch::default();
            batch.push(delete_some, with_limit);
            self.commit(batch).await?;
        }
    }
}

impl Batch {
    pub fn purge_room(&mut self, number: RoomNumber, id: &RoomId) {
        self.entries.push(Entry::RoomPurged(id.to_owned()));
        let sql = "INSERT INTO purged_rooms VALUES (?1, ?2, 0) ON CONFLICT DO NOTHING";
        self.push(sql, params![number, id]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schema::SCRIPTS;

    /// `rooms` is seen to apart. The rest belong to users or to admins, and not to the room.
    const NOT_LISTED: [&str; 7] = [
        "rooms",
        "account_data",
        "backed_up_keys",
        "blocked_rooms",
        "purged_rooms",
        "reports",
        "unheard_leaves",
    ];

    #[test]
    fn a_purge_forgets_no_table_that_has_rows_of_a_room() {
        let by_number = BY_NUMBER.iter().chain(BY_KEY).chain([&EVENT_IDS]);
        let statements =
            Vec::from_iter(by_number.map(|rows| rows.any).chain(BY_ID.iter().copied()));
        let schema = SCRIPTS.concat();
        for definition in schema.split("CREATE TABLE ").skip(1) {
            let (table, rest) = definition.split_once(' ').unwrap();
            let columns = rest.split_once("\n)").map_or(rest, |(columns, _)| columns);
            let columns = columns.split_once(");").map_or(columns, |(columns, _)| columns);
            let words = Vec::from_iter(columns.split([' ', '(', '\n']));
            let names_a_room = |column: &[&str]| {
                matches!(column, ["room" | "key", "INTEGER"] | ["room_id", "TEXT"])
            };
            let is_erased = statements.iter().any(|sql| sql.contains(&format!("FROM {table} ")));
            assert!(
                !words.windows(2).any(names_a_room) || is_erased || NOT_LISTED.contains(&table),
                "a purge must erase a room's rows from `{table}`"
            );
        }
    }
}
