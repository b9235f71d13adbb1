//! Transactions: who may commit one, and finding out whether one was committed.
//!
//! Every transaction begins by updating the one row of `wade_writer`, which succeeds only in the
//! term that the row names, and keeps the row locked until the transaction ends. So whoever updates
//! that row next, a successor or this process on a new connection, knows that all earlier
//! transactions have ended, and reads which was the last to commit.

use std::{borrow::Cow, mem, thread, time::Duration};

use super::{
    connection::{Connection, Rows},
    dialect::translate,
    groups::{self, Statements},
    lease::Lease,
    losses::NOTE_TAKEOVER,
};
use crate::{
    Error, Result, Transaction, Value,
    value::{Row, params},
};

/// Bounds the memory of the statements that wait to be sent.
const MAX_QUEUED: usize = 1024;

/// How often the database is asked about a commit whose answer was lost.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// A paused process, or a connection whose end the database has not noticed, may be holding the
/// row in an open transaction. Only the holder of the lease ends those.
const END_OPEN_TRANSACTIONS: &str = "
    SELECT pg_terminate_backend(pid) FROM pg_locks
    WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND relation = 'wade_writer'::regclass AND mode = 'RowExclusiveLock'
      AND pid <> pg_backend_pid() AND ?1 = (SELECT term FROM wade_lease)";

/// The name of a replica that could take over without the commit. Those that only take a backup, and
/// logical subscribers, are never promoted. The view is slow, so it is read only if it has a row.
/// A replica that is not connected is known by its slot.
///
/// Tools open such connections just to ask a question. A role that may not see whether a connection
/// streams goes by its slot or its name, since a replica gives itself one.
const ASYNCHRONOUS_REPLICA: &str = "
    SELECT application_name FROM pg_stat_activity
    WHERE current_setting('synchronous_standby_names') = ''
      AND EXISTS (SELECT FROM pg_stat_get_wal_senders())
      AND pid IN (
        SELECT sender.pid FROM pg_stat_get_wal_senders() AS sender
        WHERE COALESCE(sender.state NOT IN ('startup', 'backup'), application_name <> ''
            OR sender.pid IN (SELECT active_pid FROM pg_get_replication_slots())))
      AND datid IS NULL AND application_name !~ 'backup|receivewal|receive_wal'
    UNION ALL SELECT slot_name::text FROM pg_get_replication_slots()
    WHERE current_setting('synchronous_standby_names') = ''
      AND slot_type = 'physical' AND NOT active AND restart_lsn IS NOT NULL
      AND slot_name !~ 'backup|receivewal|receive_wal|barman' LIMIT 1";

pub(super) struct Writer {
    lease: Lease,
    connection: Option<Connection>,
}

impl Writer {
    pub(super) fn new(lease: Lease) -> Self {
        Self { lease, connection: None }
    }

    /// Takes up where the previous holder of the lease left off.
    pub(super) fn claim(&mut self) -> Result<()> {
        let found = self.connect()?;
        self.lease.set_last_commit(found);
        let connection = self.connection.as_mut().expect("it has just been opened");
        self.lease.run(connection.run_one(NOTE_TAKEOVER, &[self.lease.term().into()])).map(drop)
    }

    /// Opens a connection and claims the row. Returns the number of the last commit.
    fn connect(&mut self) -> Result<i64> {
        let term = params![self.lease.term()];
        let (connection, mut rows) = self.lease.run(async {
            let mut connection = Connection::open(self.lease.address()).await?;
            // One that begins just after the others were ended is dealt with by trying again.
            connection.client.batch_execute("SET lock_timeout = '1s'").await?;
            connection.run_one(END_OPEN_TRANSACTIONS, &term).await?;
            // This is a commit too, so the synchronous replicas have all that came before it.
            let claim = "UPDATE wade_writer SET term = ?1 WHERE term <= ?1 RETURNING last_commit";
            let rows = connection.run_one(claim, &term).await?;
            connection.client.batch_execute("RESET lock_timeout").await?;
            Ok((connection, rows))
        })?;
        let (found,) = Row::read(rows.pop().ok_or_else(|| self.step_down())?)?;
        if found < self.lease.last_commit() {
            return Err(self.step_down());
        }
        self.connection = Some(connection);
        Ok(found)
    }

    /// If this fails, the transaction was not committed, unless the error is
    /// [`Error::NotActive`]. Then the successor has whatever was committed.
    pub(super) fn transaction(
        &mut self,
        work: impl FnOnce(&mut Open<'_>) -> Result<()>,
    ) -> Result<()> {
        // A connection may have broken while it was idle, so a new one gets a second try.
        let (connection, number) = match self.begin() {
            Err(Error::Unavailable(_)) => self.begin(),
            outcome => outcome,
        }?;
        let mut open = Open { lease: &self.lease, connection, queued: Vec::new() };
        work(&mut open)?;
        // After an error that `work` has ignored, a `COMMIT` alone would roll back and say nothing.
        open.queued.extend(["SELECT", "COMMIT"].map(|sql| (sql.into(), Vec::new())));
        match open.wait() {
            Ok(()) => self.connection = Some(open.connection),
            Err(error) => {
                drop(open);
                if self.find_last_commit()? != number {
                    return Err(error);
                }
            }
        }
        self.lease.set_last_commit(number);
        Ok(())
    }

    fn begin(&mut self) -> Result<(Connection, i64)> {
        if self.connection.is_none() {
            self.connect()?;
        }
        let mut connection = self.connection.take().expect("it has just been opened");
        let check = "UPDATE wade_writer SET last_commit = last_commit + 1
                     WHERE term = ?1 AND last_commit = ?2 RETURNING last_commit";
        let params = params![self.lease.term(), self.lease.last_commit()];
        let statements = [("BEGIN", &[][..]), (ASYNCHRONOUS_REPLICA, &[]), (check, &params)];
        let mut rows = self.lease.run(connection.run(&statements))?;
        if let Some([Value::Text(replica)]) = rows.first().map(Vec::as_slice) {
            self.lease.run(connection.run_one("ROLLBACK", &[]))?;
            self.connection = Some(connection);
            let why = format!(
                "its replica {replica:?} is asynchronous, and would lose acknowledged events if it \
                 took over; set `synchronous_standby_names`, or drop its slot if it is gone for good, \
                 as docs/postgresql.md describes"
            );
            tracing::error!("nothing is written to the database, since {why}");
            return Err(Error::Unavailable(why));
        }
        let (number,) = Row::read(rows.pop().ok_or_else(|| self.step_down())?)?;
        Ok((connection, number))
    }

    /// Waits for as long as the database is away, since neither guess would be safe.
    fn find_last_commit(&mut self) -> Result<i64> {
        loop {
            match self.connect() {
                outcome @ (Ok(_) | Err(Error::NotActive)) => return outcome,
                Err(_) => thread::sleep(ASK_AGAIN_AFTER),
            }
        }
    }

    fn step_down(&self) -> Error {
        self.lease.lose();
        Error::NotActive
    }
}

/// A transaction that has begun. Dropping it rolls it back.
pub(super) struct Open<'a> {
    pub(super) lease: &'a Lease,
    pub(super) connection: Connection,
    queued: Statements,
}

impl Open<'_> {
    fn queue(&mut self, sql: Cow<'static, str>, params: Vec<Value>) -> Result<()> {
        self.queued.push((sql, params));
        if self.queued.len() < MAX_QUEUED { Ok(()) } else { self.wait() }
    }

    fn send_queued(&mut self) -> Result<Rows> {
        let queued = mem::take(&mut self.queued);
        let statements = Vec::from_iter(queued.iter().map(|(sql, params)| (&**sql, &**params)));
        self.lease.run(self.connection.run(&statements))
    }
}

impl Transaction for Open<'_> {
    fn execute(&mut self, sql: &'static str, params: &[Value]) -> Result<()> {
        self.queue(sql.into(), params.to_vec())
    }

    fn execute_each(&mut self, sql: &'static str, each: &[Vec<Value>]) -> Result<()> {
        groups::of_change(sql, each)
            .into_iter()
            .try_for_each(|(sql, params)| self.queue(sql, params))
    }

    fn wait(&mut self) -> Result<()> {
        self.send_queued().map(drop)
    }

    fn query(&mut self, sql: &'static str, params: &[Value]) -> Result<Rows> {
        self.queued.push((sql.into(), params.to_vec()));
        self.send_queued()
    }

    fn query_each(&mut self, sql: &'static str, each: &[Vec<Value>]) -> Result<Rows> {
        if each.is_empty() {
            return Ok(Vec::new());
        }
        self.queued.extend(groups::of_query(sql, each));
        self.send_queued()
    }

    fn define(&mut self, script: &'static str) -> Result<()> {
        self.wait()?;
        self.lease
            .run(async { Ok(self.connection.client.batch_execute(&translate(script)).await?) })
    }
}
