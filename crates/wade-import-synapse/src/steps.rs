//! Copying the rows of a query, so that each is written exactly once however often we are killed.

use ruma::{OwnedUserId, UserId};
use wade_store::{Batch, Store, Value, imports::StepCount};

use crate::{
    Error, Result,
    config::Config,
    progress::Progress,
    source::{Row, Source},
};

const STATEMENTS_PER_COMMIT: usize = 2048;
const BYTES_PER_COMMIT: usize = 8 << 20;

/// What every step uses.
#[derive(Clone, Copy)]
pub(crate) struct Steps<'a> {
    pub config: &'a Config,
    pub source: &'a Source,
    pub store: &'a Store,
    statements_per_commit: usize,
}

/// The rows that have been written to a batch and not committed.
#[derive(Default)]
struct Uncommitted {
    rows: Vec<Vec<Value>>,
    bytes: usize,
    copied: u64,
    batch: Batch,
}

impl<'a> Steps<'a> {
    pub(crate) fn new(config: &'a Config, source: &'a Source, store: &'a Store) -> Self {
        Self { config, source, store, statements_per_commit: STATEMENTS_PER_COMMIT }
    }

    /// The same, with a commit for each row.
    pub(crate) fn row_by_row(self) -> Self {
        Self { statements_per_commit: 1, ..self }
    }

    /// Stands in where Synapse has not recorded who did something. Nobody can register the name.
    pub(crate) fn unknown_user(&self) -> Result<OwnedUserId> {
        UserId::parse(format!("@UNKNOWN:{}", self.config.server_name)).map_err(Error::malformed)
    }

    /// Gives each row of `sql` to `write`, except those that an earlier run has dealt with. So the
    /// query must order its rows completely. A row that is [unfit](Error::Unfit) is noted under its
    /// first column, and `write` must not have added anything for it.
    pub(crate) fn copy<R: Row>(
        &self,
        step: &str,
        sql: &str,
        mut write: impl FnMut(R, &mut Batch) -> Result<()>,
    ) -> Result<()> {
        let mut to_skip = self.store.import_step(step)?.passed;
        let mut progress = Progress::new(step, to_skip, None);
        let mut open = Uncommitted::default();
        let write = &mut |row, batch: &mut Batch| write(R::read(row)?, batch);
        self.source.each(sql, &[], |row| {
            if to_skip > 0 {
                to_skip -= 1;
                return Ok(());
            }
            open.add(step, row, write)?;
            let statements = open.batch.statements().max(open.rows.len());
            if statements >= self.statements_per_commit || open.bytes >= BYTES_PER_COMMIT {
                self.commit(step, std::mem::take(&mut open), write)?;
            }
            progress.advance();
            Ok(())
        })?;
        self.commit(step, open, write)
    }

    /// Notes each row of `sql`, which has one column, as left behind for `reason`.
    pub(crate) fn leave_behind(&self, what: &str, reason: &'static str, sql: &str) -> Result<()> {
        self.copy(what, sql, |_: Vec<Value>, _| Err(Error::unfit(reason, "")))
    }

    /// If the store refuses a batch, each of its rows is tried alone.
    fn commit(
        &self,
        step: &str,
        Uncommitted { rows, copied, mut batch, .. }: Uncommitted,
        write: &mut dyn FnMut(Vec<Value>, &mut Batch) -> Result<()>,
    ) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        batch.advance_import_step(step, StepCount { passed: rows.len() as u64, copied });
        let refusal = match self.store.commit_blocking(batch) {
            Err(error) if error.is_caused_by_batch() => error,
            outcome => return Ok(outcome.map(drop)?),
        };
        if let [row] = &rows[..] {
            let mut batch = Batch::default();
            note(&mut batch, step, "refused by Wade's database", row, &refusal.to_string());
            batch.advance_import_step(step, StepCount { passed: 1, copied: 0 });
            return Ok(self.store.commit_blocking(batch).map(drop)?);
        }
        rows.into_iter().try_for_each(|row| {
            let mut alone = Uncommitted::default();
            alone.add(step, row, write)?;
            self.commit(step, alone, write)
        })
    }
}

impl Uncommitted {
    fn add(
        &mut self,
        step: &str,
        row: Vec<Value>,
        write: &mut dyn FnMut(Vec<Value>, &mut Batch) -> Result<()>,
    ) -> Result<()> {
        match write(row.clone(), &mut self.batch) {
            Ok(()) => self.copied += 1,
            Err(Error::Unfit { reason, detail }) => {
                note(&mut self.batch, step, reason, &row, &detail)
            }
            Err(error) => return Err(error),
        }
        let size = |value: &Value| if let Value::Text(text) = value { text.len() } else { 0 };
        self.bytes += row.iter().map(size).sum::<usize>();
        self.rows.push(row);
        Ok(())
    }
}

fn note(batch: &mut Batch, step: &str, reason: &str, row: &[Value], detail: &str) {
    let subject = match row.first() {
        Some(Value::Text(text)) => text.clone(),
        Some(Value::Integer(number)) => number.to_string(),
        _ => String::new(),
    };
    leave(batch, step, reason, &subject, detail);
}

/// Notes that `subject`, which is one of `what`, is left behind.
pub(crate) fn leave(batch: &mut Batch, what: &str, reason: &str, subject: &str, detail: &str) {
    let subject =
        if detail.is_empty() { subject.to_owned() } else { format!("{subject} ({detail})") };
    // Whoever named it must not be able to write lines of the report, or control a terminal.
    let subject = subject.replace(char::is_control, "\u{fffd}");
    batch.add_import_note(&format!("{what} left behind: {reason}"), &subject);
}
