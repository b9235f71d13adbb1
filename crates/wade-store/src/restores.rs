//! When the database was put back to an earlier copy.

use std::time::Duration;

use ruma::MilliSecondsSinceUnixEpoch;

use crate::{Batch, Loss, Moment, Result, Store, StreamPosition, runs::SignOfLoss, value::params};

impl Store {
    /// Records, until the process ends, a sign that this database lacks something which the server once had.
    pub fn suspect_loss(&self) {
        self.raise_sign(SignOfLoss::Suspected);
    }

    /// Waits for any sign of a loss.
    pub async fn suspected_loss(&self) {
        self.loss.subscribe().wait_for(|&sign| sign >= SignOfLoss::Suspected).await.ok();
    }

    /// The database lacks an event that the server `signed` at that time. If the previous run had begun
    /// by then, this one started on an old copy, and `batch` records that as a restore.
    pub fn note_lost_event(&self, signed: MilliSecondsSinceUnixEpoch, batch: &mut Batch) {
        let previous = self.runs.iter().nth_back(1);
        if previous.is_some_and(|run| run.has_begun_by(signed)) {
            self.note_restore(batch);
            self.raise_sign(SignOfLoss::Proven);
        } else {
            self.suspect_loss();
        }
    }

    /// Waits until [an event](Self::note_lost_event) proves that this run started on an old copy.
    pub async fn proven_loss(&self) {
        self.loss.subscribe().wait_for(|&sign| sign == SignOfLoss::Proven).await.ok();
    }

    fn raise_sign(&self, to: SignOfLoss) {
        self.loss.send_if_modified(|sign| std::mem::replace(sign, to.max(*sign)) < to);
    }

    /// The last position from before the run that first went without what was lost. A client that has been
    /// through several losses may share less.
    pub fn last_position_before(&self, loss: Loss) -> StreamPosition {
        let run = self.runs.iter().find(|run| run.began() == loss.time);
        run.map_or(loss.shared, |run| StreamPosition(run.start.0 - 1))
    }

    /// Whether what the server `signed` at that time is older than this database.
    pub fn is_younger_than(&self, signed: MilliSecondsSinceUnixEpoch) -> bool {
        self.runs[0].began() > signed.get().into()
    }

    /// Whether a server began to run on this database at `time` or later, in milliseconds since 1970.
    pub(crate) fn has_served_since(&self, time: u64) -> Result<bool> {
        let end = self.last_served_position()?;
        Ok(self.runs.iter().rfind(|run| run.start <= end).is_some_and(|run| run.began() >= time))
    }

    /// The last position of the earlier runs that began before `time`.
    pub(crate) fn end_of_runs_before(&self, time: u64) -> StreamPosition {
        let next = self.runs.iter().find(|run| run.began() >= time);
        StreamPosition(next.unwrap_or(&self.runs[self.runs.len() - 1]).start.0 - 1)
    }

    /// Records in `batch` that the database has been put back to an earlier copy.
    pub fn note_restore(&self, batch: &mut Batch) {
        let present = self.runs[self.runs.len() - 1].number;
        batch.push("INSERT INTO restores VALUES (?1) ON CONFLICT DO NOTHING", params![present]);
    }

    /// Whether the database lacks that commit, and its loss has yet to be dealt with.
    pub fn has_newly_lost(&self, moment: Moment) -> Result<bool> {
        Ok(!self.has_seen(moment) && !self.has_noted_loss_of(moment)?)
    }

    /// Whether a restore has been noted since this database parted from the history that had `lost`.
    fn has_noted_loss_of(&self, lost: Moment) -> Result<bool> {
        let (noted, shared) =
            (self.restored_runs()?, self.last_position_before(self.loss_of(lost)));
        Ok(self.runs.iter().any(|run| run.start > shared && noted.contains(&run.number)))
    }

    /// Whether this database began empty in the place of one that was lost.
    pub fn began_as_a_restore(&self) -> Result<bool> {
        Ok(self.restored_runs()?.contains(&self.runs[0].number))
    }

    /// Whether the run before this one has noted a restore.
    pub fn follows_a_restore(&self) -> Result<bool> {
        let noted = self.restored_runs()?;
        Ok(self.runs.iter().nth_back(1).is_some_and(|run| noted.contains(&run.number)))
    }

    /// Where the last run to note a restore began.
    pub(crate) fn position_of_last_restore(&self) -> Result<Option<StreamPosition>> {
        let noted = self.restored_runs()?;
        Ok(self.runs.iter().rfind(|run| noted.contains(&run.number)).map(|run| run.start))
    }

    fn restored_runs(&self) -> Result<Vec<u64>> {
        self.values("SELECT run FROM restores", params![])
    }

    /// How long ago the server started after the last restore. A command may have noted that long
    /// before, so it is counted from the next run, if there has been one.
    pub fn time_since_restore(&self) -> Result<Option<Duration>> {
        let noted = self.restored_runs()?;
        let last = self.runs.iter().rposition(|run| noted.contains(&run.number));
        let start = last.map(|at| self.runs[(at + 1).min(self.runs.len() - 1)].began());
        let now = u64::from(MilliSecondsSinceUnixEpoch::now().get());
        Ok(start.map(|start| Duration::from_millis(now.abs_diff(start))))
    }
}
