//! The interface between the tables and whatever holds them.
//!
//! Statements keep to what SQLite and PostgreSQL have in common: `?1` for parameters, columns of
//! `INTEGER` (64 bits), `TEXT` and `BLOB`, and `ON CONFLICT` for upserts. `WITHOUT ROWID` is a
//! hint. A backend translates those spellings and nothing else.
//!
//! PostgreSQL is the stricter of the two. A flag is an integer, so write `WHERE flag <> 0`. An
//! upsert names its own columns with the table, as in `count = counters.count + 1`. No column
//! numbers its rows by itself, and rows have no order without `ORDER BY`. The columns of one index
//! hold about 2,700 bytes between them, beyond which the batch is [refused](crate::Error::Refused).

use crate::{Result, Value};

/// Names a line of processes, each of which saw its predecessor at work and took over a database
/// that had lost nothing since. Any other start begins a new line, since it may be on an old copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Succession(pub(crate) i64);

pub trait Database: Send + Sync + 'static {
    /// Runs a query on what has been committed. It may block, and may be called from many threads.
    fn query(&self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>>;

    /// The rows of the query for each list of parameters in turn, which a backend may make cheaper.
    fn query_each(&self, sql: &'static str, each: &[Vec<Value>]) -> Result<Vec<Vec<Value>>> {
        let answers = each.iter().map(|params| self.query(sql, params));
        Ok(answers.collect::<Result<Vec<_>>>()?.concat())
    }

    /// Whether each query waits for a network, so that it pays to overlap them and to keep rows.
    fn is_remote(&self) -> bool {
        false
    }

    /// `None` where processes never take over from each other.
    fn succession(&self) -> Option<Succession> {
        None
    }

    /// The bytes that it takes, without those that are free for new rows.
    fn bytes_in_use(&self) -> Result<u64>;

    /// Those of them that are in other tables than these. It may read all of those.
    fn bytes_beside(&self, _tables: &[&str]) -> Result<u64> {
        Ok(0)
    }

    /// Frees the space of rows that have been deleted or replaced. It may take long. Says false
    /// if a reader has kept their bytes on the disk, so that it must be called again.
    fn reclaim(&self) -> Result<bool>;

    /// How many rows, from one to `most`, the disk has room to delete in the next commit. If it is short of
    /// room, this first [reclaims](Self::reclaim) what earlier commits have deleted.
    fn make_room_to_delete(&self, most: usize) -> Result<usize> {
        Ok(most)
    }

    /// Runs `work` atomically, and returns `Ok` only once it would survive a power cut.
    fn transaction(&self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()>;
}

pub trait Transaction {
    /// A backend may queue the statement, to save a round trip. Its error then comes from a later
    /// call, or from the commit.
    fn execute(&mut self, sql: &'static str, params: &[Value]) -> Result<()>;

    /// Runs a statement that has all its parameters in one `VALUES (...)`, for each list of them. A backend
    /// may run several rows together, so none may depend on what another writes, or have the same key.
    fn execute_each(&mut self, sql: &'static str, each: &[Vec<Value>]) -> Result<()> {
        each.iter().try_for_each(|params| self.execute(sql, params))
    }

    /// Waits for the queued statements, and returns the first error among them.
    fn wait(&mut self) -> Result<()> {
        Ok(())
    }

    /// Runs a query that sees this transaction's writes.
    fn query(&mut self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>>;

    /// The rows of the query for each list of parameters in turn, in one round trip.
    fn query_each(&mut self, sql: &'static str, each: &[Vec<Value>]) -> Result<Vec<Vec<Value>>> {
        let answers = each.iter().map(|params| self.query(sql, params));
        Ok(answers.collect::<Result<Vec<_>>>()?.concat())
    }

    /// Runs a script of schema changes.
    fn define(&mut self, script: &'static str) -> Result<()>;
}
