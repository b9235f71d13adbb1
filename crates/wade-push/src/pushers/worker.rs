//! One pusher at work.
//!
//! Its position is saved after the gateway has taken everything before it. A crash in between
//! repeats a notification, which a gateway recognizes by its event ID.

use std::{
    collections::{BTreeSet, HashMap, HashSet, VecDeque},
    time::Duration,
};

use ruma::{OwnedEventId, OwnedRoomId};
use tokio::time::{Instant, sleep};
use wade_http::MatrixError;
use wade_poll::Poller;
use wade_store::{
    Batch, Store,
    change_index::Cursor,
    pushers::{PusherKey, PusherRecord},
};
use wade_tasks::Backoff;

use super::{
    gateway::{Gateway, Outcome},
    pending::{Pending, Push},
};
use crate::notifications::{Notifications, Recipient};

/// The pause after each look. In a busy room a pusher thus takes many events at a time.
const PAUSE: Duration = Duration::from_millis(500);
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_hours(1));
/// After so many errors in a row, the fault may be the notification's and not the gateway's.
const REFUSALS_IN_ORDER: usize = 2;
/// The next notification waits for as long.
const LONGEST_AFTER_A_REFUSAL: Duration = Duration::from_mins(1);
/// How many later notifications are then tried in one attempt.
const TRIED_BESIDE: usize = 8;
/// A notification is given up after failing in so many attempts in which another was taken. An
/// overloaded gateway, or one with a dead machine, also takes some and fails on others.
const STRIKES: usize = 5;
const WITHHELD_REMEMBERED: usize = 256;
/// How often the position is saved while nothing is pushed, so that a restart has little to redo.
const SAVE_EVERY: Duration = Duration::from_mins(10);

pub(super) struct Worker {
    store: Store,
    poller: Poller,
    notifications: Notifications,
    gateway: Gateway,
    key: PusherKey,
    since: Cursor,
    saved_at: Instant,
    /// The rooms that were unread at `since`. `None` before the first look.
    unread_rooms: Option<BTreeSet<OwnedRoomId>>,
    /// The highest number that the app's icon may be showing, and what the database has for that.
    badge: u64,
    saved_badge: u64,
    /// What the gateway has taken after `since`, before a failure.
    pushed: HashSet<OwnedEventId>,
    /// The last messages that it has taken and that [were withheld](Push::was_withheld).
    once_withheld: VecDeque<OwnedEventId>,
    /// Whether it has taken any in this attempt. It is then no use to wait ever longer.
    has_taken_one: bool,
    /// How many attempts in a row it has answered with an error.
    refusals: usize,
    /// See [`STRIKES`].
    strikes: HashMap<OwnedEventId, usize>,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("the gateway failed: {0}")]
    Gateway(#[from] wade_net::Error),
    #[error(transparent)]
    Ours(#[from] MatrixError),
}

impl Worker {
    pub(super) fn new(
        store: Store,
        poller: Poller,
        notifications: Notifications,
        gateway: Gateway,
        PusherRecord { key, position, badge, .. }: PusherRecord,
    ) -> Self {
        let (since, saved_at) = (Cursor { position, ..Cursor::default() }, Instant::now());
        let (unread_rooms, pushed) = (None, HashSet::new());
        Self {
            store,
            poller,
            notifications,
            gateway,
            key,
            since,
            saved_at,
            unread_rooms,
            badge,
            saved_badge: badge,
            pushed,
            once_withheld: VecDeque::new(),
            has_taken_one: false,
            refusals: 0,
            strikes: HashMap::new(),
        }
    }

    /// Ends only if the gateway rejects the pusher's key.
    pub(super) async fn run(mut self) {
        let mut backoff = BACKOFF.first;
        loop {
            match self.push_next().await {
                Ok(Outcome::KeyRejected) => return,
                Ok(Outcome::Done) => {
                    (backoff, self.has_taken_one) = (BACKOFF.first, false);
                    sleep(PAUSE).await;
                }
                Err(error) => {
                    if std::mem::take(&mut self.has_taken_one) {
                        backoff = BACKOFF.first;
                    }
                    tracing::info!(user = %self.key.user_id, ?backoff, "cannot push: {error}");
                    sleep(backoff).await;
                    backoff = BACKOFF.after(backoff);
                    if self.refusals > 0 {
                        backoff = backoff.min(LONGEST_AFTER_A_REFUSAL);
                    }
                }
            }
        }
    }

    /// Each attempt looks afresh, so that what has been read or redacted meanwhile is not pushed.
    async fn push_next(&mut self) -> Result<Outcome, Failure> {
        let (Pending { mut pushes, unread_rooms, has_new_preferences }, now) = self.wait().await?;
        let user = self.key.user_id.clone();
        // A locked account is told nothing, and its pusher may be a thief's.
        if self.store.read(move |store| store.is_locked(&user)).await.map_err(MatrixError::from)? {
            if !pushes.is_empty() {
                self.commit(|batch, key| batch.advance_pusher(key, now.position)).await?;
            }
            (self.since, self.unread_rooms) = (now, Some(unread_rooms));
            return Ok(Outcome::Done);
        }
        pushes.retain(|push| !self.once_withheld.contains(&push.event_id));
        let is_pending = |id: &OwnedEventId| pushes.iter().any(|push| push.event_id == *id);
        self.pushed.retain(is_pending);
        self.strikes.retain(|id, _| is_pending(id));
        // Even a call that fails may have reached the phone.
        self.badge = self.badge.max(unread_rooms.len() as u64);

        let due = Vec::from_iter(pushes.iter().filter(|it| !self.pushed.contains(&it.event_id)));
        // A failure ends the attempt, and a busy room has as many again in the next. So the quiet ones go first.
        let mut rooms = Vec::from_iter(due.chunk_by(|one, next| one.room_id == next.room_id));
        rooms.sort_by_key(|room| room.len());
        let mut due = Vec::from_iter(rooms.concat().into_iter().map(Some));
        due.sort_by_key(|&push| self.strikes_of(push));
        if due.is_empty() && (unread_rooms.len() as u64) < self.badge {
            due.push(None);
        }
        let outcome = self.notify_all(due, unread_rooms.len()).await;
        if let Ok(Outcome::KeyRejected) = outcome {
            self.commit(|batch, key| batch.remove_pusher(key)).await?;
            return Ok(Outcome::KeyRejected);
        }
        let is_worth_saving =
            !pushes.is_empty() || has_new_preferences || self.saved_at.elapsed() > SAVE_EVERY;
        if self.badge != self.saved_badge || outcome.is_ok() && is_worth_saving {
            self.save(if outcome.is_ok() { now } else { self.since }).await?;
        }
        outcome?;
        for push in pushes.into_iter().filter(|push| push.was_withheld) {
            self.once_withheld.truncate(WITHHELD_REMEMBERED - 1);
            self.once_withheld.push_front(push.event_id);
        }
        (self.since, self.unread_rooms) = (now, Some(unread_rooms));
        Ok(Outcome::Done)
    }

    /// In order, unless the gateway keeps failing on the first.
    async fn notify_all(
        &mut self,
        due: Vec<Option<&Push>>,
        unread_rooms: usize,
    ) -> Result<Outcome, wade_net::Error> {
        let (taken_before, mut failure) = (self.pushed.len(), None);
        let suspects = match self.refusals < REFUSALS_IN_ORDER || due.len() < 2 {
            true => Vec::new(),
            false => self
                .refused_beside_another(&due, unread_rooms)
                .await
                .inspect_err(|error| self.count(error))?,
        };
        for (place, push) in due.into_iter().enumerate() {
            let error = match self.notify(push, unread_rooms).await {
                Ok(Outcome::Done) => continue,
                Err(error) => error,
                end => return end,
            };
            let strikes = self.strikes_of(push);
            let is_suspect = error.anybodys_refusal().is_some()
                && self.pushed.len() > taken_before
                && (strikes > 0 || suspects.contains(&place));
            let Some(push) = push.filter(|_| is_suspect) else {
                failure = Some(error);
                break;
            };
            self.strikes.insert(push.event_id.clone(), strikes + 1);
            if strikes + 1 < STRIKES {
                failure = Some(error);
            } else {
                tracing::warn!(user = %self.key.user_id, "a gateway fails on one push: {error}");
                self.pushed.insert(push.event_id.clone());
            }
        }
        if let Some(error) = failure {
            self.count(&error);
            return Err(error);
        }
        self.refusals = 0;
        Ok(Outcome::Done)
    }

    /// Tries the first of `due` and then some others, until one is taken. Gives the places of those
    /// that were not. Any of the others may be as bad as the first, so they take turns.
    async fn refused_beside_another(
        &mut self,
        due: &[Option<&Push>],
        unread_rooms: usize,
    ) -> Result<Vec<usize>, wade_net::Error> {
        let (others, mut refused) = (1..due.len(), Vec::new());
        let start = (self.refusals - REFUSALS_IN_ORDER) * TRIED_BESIDE % others.len();
        let mut turns = others.clone().cycle().skip(start).take(others.len().min(TRIED_BESIDE));
        let mut place = 0;
        while let Err(error) = self.notify(due[place], unread_rooms).await {
            refused.push(place);
            place = turns.next().filter(|_| error.anybodys_refusal().is_some()).ok_or(error)?;
        }
        Ok(refused)
    }

    async fn notify(
        &mut self,
        push: Option<&Push>,
        unread_rooms: usize,
    ) -> Result<Outcome, wade_net::Error> {
        if push.is_some_and(|push| self.pushed.contains(&push.event_id)) {
            return Ok(Outcome::Done);
        }
        let outcome = self.gateway.notify(push, unread_rooms).await?;
        if let Outcome::Done = outcome {
            self.badge = unread_rooms as u64;
            self.has_taken_one |= push.is_some();
            self.pushed.extend(push.map(|push| push.event_id.clone()));
        }
        Ok(outcome)
    }

    fn strikes_of(&self, push: Option<&Push>) -> usize {
        push.and_then(|push| self.strikes.get(&push.event_id)).copied().unwrap_or(0)
    }

    fn count(&mut self, error: &wade_net::Error) {
        self.refusals = if error.anybodys_refusal().is_some() { self.refusals + 1 } else { 0 };
    }

    async fn wait(&self) -> Result<(Pending, Cursor), MatrixError> {
        let (notifications, user) = (self.notifications.clone(), self.key.user_id.clone());
        let (since, unread_rooms) = (self.since.position, self.unread_rooms.clone());
        let mut poll =
            self.poller.poll(&self.key.user_id, None, Some(self.since), Duration::from_hours(24));
        poll.next(move |store, snapshot| {
            let find =
                |it: &mut Recipient| Pending::find(store, it, &user, snapshot, since, unread_rooms);
            Ok((notifications.of(&user, find)?, snapshot.cursor))
        })
        .await
    }

    async fn save(&mut self, done: Cursor) -> Result<(), MatrixError> {
        let write = |batch: &mut Batch, key: &PusherKey| {
            batch.advance_pusher(key, done.position);
            batch.set_badge(key, self.badge);
        };
        self.commit(write).await?;
        (self.saved_badge, self.saved_at) = (self.badge, Instant::now());
        Ok(())
    }

    async fn commit(&self, write: impl FnOnce(&mut Batch, &PusherKey)) -> Result<(), MatrixError> {
        let mut batch = Batch::default();
        write(&mut batch, &self.key);
        Ok(self.store.commit(batch).await.map(drop)?)
    }
}
