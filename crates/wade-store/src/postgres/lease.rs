//! The lease, which says which of a server's processes is the active one.
//!
//! The holder adds one to a counter in the database twice a second. A candidate that has watched
//! the counter stand still for [`TAKEOVER_AFTER`] takes the lease with a new, higher *term*. The
//! holder stops answering before then, so no two processes answer at once, and no two clocks are
//! ever compared. Commits do not rely on time at all: see [`super::writer`].

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{
    address::Address,
    connection::{Connection, RUNTIME, Rows, block_on},
};
use crate::{
    Error, Result, Value,
    value::{Row, params},
};

/// Several renewals can be late before the lease runs out.
const RENEW_EVERY: Duration = Duration::from_millis(500);

/// How long the holder may answer after it *sent* a renewal that succeeded.
const VALID_FOR: Duration = Duration::from_millis(2500);

/// Longer than [`VALID_FOR`] by more than clocks drift. It leaves two of the five seconds that a
/// failover may take for starting up and for the load balancer to notice.
const TAKEOVER_AFTER: Duration = Duration::from_secs(3);

/// How often a candidate looks at the counter, which adds to the time of a failover.
const WATCH_EVERY: Duration = Duration::from_millis(100);

/// A database that takes longer than this over a statement about the lease counts as away.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// These tables are outside the versioned schema, because only the holder may migrate that. The
/// lock keeps two new processes from creating them at once.
const CREATE_TABLES: &str = "
    SELECT pg_advisory_xact_lock(hashtext('wade'));
    CREATE TABLE IF NOT EXISTS wade_lease AS
        SELECT 0::BIGINT AS term, 0::BIGINT AS renewals, false AS is_held;
    CREATE TABLE IF NOT EXISTS wade_writer AS SELECT 0::BIGINT AS term, 0::BIGINT AS last_commit;
    CREATE TABLE IF NOT EXISTS wade_secrets (name TEXT PRIMARY KEY, secret TEXT NOT NULL)";

/// A connection for statements about the lease, which is replaced when it fails or is slow.
struct Link {
    address: Address,
    connection: Option<Connection>,
}

impl Link {
    async fn run(&mut self, sql: &str, params: Vec<Value>) -> Result<Rows> {
        in_time(async {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => Connection::open(&self.address).await?,
            };
            let rows = connection.run_one(sql, &params).await?;
            self.connection = Some(connection);
            Ok(rows)
        })
        .await
    }
}

async fn in_time<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let late = |_| Error::Unavailable("it does not answer".to_owned());
    timeout(ANSWER_TIMEOUT, work).await.map_err(late)?
}

/// A process that would like to be the active one.
pub struct Candidate {
    link: Link,
    has_tables: bool,
}

impl Candidate {
    pub fn new(address: &Address) -> Self {
        Self { link: Link { address: address.clone(), connection: None }, has_tables: false }
    }

    async fn create_tables(&mut self) -> Result<()> {
        if self.link.run("SHOW server_encoding", params![]).await? != [[Value::from("UTF8")]] {
            return Err(Error::Failed("its encoding must be UTF8".to_owned()));
        }
        let connection = self.link.connection.take().expect("it has just been used");
        in_time(async { Ok(connection.client.batch_execute(CREATE_TABLES).await?) }).await?;
        (self.link.connection, self.has_tables) = (Some(connection), true);
        Ok(())
    }

    /// Blocks until it has taken the lease, or has seen that another process is renewing it.
    pub fn try_acquire(&mut self) -> Result<Option<Lease>> {
        block_on(async {
            if !self.has_tables {
                self.create_tables().await?;
            }
            let first @ (term, renewals, is_held) = self.look().await?;
            let since = Instant::now();
            while is_held && since.elapsed() < TAKEOVER_AFTER {
                sleep(WATCH_EVERY).await;
                if self.look().await? != first {
                    return Ok(None);
                }
            }
            // The step is random so that a database that was put back cannot repeat a term.
            let next = term + rand::random_range(1..1 << 24);
            let sql = "UPDATE wade_lease SET term = ?3, is_held = true
                       WHERE term = ?1 AND renewals = ?2 RETURNING term";
            let sent = Stamp::now();
            if self.link.run(sql, params![term, renewals, next]).await?.is_empty() {
                return Ok(None);
            }
            let Link { address, connection } = &mut self.link;
            let link = Link { address: address.clone(), connection: connection.take() };
            Ok(Some(Lease::hold(link, next, renewals, sent)))
        })
    }

    async fn look(&mut self) -> Result<(i64, i64, bool)> {
        let mut rows =
            self.link.run("SELECT term, renewals, is_held FROM wade_lease", params![]).await?;
        Row::read(rows.pop().unwrap_or_default())
    }
}

/// A time on two clocks. The monotonic one stands still while the machine is suspended, and the
/// wall clock can be set back, so a lease has run out as soon as either says so.
#[derive(Clone, Copy)]
struct Stamp(Instant, SystemTime);

impl Stamp {
    fn now() -> Self {
        Self(Instant::now(), SystemTime::now())
    }

    fn elapsed(self) -> Duration {
        self.0.elapsed().max(self.1.elapsed().unwrap_or_default())
    }
}

struct State {
    renewed: Stamp,
    /// Whether the latest renewal failed.
    is_failing: bool,
    failed_renewals: u64,
    is_lost: bool,
}

impl State {
    /// Whether the process may answer. `None` if that depends on a renewal that is under way.
    fn verdict(&self) -> Option<Result<()>> {
        if self.is_lost {
            Some(Err(Error::NotActive))
        } else if self.renewed.elapsed() < VALID_FOR {
            Some(Ok(()))
        } else {
            self.is_failing.then(cannot_renew).map(Err)
        }
    }
}

fn cannot_renew() -> Error {
    Error::Unavailable("the lease cannot be renewed".to_owned())
}

/// The right to answer and to write. It is renewed in the background until it is lost or released.
#[derive(Clone)]
pub struct Lease {
    address: Address,
    term: i64,
    state: Arc<watch::Sender<State>>,
}

impl Lease {
    fn hold(link: Link, term: i64, renewals: i64, renewed: Stamp) -> Self {
        let state = State { renewed, is_failing: false, failed_renewals: 0, is_lost: false };
        let lease =
            Self { address: link.address.clone(), term, state: watch::Sender::new(state).into() };
        RUNTIME.spawn(lease.clone().keep_renewing(link, renewals));
        lease
    }

    async fn keep_renewing(self, mut link: Link, mut renewals: i64) {
        // A lower count than we have seen means that the database has gone back in time.
        let sql = "UPDATE wade_lease SET renewals = renewals + 1
                   WHERE term = ?1 AND renewals >= ?2 AND is_held RETURNING renewals";
        while timeout(RENEW_EVERY, self.lost()).await.is_err() {
            let sent = Stamp::now();
            let rows = link.run(sql, params![self.term, renewals]).await;
            match rows.and_then(|mut rows| rows.pop().map(Row::read).transpose()) {
                Ok(None) => self.lose(),
                Ok(Some((count,))) => self.state.send_modify(|state| {
                    (renewals, state.renewed) = (count, sent);
                    if mem::take(&mut state.is_failing) {
                        tracing::info!("the database is back");
                    }
                }),
                Err(error) => self.state.send_modify(|state| {
                    if !mem::replace(&mut state.is_failing, true) {
                        tracing::warn!("cannot renew the right to write: {error}");
                    }
                    state.failed_renewals += 1;
                }),
            }
        }
    }

    /// Succeeds only if no other process has been active at any time before this call.
    /// It costs nothing while the lease is valid, and otherwise waits for the next renewal.
    pub async fn confirm(&self) -> Result<()> {
        self.wait_for(State::verdict).await
    }

    /// As [`Self::confirm`], but it fails where that would wait.
    pub fn confirm_at_once(&self) -> Result<()> {
        self.state.borrow().verdict().unwrap_or_else(|| Err(cannot_renew()))
    }

    /// Waits until [`Self::confirm`] would fail.
    pub async fn lapsed(&self) -> Error {
        self.wait_for(|state| state.verdict()?.err()).await
    }

    /// Waits until the lease is gone for good.
    pub async fn lost(&self) {
        self.wait_for(|state| state.is_lost.then_some(())).await;
    }

    /// Lets another process take over without waiting. It blocks for a round trip.
    pub fn release(&self) {
        if self.state.borrow().is_lost {
            return;
        }
        self.lose();
        let mut link = Link { address: self.address.clone(), connection: None };
        let sql = "UPDATE wade_lease SET is_held = false WHERE term = ?1";
        // If this fails or is slow, the lease runs out by itself.
        _ = block_on(async { timeout(VALID_FOR, link.run(sql, params![self.term])).await });
    }

    /// Blocks on `work`, but gives up when a renewal fails. After the database's own failover, a
    /// connection to the old primary might otherwise never answer.
    pub(super) fn run<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let before = self.state.borrow().failed_renewals;
        let interrupted = self.wait_for(|state| {
            let failure = (state.failed_renewals > before).then(cannot_renew);
            state.verdict().and_then(Result::err).or(failure)
        });
        block_on(async {
            tokio::select! {
                biased;
                error = interrupted => Err(error),
                outcome = work => outcome,
            }
        })
    }

    pub(super) fn lose(&self) {
        self.state.send_modify(|state| state.is_lost = true);
    }

    pub(super) fn term(&self) -> i64 {
        self.term
    }

    pub fn address(&self) -> &Address {
        &self.address
    }

    async fn wait_for<T>(&self, find: impl Fn(&State) -> Option<T>) -> T {
        let mut changes = self.state.subscribe();
        loop {
            if let Some(found) = find(&changes.borrow_and_update()) {
                return found;
            }
            changes.changed().await.expect("this value keeps the sender");
        }
    }
}
