//! To-device messages that the database still has, though their devices have acknowledged them.
//!
//! A position names the same commit in two histories only if it is from a run that both have. So the
//! ledger also notes which run each has followed, and where that one ended.

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
};

use ruma::{DeviceId, UserId};

use crate::{
    Batch, Result, Store, StreamPosition,
    encryption::Received,
    ledger::{Line, file},
    ledger_entry::Entry,
    value::params,
};

/// For each run of any history, the run before it and that one's last position.
pub(super) struct Predecessors(HashMap<u64, (u64, u64)>);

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
        let end = vec![(self.runs[self.runs.len() - 1].number, received.until.0)];
        batch.entries.push(Entry::Received(user.into(), device.into(), end, unsent_from));
        Ok(())
    }

    /// What a lost sync acknowledges of this database's messages. Any that is not surely from the history
    /// which both share stays, since a message's number is given again after a restore. This blocks.
    pub fn place_lost_sync(&self, received: Received) -> Received {
        let Some((lost, last)) = received.in_lost_sync else { return received };
        let folders = Vec::from_iter(self.committer.ledger.get().map(|it| it.folder.clone()));
        let ends = [(lost.run, lost.position.0)];
        let until = self.last_shared_of(&ends, &self.predecessors_in(&folders));
        Received { unsent_from: Some(last + 1), ..until.unwrap_or_default().into() }
    }

    /// Adds the runs that the ledger in `folder` lacks. Like acknowledgements, they are not worth a sync.
    pub(super) fn note_runs_in(&self, folder: &Path) -> io::Result<()> {
        let file = self.file_of_runs(folder);
        let known = HashMap::<u64, (u64, u64)>::from_iter(file::read(&file)?);
        let runs = self.runs.array_windows();
        let runs = runs.map(|[last, run]| (run.number, (last.number, run.start.0 - 1)));
        file::append(&file, &Vec::from_iter(runs.filter(|(run, _)| !known.contains_key(run))))?;
        Ok(())
    }

    pub(super) fn predecessors_in(&self, folders: &[PathBuf]) -> Predecessors {
        // Without them, messages only come twice.
        let runs = folders.iter().flat_map(|it| file::read(&self.file_of_runs(it)));
        Predecessors(runs.flatten().collect())
    }

    /// Has each name a run of this database, so that it can be redone without the ledgers in `folders`.
    pub(crate) fn place_acknowledgements(&self, folders: &[PathBuf], lines: &mut [Line]) {
        let runs = self.predecessors_in(folders);
        for (_, entry) in lines {
            if let Entry::Received(_, _, ends, _) = entry
                && let Some(until) = self.last_shared_of(ends, &runs)
            {
                *ends = vec![(self.moment(until).run, until.0)];
            }
        }
    }

    fn file_of_runs(&self, folder: &Path) -> PathBuf {
        self.ledger_file(folder).with_extension("runs")
    }

    /// The latest position up to a lost history's `ends` that this database has too.
    pub(super) fn last_shared_of(
        &self,
        ends: &[(u64, u64)],
        Predecessors(predecessors): &Predecessors,
    ) -> Option<StreamPosition> {
        let earlier = std::iter::successors(ends.last().copied(), |(run, until)| {
            predecessors.get(run).map(|&(last, end)| (last, end.min(*until)))
        });
        // A damaged file could lead in a circle.
        ends.iter().copied().chain(earlier.take(predecessors.len() + 1)).find_map(
            |(run, theirs)| {
                let next = self.runs.get(self.runs.iter().rposition(|it| it.number == run)? + 1);
                Some(StreamPosition(next.map_or(theirs, |next| theirs.min(next.start.0 - 1))))
            },
        )
    }
}
