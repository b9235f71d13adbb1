//! PostgreSQL, for a server that must outlive a machine.
//!
//! Several processes may share one database. Only the holder of the [`Lease`] has a [`Postgres`];
//! the others are [`Candidate`]s. `journal/right-to-write.md` gives the reasoning.

mod address;
mod connection;
mod copy;
mod dialect;
mod lease;
mod writer;

use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

pub use self::{
    address::Address,
    copy::Progress,
    lease::{Candidate, Lease},
};
use self::{
    connection::{Connection, Rows, block_on},
    writer::Writer,
};
use crate::{Database, Error, Result, Transaction, Value, value::Row};

/// A read mostly waits for the network, so more of them are useful at once than on SQLite.
const MAX_READERS: usize = 16;

/// The database, as the process that has the right to write sees it. Dropping the last clone gives
/// that right up.
#[derive(Clone)]
pub struct Postgres(Arc<Connections>);

struct Connections {
    lease: Lease,
    writer: Mutex<Writer>,
    /// The connections not in use. `None` is one that has not been opened yet.
    readers: Mutex<Vec<Option<Connection>>>,
    reader_returned: Condvar,
}

impl Postgres {
    /// Opens the database, or fails with [`Error::NotActive`] if another process is using it.
    pub fn open(address: &Address) -> Result<Self> {
        Self::new(Candidate::connect(address)?.try_acquire()?.ok_or(Error::NotActive)?)
    }

    /// Once this returns, no earlier holder of the lease can commit anything more.
    pub fn new(lease: Lease) -> Result<Self> {
        let connections = Connections {
            writer: Mutex::new(Writer::new(lease.clone())),
            readers: Mutex::new((0..MAX_READERS).map(|_| None).collect()),
            reader_returned: Condvar::new(),
            lease,
        };
        connections.writer.lock().connect()?;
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

impl Connections {
    fn read(&self, statements: &[(&str, &[Value])]) -> Result<Rows> {
        let mut idle = self.readers.lock();
        self.reader_returned.wait_while(&mut idle, |idle| idle.is_empty());
        let mut reader = idle.pop().flatten();
        drop(idle);

        let mut attempt = || {
            self.lease.run(async {
                let mut connection = match reader.take() {
                    Some(connection) => connection,
                    None => Connection::open(self.lease.address()).await?,
                };
                let rows = connection.run(statements).await?;
                reader = Some(connection);
                Ok(rows)
            })
        };
        // A connection may have broken while it was idle, so a new one gets a second try.
        let rows = match attempt() {
            Err(Error::Unavailable(_)) => attempt(),
            outcome => outcome,
        };
        self.readers.lock().push(reader);
        self.reader_returned.notify_one();
        // Rows that another process has written since would not fit what this one remembers.
        block_on(self.lease.confirm()).and(rows)
    }
}

impl Database for Postgres {
    fn query(&self, sql: &'static str, params: &[Value]) -> Result<Rows> {
        self.0.read(&[(sql, params)])
    }

    fn query_each(&self, sql: &'static str, each: &[Vec<Value>]) -> Result<Rows> {
        if each.is_empty() {
            return Ok(Vec::new());
        }
        self.0.read(&Vec::from_iter(each.iter().map(|params| (sql, params.as_slice()))))
    }

    fn is_remote(&self) -> bool {
        true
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
