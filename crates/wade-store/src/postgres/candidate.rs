//! Watching the lease, and taking it when its holder has stopped renewing it.

use std::{
    cmp::Ordering,
    mem,
    time::{Duration, Instant},
};

use tokio::time::sleep;

use super::{
    address::Address,
    connection::block_on,
    lease::{Lease, Stamp},
    link::Link,
    losses,
};
use crate::{
    Error, Result, Succession, Value,
    media::{SOME_UPLOADS, UploadedFile},
    runs::Run,
    value::{Row, params},
};

/// Longer than a renewal is valid, by more than clocks drift. It leaves two of the five seconds that a
/// failover may take for starting up and for the load balancer to notice.
const TAKEOVER_AFTER: Duration = Duration::from_secs(3);

/// How often a candidate looks at the counter, which adds to the time of a failover.
const WATCH_EVERY: Duration = Duration::from_millis(100);

/// These tables are outside the versioned schema, because only the holder may migrate that. The
/// lock keeps two new processes from creating them at once. An older database's column is looked for
/// first, since even an `ALTER` that changes nothing would wait for a backup, and stop all renewals.
pub(super) const CREATE_TABLES: &str = "
    SELECT pg_advisory_xact_lock(hashtext('wade'));
    CREATE TABLE IF NOT EXISTS wade_lease AS
        SELECT 0::BIGINT AS term, 0::BIGINT AS renewals, false AS is_held, 0::BIGINT AS succession;
    CREATE TABLE IF NOT EXISTS wade_writer AS SELECT 0::BIGINT AS term, 0::BIGINT AS last_commit;
    CREATE TABLE IF NOT EXISTS wade_secrets (name TEXT PRIMARY KEY, secret TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS wade_takeovers (term BIGINT NOT NULL, last_commit BIGINT NOT NULL);
    CREATE TABLE IF NOT EXISTS wade_losses (term BIGINT NOT NULL);
    DO $$ BEGIN
        IF NOT EXISTS (SELECT FROM pg_attribute
                       WHERE attrelid = 'wade_lease'::regclass AND attname = 'succession') THEN
            ALTER TABLE wade_lease ADD COLUMN succession BIGINT DEFAULT 0;
        END IF;
    END $$";

/// A process that would like to be the active one.
pub struct Candidate {
    link: Link,
    has_tables: bool,
    /// What it last saw over the present connection.
    seen: Option<Sight>,
    /// The number of the last commit that it has seen, over any connection.
    last_commit: i64,
    /// The number that a run would have got when it saw that.
    seen_before_run: u64,
}

#[derive(Clone, Copy)]
struct Sight {
    term: i64,
    renewals: i64,
    is_held: bool,
    /// Whether it has seen the holder renew this term. A renewal succeeds only if the database has
    /// all the holder's commits, and one connection cannot outlast the database's own failover. So
    /// the database then lacks nothing that the holder has committed.
    saw_renewal: bool,
}

impl Candidate {
    pub fn new(address: &Address) -> Self {
        Self {
            link: Link::new(address),
            has_tables: false,
            seen: None,
            last_commit: 0,
            seen_before_run: 0,
        }
    }

    /// Blocks until it has taken the lease, or has seen that another process is renewing it.
    pub fn try_acquire(&mut self) -> Result<Option<Lease>> {
        block_on(self.watch()).inspect_err(|_| self.seen = None)
    }

    /// As [`crate::Store::some_uploads`]. It blocks.
    pub fn some_uploads(&mut self, after: u64) -> Result<Vec<UploadedFile>> {
        let mut uploads = Vec::new();
        for sql in SOME_UPLOADS {
            let rows = block_on(self.link.run(sql, params![after]));
            uploads.extend(rows.inspect_err(|_| self.seen = None)?.into_iter().map(Row::read));
        }
        uploads.into_iter().collect()
    }

    /// As [`super::Postgres::secret`]. It blocks.
    pub fn secret(&mut self, name: &str) -> Result<Option<String>> {
        let rows = self.link.run("SELECT secret FROM wade_secrets WHERE name = ?1", params![name]);
        let mut rows = block_on(rows).inspect_err(|_| self.seen = None)?;
        rows.pop().map(|row| Row::read(row).map(|(secret,)| secret)).transpose()
    }

    async fn watch(&mut self) -> Result<Option<Lease>> {
        if !self.has_tables {
            self.create_tables().await?;
        }
        let (first, since) = (self.look().await?, Instant::now());
        let mut latest = first;
        while latest.is_held && since.elapsed() < TAKEOVER_AFTER {
            sleep(WATCH_EVERY).await;
            latest = self.look().await?;
            if (latest.term, latest.renewals) != (first.term, first.renewals) {
                return Ok(None);
            }
        }
        self.take(latest).await
    }

    async fn create_tables(&mut self) -> Result<()> {
        if self.link.run("SHOW server_encoding", params![]).await? != [[Value::from("UTF8")]] {
            return Err(Error::Failed("its encoding must be UTF8".to_owned()));
        }
        self.link.define(CREATE_TABLES).await?;
        self.has_tables = true;
        Ok(())
    }

    async fn look(&mut self) -> Result<Sight> {
        let sql =
            "SELECT wade_lease.term, renewals, is_held, last_commit FROM wade_lease, wade_writer";
        // Before the question, since the process may be paused with the answer on its way.
        let asked_at = Run::new_number();
        let mut rows = self.link.run(sql, params![]).await?;
        let (term, renewals, is_held, last_commit): (i64, i64, bool, i64) =
            Row::read(rows.pop().unwrap_or_default())?;
        if last_commit < self.last_commit {
            losses::report(&mut self.link, self.seen_before_run).await?;
        }
        (self.last_commit, self.seen_before_run) = (last_commit, asked_at);
        let before = self.seen.filter(|before| before.term == term);
        let saw_renewal = before.is_some_and(|before| match renewals.cmp(&before.renewals) {
            Ordering::Less => false,
            Ordering::Equal => before.saw_renewal,
            Ordering::Greater => true,
        });
        Ok(*self.seen.insert(Sight { term, renewals, is_held, saw_renewal }))
    }

    async fn take(
        &mut self,
        Sight { term, renewals, saw_renewal, .. }: Sight,
    ) -> Result<Option<Lease>> {
        // The step is random so that a database that was put back cannot repeat a term.
        let next = term + rand::random_range(1..1 << 24);
        let sql = "UPDATE wade_lease
                   SET term = ?3, is_held = true, succession = CASE ?4 WHEN 0 THEN ?3 ELSE succession END
                   WHERE term = ?1 AND renewals = ?2 RETURNING succession";
        let sent = Stamp::now();
        let mut rows = self.link.run(sql, params![term, renewals, next, saw_renewal]).await?;
        let Some((succession,)) = rows.pop().map(Row::read).transpose()? else { return Ok(None) };
        let spare = Link::new(&self.link.address);
        let link = mem::replace(&mut self.link, spare);
        Ok(Some(Lease::hold(link, next, Succession(succession), renewals, sent)))
    }
}
