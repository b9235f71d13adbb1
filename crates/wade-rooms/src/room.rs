//! The handle through which a room is changed and read.

mod behind;
mod blocklist;
mod derived;
mod disputes;
mod joining;
mod policy;
mod receiving;
mod sending;
mod spooled;
mod supplied_states;
mod unfinished_edits;
mod window;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use ruma::{MilliSecondsSinceUnixEpoch, OwnedUserId, RoomId};
use tokio::sync::watch;
use wade_graph::{FullState, RoomVersion};
use wade_store::{StreamPosition, rooms::RoomNumber};
use wade_tasks::Turns;

pub(crate) use self::policy::SharedPolicyClient;
pub use self::{
    derived::Derived,
    joining::JoinAnswer,
    policy::PolicyClient,
    supplied_states::{Comparison, SuppliedState},
    window::WINDOW,
};
use crate::{
    Lag, Result, Status, View,
    cache::ReadCache,
    engine::Engine,
    in_flight::InFlight,
    notifier::Notifier,
    send_gate::SendGate,
    waiting_sends::WaitingSends,
    writer::{Queue, Writer},
};

/// Cheap to clone.
#[derive(Clone)]
pub struct Room {
    cache: Arc<ReadCache>,
    writer: Queue,
    status: watch::Receiver<Status>,
    send_gate: watch::Sender<SendGate>,
    in_flight: Arc<InFlight>,
    waiting_sends: Arc<WaitingSends>,
    policy_client: SharedPolicyClient,
    /// Keeps a user from building an event while their last one waits for the policy server's
    /// signature. Otherwise the second would not descend from the first.
    senders: Arc<Turns<OwnedUserId>>,
    lag: Lag,
    behind: Arc<behind::Behind>,
    window: Arc<window::Window>,
    request: behind::Request,
    opened: Arc<Mutex<Option<Instant>>>,
    /// See [`Self::dated`].
    date: Option<MilliSecondsSinceUnixEpoch>,
    /// See [`Self::provided`].
    condition: Option<crate::SendCondition>,
}

impl Room {
    pub(crate) fn start(
        engine: Box<Engine>,
        news: Arc<Notifier>,
        policy_client: SharedPolicyClient,
    ) -> Self {
        let cache = Arc::new(engine.base.cache().clone());
        let lag = Lag::default();
        let (writer, status) = Writer::spawn(engine, news, lag.clone());
        Self {
            cache,
            writer,
            status,
            in_flight: Arc::default(),
            waiting_sends: Arc::default(),
            send_gate: watch::Sender::default(),
            policy_client,
            senders: Turns::new(1).into(),
            lag,
            behind: Arc::default(),
            window: Arc::default(),
            request: behind::Request::default(),
            opened: Arc::default(),
            date: None,
            condition: None,
        }
    }

    pub fn id(&self) -> &RoomId {
        &self.cache.id
    }

    pub fn number(&self) -> RoomNumber {
        self.cache.number
    }

    pub fn version(&self) -> RoomVersion {
        self.cache.version.get()
    }

    /// Records that it `took` this long to add a batch of `events` to the log. A newcomer never counts
    /// as behind, since much of what it lacks comes only if it asks.
    pub fn record_batch(&self, events: u64, took: Duration) {
        if !self.status.borrow().state.is_partial() {
            self.lag.record_batch(Instant::now(), events, took);
        }
    }

    pub fn lag(&self) -> &Lag {
        &self.lag
    }

    /// One of our users has the room open, so its resync goes before those of other rooms.
    pub fn note_opened(&self) {
        *self.opened.lock() = Some(Instant::now());
    }

    pub fn last_opened(&self) -> Option<Instant> {
        *self.opened.lock()
    }

    pub fn status(&self) -> Status {
        self.status.borrow().clone()
    }

    /// Follows the status, which is renewed after every commit.
    pub fn watch(&self) -> watch::Receiver<Status> {
        self.status.clone()
    }

    /// Waits for full state, without a deadline.
    pub async fn full_state(&self) -> FullState {
        loop {
            if let Some(state) = self.until(|status| !status.state.is_partial()).await.state.full()
            {
                return state;
            }
        }
    }

    /// Waits for a status of which `holds` is true.
    pub async fn until(&self, holds: impl FnMut(&Status) -> bool) -> Status {
        let status = self.watch().wait_for(holds).await.map(|status| status.clone());
        match status {
            Ok(status) => status,
            // The writer ends only with the runtime.
            Err(_) => std::future::pending().await,
        }
    }

    /// Waits until the status accounts for the room's commits up to `position`. It is published a moment
    /// after each, and a view from before then withholds what it cannot judge.
    pub async fn published(&self, position: StreamPosition) -> Result<()> {
        if !self.has_published(position)
            && let Some(mark) = self.read(move |view| view.mark(position)).await?
        {
            let accounts_for_it =
                |it: &Status| it.log_end >= mark.log_end && it.mark.withdrawals >= mark.withdrawals;
            self.until(accounts_for_it).await;
        }
        Ok(())
    }

    /// Whether [`Self::published`] would surely not wait.
    pub fn has_published(&self, position: StreamPosition) -> bool {
        self.writer.published_until(&self.cache.store) >= position
    }

    /// A view for a thread that may block.
    pub fn view(&self) -> View {
        // In this order, since the status must be at least as new.
        let current_until = self.writer.published_until(&self.cache.store);
        View::new(self.cache.clone(), self.status(), current_until)
    }

    /// See [`Status::is_held`].
    pub fn is_held(&self, user: &ruma::UserId) -> bool {
        self.status.borrow().is_held(user)
    }

    /// Whether [`View::position_for`] may be of any effect for `user`.
    pub fn was_ever_held(&self, user: &ruma::UserId) -> bool {
        !self.status.borrow().holds.of(user).is_empty()
    }

    /// Runs `read` away from the async threads.
    pub async fn read<T: Send + 'static, E: From<wade_store::Error> + Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        let view = self.view();
        self.cache.store.read(move |_| read(&view)).await
    }

    /// Runs a short `read` while the writer stands still, so that the status and the disk are of one moment.
    pub async fn read_between_commits<T: Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> T + Send + 'static,
    ) -> Result<T> {
        let room = self.clone();
        self.writer.call_first(move |_| Ok(read(&room.view()))).await
    }

    /// Whether events may be pending on disk, which the status shows only a moment later.
    pub fn may_have_pending(&self) -> bool {
        self.writer.is_status_behind() || self.status.borrow().pending > 0
    }

    pub(crate) fn writer(&self) -> &Queue {
        &self.writer
    }

    pub(crate) fn cache(&self) -> &ReadCache {
        &self.cache
    }

    /// Makes a change that cannot be refused.
    pub(crate) async fn update(
        &self,
        change: impl FnOnce(&mut Engine) + Send + 'static,
    ) -> Result<()> {
        let change = move |engine: &mut Engine| {
            change(engine);
            Ok(())
        };
        self.writer.call(change).await
    }
}
