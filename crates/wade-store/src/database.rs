//! The interface between the tables and whatever holds them.
//!
//! Statements keep to what SQLite and PostgreSQL have in common: `?1` for parameters, columns of
//! `INTEGER` (64 bits), `TEXT` and `BLOB`, and `ON CONFLICT` for upserts. `WITHOUT ROWID` is a
//! hint. A backend translates those spellings and nothing else.

use crate::{Result, Value};

pub trait Database: Send + Sync + 'static {
    /// Runs a query on what has been committed. It may block, and may be called from many threads.
    fn query(&self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>>;

    /// The rows of the query for each list of parameters in turn, which a backend may make cheaper.
    fn query_each(&self, sql: &'static str, each: &[Vec<Value>]) -> Result<Vec<Vec<Value>>> {
        let answers = each.iter().map(|params| self.query(sql, params));
        Ok(answers.collect::<Result<Vec<_>>>()?.concat())
    }

    /// Runs `work` atomically, and returns `Ok` only once it would survive a power cut.
    fn transaction(&self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()>;
}

pub trait Transaction {
    fn execute(&mut self, sql: &'static str, params: &[Value]) -> Result<()>;

    /// Runs a query that sees this transaction's writes.
    fn query(&mut self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>>;

    /// Runs a script of schema changes.
    fn define(&mut self, script: &'static str) -> Result<()>;
}
