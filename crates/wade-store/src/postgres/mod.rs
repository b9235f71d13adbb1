//! PostgreSQL, for a server that must outlive a machine.
//!
//! Several processes may share one database. Only the holder of the [`Lease`] has a [`Postgres`];
//! the others are [`Candidate`]s. `journal/right-to-write.md` gives the reasoning.

mod address;
mod candidate;
mod connection;
mod copy;
mod dialect;
mod groups;
mod lease;
mod link;
mod losses;
mod readers;
mod space;
mod writer;

use std::sync::Arc;

use parking_lot::Mutex;

pub use self::{
    address::Address,
    candidate::Candidate,
    copy::{Copied, Progress},
    lease::Lease,
};
use self::{connection::Rows, readers::Readers, writer::Writer};
use crate::{Database, Error, Result, Succession, Transaction, Value, value::Row};

/// The database, as the process that has the right to write sees it. Dropping the last clone gives
/// that right up.
#[derive(Clone)]
pub struct Postgres(Arc<Connections>);

struct Connections {
    lease: Lease,
    writer: Mutex<Writer>,
    readers: Readers,
}

impl Postgres {
    /// Opens the database, or fails with [`Error::NotActive`] if another process is using it.
    pub fn open(address: &Address) -> Result<Self> {
        Self::new(Candidate::new(address).try_acquire()?.ok_or(Error::NotActive)?)
    }

    /// Once this returns, no earlier holder of the lease can commit anything more.
    pub fn new(lease: Lease) -> Result<Self> {
        let connections = Connections {
            writer: Mutex::new(Writer::new(lease.clone())),
            readers: Readers::new(lease.clone()),
            lease,
        };
        connections.writer.lock().claim()?;
        Ok(Self(Arc::new(connections)))
    }

    pub fn lease(&self) -> Lease {
        self.0.lease.clone()
    }

    /// A secret that all processes of the server must share, such as the signing key.
    pub fn secret(&self, name: &str) -> Result<Option<String>> {
        let mut rows =
            self.query("SELECT secret FROM wade_secrets WHERE name = ?1", &[name.into()])?;
        rows.pop().map(|row| Row::read(row).map(|(secret,)| secret)).transpose()
    }

    pub fn set_secret(&self, name: &str, secret: &str) -> Result<()> {
        let sql = "INSERT INTO wade_secrets VALUES (?1, ?2)
                   ON CONFLICT (name) DO UPDATE SET secret = excluded.secret";
        self.transaction(&mut |transaction| transaction.execute(sql, &[name.into(), secret.into()]))
    }

    /// Whether it holds a server, as opposed to nothing or empty tables.
    pub fn has_owner(&self) -> Result<bool> {
        let has_table = "SELECT 1 WHERE to_regclass('owner') IS NOT NULL";
        Ok(!self.query(has_table, &[])?.is_empty()
            && !self.query("SELECT 1 FROM owner", &[])?.is_empty())
    }
}

impl Database for Postgres {
    fn query(&self, sql: &'static str, params: &[Value]) -> Result<Rows> {
        self.0.readers.read(&[(sql, params)])
    }

    fn query_each(&self, sql: &'static str, each: &[Vec<Value>]) -> Result<Rows> {
        if each.is_empty() {
            return Ok(Vec::new());
        }
        let statements = groups::of_query(sql, each);
        self.0.readers.read(&Vec::from_iter(statements.iter().map(|(sql, it)| (&**sql, &**it))))
    }

    fn is_remote(&self) -> bool {
        true
    }

    fn succession(&self) -> Option<Succession> {
        Some(self.0.lease.succession())
    }

    fn bytes_in_use(&self) -> Result<u64> {
        self.bytes_beside(&[])
    }

    fn bytes_beside(&self, tables: &[&str]) -> Result<u64> {
        space::bytes_beside(&self.0.readers, tables)
    }

    fn reclaim(&self) -> Result<bool> {
        space::reclaim(&self.0.readers).map(|()| true)
    }

    fn transaction(&self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()> {
        self.0.writer.lock().transaction(|transaction| work(transaction))
    }
}

impl Drop for Connections {
    fn drop(&mut self) {
        self.lease.release();
    }
}
