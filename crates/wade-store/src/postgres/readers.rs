//! The connections for reading.

use parking_lot::{Condvar, Mutex};

use super::{
    connection::{Connection, Rows, block_on},
    lease::Lease,
};
use crate::{Error, Result, Value, value::Row};

/// A read mostly waits for the network, so more of them are useful at once than on SQLite.
const MAX_READERS: usize = 16;

pub(super) struct Readers {
    lease: Lease,
    /// The connections not in use. `None` is one that has not been opened yet.
    idle: Mutex<Vec<Option<Reader>>>,
    returned: Condvar,
}

struct Reader {
    connection: Connection,
    /// The last commit that its server is known to have.
    last_commit: i64,
}

impl Readers {
    pub(super) fn new(lease: Lease) -> Self {
        let idle = Mutex::new((0..MAX_READERS).map(|_| None).collect());
        Self { lease, idle, returned: Condvar::new() }
    }

    /// The rows come from a server that has every commit that was acknowledged before this call.
    pub(super) fn read(&self, statements: &[(&str, &[Value])]) -> Result<Rows> {
        let last_commit = self.lease.last_commit();
        let mut idle = self.idle.lock();
        self.returned.wait_while(&mut idle, |idle| idle.is_empty());
        let mut slot = idle.pop().flatten();
        drop(idle);

        let mut attempt = || {
            self.lease.run(async {
                let mut reader = match slot.take() {
                    Some(reader) => reader,
                    None => Reader {
                        connection: Connection::open(self.lease.address()).await?,
                        last_commit: 0,
                    },
                };
                let rows = reader.run(statements, last_commit).await?;
                slot = Some(reader);
                Ok(rows)
            })
        };
        // A connection may have broken while it was idle, so a new one gets a second try.
        let rows = match attempt() {
            Err(Error::Unavailable(_)) => attempt(),
            outcome => outcome,
        };
        self.idle.lock().push(slot);
        self.returned.notify_one();
        // Rows that another process has written since would not fit what this one remembers.
        block_on(self.lease.confirm()).and(rows)
    }
}

impl Reader {
    /// After the database's own failover, a connection may still lead to the former primary, which
    /// can no longer commit and can still answer. So after each commit the server is asked, in the
    /// same round trip, whether it has that commit.
    async fn run(&mut self, statements: &[(&str, &[Value])], last_commit: i64) -> Result<Rows> {
        if self.last_commit >= last_commit {
            return self.connection.run(statements).await;
        }
        let statements = [&[("SELECT last_commit FROM wade_writer", &[][..])], statements].concat();
        let mut rows = self.connection.run(&statements).await?.into_iter();
        (self.last_commit,) = Row::read(rows.next().unwrap_or_default())?;
        if self.last_commit < last_commit {
            return Err(Error::Unavailable("it lacks the latest commits".to_owned()));
        }
        Ok(rows.collect())
    }
}
