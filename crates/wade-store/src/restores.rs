//! When the database was put back to an earlier copy.

use std::time::Duration;

use ruma::MilliSecondsSinceUnixEpoch;

use crate::{
    Batch, Result, Store,
    value::{Row, params},
};

impl Store {
    /// Records in `batch` that the database has been put back to an earlier copy.
    pub fn note_restore(&self, batch: &mut Batch) {
        let present = self.runs[self.runs.len() - 1].number;
        batch.push("INSERT INTO restores VALUES (?1) ON CONFLICT DO NOTHING", params![present]);
    }

    /// How long ago the server started after the last restore. A command may have noted that long
    /// before, so it is counted from the next run, if there has been one.
    pub fn time_since_restore(&self) -> Result<Option<Duration>> {
        let noted = self.database.query("SELECT run FROM restores", &[])?.into_iter();
        let noted = noted.map(Row::read).collect::<Result<Vec<(u64,)>>>()?;
        let last = self.runs.iter().rposition(|run| noted.contains(&(run.number,)));
        let start = last.map(|at| self.runs[(at + 1).min(self.runs.len() - 1)].began());
        let now = u64::from(MilliSecondsSinceUnixEpoch::now().get());
        Ok(start.map(|start| Duration::from_millis(now.abs_diff(start))))
    }
}
