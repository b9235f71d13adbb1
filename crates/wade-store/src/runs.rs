//! Telling this database's past from a future that it has lost.
//!
//! A server that is put back to an old copy gives out the same positions a second time, for other
//! commits. So each run of the process draws a number, and a position that leaves the server
//! carries the number of the run that gave it.

use crate::{Database, Error, Result, StreamPosition, Transaction, value::Row};

/// A position that no other history of this server shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    pub position: StreamPosition,
    pub run: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Run {
    pub(crate) start: StreamPosition,
    pub(crate) number: u64,
}

impl Run {
    pub(crate) fn after(position: StreamPosition) -> Self {
        Self { start: StreamPosition(position.0 + 1), number: rand::random::<u64>() >> 16 }
    }

    /// Oldest first.
    pub(crate) fn earlier(database: &dyn Database) -> Result<Vec<Self>> {
        let rows = database.query("SELECT start, run FROM runs ORDER BY start", &[])?;
        let run = |row| Row::read(row).map(|(start, number)| Self { start, number });
        rows.into_iter().map(run).collect()
    }

    /// Goes with a run's first commit, so that a server can start on a full disk.
    pub(crate) fn record(self, transaction: &mut dyn Transaction) -> Result<()> {
        let sql = "INSERT INTO runs VALUES (?1, ?2) ON CONFLICT DO NOTHING";
        transaction.execute(sql, &[self.start.into(), self.number.into()])
    }
}

pub(crate) fn last_position(database: &dyn Database) -> Result<StreamPosition> {
    let row = database.query("SELECT MAX(position) FROM recent", &[])?.pop();
    let (position,) = Row::read(row.ok_or_else(|| Error::damaged("the stream is missing"))?)?;
    Ok(position)
}
