//! Redacting all of one user's messages, in the background.
//!
//! A job is on disk before it is acknowledged. After a restart it searches again, and counts what it had redacted.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    time::Duration,
};

use futures_util::StreamExt;
use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedUserId,
    RoomId, TransactionId, UserId,
    events::{StateEventType, TimelineEventType},
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::sleep;
use wade_federation::Remote;
use wade_graph::{AuthEvents, Draft, EventIndex, Graph, Lookup, Membership, Slot};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_rooms::{Error, LogEntry, Room, Rooms, View};
use wade_store::{Batch, Store, StreamPosition};
use wade_tasks::{Backoff, joined, spawn};

use crate::{admin::Admin, history, rooms};

/// In each room, as in Synapse.
const DEFAULT_LIMIT: usize = 1000;
const JOBS_REMEMBERED: u32 = 256;
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(1));

/// Carries the jobs out. Cheap to clone.
#[derive(Clone)]
pub struct Redactions {
    store: Store,
    rooms: Rooms,
    remote: Remote,
}

#[derive(Default, Deserialize, Serialize)]
pub(crate) struct Progress {
    status: Status,
    redacted: u64,
    /// Why, by the ID of the event, or of a room whose history could not be read.
    failed_redactions: BTreeMap<String, String>,
}

#[derive(Clone, Copy, Default, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
enum Status {
    #[default]
    Active,
    Complete,
}

#[derive(Deserialize)]
struct Body {
    /// Empty for all.
    rooms: Vec<OwnedRoomId>,
    reason: Option<String>,
    limit: Option<usize>,
}

#[derive(Clone, Deserialize, Serialize)]
struct Job {
    user: OwnedUserId,
    admin: OwnedUserId,
    reason: Option<String>,
    limit: usize,
    /// Empty for all.
    rooms: Vec<OwnedRoomId>,
    /// When it was ordered, by the clock and in the stream.
    time: MilliSecondsSinceUnixEpoch,
    position: u64,
    #[serde(skip)]
    is_resumed: bool,
}

/// The messages of one room that a job has found.
#[derive(Default)]
struct Found {
    all: BTreeSet<EventIndex>,
    /// Those that it has yet to redact, the newest first.
    new: Vec<OwnedEventId>,
    /// How many it had redacted before a restart, and has yet to count.
    done_before: u64,
}

pub(crate) async fn start(
    (store, rooms, redactions): (Store, Rooms, Redactions),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let (user, body): (OwnedUserId, Body) = (request.path_arg(0)?, request.json()?);
    if body.rooms.iter().any(|id| rooms.get(id).is_none()) {
        return Err(rooms::unknown());
    }
    let job = Job {
        user,
        admin: admin.user_id.clone(),
        reason: body.reason,
        limit: body.limit.unwrap_or(DEFAULT_LIMIT),
        rooms: body.rooms,
        time: MilliSecondsSinceUnixEpoch::now(),
        position: store.position().0,
        is_resumed: false,
    };
    if !is_known(&store, &rooms.all(), &job.user, job.is_about_our_user()).await? {
        return Err(MatrixError::not_found("No such user"));
    }
    // A job that is on disk must run, even if the admin hangs up meanwhile.
    joined(spawn(async move {
        let (id, mut batch) = (TransactionId::new().to_string(), Batch::default());
        batch.add_redaction_job(&id, &json!(job).to_string());
        store.commit(batch).await?;
        admin.did(format_args!("is redacting the messages of {}", job.user));
        spawn(redactions.carry_out(id.clone(), job));
        Ok(Json(json!({ "redact_id": id })))
    }))
    .await
}

pub(crate) async fn status(store: Store, _: Admin, request: Incoming) -> Result<Json<Progress>> {
    let id = request.path_args()[0].clone();
    let outcome = store.read(move |store| store.outcome_of_redaction_job(&id)).await?;
    match outcome.ok_or_else(|| MatrixError::not_found("No such job"))? {
        Some(outcome) => serde_json::from_str(&outcome).map(Json).map_err(MatrixError::internal),
        None => Ok(Json(Progress::default())),
    }
}

impl Redactions {
    /// Resumes the jobs that a restart has cut short. This blocks.
    pub fn start(store: Store, rooms: Rooms, remote: Remote) -> wade_store::Result<Self> {
        let redactions = Self { store, rooms, remote };
        for (id, job) in redactions.store.unfinished_redaction_jobs()? {
            let job = serde_json::from_str(&job).map_err(wade_store::Error::damaged)?;
            spawn(redactions.clone().carry_out(id, Job { is_resumed: true, ..job }));
        }
        Ok(redactions)
    }

    async fn carry_out(self, id: String, mut job: Job) {
        let mut pause = BACKOFF.first;
        while let Err(error) = self.attempt(&id, &job).await {
            tracing::warn!(user = %job.user, "redacting will go on in {pause:?}: {error}");
            sleep(pause).await;
            (pause, job.is_resumed) = (BACKOFF.after(pause), true);
        }
    }

    async fn attempt(&self, id: &str, job: &Job) -> Result<()> {
        let (user, is_ours) = (job.user.clone(), job.is_about_our_user());
        // In this order, so that a room which comes back in between is on one of the lists.
        let lost = self.store.read(move |store| lost_rooms(store, &user, is_ours)).await?;
        let (mut rooms, mut batch) = (self.rooms.all(), Batch::default());
        rooms.retain(|room| job.covers(room.id()));
        let mut progress = Progress { status: Status::Complete, ..Progress::default() };
        for room in lost {
            if job.covers(&room) && rooms.iter().all(|it| it.id() != room) {
                let why = "the room has not come back since the restore, and was not searched";
                progress.failed_redactions.insert(room.to_string(), why.to_owned());
            }
        }
        job.run(&self.remote, rooms, &mut progress).await;
        batch.finish_redaction_job(id, &json!(progress).to_string(), JOBS_REMEMBERED);
        Ok(self.store.commit(batch).await.map(drop)?)
    }
}

/// Whether `user` has an account here, or may ever have been in one of `rooms`.
async fn is_known(store: &Store, rooms: &[Room], user: &UserId, is_ours: bool) -> Result<bool> {
    let (slot, user) = (Slot::member(user), user.to_owned());
    if store.read(move |store| store.account(&user)).await?.is_some() {
        return Ok(true);
    }
    let mut rooms = history::once_current(rooms.to_vec());
    while let Some((room, is_current)) = rooms.next().await {
        match room.read(move |view| view.status().state.lookup(view, slot)).await? {
            _ if !is_current => return Ok(true),
            Lookup::Absent => {}
            Lookup::Unknown if is_ours => {}
            Lookup::Unknown | Lookup::Found(_) => return Ok(true),
        }
    }
    Ok(false)
}

/// The rooms that were lost with a disk, and in which somebody here could have redacted `user`.
fn lost_rooms(store: &Store, user: &UserId, is_ours: bool) -> Result<Vec<OwnedRoomId>> {
    let (admins, mut joins) = (store.admins()?, store.lost_joins()?);
    joins.retain(|join| !join.peers.is_empty());
    joins.retain(|join| if is_ours { join.user == user } else { admins.contains(&join.user) });
    Ok(joins.into_iter().map(|join| join.room).collect())
}

impl Job {
    fn is_about_our_user(&self) -> bool {
        self.user.server_name() == self.admin.server_name()
    }

    fn covers(&self, room: &RoomId) -> bool {
        self.rooms.is_empty() || self.rooms.iter().any(|id| id == room)
    }

    /// Whether the job has been resumed, and `event` has come since it was ordered.
    fn came_meanwhile(&self, view: &View, event: EventIndex) -> wade_rooms::Result<bool> {
        if !self.is_resumed {
            return Ok(false);
        }
        let end = view.mark(StreamPosition(self.position))?.map(|mark| mark.log_end);
        Ok(view.live_entry(event)?.is_some_and(|entry| Some(entry.log_index) >= end))
    }

    /// What is here goes first in every room, since fetching the rest can take long.
    async fn run(&self, remote: &Remote, rooms: Vec<Room>, progress: &mut Progress) {
        let (mut rooms, mut begun) = (history::once_current(rooms), Vec::new());
        while let Some((room, is_current)) = rooms.next().await {
            begun.push((self.redact_in(&room, Found::default(), progress).await, room, is_current));
        }
        for (found, room, was_current) in begun {
            let finished = async { self.finish_in(remote, &room, found?, progress).await };
            let why = match finished.await {
                Ok(true) if was_current => continue,
                Ok(_) => history::INCOMPLETE.to_owned(),
                Err(error) => error.to_string(),
            };
            progress.failed_redactions.insert(room.id().to_string(), why);
        }
    }

    /// Goes through the history that is not here yet. Says whether it has all been searched.
    async fn finish_in(
        &self,
        remote: &Remote,
        room: &Room,
        found: Found,
        progress: &mut Progress,
    ) -> Result<bool> {
        let may_have_more = || {
            let user = self.user.clone();
            room.read(move |view| may_have_unfetched_messages(view, &user))
        };
        if found.all.len() >= self.limit || !may_have_more().await? {
            return Ok(true);
        }
        // Full state may show that they were never there.
        if !history::has_full_state(room).await {
            return Ok(false);
        } else if !may_have_more().await? {
            return Ok(true);
        }
        let (user, admin) = (self.user.clone(), self.admin.clone());
        if room.read(move |view| redactors(view, &user, admin)).await?.is_empty() {
            let why = "its older history was not searched, since nobody here may redact in it";
            return room
                .read(history::is_whole)
                .await?
                .then_some(true)
                .ok_or_else(|| MatrixError::forbidden(why));
        }
        let is_whole = history::fetch(remote, room).await?;
        Ok(self.redact_in(room, found, progress).await?.all.len() >= self.limit || is_whole)
    }

    /// Redacts the messages that are here, but for those that were `found` before.
    async fn redact_in(&self, room: &Room, found: Found, progress: &mut Progress) -> Result<Found> {
        let (user, admin) = (self.user.clone(), self.admin.clone());
        let senders = room.read(move |view| redactors(view, &user, admin)).await?;
        let mut found = self.messages_in(room, found).await?;
        progress.redacted += std::mem::take(&mut found.done_before);
        for message in found.new.drain(..) {
            let mut outcome =
                Err("no admin of this server is in the room and may redact it".to_owned());
            for sender in &senders {
                match room.send(self.draft(sender, &message), None).await {
                    // A user who has been muted may not even redact their own messages.
                    Err(Error::Unauthorized(_)) => {}
                    sent => {
                        outcome = sent.map_err(|error| error.to_string());
                        break;
                    }
                }
            }
            match outcome {
                Ok(_) => progress.redacted += 1,
                Err(why) => drop(progress.failed_redactions.insert(message.to_string(), why)),
            }
        }
        Ok(found)
    }

    async fn messages_in(&self, room: &Room, found: Found) -> wade_rooms::Result<Found> {
        let (job, slot) = (self.clone(), Slot::member(&self.user));
        if let Lookup::Absent =
            room.read(move |view| view.status().state.lookup(view, slot)).await?
        {
            return Ok(found);
        }
        let visit = move |view: &View, LogEntry { event, .. }: &LogEntry, found: &mut Found| {
            // No join ends the search, since its sender decides whether it looks like their first.
            if found.all.len() >= job.limit {
                return Ok(ControlFlow::Break(()));
            }
            if event.sender() == job.user
                && event.state_key().is_none()
                && *event.kind() != TimelineEventType::RoomRedaction
                && view.is_for_clients(event)?
                // A restore can resume a job weeks later, when its user has long been forgiven.
                && !(event.origin_server_ts() > job.time && job.came_meanwhile(view, event.index)?)
                && !found.all.contains(&event.index)
            {
                match view.shown(event.clone())?.redacted_because {
                    None => found.new.push(event.id().to_owned()),
                    Some(redaction)
                        if redaction.sender().server_name() == view.status().us
                            && job.came_meanwhile(view, redaction.index)? =>
                    {
                        found.done_before += 1;
                    }
                    Some(_) => return Ok(ControlFlow::Continue(())),
                }
                found.all.insert(event.index);
            }
            Ok(ControlFlow::Continue(()))
        };
        history::search(room, found, visit).await
    }

    fn draft(&self, sender: &UserId, message: &OwnedEventId) -> Draft {
        let mut content = CanonicalJsonObject::from([("redacts".into(), message.as_str().into())]);
        content.extend(self.reason.clone().map(|reason| ("reason".into(), reason.into())));
        let (sender, kind) = (sender.to_owned(), TimelineEventType::RoomRedaction);
        Draft { sender, kind, state_key: None, content }
    }
}

/// Our own users' messages were made here, unless they were in the room before we lost a disk.
/// One of their joins has then come from another server.
fn may_have_unfetched_messages(view: &View, user: &UserId) -> wade_rooms::Result<bool> {
    let (slot, is_ours) = (Slot::member(user), user.server_name() == view.status().us);
    let mut member = match view.status().state.lookup(view, slot)? {
        Lookup::Absent => return Ok(false),
        Lookup::Found(entry) if is_ours => Some(view.event(entry.event)?),
        Lookup::Found(_) | Lookup::Unknown => return Ok(!is_ours),
    };
    while let Some(event) = member {
        if event.membership() == Some(Membership::Join)
            && view.log_entry(event.index)?.is_none_or(|entry| entry.is_backfilled())
        {
            return Ok(true);
        }
        member = AuthEvents::load(view, &event.auth)?.in_slot(slot).cloned();
    }
    Ok(false)
}

/// Who may send the redactions: the user themselves, or else `admin`, or else another admin. No other
/// user is ever spoken for. It takes no power to redact a user of one's own server.
fn redactors(
    view: &View,
    user: &UserId,
    admin: OwnedUserId,
) -> wade_rooms::Result<Vec<OwnedUserId>> {
    let mut found = Vec::new();
    let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
    let powers = AuthEvents::select(view, view.status().state, &slots, &AuthEvents::default())?;
    for candidate in [user.to_owned(), admin].into_iter().chain(view.store().admins()?) {
        let is_ours = user.server_name() == view.status().us;
        if view.is_joined(&candidate)? && (is_ours || powers.may_redact(view.version(), &candidate))
        {
            found.push(candidate);
        }
    }
    Ok(found)
}
