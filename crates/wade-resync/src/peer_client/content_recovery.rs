//! Getting the content of an event that was given to us without it (journal/redacted-copies.md).
//!
//! It may have redacted it to censor it, or because it could not tell whether we may see it. The
//! event's own server can tell, but only once it agrees with us that we are in the room, so its
//! answer is final only after a while. Any other server's intact copy will do, since the hash proves it.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rand::seq::IteratorRandom;
use ruma::{OwnedServerName, ServerName};
use tokio::time::{self, Instant};
use wade_graph::{Body, EventHash, Graph, Prefix, Verified};
use wade_keys::{Route, verify::usable};
use wade_limits::{members, strangers};
use wade_rooms::{Rooms, View};
use wade_store::{Batch, Store, parked::Ticket};
use wade_tasks::{Backoff, spawn_worker};

use super::{Copies, PeerClient, PeerClients, Question};
use crate::{
    failure::{Failure, Result},
    waiting_quota::WaitingQuota,
};

const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_hours(1));
const SOUGHT_FOR: Duration = Duration::from_hours(7 * 24);

/// Until an event is this old, its intact copies may still be on their way.
const FRESH_FOR: Duration = Duration::from_mins(10);
const AUTHORS_TIMEOUT: Duration = Duration::from_secs(4);
/// An author that has kept us waiting is not waited for again, or it could slow the room at will.
const SILENCE_REMEMBERED: Duration = Duration::from_mins(30);
const SILENT_AUTHORS: usize = 1024;

/// Over all rooms.
#[derive(Clone)]
pub(super) struct Recoveries {
    store: Store,
    places: Arc<Mutex<WaitingQuota>>,
    silent: Arc<Cache<OwnedServerName, Instant>>,
}

impl Recoveries {
    pub(super) fn new(store: Store) -> Self {
        let places = Arc::new(
            WaitingQuota::new(members::AWAITING_CONTENT, strangers::AWAITING_CONTENT).into(),
        );
        Self { store, places, silent: Cache::new(SILENT_AUTHORS).into() }
    }
}

impl PeerClients {
    pub async fn resume_content_recovery(&self, rooms: &Rooms) -> wade_store::Result<()> {
        for ticket in self.recoveries.store.read(Store::redacted_copies).await? {
            if let Some(room) = rooms.get(&ticket.room) {
                self.source(&room, ticket.origin.clone()).attend(ticket);
            }
        }
        Ok(())
    }
}

impl PeerClient {
    /// What to give the room for a `copy` that this server has pushed. Clients are shown an event
    /// once, and a redacted ACL shuts everybody out, so news is not left to be recovered later.
    pub async fn best_copy(&self, copy: Verified) -> Verified {
        let Some(author) = self.better_source(&copy) else {
            self.recover_content_later(&copy).await;
            return copy;
        };
        let age = copy.origin_server_ts().to_system_time().and_then(|made| made.elapsed().ok());
        let (id, silent) = (copy.id().to_owned(), &self.clients.recoveries.silent);
        if age < Some(FRESH_FOR)
            && silent.get(&author.server).is_none_or(|since| since.elapsed() > SILENCE_REMEMBERED)
            && let Ok(None) = self.room.read(move |view| view.find(&id)).await
        {
            let (asked, question) =
                (Instant::now(), Question::Event(copy.id().into(), Copies::Intact));
            let answer = time::timeout(AUTHORS_TIMEOUT, author.ask_only(question)).await;
            if asked.elapsed() > AUTHORS_TIMEOUT / 2 {
                silent.insert(author.server, asked);
            }
            if let Ok(Ok(mut answer)) = answer
                && let Some(intact) = answer.events.pop()
            {
                return intact;
            }
        }
        self.recover_content_later(&copy).await;
        copy
    }

    fn better_source(&self, copy: &Verified) -> Option<Self> {
        let author = copy.sender().server_name();
        (copy.body() == Body::Redacted && self.is_third_party_to(author))
            .then(|| self.clients.source(&self.room, author.into()).by(Route::BetterCopy))
    }

    fn is_third_party_to(&self, author: &ServerName) -> bool {
        author != self.server && author != self.room.status().us
    }

    /// `copy` is what this server gave us, and the room is yet to take it.
    pub async fn recover_content_later(&self, copy: &Verified) {
        if copy.body() == Body::Redacted {
            self.note_redacted_copy(copy.hash()).await;
        }
    }

    /// For a resident's state. Members are too many, and lose no more than their names.
    pub async fn recover_settings(self) {
        let redacted = |view: &View| -> Result<_> {
            let mut found = Vec::new();
            for entry in view.status().state.known().entries(view, Prefix::NOT_MEMBERS) {
                let entry = entry?;
                if !view.has_intact(&entry.hash.event_id())? {
                    found.push(view.event(entry.event)?);
                }
            }
            Ok(found)
        };
        for event in usable(self.room.read(redacted).await).unwrap_or_default() {
            if self.is_third_party_to(event.sender().server_name()) {
                self.note_redacted_copy(event.hash()).await;
            }
        }
    }

    /// Has the content of `event` sought in the background.
    pub async fn note_redacted_copy(&self, event: EventHash) {
        let Recoveries { store, places, .. } = &self.clients.recoveries;
        if !places.lock().has_room_for(&self.room, &self.server, [event]) {
            return tracing::debug!(giver = %self.server, "it has given too many redacted copies to recover");
        }
        let (ticket, mut batch) =
            (Ticket::new(event, &self.server, self.room.id()), Batch::default());
        batch.note_redacted_copy(&ticket);
        // A disk that fails here will not take the copy either.
        if store.commit(batch).await.is_ok() {
            self.clients.source(&self.room, self.server.clone()).attend(ticket);
        }
    }

    fn attend(self, ticket: Ticket) {
        if !self.clients.recoveries.places.lock().take(Some(&self.room), &ticket) {
            return;
        }
        spawn_worker("recover content", async move {
            let mut pause = RETRIES.first;
            while ticket.age() < SOUGHT_FOR {
                time::sleep(pause).await;
                if self.recover(&ticket).await.is_ok_and(|is_done| is_done) {
                    break;
                }
                pause = RETRIES.after(pause);
            }
            let mut batch = Batch::default();
            batch.forget_redacted_copy(&ticket);
            self.clients.recoveries.store.commit(batch).await.ok();
            self.clients.recoveries.places.lock().give_up(&ticket);
        });
    }

    /// Says whether there is nothing more to be done.
    async fn recover(&self, ticket: &Ticket) -> Result<bool> {
        let (id, is_overdue) = (ticket.event.event_id(), ticket.age() > RETRIES.longest);
        let question = Question::Event(id.clone(), Copies::Intact);
        let unless_fine = move |view: &View| -> Result<_> {
            let Some(event) = view.find(&id)? else { return Ok(Err(is_overdue)) };
            let is_fine =
                view.has_intact(&id)? || view.shown(event.clone())?.redacted_because.is_some();
            Ok(if is_fine { Err(true) } else { Ok(event) })
        };
        let author = match self.room.read(unless_fine).await? {
            Ok(event) => event.sender().server_name().to_owned(),
            Err(is_done) => return Ok(is_done),
        };
        if self.room.status().local_members == 0 {
            return Ok(false);
        }
        let ask = async |server| {
            self.clients
                .source(&self.room, server)
                .by(Route::BetterCopy)
                .ask_only(question.clone())
                .await
        };
        // Our own events come back from others after a lost disk.
        if author != self.room.status().us
            && let Ok(answer) = ask(author.clone()).await
        {
            let is_final = is_overdue || !answer.events.is_empty();
            self.room.store_outliers(answer.events).await?;
            return Ok(is_final);
        }
        let status = self.room.status();
        let others =
            status.destinations.servers().filter(|&it| *it != author && *it != self.server);
        let other = others.choose(&mut rand::rng()).ok_or(Failure::NoServers)?;
        self.room.store_outliers(ask(other.clone()).await?.events).await?;
        Ok(false)
    }
}
