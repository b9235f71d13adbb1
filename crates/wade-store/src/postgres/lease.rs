//! The lease, which says which of a server's processes is the active one.
//!
//! The holder adds one to a counter in the database twice a second. A candidate that has watched
//! the counter stand still for three seconds takes the lease with a new, higher *term*. The
//! holder stops answering before then, so no two processes answer at once, and no two clocks are
//! ever compared. Commits do not rely on time at all: see [`super::writer`].

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::{Duration, Instant, SystemTime},
};

use tokio::{sync::watch, time::timeout};

use super::{
    address::Address,
    connection::{RUNTIME, block_on},
    link::Link,
};
use crate::{
    Error, Result, Succession,
    runs::Run,
    value::{Row, params},
};

/// Several renewals can be late before the lease runs out.
const RENEW_EVERY: Duration = Duration::from_millis(500);

/// How long the holder may answer after it *sent* a renewal that succeeded.
const VALID_FOR: Duration = Duration::from_millis(2500);

/// A time on two clocks. The monotonic one stands still while the machine is suspended, and the
/// wall clock can be set back, so a lease has run out as soon as either says so.
#[derive(Clone, Copy)]
pub(super) struct Stamp(Instant, SystemTime);

impl Stamp {
    pub(super) fn now() -> Self {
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
    is_released: bool,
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
    address: Arc<Address>,
    term: i64,
    succession: Succession,
    /// The number that a run would have got when it was taken.
    pub(super) taken_before_run: u64,
    /// The number of the last transaction known to have been committed.
    last_commit: Arc<AtomicI64>,
    state: Arc<watch::Sender<State>>,
    /// Follows each change of the state but a renewal that succeeds. Every open request waits for this.
    setbacks: Arc<watch::Sender<()>>,
}

impl Lease {
    pub(super) fn hold(
        link: Link,
        term: i64,
        succession: Succession,
        renewals: i64,
        renewed: Stamp,
    ) -> Self {
        let state = State {
            renewed,
            is_failing: false,
            failed_renewals: 0,
            is_lost: false,
            is_released: false,
        };
        let lease = Self {
            address: link.address.clone().into(),
            term,
            succession,
            taken_before_run: Run::new_number(),
            last_commit: Arc::default(),
            state: watch::Sender::new(state).into(),
            setbacks: Arc::default(),
        };
        RUNTIME.spawn(lease.clone().keep_renewing(link, renewals));
        lease
    }

    async fn keep_renewing(self, mut link: Link, mut renewals: i64) {
        // Lower counts than we have seen mean that the database has gone back in time.
        let sql = "UPDATE wade_lease SET renewals = renewals + 1
                   WHERE term = ?1 AND renewals >= ?2 AND is_held
                     AND (SELECT last_commit FROM wade_writer) >= ?3 RETURNING renewals";
        while timeout(RENEW_EVERY, self.lost()).await.is_err() {
            // A failure would interrupt other statements, although the database may be back already.
            link.forget_if_closed();
            let sent = Stamp::now();
            let rows = link.run(sql, params![self.term, renewals, self.last_commit()]).await;
            match rows.and_then(|mut rows| rows.pop().map(Row::read).transpose()) {
                Ok(None) => self.lose(),
                Ok(Some((count,))) => self.state.send_modify(|state| {
                    (renewals, state.renewed) = (count, sent);
                    if mem::take(&mut state.is_failing) {
                        tracing::info!("the database is back");
                    }
                }),
                Err(error) => self.set_back(|state| {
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
        let mut setbacks = self.setbacks.subscribe();
        loop {
            if let Some(Err(error)) = self.state.borrow().verdict() {
                return error;
            }
            setbacks.changed().await.expect("this value keeps the sender");
        }
    }

    /// Waits until the lease is gone for good.
    pub async fn lost(&self) {
        self.wait_for(|state| state.is_lost.then_some(())).await;
    }

    /// Whether it is gone, and not by [`Self::release`].
    pub fn was_taken_away(&self) -> bool {
        let state = self.state.borrow();
        state.is_lost && !state.is_released
    }

    /// Lets another process take over without waiting. It blocks for a round trip.
    pub fn release(&self) {
        if self.state.borrow().is_lost {
            return;
        }
        self.lose();
        let mut link = Link::new(&self.address);
        let sql = "UPDATE wade_lease SET is_held = false WHERE term = ?1 RETURNING term";
        // If this fails or is slow, the lease runs out by itself.
        let found = block_on(async { timeout(VALID_FOR, link.run(sql, params![self.term])).await });
        let was_gone = matches!(found, Ok(Ok(rows)) if rows.is_empty());
        self.state.send_modify(|state| state.is_released = !was_gone);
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
        self.set_back(|state| state.is_lost = true);
    }

    fn set_back(&self, change: impl FnOnce(&mut State)) {
        self.state.send_modify(change);
        self.setbacks.send_replace(());
    }

    pub(super) fn term(&self) -> i64 {
        self.term
    }

    pub(super) fn succession(&self) -> Succession {
        self.succession
    }

    pub(super) fn last_commit(&self) -> i64 {
        self.last_commit.load(Ordering::Acquire)
    }

    pub(super) fn set_last_commit(&self, number: i64) {
        self.last_commit.store(number, Ordering::Release);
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
