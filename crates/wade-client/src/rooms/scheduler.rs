//! Sending events when their delay has passed (Client-Server API, "Delayed Events").
//!
//! An event is sent under a transaction that is named for it, so it goes out once however often the
//! server stops between sending it and noting that.

use std::{collections::HashSet, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use http::StatusCode;
use ruma::{DeviceId, MilliSecondsSinceUnixEpoch, OwnedEventId, UserId, api::error::ErrorCode};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{sync::Notify, time::sleep};
use wade_accounts::Accounts;
use wade_federation::Remote;
use wade_graph::{Draft, Membership};
use wade_http::{MatrixError, Result};
use wade_index::Indexer;
use wade_limits::users::{FINALISED_EVENTS, SCHEDULED_EVENTS};
use wade_rooms::{ClientTransaction, Room, Rooms};
use wade_store::{
    Batch, Store,
    delayed_events::{DelayedEvent, Scheduled},
};
use wade_tasks::{Turns, spawn_service};

use super::{
    Notices, StateWait, content_from, find,
    lost_sends::{self, LostSend},
    relations,
    send::{send, sent_under},
};
use crate::{rate_limit::Limiters, reading::DELAYED_SCOPE, session::Session, suspension};

const SENT_AT_ONCE: u64 = 1024;
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// The clock may be set meanwhile.
const LONGEST_SLEEP_MS: u64 = 20_000;

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Action {
    Send,
    Cancel,
    Restart,
}

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Scheduler {
    accounts: Accounts,
    indexer: Indexer,
    limiters: Arc<Limiters>,
    notices: Notices,
    remote: Remote,
    rooms: Rooms,
    state_wait: StateWait,
    store: Store,
    /// By the ID of an event while it changes, and by that of a user while they add one.
    turns: Arc<Turns<String>>,
    added: Arc<Notify>,
}

pub(super) fn now() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}

pub(super) fn draft_of(event: &DelayedEvent) -> Result<Draft> {
    let (sender, state_key) = (event.sender.clone(), event.state_key.clone());
    Ok(Draft {
        sender,
        kind: Draft::kind_named(&event.kind),
        state_key,
        content: content_from(&event.content)?,
    }
    .sticky_for(event.sticky_for))
}

impl Scheduler {
    pub(crate) fn start(
        store: Store,
        (rooms, indexer): (Rooms, Indexer),
        accounts: Accounts,
        limiters: Arc<Limiters>,
        notices: Notices,
        remote: Remote,
        state_wait: StateWait,
    ) -> Self {
        let (turns, added) = (Turns::new(1).into(), Arc::default());
        let scheduler = Self {
            accounts,
            indexer,
            limiters,
            notices,
            remote,
            rooms,
            state_wait,
            store,
            turns,
            added,
        };
        spawn_service("delayed events", scheduler.clone().run());
        scheduler
    }

    pub(super) async fn transaction_scope(
        &self,
        user: &UserId,
        device: &DeviceId,
    ) -> Result<String> {
        let (user, device) = (user.to_owned(), device.to_owned());
        Ok(self.store.read(move |store| store.transaction_scope(&user, &device)).await?)
    }

    /// The ID of the event that `user` has scheduled by the request whose digest is `request`.
    pub(super) async fn made_by(&self, user: &UserId, request: &str) -> Result<Option<String>> {
        let (user, request) = (user.to_owned(), request.to_owned());
        Ok(self.store.read(move |store| store.delay_id_beginning(&user, &request)).await?)
    }

    /// `event` has the digest of its request for an ID. Gives its whole ID, which ends in a secret.
    pub(super) async fn add(&self, mut event: DelayedEvent, session: &Session) -> Result<String> {
        let (_turn, sender) =
            (self.turns.take(event.sender.to_string()).await, event.sender.clone());
        if let Some(id) = self.made_by(&sender, &event.id).await? {
            return Ok(id);
        }
        event.id += &hex::encode(rand::random::<[u8; 16]>());
        let id = event.id.clone();
        let scheduled = self.store.read(move |store| store.scheduled_by(&sender)).await?;
        if scheduled.len() >= SCHEDULED_EVENTS {
            let until_the_next = Duration::from_millis(scheduled[0].1.saturating_sub(now()));
            return Err(MatrixError::limit_exceeded(until_the_next));
        }
        let mut batch = Batch::default();
        batch.schedule_event(event, &session.device_id);
        if session.device().is_ok() {
            batch.drop_event_unless_logged_in(&id);
        }
        // Even a commit that fails may have reached the disk.
        let outcome = self.store.commit(batch).await;
        self.added.notify_one();
        outcome?;
        let why = "The device has been logged out";
        let kept = self.get(&id).await?.map(|_| id);
        kept.ok_or_else(|| MatrixError::new(StatusCode::UNAUTHORIZED, "M_UNKNOWN_TOKEN", why))
    }

    async fn get(&self, id: &str) -> Result<Option<DelayedEvent>> {
        let id = id.to_owned();
        Ok(self.store.read(move |store| store.delayed_event(&id)).await?)
    }

    pub(super) async fn get_own(&self, user: &UserId, id: &str) -> Result<DelayedEvent> {
        let event = self.get(id).await?.filter(|event| event.sender == user);
        event.ok_or_else(|| MatrixError::not_found("You have no such delayed event"))
    }

    pub(super) async fn act(&self, user: &UserId, id: &str, action: Action) -> Result<()> {
        let _turn = self.turns.take(id.to_owned()).await;
        if action != Action::Cancel && self.accounts.is_suspended(user).await? {
            return Err(suspension::refusal());
        }
        let event = self.get_own(user, id).await?;
        let too_late = |why: &str| {
            Err(MatrixError::new(StatusCode::CONFLICT, ErrorCode::Unknown, why.to_owned()))
        };
        let outcome: Option<Value> = event.outcome.as_ref().map(|it| json!(it));
        let is_sent = match &outcome {
            Some(outcome) => outcome["event_id"].is_string(),
            None => self.sent_as(&event).await?.is_some(),
        };
        let why_not_sent = outcome.as_ref().and_then(|it| it["error"]["error"].as_str());
        match (action, outcome.is_some()) {
            (Action::Send, false) => {
                self.finalise(&event, json!({ "event_id": self.send(&event).await? })).await
            }
            (Action::Send, true) if is_sent => Ok(()),
            _ if is_sent => too_late("The event has been sent"),
            (Action::Cancel, true) => Ok(()),
            (_, true) => too_late(why_not_sent.unwrap_or("The event has been cancelled")),
            (Action::Cancel, false) => self.finalise(&event, json!({})).await,
            (Action::Restart, false) => {
                let mut batch = Batch::default();
                batch.restart_delayed_event(&event, now());
                Ok(self.store.commit(batch).await.map(drop)?)
            }
        }
    }

    /// [`Self::act`] for whoever has been given the ID, at its sender's rate.
    pub(super) async fn act_by_id(&self, id: &str, action: Action) -> Result<()> {
        let event = self.get(id).await?;
        let sender = event.ok_or_else(|| MatrixError::not_found("No such delayed event"))?.sender;
        if action == Action::Restart {
            self.limiters.changes.admit(&sender)?;
        }
        self.act(&sender, id, action).await
    }

    async fn run(self) {
        let (mut sending, mut begun) = (FuturesUnordered::new(), HashSet::new());
        loop {
            let Ok(soonest) = self.store.read(|it| it.scheduled_soonest(SENT_AT_ONCE)).await else {
                sleep(RETRY_AFTER).await;
                continue;
            };
            let now = now();
            let wait =
                soonest.iter().find(|it| it.due > now).map(|it| LONGEST_SLEEP_MS.min(it.due - now));
            for id in next_in_line(&self.rooms, soonest, now) {
                if begun.insert(id.clone()) {
                    sending.push(async {
                        if let Err(error) = self.send_if_due(&id).await {
                            tracing::debug!("a delayed event must wait: {error}");
                            sleep(RETRY_AFTER).await;
                        }
                        id
                    });
                }
            }
            tokio::select! {
                Some(id) = sending.next() => {
                    begun.remove(&id);
                }
                () = sleep(Duration::from_millis(wait.unwrap_or(0))), if wait.is_some() => {}
                () = self.added.notified() => {}
            }
        }
    }

    /// Fails if the fault is ours, and may pass.
    async fn send_if_due(&self, id: &str) -> Result<()> {
        let _turn = self.turns.take(id.to_owned()).await;
        let is_due = |it: &DelayedEvent| it.outcome.is_none() && it.since + it.delay <= now();
        let Some(event) = self.get(id).await?.filter(is_due) else { return Ok(()) };
        let outcome = match self.send(&event).await {
            Ok(event_id) => json!({ "event_id": event_id }),
            Err(error) if error.status().is_server_error() || error.status() == 429 => {
                return Err(error);
            }
            Err(error) => {
                json!({ "error": { "errcode": error.errcode().as_str(), "error": error.message() } })
            }
        };
        self.finalise(&event, outcome).await
    }

    async fn send(&self, event: &DelayedEvent) -> Result<OwnedEventId> {
        if let Some(id) = self.sent_as(event).await? {
            return Ok(id);
        }
        match self.lost_send(event).await? {
            LostSend::None => {}
            LostSend::Found(id) => return Ok(id),
            LostSend::Unknown => {
                let why =
                    "The server was restored from a backup. This may have been sent and redacted";
                return Err(MatrixError::new(StatusCode::CONFLICT, ErrorCode::Unknown, why));
            }
        }
        self.accounts.require_unlocked(&event.sender).await?;
        if self.accounts.is_suspended(&event.sender).await? {
            return Err(suspension::refusal());
        }
        self.limiters.changes.admit(&event.sender)?;
        let room = find(&self.rooms, &event.room_id).await?;
        let draft = draft_of(event)?;
        if draft.stated_membership() == Some(Membership::Leave) {
            self.notices.check_may_leave(&event.sender, room.id()).await?;
        }
        self.check_relation(&room, event).await?;
        send((self.state_wait, &self.remote), &room, draft, transaction_of(event), false).await
    }

    /// As for a message that is sent at once.
    pub(super) async fn check_relation(&self, room: &Room, event: &DelayedEvent) -> Result<()> {
        if event.state_key.is_some() {
            return Ok(());
        }
        relations::check_new(&self.indexer, room, &draft_of(event)?, &transaction_of(event)).await
    }

    async fn sent_as(&self, event: &DelayedEvent) -> Result<Option<OwnedEventId>> {
        let Some(room) = self.rooms.get(&event.room_id) else { return Ok(None) };
        sent_under(&room, transaction_of(event)).await
    }

    async fn lost_send(&self, event: &DelayedEvent) -> Result<LostSend> {
        let Some(room) = self.rooms.get(&event.room_id) else { return Ok(LostSend::None) };
        // It may take a peer to show that the disk is old.
        room.caught_up().await;
        let restored = self.store.read(Store::time_since_restore).await?;
        let scheduled = Duration::from_millis(now().saturating_sub(event.since));
        if restored.is_none_or(|ago| ago > scheduled) {
            return Ok(LostSend::None);
        }
        self.state_wait.until_caught_up(&room).await?;
        let (draft, since) = (draft_of(event)?, event.since);
        Ok(room.read(move |view| lost_sends::find(view, &draft, since)).await?)
    }

    async fn finalise(&self, event: &DelayedEvent, mut outcome: Value) -> Result<()> {
        let (mut batch, now) = (Batch::default(), now());
        // A copy here would outlast the event's redaction and its expiry.
        if outcome["event_id"].is_string() {
            batch.empty_delayed_event(&event.id);
        }
        outcome["finalised_ts"] = now.into();
        batch.finalise_delayed_event(event, &outcome, now, FINALISED_EVENTS);
        Ok(self.store.commit(batch).await.map(drop)?)
    }
}

/// The IDs of the events that are due and wait for no other. In its room, an event follows the
/// earlier ones of its sender, and those that set the same state. Under partial state a change
/// of members or powers may have to wait, and so holds up only others of its kind.
fn next_in_line(rooms: &Rooms, soonest: Vec<Scheduled>, now: u64) -> Vec<String> {
    let (mut senders, mut slots, mut next) = (HashSet::new(), HashSet::new(), Vec::new());
    let mut moderators = HashSet::new();
    for Scheduled { id, due, sender, room_id, kind, state_key } in soonest {
        let may_wait = matches!(&*kind, "m.room.member" | "m.room.power_levels")
            && rooms.get(&room_id).is_some_and(|room| room.status().state.is_partial());
        let line = (room_id.clone(), sender);
        let is_first_of_sender = match may_wait {
            true => moderators.insert(line.clone()) && !senders.contains(&line),
            false => senders.insert(line),
        };
        let is_first_in_slot = state_key.is_none_or(|key| slots.insert((room_id, kind, key)));
        if due <= now && is_first_of_sender && is_first_in_slot {
            next.push(id);
        }
    }
    next
}

/// No device has an empty ID.
fn transaction_of(DelayedEvent { id, sender, .. }: &DelayedEvent) -> ClientTransaction {
    ClientTransaction {
        user: sender.clone(),
        device: "".into(),
        scope: DELAYED_SCOPE.into(),
        id: id.as_str().into(),
    }
}
