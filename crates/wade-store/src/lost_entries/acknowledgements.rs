//! To-device messages that the database still has, though their devices have acknowledged them.
//!
//! A position names the same commit in two histories only if it is from a run that both have.

use ruma::{DeviceId, UserId};

use crate::{
    Batch, Result, Store, StreamPosition, encryption::Received, ledger_entry::Entry, value::params,
};

/// A copy that is more starts ago than this repeats its messages.
const RUNS_NOTED: usize = 16;

impl Store {
    /// For a `batch` that [removes](Batch::remove_to_device) those messages.
    pub fn note_acknowledgement(
        &self,
        user: &UserId,
        device: &DeviceId,
        received: Received,
        batch: &mut Batch,
    ) -> Result<()> {
        // In a copy it may have an earlier position, from which it has been postponed since.
        let sql = "SELECT number FROM to_device
                   WHERE user_id = ?1 AND device_id = ?2 AND (position > ?3 OR number >= ?4)
                   ORDER BY number LIMIT 1";
        let unsent_from =
            self.value(sql, params![user, device, received.until, received.unsent_from])?;
        let ends = self.ends_of_runs().map(|(run, end)| (run, end.min(received.until.0)));
        let ends = ends.take(RUNS_NOTED).collect();
        batch.entries.push(Entry::Received(user.into(), device.into(), ends, unsent_from));
        Ok(())
    }

    /// The latest of a lost history's `ends` that this database has too.
    pub(super) fn last_shared_of(&self, ends: &[(u64, u64)]) -> Option<StreamPosition> {
        ends.iter().find_map(|&(run, theirs)| {
            let (_, ours) = self.ends_of_runs().find(|&(it, _)| it == run)?;
            Some(StreamPosition(ours.min(theirs)))
        })
    }

    /// Each run's number and last position, the latest first.
    fn ends_of_runs(&self) -> impl Iterator<Item = (u64, u64)> {
        self.runs
            .iter()
            .rev()
            .scan(u64::MAX, |end, run| Some((run.number, std::mem::replace(end, run.start.0 - 1))))
    }
}
