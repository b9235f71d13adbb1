//! Writes that succeed or fail together.

use crate::{Result, StreamPosition, Transaction, Value};

/// Each table's module adds the methods that write to it.
#[derive(Debug, Default)]
pub struct Batch {
    statements: Vec<Statement>,
}

#[derive(Debug)]
struct Statement {
    sql: &'static str,
    params: Vec<Value>,
    wants_position: bool,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.statements.is_empty()
    }

    pub(crate) fn push(&mut self, sql: &'static str, params: Vec<Value>) {
        self.statements.push(Statement { sql, params, wants_position: false });
    }

    /// Adds a statement whose last parameter, after `params`, is the batch's stream position.
    /// That is only known at the commit, because it must follow the order of commits.
    pub(crate) fn push_at_position(&mut self, sql: &'static str, params: Vec<Value>) {
        self.statements.push(Statement { sql, params, wants_position: true });
    }

    pub(crate) fn apply(self, to: &mut dyn Transaction, position: StreamPosition) -> Result<()> {
        self.statements.into_iter().try_for_each(|Statement { sql, mut params, wants_position }| {
            params.extend(wants_position.then(|| position.into()));
            to.execute(sql, &params)
        })
    }
}
