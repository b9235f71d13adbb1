//! Finding out that the database has lost commits, and telling whoever is active next.
//!
//! Only a process that has seen a later commit can know. That is the holder of the lease, which may get
//! to ask only after another has taken over, or a standby. Neither does anything more about it than to
//! leave a row in `wade_losses`, and to end the present term so that somebody starts afresh.

use super::{Lease, Postgres, candidate::CREATE_TABLES, link::Link};
use crate::{Database, Result, Store, value::params};

/// Each holder notes the last commit that it found. Later terms can only be left from before a restore.
pub(super) const NOTE_TAKEOVER: &str = "
    WITH ours AS (SELECT term, last_commit FROM wade_writer WHERE term = ?1),
        stale AS (DELETE FROM wade_takeovers WHERE term > (SELECT term FROM ours))
    INSERT INTO wade_takeovers SELECT * FROM ours";

/// Whether the holder of the term `?1` has made commits, up to the number `?2`, that are gone. A
/// successor goes on counting, so the number alone does not say.
const ARE_LOST: &str = "
    SELECT 1 WHERE (SELECT last_commit FROM wade_writer) < ?2
        OR NOT EXISTS (SELECT FROM wade_takeovers WHERE term = ?1)
        OR EXISTS (SELECT FROM wade_takeovers WHERE term > ?1 AND last_commit < ?2)";

const REPORT: &str = "
    WITH ended AS (UPDATE wade_lease SET term = term + 1 RETURNING term)
    INSERT INTO wade_losses SELECT term FROM ended";

/// Whether a run after the one numbered `?1` has noted a restore. If that one is lost, their times decide.
const IS_DEALT_WITH: &str = "
    SELECT 1 FROM restores JOIN runs AS noted USING (run)
    WHERE COALESCE(noted.start > (SELECT MIN(start) FROM runs WHERE runs.run = ?1), noted.run > ?1)";

/// Reports the loss of what was seen no later than in `run`. A process that wakes late may find one that
/// another has dealt with, and doing so again would drop what has been saved since.
pub(super) async fn report(link: &mut Link, run: u64) -> Result<()> {
    // The database may be from before it had them.
    link.define(CREATE_TABLES).await?;
    let has_notes = link.run("SELECT 1 WHERE to_regclass('restores') IS NOT NULL", params![]);
    if !has_notes.await?.is_empty() && !link.run(IS_DEALT_WITH, params![run]).await?.is_empty() {
        return Ok(());
    }
    link.run(REPORT, params![]).await?;
    tracing::error!(
        "the database has lost commits, and is treated as a restored backup; is its replication synchronous?"
    );
    Ok(())
}

impl Lease {
    /// For a holder that has lost the lease, with its store if it had opened that. If this fails, call it
    /// again.
    pub async fn report_lost_commits(&self, store: Option<&Store>) -> Result<()> {
        let mut link = Link::new(self.address());
        link.define(CREATE_TABLES).await?;
        let found = link.run(ARE_LOST, params![self.term(), self.last_commit()]).await?;
        if found.is_empty() {
            Ok(())
        } else {
            let run = store.and_then(|store| store.runs.last());
            report(&mut link, run.map_or(self.taken_before_run, |run| run.number)).await
        }
    }
}

impl Postgres {
    /// Whether that has been reported since [`Self::forget_lost_commits`].
    pub fn has_lost_commits(&self) -> Result<bool> {
        Ok(!self.query("SELECT 1 FROM wade_losses LIMIT 1", &[])?.is_empty())
    }

    /// A report that has come during this term stays, for the next.
    pub fn forget_lost_commits(&self) -> Result<()> {
        let (sql, term) = (
            "DELETE FROM wade_losses WHERE (SELECT term FROM wade_lease) = ?1",
            params![self.0.lease.term()],
        );
        self.transaction(&mut |transaction| transaction.execute(sql, &term))
    }
}
