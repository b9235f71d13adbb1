//! Getting the content of an event that was given to us without it (journal/redacted-copies.md).
//!
//! It may have redacted it to censor it, or because it could not tell whether we may see it. The
//! event's own server can tell, but only once it agrees with us that we are in the room, so its
//! answer is final only after a while. Any other server's intact copy will do, since the hash proves it.

mod lost_targets;
mod overflow;

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rand::seq::IteratorRandom;
use ruma::{OwnedRoomId, OwnedServerName, ServerName, events::StateEventType};
use tokio::time::{self, Instant};
use wade_graph::{Body, EventHash, EventIndex, Graph, Prefix, Slot, Verified};
use wade_keys::{Route, verify::usable};
use wade_limits::{members, strangers};
use wade_rooms::{HistorySince, LogIndex, Rooms, View};
use wade_store::{Batch, Store, parked::Ticket};
use wade_tasks::{Backoff, spawn_worker};

use super::{Copies, PeerClient, PeerClients, Question, stripped_state::is_settled_by_its_author};
use crate::{
    failure::Result,
    waiting_quota::{HAS_A_PLACE_FOR, WaitingQuota},
};

const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_hours(1));
/// Beside the author. Perhaps only one server has the content, so none is asked twice before the rest.
const ASKED_AT_ONCE: usize = 2;
const MAX_IN_TURN: usize = 32;
/// A resolution seldom replays older power levels than so many.
const MAX_EARLIER_LEVELS: usize = 32;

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
    /// The rooms that have an [`overflow`], and whether it has grown since its last round began.
    overflows: Arc<Mutex<HashMap<OwnedRoomId, bool>>>,
    /// Held by the one search for a [lost target](lost_targets) whose turn it is.
    searching: Arc<tokio::sync::Mutex<()>>,
}

impl Recoveries {
    pub(super) fn new(store: Store) -> Self {
        let places = Arc::new(
            WaitingQuota::new(members::AWAITING_CONTENT, strangers::AWAITING_CONTENT).into(),
        );
        Self {
            store,
            places,
            silent: Cache::new(SILENT_AUTHORS).into(),
            overflows: Arc::default(),
            searching: Arc::default(),
        }
    }
}

impl PeerClients {
    pub async fn resume_content_recovery(&self, rooms: &Rooms) -> wade_store::Result<()> {
        for ticket in self.recoveries.store.read(Store::redacted_copies).await? {
            if let Some(room) = rooms.get(&ticket.room) {
                self.source(&room, ticket.origin.clone()).attend(ticket, true);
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
        let author = copy.author()?;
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

    /// For a resident's state, even what it has sent itself, since the other servers may have that
    /// whole. Members are too many, and lose no more than their names.
    pub async fn recover_settings(self) {
        let redacted = |view: &View| -> Result<_> {
            let mut found = Vec::new();
            for entry in view.status().state.known().entries(view, Prefix::NOT_MEMBERS) {
                let entry = entry?;
                if !view.has_intact(&entry.hash.event_id())? {
                    found.push(view.event(entry.event)?);
                }
            }
            let slot = Slot::of(StateEventType::RoomPowerLevels);
            if let Some(levels) = view.status().state.known().event(view, slot)? {
                for replaced in view.member_line(levels, MAX_EARLIER_LEVELS)?.into_iter().skip(1) {
                    found.extend((!view.has_intact(replaced.id())?).then_some(replaced));
                }
            }
            Ok(found)
        };
        for event in usable(self.room.read(redacted).await).unwrap_or_default() {
            self.note_redacted_copy(event.hash()).await;
        }
    }

    /// Has the content of `event` sought in the background.
    pub async fn note_redacted_copy(&self, event: EventHash) {
        let ticket = Ticket::new(event, &self.server, self.room.id());
        let is_saved = self.save(&ticket).await;
        self.clients.source(&self.room, self.server.clone()).attend(ticket, is_saved);
    }

    /// The room has noted, under our own name, each event that it added to history without its content.
    /// Those notes are only for after a crash. This drops them for `events`, which have been seen to.
    pub async fn forget_rooms_notes(&self, events: impl IntoIterator<Item = EventHash>) {
        let (mut batch, us) = (Batch::default(), self.room.status().us);
        for event in events {
            batch.forget_redacted_copy(&Ticket::new(event, &us, self.room.id()));
        }
        if !batch.is_empty() {
            self.clients.recoveries.store.commit(batch).await.ok();
        }
    }

    /// A disk that fails here may still take the copy, so the search goes on without it.
    async fn save(&self, ticket: &Ticket) -> bool {
        let mut batch = Batch::default();
        batch.note_redacted_copy(ticket);
        self.clients.recoveries.store.commit(batch).await.is_ok()
    }

    fn attend(self, ticket: Ticket, mut is_saved: bool) {
        let mut places = self.clients.recoveries.places.lock();
        if !places.has_room_for(&self.room, &ticket.origin, [ticket.event]) {
            return self.note_overflow();
        } else if !places.take(Some(&self.room), &ticket) {
            return;
        }
        drop(places);
        spawn_worker("recover content", async move {
            let (mut pause, mut unasked, mut untried) = (RETRIES.first, Vec::new(), EventIndex(0));
            loop {
                if ticket.age() >= HAS_A_PLACE_FOR {
                    self.note_overflow();
                    break;
                }
                // Nobody is asked while we are out of the room, so those pauses say nothing.
                let is_out = self.room.status().local_members == 0;
                tokio::select! {
                    () = time::sleep(pause) => {}
                    _ = self.room.until(|it| it.local_members > 0), if is_out => pause = RETRIES.first,
                }
                is_saved = is_saved || self.save(&ticket).await;
                if self
                    .recover(&ticket, &mut unasked, &mut untried)
                    .await
                    .is_ok_and(|is_done| is_done)
                {
                    self.forget(&ticket).await;
                    break;
                }
                pause = RETRIES.after(pause);
            }
            self.clients.recoveries.places.lock().give_up(&ticket);
        });
    }

    async fn forget(&self, ticket: &Ticket) {
        let mut batch = Batch::default();
        batch.forget_redacted_copy(ticket);
        self.clients.recoveries.store.commit(batch).await.ok();
    }

    /// Says whether there is nothing more to be done. The `unasked` servers have the next turns.
    async fn recover(
        &self,
        ticket: &Ticket,
        unasked: &mut Vec<OwnedServerName>,
        untried: &mut EventIndex,
    ) -> Result<bool> {
        let id = ticket.event.event_id();
        // Time that we have spent out of the room does not count, since nobody was asked.
        let is_overdue = ticket.age() > RETRIES.longest
            && self.room.read(time_since_our_join).await? > RETRIES.longest;
        let question = Question::Event(id.clone(), Copies::Intact);
        let unless_fine = move |view: &View| -> Result<_> {
            let Some(event) = view.find(&id)? else { return Ok(Err(is_overdue)) };
            let is_fine = view.has_intact(&id)? || view.may_stay_stripped(&event)?;
            let (author, is_for_us) =
                (event.sender().server_name().to_owned(), view.is_visible_to_us(&event)?);
            // Where history is not shared, all that came before our join is rightly redacted.
            let is_withheld = !is_for_us
                && !view.may_redact_what_we_hold(&event)?
                && view.status().join_boundary.is_after(&event);
            let author_decides = is_settled_by_its_author(view, &event)?;
            // A whole copy may only have missed its redaction. The search for stripped state weighs that.
            let may_be_redacted = author_decides
                && event.membership().is_none()
                && view.history_since(event.index)? != HistorySince::Fetched;
            Ok(if is_fine || is_withheld || may_be_redacted {
                Err(is_fine || is_overdue)
            } else {
                Ok((author, is_for_us, author_decides, event))
            })
        };
        let (author, is_for_us, author_decides, event) = match self.room.read(unless_fine).await? {
            Ok(found) => found,
            Err(is_done) => return Ok(is_done),
        };
        let status = self.room.status();
        if status.local_members == 0 {
            return Ok(false);
        }
        let ask = async |server| {
            let source = self.clients.source(&self.room, server).by(Route::BetterCopy);
            source.ask_only(question.clone()).await.ok().map(|answer| answer.events)
        };
        // Our own events come back from others after a lost disk.
        let given = if author == status.us { None } else { ask(author.clone()).await };
        let is_refused = given.as_ref().is_some_and(Vec::is_empty);
        let mut copies = given.unwrap_or_default();
        // An author that has lost a disk may have got back only a redacted copy itself.
        if copies.is_empty() && (is_for_us && !author_decides || !is_refused) {
            if unasked.is_empty() {
                let event = ticket.event;
                *unasked =
                    self.room.read(move |view| possible_holders(view, event, &author)).await?;
            }
            let some = unasked.drain(..unasked.len().min(ASKED_AT_ONCE)).collect::<Vec<_>>();
            copies
                .extend(join_all(some.into_iter().map(ask)).await.into_iter().flatten().flatten());
        }
        if copies.is_empty() {
            copies = self.rebuild_redaction(event, untried).await?;
        }
        let is_final = !copies.is_empty() || is_refused && is_overdue;
        self.room.store_outliers(copies).await?;
        Ok(is_final)
    }
}

/// Some of the room's servers other than `author`, and then some that went after `event` had come.
fn possible_holders(
    view: &View,
    event: EventHash,
    author: &ServerName,
) -> Result<Vec<OwnedServerName>> {
    let (destinations, event) = (&view.status().destinations, view.find(&event.event_id())?);
    let sample = |are_in: bool| {
        let servers = destinations.ever_entitled();
        let servers = servers.filter(|&it| it != author && destinations.contains(it) == are_in);
        servers.cloned().sample(&mut rand::rng(), MAX_IN_TURN)
    };
    let mut holders = sample(true);
    for server in sample(false) {
        let removal = view.removal(&server)?.zip(event.as_ref());
        holders.extend(removal.is_some_and(|(it, event)| it.covers(event.index)).then_some(server));
    }
    Ok(holders)
}

fn time_since_our_join(view: &View) -> Result<Duration> {
    let start = LogIndex::start_of(view.status().log_end.participation());
    // One that has expired was long ago.
    let Some(row) = view.store().log_row(view.number(), start)? else { return Ok(Duration::MAX) };
    let date = view.event(row.event)?.origin_server_ts().to_system_time();
    Ok(date.and_then(|it| it.elapsed().ok()).unwrap_or_default())
}
