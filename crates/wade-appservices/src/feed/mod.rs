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
mod revision;
mod transaction;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use ruma::MilliSecondsSinceUnixEpoch;
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use wade_blocklist::Blocklist;
use wade_encryption::OneTimeKeys;
use wade_ephemeral::{Presence, Receipts, Typing};
use wade_graph::Event;
use wade_limits::{Payer, RateLimiter};
use wade_rooms::{Result, Rooms, View};
use wade_store::{
    Batch, BridgedEvent, Store,
    appservices::{AppserviceProgress, SavedTransaction},
};
use wade_tasks::Backoff;

pub(crate) use self::revision::redact_backlogs;
use self::{reader::Reader, transaction::Step};
use crate::{
    Appservice,
    api::{Failure, Rejection},
};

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
/// How long there must be nothing else to send before the first suspect is tried again.
const RETRY_SUSPECTS_AFTER: Duration = Duration::from_secs(10);
/// The suspects that are tried before each later item. An outage may begin with a bad item. But
/// whichever is being tried when the service comes back overtakes the others, so they are few.
const SUSPECTS_TRIED_FIRST: usize = 2;
/// For the same reason, a round through all suspects follows a pause of this many times its length.
const PAUSE_PER_ROUND: u32 = 100;
/// But bad items are commoner than outages, so news has its first round at once. The pause grows by this factor.
const PAUSE_GROWTH: u32 = 4;
/// Likewise a round through those that are tried first, while there is nothing else to send.
const PAUSE_PER_SHORT_ROUND: u32 = 10;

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
    pub servers: Blocklist,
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
    /// When the first is tried again.
    suspects_due: Instant,
    /// When the last of them was tried.
    round_ended: Instant,
    /// How many rounds through them have been made for the sake of news.
    rounds_for_news: u32,
    /// How long an attempt at one of them takes.
    attempt_takes: Duration,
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
            suspects_due: Instant::now(),
            round_ended: Instant::now(),
            rounds_for_news: 0,
            attempt_takes: Duration::ZERO,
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
        self.retry_put_aside(saved.put_aside).await?;
        self.send_all(saved.unacknowledged).await?;

        let [mut saved_at, mut retried_at, mut short_round_due] = [Instant::now(); 3];
        let copy = |store: &Store| Result::<_>::Ok(store.copy_notes_of_bridged_events());
        if let Err(error) = self.store.read(copy).await? {
            tracing::warn!("a restore could send bridges events again: {error}");
        }
        let taken = self.store.read(Store::bridged_in_lost_time).await?;
        let mut reader = Reader::new(
            self.appservice.clone(),
            self.sources.clone(),
            saved.cursor,
            saved.absences,
            taken,
        );
        loop {
            let (has_suspects, mut has_pinged) = (!self.suspects.is_empty(), false);
            // News that the service took would overtake the suspects that are not tried first.
            let holds_news =
                self.suspects.len() > SUSPECTS_TRIED_FIRST && reader.caught_up_to().is_some();
            let (last_round, mut is_round_due) = (self.round_ended, false);
            if let Some(head) = reader.caught_up_to() {
                let news = async {
                    self.store.changes().head_after(head).await;
                    if holds_news {
                        let others = self.suspects.len() as u32 - 1;
                        let times = pause_per_round_after(self.rounds_for_news);
                        let pause = pause_before_round(others, self.attempt_takes, times);
                        sleep_until(last_round + pause).await;
                    }
                };
                tokio::select! {
                    biased;
                    () = self.appservice.is_back.notified(), if has_suspects => has_pinged = true,
                    () = news => is_round_due = holds_news,
                    () = sleep_until(self.suspects_due), if has_suspects => {}
                    () = sleep_until(retried_at + RETRY_EVERY) => {}
                }
            }
            if has_pinged || is_round_due || has_suspects && self.suspects_due <= Instant::now() {
                let (paused, others) = (self.round_ended.elapsed(), self.suspects.len() as u32 - 1);
                let started = Instant::now();
                let at_least = if short_round_due <= started { SUSPECTS_TRIED_FIRST } else { 1 };
                let goes_on = |tried: usize, took: Duration| {
                    let each = took / tried as u32;
                    let is_due = || paused >= pause_before_round(others, each, PAUSE_PER_ROUND);
                    has_pinged || is_round_due || tried != at_least || is_due()
                };
                let cleared = self.try_suspects(goes_on).await?;
                self.rounds_for_news += u32::from(is_round_due);
                if at_least > 1 {
                    short_round_due = Instant::now() + PAUSE_PER_SHORT_ROUND * started.elapsed();
                }
                self.send_all(cleared).await?;
            }
            if retried_at.elapsed() >= RETRY_EVERY {
                self.retry_put_aside(self.saved().await?.put_aside).await?;
                retried_at = Instant::now();
            }
            if holds_news && !self.suspects.is_empty() && self.round_ended == last_round {
                continue;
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
                for mut transaction in transactions {
                    self.send(&mut transaction).await?.ok();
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
        while !queue.is_empty() {
            let cleared = self.try_suspects(|tried, _| tried < SUSPECTS_TRIED_FIRST).await?;
            cleared.into_iter().rev().for_each(|it| queue.push_front(it));
            let Some(mut transaction) = queue.pop_front() else { break };
            let (mut batch, id) = (Batch::default(), transaction.id);
            if let Err(rejection) = self.send(&mut transaction).await? {
                let mut bodies = transaction::divided(&transaction.body);
                if bodies.len() <= 1 {
                    self.pass_over(transaction, rejection).await?;
                    continue;
                }
                // The items are saved before any is sent, and the later transactions behind them.
                for later in queue {
                    batch.remove_appservice_transaction(self.appservice.id(), later.id);
                    bodies.push(later.body);
                }
                let rest = self.numbered(bodies);
                batch.add_appservice_transactions(self.appservice.id(), self.last_id, &rest);
                queue = rest.into();
            } else if transaction::has_events(&transaction.body) {
                // Anything less it may take during an outage too, without looking at it.
                let mut suspects = std::mem::take(&mut self.suspects);
                self.judge(&mut suspects, &mut batch).await?;
            }
            batch.remove_appservice_transaction(self.appservice.id(), id);
            self.store.commit(batch).await?;
            self.backoff = Duration::ZERO;
        }
        Ok(())
    }

    /// Lets later items go on without one that the service has refused by itself.
    async fn pass_over(&mut self, item: SavedTransaction, rejection: Rejection) -> Result<()> {
        let appservice = self.appservice.id();
        tracing::warn!(appservice, id = item.id, "an item that it refuses is put aside");
        match rejection {
            Rejection::BadBody => {
                let mut batch = Batch::default();
                batch.put_appservice_transaction_aside(appservice, item.id);
                self.store.commit(batch).await?;
            }
            Rejection::InternalError => {
                if self.suspects.is_empty() {
                    self.rounds_for_news = 0;
                }
                self.suspects.push(item);
                self.round_ended = Instant::now();
                sleep(self.pause_for_suspects()).await;
                self.suspects_due = Instant::now() + RETRY_SUSPECTS_AFTER;
            }
        }
        Ok(())
    }

    /// Tries the suspects in order. `goes_on` is told how many have failed, and how long that took.
    ///
    /// If the service takes one, it has had an outage.
    /// Those behind that one are then returned, and keep their places. Those before it are to blame,
    /// unless the outage has ended only since they were tried.
    async fn try_suspects(
        &mut self,
        goes_on: impl Fn(usize, Duration) -> bool,
    ) -> Result<Vec<SavedTransaction>> {
        let (mut suspects, started) = (std::mem::take(&mut self.suspects), Instant::now());
        for nth in 0..suspects.len() {
            if self.offer(&mut suspects[nth]).await?.is_ok() {
                let mut batch = Batch::default();
                batch.remove_appservice_transaction(self.appservice.id(), suspects[nth].id);
                self.judge(&mut suspects[..nth], &mut batch).await?;
                self.store.commit(batch).await?;
                return Ok(suspects.split_off(nth + 1));
            }
            self.attempt_takes = started.elapsed() / (nth as u32 + 1);
            if nth + 1 == suspects.len() {
                self.round_ended = Instant::now();
            } else if !goes_on(nth + 1, started.elapsed()) {
                break;
            }
        }
        self.suspects = suspects;
        self.suspects_due = Instant::now() + RETRY_SUSPECTS_AFTER + self.pause_for_suspects();
        Ok(Vec::new())
    }

    /// For when the service has taken a later item. The `suspects` that fail once more are to blame.
    async fn judge(&self, suspects: &mut [SavedTransaction], batch: &mut Batch) -> Result<()> {
        for suspect in suspects {
            match self.send(suspect).await? {
                Ok(()) => batch.remove_appservice_transaction(self.appservice.id(), suspect.id),
                Err(_) => batch.put_appservice_transaction_aside(self.appservice.id(), suspect.id),
            }
        }
        Ok(())
    }

    fn pause_for_suspects(&self) -> Duration {
        PAUSE_PER_SUSPECT * self.suspects.len() as u32
    }

    async fn retry_put_aside(&self, mut items: Vec<SavedTransaction>) -> Result<()> {
        let mut batch = Batch::default();
        self.judge(&mut items, &mut batch).await?;
        if !batch.is_empty() {
            self.store.commit(batch).await?;
        }
        Ok(())
    }

    /// Sends the transaction once, without what has been taken back since it was made.
    async fn offer(&self, transaction: &mut SavedTransaction) -> Result<Result<(), Failure>> {
        let (appservice, sources) = (self.appservice.clone(), self.sources.clone());
        let body = transaction.body.clone();
        let revised =
            self.store.read(move |_| revision::revised(Some(&appservice), &sources, &body));
        if let Some(body) = revised.await? {
            transaction.body = body;
            let mut batch = Batch::default();
            batch.amend_appservice_transaction(self.appservice.id(), transaction);
            self.store.commit(batch).await?;
        }
        let outcome =
            self.appservice.send_transaction(&transaction.id.to_string(), &transaction.body).await;
        if outcome.is_ok() {
            self.note_as_taken(&transaction.body).await?;
        }
        Ok(outcome)
    }

    async fn note_as_taken(&self, body: &str) -> Result<()> {
        let (appservice, rooms) = (self.appservice.id(), self.sources.rooms.clone());
        let (name, body) = (appservice.to_owned(), body.to_owned());
        let note = move |store: &Store| {
            let ids = transaction::whole_events(&rooms, &body);
            let events = Vec::from_iter(ids.iter().map(|id| BridgedEvent::new(&name, id.as_str())));
            Result::<_>::Ok(if events.is_empty() { Ok(()) } else { store.note_as_bridged(events) })
        };
        if let Err(error) = self.store.read(note).await? {
            tracing::debug!(appservice, "a restore could send it events again: {error}");
        }
        Ok(())
    }

    /// Repeats the transaction for as long as the fault may be the service's own.
    async fn send(&self, transaction: &mut SavedTransaction) -> Result<Result<(), Rejection>> {
        let (appservice, mut pause) = (self.appservice.id(), Duration::ZERO);
        let count = |outcome| {
            let labels = [("appservice", appservice.to_owned()), ("outcome", outcome)];
            metrics::counter!("wade_appservice_transactions_total", &labels).increment(1);
        };
        let mut takes_others = false;
        while let Err(failure) = self.offer(transaction).await? {
            count("failed".to_owned());
            if let Some(rejection) = failure.rejection().filter(|_| takes_others) {
                return Ok(Err(rejection));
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
        Ok(Ok(()))
    }
}

/// For a first suspect and some `others`, where an attempt at one takes `each`.
fn pause_before_round(others: u32, each: Duration, times: u32) -> Duration {
    RETRY_EVERY.min(others * times * each)
}

/// How many times the length of a round news waits, once so many `rounds` have been made for it in vain.
fn pause_per_round_after(rounds: u32) -> u32 {
    PAUSE_PER_ROUND.min(PAUSE_GROWTH.saturating_pow(rounds) - 1)
}

/// A bridge ignores a transaction whose ID it has seen, and may have seen those of Synapse, or of
/// this server before it was restored from a backup. So IDs follow the clock, and never go back.
fn next_id(last: u64) -> u64 {
    u64::from(MilliSecondsSinceUnixEpoch::now().get()).max(last + 1)
}
