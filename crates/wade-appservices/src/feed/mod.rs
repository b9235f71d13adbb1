//! Sending one application service its transactions (journal/appservices.md).
//!
//! Nothing is queued for it when an event is stored. It has a cursor, and the [`Reader`] finds
//! what has happened since, a step at a time. Each step's transactions are saved in one commit with
//! the cursor that follows them, and then sent until they are acknowledged. So after a crash the
//! same transaction is sent under the same ID, and the next begins where that one ended.
//!
//! A transaction whose body is refused is sent again item by item. What is refused by itself is put
//! aside: it stays saved, and is tried again rarely, while the rest go on. An item that causes an internal
//! error is only suspected until the service has taken a later one, so an outage changes no order.

mod changes;
mod encryption;
mod ephemeral;
mod events;
mod interest;
mod reader;
mod transaction;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use ruma::MilliSecondsSinceUnixEpoch;
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep, timeout};
use wade_encryption::OneTimeKeys;
use wade_ephemeral::{Presence, Receipts, Typing};
use wade_graph::{Event, ServerAcl};
use wade_limits::{Payer, RateLimiter};
use wade_rooms::{Result, Rooms, View};
use wade_store::{
    Batch, Store,
    appservices::{AppserviceProgress, SavedTransaction},
};
use wade_tasks::Backoff;

use self::{reader::Reader, transaction::Step};
use crate::{Appservice, api::Rejection};

/// The pause after each look, so that a busy server has many commits looked at together.
const PAUSE: Duration = Duration::from_millis(20);
/// A bridge that is back after a long outage is tried within a minute, or as soon as it pings.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_mins(1));
/// How often the cursor is saved while nothing is sent, so that a restart has little to read again.
const SAVE_EVERY: Duration = Duration::from_mins(10);

/// How often what has been put aside is tried again, beside at each start.
const RETRY_EVERY: Duration = Duration::from_hours(1);

/// The pause before the next item, for each suspect. So a day's outage makes only some 3,000.
const PAUSE_PER_SUSPECT: Duration = Duration::from_millis(20);
/// How often the first suspect is tried again while there is nothing else to send.
const RETRY_SUSPECT_EVERY: Duration = Duration::from_secs(10);

/// Gives an event the form that clients know.
pub type Present = fn(&View, Arc<Event>) -> Result<Box<RawValue>>;

/// What transactions are made from.
#[derive(Clone)]
pub struct Sources {
    pub rooms: Rooms,
    pub typing: Typing,
    pub receipts: Receipts,
    pub presence: Presence,
    pub one_time_keys: OneTimeKeys,
    pub present: Present,
    /// The servers with which the operator federates.
    pub servers: Arc<ServerAcl>,
}

pub(crate) struct Feed {
    appservice: Appservice,
    store: Store,
    sources: Sources,
    /// The pause after the last failure, or zero after a success.
    backoff: Duration,
    last_id: u64,
    /// The items that have caused an internal error since the service last took one, in order.
    suspects: Vec<SavedTransaction>,
    outsiders_queries: Arc<RateLimiter<Payer>>,
}

impl Feed {
    pub(crate) fn new(
        appservice: Appservice,
        store: Store,
        sources: Sources,
        outsiders_queries: Arc<RateLimiter<Payer>>,
    ) -> Self {
        // A bridge with a backlog must not keep others from reading.
        Self {
            appservice,
            store: store.with_own_reads(1),
            sources,
            backoff: Duration::ZERO,
            last_id: 0,
            suspects: Vec::new(),
            outsiders_queries,
        }
    }

    /// After a failure of our own it starts again from what is on disk, as after a crash.
    pub(crate) async fn run(mut self) {
        loop {
            let Err(error) = self.follow().await;
            tracing::warn!(appservice = self.appservice.id(), "cannot make a transaction: {error}");
            self.backoff = BACKOFF.after(self.backoff);
            sleep(self.backoff).await;
        }
    }

    async fn follow(&mut self) -> Result<std::convert::Infallible> {
        let saved = self.saved().await?;
        self.last_id = saved.last_transaction;
        self.suspects.clear();
        self.send_all(saved.unacknowledged).await?;

        let [mut saved_at, mut retried_at, mut suspect_tried_at] = [Instant::now(); 3];
        let mut reader = Reader::new(self.appservice.clone(), self.sources.clone(), saved.cursor);
        loop {
            if let Some(head) = reader.caught_up_to() {
                let news = self.store.changes().head_after(head);
                match self.suspects.is_empty() {
                    true => drop(news.await),
                    false => drop(timeout(RETRY_SUSPECT_EVERY, news).await),
                }
            }
            if self.suspects.is_empty() && retried_at.elapsed() > RETRY_EVERY {
                self.send_all(self.saved().await?.unacknowledged).await?;
                retried_at = Instant::now();
            } else if suspect_tried_at.elapsed() >= RETRY_SUSPECT_EVERY {
                self.send_all(Vec::new()).await?;
                suspect_tried_at = Instant::now();
            }
            let read = move |store: &Store| reader.step(store).map(|step| (reader, step));
            let step: Step;
            (reader, step) = self.store.read(read).await?;

            for (user, sender) in &step.invited {
                let payer = Payer::Member(sender.server_name().to_owned());
                if sender.server_name() == user.server_name()
                    || self.outsiders_queries.admit(&payer).is_ok()
                {
                    self.appservice.provision(&self.store, user).await?;
                }
            }
            let must_be_saved = step.is_durable() || saved_at.elapsed() > SAVE_EVERY;
            let (is_full, bodies) = (step.is_full(), step.bodies(&self.appservice.registration));
            let transactions = self.numbered(bodies);
            if must_be_saved {
                let (mut batch, id) = (Batch::default(), self.appservice.id());
                batch.advance_appservice(id, &reader.cursor());
                batch.add_appservice_transactions(id, self.last_id, &transactions);
                for (user, device, until) in &step.handed_over {
                    batch.remove_to_device(user, device, (*until).into());
                }
                self.store.commit(batch).await?;
                saved_at = Instant::now();
                self.send_all(transactions).await?;
            } else if !transactions.is_empty() {
                // The clock may be behind these IDs after a restart, so they are saved as used.
                let mut batch = Batch::default();
                batch.add_appservice_transactions(self.appservice.id(), self.last_id, &[]);
                self.store.commit(batch).await?;
                for transaction in &transactions {
                    self.send(&transaction.id.to_string(), &transaction.body).await.ok();
                }
            }
            if !is_full {
                sleep(PAUSE).await;
            }
        }
    }

    async fn saved(&self) -> Result<AppserviceProgress> {
        let id = self.appservice.id().to_owned();
        Ok(self.store.read(move |store| store.appservice_progress(&id)).await?)
    }

    fn numbered(&mut self, bodies: Vec<String>) -> Vec<SavedTransaction> {
        Vec::from_iter(bodies.into_iter().map(|body| {
            self.last_id = next_id(self.last_id);
            SavedTransaction { id: self.last_id, body }
        }))
    }

    /// Sends saved transactions in order, and removes each once it is acknowledged.
    async fn send_all(&mut self, transactions: Vec<SavedTransaction>) -> Result<()> {
        let mut queue = VecDeque::from(transactions);
        while let Some(SavedTransaction { id, body }) = self.next_of(&mut queue).await {
            let mut batch = Batch::default();
            if let Err(rejection) = self.send(&id.to_string(), &body).await {
                let (appservice, mut bodies) = (self.appservice.id(), transaction::divided(&body));
                if bodies.len() <= 1 {
                    tracing::warn!(appservice, id, "an item that it refuses is put aside");
                    if let Rejection::InternalError = rejection {
                        self.suspects.push(SavedTransaction { id, body });
                        sleep(PAUSE_PER_SUSPECT * self.suspects.len() as u32).await;
                    }
                    continue;
                }
                // The items are saved before any is sent, and the later transactions behind them.
                for later in queue {
                    batch.remove_appservice_transaction(appservice, later.id);
                    bodies.push(later.body);
                }
                let rest = self.numbered(bodies);
                batch.add_appservice_transactions(self.appservice.id(), self.last_id, &rest);
                queue = rest.into();
            } else {
                // It has taken a later item. Those that fail once more are to blame.
                for SavedTransaction { id, body } in std::mem::take(&mut self.suspects) {
                    if self.send(&id.to_string(), &body).await.is_ok() {
                        batch.remove_appservice_transaction(self.appservice.id(), id);
                    }
                }
            }
            batch.remove_appservice_transaction(self.appservice.id(), id);
            self.store.commit(batch).await?;
            self.backoff = Duration::ZERO;
        }
        Ok(())
    }

    /// If the service now takes the first suspect, it has had an outage, and they all keep their places.
    async fn next_of(
        &mut self,
        queue: &mut VecDeque<SavedTransaction>,
    ) -> Option<SavedTransaction> {
        if let Some(SavedTransaction { id, body }) = self.suspects.first()
            && self.appservice.send_transaction(&id.to_string(), body).await.is_ok()
        {
            self.suspects.drain(..).rev().for_each(|suspect| queue.push_front(suspect));
        }
        queue.pop_front()
    }

    /// Repeats the transaction for as long as the fault may be the service's own.
    async fn send(&self, id: &str, body: &str) -> Result<(), Rejection> {
        let (appservice, mut pause) = (self.appservice.id(), Duration::ZERO);
        let count = |outcome| {
            let labels = [("appservice", appservice.to_owned()), ("outcome", outcome)];
            metrics::counter!("wade_appservice_transactions_total", &labels).increment(1);
        };
        let mut takes_others = false;
        while let Err(failure) = self.appservice.send_transaction(id, body).await {
            count("failed".to_owned());
            if let Some(rejection) = failure.rejection().filter(|_| takes_others) {
                return Err(rejection);
            }
            // An ID that it has seen would be acknowledged unread.
            let probe = format!("{}0000", next_id(0));
            takes_others = failure.rejection().is_some()
                && self.appservice.send_transaction(&probe, r#"{"events":[]}"#).await.is_ok();
            if takes_others {
                continue;
            }
            pause = BACKOFF.after(pause);
            tracing::warn!(appservice, ?pause, "a transaction will be sent again: {failure}");
            timeout(pause, self.appservice.is_back.notified()).await.ok();
        }
        count("acknowledged".to_owned());
        Ok(())
    }
}

/// A bridge ignores a transaction whose ID it has seen, and may have seen those of Synapse, or of
/// this server before it was restored from a backup. So IDs follow the clock, and never go back.
fn next_id(last: u64) -> u64 {
    u64::from(MilliSecondsSinceUnixEpoch::now().get()).max(last + 1)
}
