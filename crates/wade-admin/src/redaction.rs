//! Redacting all of one user's messages, in the background.
//!
//! A restart forgets a job. Starting it again carries on, since what is redacted already is skipped.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    sync::Arc,
};

use futures_util::StreamExt;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{
    CanonicalJsonObject, OwnedEventId, OwnedRoomId, OwnedUserId, TransactionId, UserId,
    events::{StateEventType, TimelineEventType},
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use wade_federation::Remote;
use wade_graph::{AuthEvents, Draft, EventIndex, Graph, Lookup, Membership, Slot};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_rooms::{Error, LogEntry, Room, Rooms, View};
use wade_store::Store;
use wade_tasks::spawn;

use crate::{admin::Admin, history, rooms};

/// In each room, as in Synapse.
const DEFAULT_LIMIT: usize = 1000;
const JOBS_REMEMBERED: usize = 256;

/// How the latest jobs stand, by their IDs.
#[derive(Clone)]
pub struct Redactions(Arc<Mutex<Cache<String, Progress>>>);

impl Default for Redactions {
    fn default() -> Self {
        Self(Arc::new(Cache::new(JOBS_REMEMBERED).into()))
    }
}

#[derive(Clone, Default, Serialize)]
pub(crate) struct Progress {
    status: Status,
    redacted: u64,
    /// Why, by the ID of the event, or of a room whose history could not be read.
    failed_redactions: BTreeMap<String, String>,
}

#[derive(Clone, Copy, Default, Serialize)]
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

struct Job {
    user: OwnedUserId,
    admin: OwnedUserId,
    reason: Option<String>,
    limit: usize,
}

/// The messages of one room that a job has found.
#[derive(Default)]
struct Found {
    all: BTreeSet<EventIndex>,
    /// Those that it has yet to redact, the newest first.
    new: Vec<OwnedEventId>,
}

pub(crate) async fn start(
    (store, rooms, remote, redactions): (Store, Rooms, Remote, Redactions),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let (user, body): (OwnedUserId, Body) = (request.path_arg(0)?, request.json()?);
    if body.rooms.iter().any(|id| rooms.get(id).is_none()) {
        return Err(rooms::unknown());
    }
    let (target, is_ours) = (user.clone(), user.server_name() == admin.user_id.server_name());
    // In this order, so that a room which comes back in between is on one of the lists.
    let lost = store.read(move |store| lost_rooms(store, &target, is_ours)).await?;
    let mut rooms = rooms.all();
    if !is_known(&store, &rooms, &user, is_ours).await? {
        return Err(MatrixError::not_found("No such user"));
    }
    rooms.retain(|room| body.rooms.is_empty() || body.rooms.iter().any(|id| id == room.id()));
    let mut progress = Progress::default();
    for room in lost {
        if body.rooms.is_empty() && rooms.iter().all(|it| it.id() != room) {
            let why = "the room has not come back since the restore, and was not searched";
            progress.failed_redactions.insert(room.to_string(), why.to_owned());
        }
    }
    admin.did(format_args!("is redacting the messages of {user}"));
    let limit = body.limit.unwrap_or(DEFAULT_LIMIT);
    let job = Job { user, admin: admin.user_id, reason: body.reason, limit };
    let id = TransactionId::new().to_string();
    redactions.0.lock().insert(id.clone(), progress.clone());
    let answer = json!({ "redact_id": id });
    spawn(async move {
        job.run(&remote, rooms, &mut progress).await;
        redactions.0.lock().insert(id, Progress { status: Status::Complete, ..progress });
    });
    Ok(Json(answer))
}

pub(crate) async fn status(
    redactions: Redactions,
    _: Admin,
    request: Incoming,
) -> Result<Json<Progress>> {
    let progress = redactions.0.lock().get(&request.path_args()[0]).cloned();
    progress.map(Json).ok_or_else(|| MatrixError::not_found("No such job since the server started"))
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
    joins.retain(|join| if is_ours { join.user == user } else { admins.contains(&join.user) });
    Ok(joins.into_iter().map(|join| join.room).collect())
}

impl Job {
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
        let (user, slot, limit) = (self.user.clone(), Slot::member(&self.user), self.limit);
        if let Lookup::Absent =
            room.read(move |view| view.status().state.lookup(view, slot)).await?
        {
            return Ok(found);
        }
        let visit = move |view: &View, LogEntry { event, .. }: &LogEntry, found: &mut Found| {
            // No join ends the search, since its sender decides whether it looks like their first.
            if found.all.len() >= limit {
                return Ok(ControlFlow::Break(()));
            }
            if event.sender() == user
                && event.state_key().is_none()
                && *event.kind() != TimelineEventType::RoomRedaction
                && view.is_for_clients(event)?
                && view.shown(event.clone())?.redacted_because.is_none()
                && found.all.insert(event.index)
            {
                found.new.push(event.id().to_owned());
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
