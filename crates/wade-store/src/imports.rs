//! Filling a new database from another homeserver's: how far that has come, and the writes that
//! only it makes.
//!
//! The stream positions before our first commit are *reserved* for the other server's. What is
//! written at those positions makes its sync tokens mean here what they meant there.

use ruma::{DeviceId, RoomId, UserId};

use crate::{
    Batch, Database, Result, Store, StreamPosition,
    rooms::{Mark, RoomNumber},
    schema,
    tables::Table,
    value::{pack, params},
};

#[derive(Clone, Debug)]
pub struct ImportRecord {
    /// Identifies the other server's database as it was when the import began.
    pub source: String,
    pub is_complete: bool,
}

/// How far one step of an import has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StepCount {
    /// The rows that it has dealt with.
    pub passed: u64,
    pub copied: u64,
}

/// Something that an import has left behind or changed.
#[derive(Clone, Debug)]
pub struct ImportNote {
    pub number: u64,
    pub reason: String,
    pub subject: String,
}

impl Store {
    /// [`Self::new`], which reserves the positions up to `last` if nothing has been committed yet.
    pub fn reserving(database: impl Database, last: StreamPosition) -> Result<Self> {
        schema::migrate(&database)?;
        let sql = "UPDATE recent SET position = ?1 WHERE NOT EXISTS (SELECT 1 FROM runs)";
        database.transaction(&mut |transaction| transaction.execute(sql, &[last.into()]))?;
        Self::new(database)
    }

    pub fn import(&self) -> Result<Option<ImportRecord>> {
        let row = self.row("SELECT source, is_complete FROM imports", params![])?;
        Ok(row.map(|(source, is_complete)| ImportRecord { source, is_complete }))
    }

    pub fn import_step(&self, step: &str) -> Result<StepCount> {
        let sql = "SELECT passed, copied FROM import_steps WHERE step = ?1";
        let (passed, copied) = self.row(sql, params![step])?.unwrap_or_default();
        Ok(StepCount { passed, copied })
    }

    /// In the order of their names.
    pub fn import_steps(&self) -> Result<Vec<(String, StepCount)>> {
        let sql = "SELECT step, passed, copied FROM import_steps ORDER BY step";
        let step = |(step, passed, copied)| (step, StepCount { passed, copied });
        Ok(self.rows(sql, params![])?.into_iter().map(step).collect())
    }

    /// The next few notes after the one numbered `after`. The first has the number one.
    pub fn import_notes(&self, after: u64) -> Result<Vec<ImportNote>> {
        let sql = "SELECT number, reason, subject FROM import_notes WHERE number > ?1
                   ORDER BY number LIMIT 1000";
        let note = |(number, reason, subject)| ImportNote { number, reason, subject };
        Ok(self.rows(sql, params![after])?.into_iter().map(note).collect())
    }
}

impl Batch {
    pub fn begin_import(&mut self, source: &str) {
        self.push("INSERT INTO imports VALUES (?1, 0)", params![source]);
    }

    pub fn complete_import(&mut self) {
        self.push("UPDATE imports SET is_complete = 1", params![]);
    }

    /// Adds to the step's counts.
    pub fn advance_import_step(&mut self, step: &str, StepCount { passed, copied }: StepCount) {
        self.push(
            "INSERT INTO import_steps VALUES (?1, ?2, ?3) ON CONFLICT (step) DO UPDATE SET
                passed = import_steps.passed + excluded.passed,
                copied = import_steps.copied + excluded.copied",
            params![step, passed, copied],
        );
    }

    pub fn add_import_note(&mut self, reason: &str, subject: &str) {
        self.push(
            "INSERT INTO import_notes
             VALUES (1 + COALESCE((SELECT MAX(number) FROM import_notes), 0), ?1, ?2)",
            params![reason, subject],
        );
    }

    /// Says where a room stood at a reserved position. A room's marks must be set in ascending order.
    pub fn set_past_mark(&mut self, room: RoomNumber, position: StreamPosition, mark: Mark) {
        self.changes.put(Table::Marks, room, position.0, pack(&mark));
    }

    /// Says that the user's member event last changed at a reserved position.
    pub fn backdate_membership(&mut self, user: &UserId, room: &RoomId, position: StreamPosition) {
        let sql = "UPDATE memberships SET position = ?3 WHERE user_id = ?1 AND room_id = ?2";
        self.push(sql, params![user, room, position]);
    }

    /// Gives a local user's device list its first version, which needs no announcement.
    pub fn start_device_list(&mut self, user: &UserId, version: u64, device: &DeviceId) {
        let sql = "INSERT INTO device_lists VALUES (?1, ?2, ?3, ?2, ?2, ?4)";
        self.push_at_position(sql, params![user, version, device]);
    }
}

const FULL_SINCE: &str = "full in Synapse since";

impl Store {
    pub fn last_reserved_position(&self) -> StreamPosition {
        StreamPosition(self.runs[0].start.0 - 1)
    }

    /// The room's place in Synapse's stream of the rooms whose state has become full.
    pub fn full_in_synapse_since(&self, room: RoomNumber) -> Result<Option<u64>> {
        self.room_field(room, FULL_SINCE)
    }
}

impl Batch {
    pub fn set_full_in_synapse_since(&mut self, room: RoomNumber, place: u64) {
        self.set_room_field(room, FULL_SINCE, &place);
    }
}
