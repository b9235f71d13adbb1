//! Writes that succeed or fail together.

use wade_graph::EventHash;

use crate::{
    Result, StreamPosition, Transaction, Value,
    change_index::{Kind, Subject},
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
    /// What the commit records in the index of changes.
    pub(crate) touched: Vec<(Subject, Kind)>,
}

#[derive(Debug)]
struct Statement {
    sql: &'static str,
    params: Vec<Value>,
    wants_position: bool,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.statements.is_empty() && self.changes.is_empty() && self.marks.is_empty()
    }

    /// Says that the batch changes something about `subject`, which wakes those who wait on it.
    pub fn touch(&mut self, subject: impl Into<Subject>, kind: Kind) {
        self.touched.push((subject.into(), kind));
    }

    pub(crate) fn push(&mut self, sql: &'static str, params: Vec<Value>) {
        self.statements.push(Statement { sql, params, wants_position: false });
    }

    /// Adds a statement whose last parameter, after `params`, is the batch's stream position.
    /// That is only known at the commit, because it must follow the order of commits.
    pub(crate) fn push_at_position(&mut self, sql: &'static str, params: Vec<Value>) {
        self.statements.push(Statement { sql, params, wants_position: true });
    }

    /// Runs the statements, and returns the changes that remain to be written. If the batch's own
    /// content makes it fail, the transaction is left as it was.
    pub(crate) fn apply(
        self,
        to: &mut dyn Transaction,
        position: StreamPosition,
    ) -> Result<Changes> {
        let Self { statements, mut changes, marks, .. } = self;
        marks
            .into_iter()
            .for_each(|(room, mark)| changes.put(Table::Marks, room, position.0, mark));
        if statements.is_empty() {
            return Ok(changes);
        }
        to.execute("SAVEPOINT batch", &[])?;
        let outcome =
            statements.into_iter().try_for_each(|Statement { sql, mut params, wants_position }| {
                params.extend(wants_position.then(|| position.into()));
                to.execute(sql, &params)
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
        outcome.map(|()| changes)
    }
}
