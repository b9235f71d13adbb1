//! Writes that succeed or fail together.

use wade_graph::EventHash;

use crate::{
    Result, StreamPosition, Transaction, Value,
    change_index::{Kind, Subject},
    ledger_entry::Entry,
    numbers::RoomNumber,
    tables::{Changes, Table},
};

/// Each table's module adds the methods that write to it.
#[derive(Debug, Default)]
pub struct Batch {
    statements: Vec<Statement>,
    pub(crate) changes: Changes,
    /// Their number in their table is the batch's position.
    pub(crate) marks: Vec<(RoomNumber, Vec<u8>)>,
    /// What the redactions among the statements name.
    pub(crate) targets: Vec<EventHash>,
    /// What the lost redactions among them name.
    pub(crate) owed_targets: Vec<EventHash>,
    /// What the commit records in the index of changes.
    pub(crate) touched: Vec<(Subject, Kind)>,
    /// What it writes to the ledger.
    pub(crate) entries: Vec<Entry>,
}

#[derive(Debug)]
struct Statement {
    sql: &'static str,
    params: Params,
    wants_position: bool,
}

#[derive(Debug)]
enum Params {
    Once(Vec<Value>),
    Each(Vec<Vec<Value>>),
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.statements.is_empty() && self.changes.is_empty() && self.marks.is_empty()
    }

    /// How many statements it will run.
    pub fn statements(&self) -> usize {
        self.statements.len()
    }

    /// Says that the batch changes something about `subject`, which wakes those who wait on it.
    pub fn touch(&mut self, subject: impl Into<Subject>, kind: Kind) {
        self.touched.push((subject.into(), kind));
    }

    pub(crate) fn push(&mut self, sql: &'static str, params: Vec<Value>) {
        self.statements.push(Statement {
            sql,
            params: Params::Once(params),
            wants_position: false,
        });
    }

    /// Adds a statement whose last parameter, after `params`, is the batch's stream position.
    /// That is only known at the commit, because it must follow the order of commits.
    pub(crate) fn push_at_position(&mut self, sql: &'static str, params: Vec<Value>) {
        self.statements.push(Statement { sql, params: Params::Once(params), wants_position: true });
    }

    /// Adds a statement for [each](Transaction::execute_each) of `rows`.
    pub(crate) fn push_each(&mut self, sql: &'static str, rows: Vec<Vec<Value>>) {
        self.push_rows(sql, rows, false);
    }

    /// The same, with the batch's stream position at the end of each row.
    pub(crate) fn push_each_at_position(&mut self, sql: &'static str, rows: Vec<Vec<Value>>) {
        self.push_rows(sql, rows, true);
    }

    fn push_rows(&mut self, sql: &'static str, rows: Vec<Vec<Value>>, wants_position: bool) {
        if !rows.is_empty() {
            self.statements.push(Statement { sql, params: Params::Each(rows), wants_position });
        }
    }

    /// The changes that remain to be written once its statements have run.
    pub(crate) fn into_changes(self, position: StreamPosition) -> Changes {
        let Self { mut changes, marks, .. } = self;
        for (room, mark) in marks {
            changes.put(Table::Marks, room, position.0, mark);
        }
        changes
    }
}

/// Runs the statements of each batch, and returns its outcome. A batch whose own content makes it
/// fail leaves the transaction as it was.
///
/// Nearly all succeed, so they are first tried together, which takes one round trip for all.
pub(crate) fn run_statements(
    batches: &[(Batch, StreamPosition)],
    to: &mut dyn Transaction,
) -> Result<Vec<Result<()>>> {
    match run_all_or_none(batches, to)? {
        Err(_) if batches.len() > 1 => {
            batches.chunks(1).map(|it| run_all_or_none(it, to)).collect()
        }
        outcome => Ok(vec![outcome; batches.len()]),
    }
}

/// The outer error ends the transaction, and the inner one is the fault of one of the batches.
fn run_all_or_none(
    batches: &[(Batch, StreamPosition)],
    to: &mut dyn Transaction,
) -> Result<Result<()>> {
    if batches.iter().all(|(batch, _)| batch.statements.is_empty()) {
        return Ok(Ok(()));
    }
    to.execute("SAVEPOINT batch", &[])?;
    let outcome = batches.iter().try_for_each(|(batch, position)| {
        batch.statements.iter().try_for_each(|statement| statement.run(*position, to))
    });
    let outcome = outcome.and_then(|()| to.wait());
    match &outcome {
        Ok(()) => {}
        Err(error) if error.is_caused_by_batch() => {
            to.execute("ROLLBACK TO SAVEPOINT batch", &[])?;
            to.wait()?;
        }
        Err(error) => return Err(error.clone()),
    }
    to.execute("RELEASE SAVEPOINT batch", &[])?;
    Ok(outcome)
}

impl Statement {
    fn run(&self, position: StreamPosition, to: &mut dyn Transaction) -> Result<()> {
        let placed = |params: &Vec<Value>| [&params[..], &[position.into()]].concat();
        match (&self.params, self.wants_position) {
            (Params::Once(params), true) => to.execute(self.sql, &placed(params)),
            (Params::Once(params), false) => to.execute(self.sql, params),
            (Params::Each(rows), true) => {
                to.execute_each(self.sql, &Vec::from_iter(rows.iter().map(placed)))
            }
            (Params::Each(rows), false) => to.execute_each(self.sql, rows),
        }
    }
}
