//! `/sync`, and its translation into the history's terms.

use std::{collections::HashMap, time::Duration};

use http::Method;
use serde::{Deserialize, Deserializer};
use serde_json::json;
use wade_lab_check::history::{Failure, Id, Members, Recorder, RoomUpdate};

use super::{Event, User, escape};

/// So long that a client which falls behind still gets no gap.
const TIMELINE_LIMIT: usize = 10_000;
/// What a real client asks for.
const USUAL_TIMELINE_LIMIT: usize = 20;

/// Where a client wants to be told of state. A server must correct either kind (ruling 6).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StateField {
    State,
    StateAfter,
}

pub(crate) struct SyncResponse {
    pub(crate) next_batch: String,
    pub(crate) room: Option<RoomEntry>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct RoomEntry {
    #[serde(skip)]
    pub(crate) left: bool,
    timeline: Events,
    state: Events,
    state_after: Option<Events>,
    summary: Summary,
    #[serde(rename = "org.riverbendcommons.partial_state")]
    pub(crate) partial: Option<bool>,
    #[serde(rename = "org.riverbendcommons.interim_state")]
    pub(crate) interim: bool,
    #[serde(rename = "org.riverbendcommons.withdrawn")]
    withdrawn: Withdrawn,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Events {
    #[serde(deserialize_with = "without_made_up")]
    events: Vec<Event>,
    limited: bool,
    prev_batch: Option<String>,
}

/// The lab's clients read the notice of withdrawn events, which those only repeat (ruling 6).
fn without_made_up<'de, D: Deserializer<'de>>(list: D) -> Result<Vec<Event>, D::Error> {
    #[derive(Deserialize)]
    struct Listed {
        event_id: String,
        state_key: Option<String>,
        #[serde(default)]
        unsigned: Unsigned,
    }
    #[derive(Default, Deserialize)]
    struct Unsigned {
        #[serde(default, rename = "org.riverbendcommons.made_up")]
        is_made_up: bool,
    }
    let real = Vec::<Listed>::deserialize(list)?.into_iter().filter(|it| !it.unsigned.is_made_up);
    Ok(real.map(|Listed { event_id, state_key, .. }| Event { event_id, state_key }).collect())
}

#[derive(Default, Deserialize)]
struct Summary {
    #[serde(rename = "m.joined_member_count")]
    joined: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Withdrawn {
    events: Vec<String>,
    state: Vec<(String, String)>,
}

impl User {
    /// Is shown every event after the first sync.
    pub(crate) async fn sync(
        &self,
        members: Members,
        field: StateField,
        since: Option<&str>,
        timeout: Duration,
    ) -> Result<SyncResponse, Failure> {
        let limit = since.map_or(USUAL_TIMELINE_LIMIT, |_| TIMELINE_LIMIT);
        self.sync_up_to(limit, members, field, since, timeout).await
    }

    /// Syncs as a chat client does, which is shown only the latest events if it falls behind.
    pub(crate) async fn follow(
        &self,
        since: Option<&str>,
        timeout: Duration,
    ) -> Result<SyncResponse, Failure> {
        let (members, field) = (Members::Lazy, StateField::StateAfter);
        self.sync_up_to(USUAL_TIMELINE_LIMIT, members, field, since, timeout).await
    }

    async fn sync_up_to(
        &self,
        limit: usize,
        members: Members,
        field: StateField,
        since: Option<&str>,
        timeout: Duration,
    ) -> Result<SyncResponse, Failure> {
        #[derive(Deserialize)]
        struct Body {
            next_batch: String,
            #[serde(default)]
            rooms: Rooms,
        }
        #[derive(Default, Deserialize)]
        #[serde(default)]
        struct Rooms {
            join: HashMap<String, RoomEntry>,
            leave: HashMap<String, RoomEntry>,
        }

        let filter = json!({ "room": {
            "state": { "lazy_load_members": members == Members::Lazy },
            "timeline": { "limit": limit },
        }});
        let path = format!(
            "/v3/sync?use_state_after={}&timeout={}&filter={}{}",
            field == StateField::StateAfter,
            timeout.as_millis(),
            escape(&filter.to_string()),
            since.map(|token| format!("&since={}", escape(token))).unwrap_or_default(),
        );
        let Body { next_batch, mut rooms } =
            self.request(Method::GET, &path, None).await?.json_aside().await?;
        let left = rooms.leave.remove(&self.room).map(|entry| RoomEntry { left: true, ..entry });
        Ok(SyncResponse { next_batch, room: rooms.join.remove(&self.room).or(left) })
    }
}

impl RoomEntry {
    pub(crate) fn timeline(&self) -> &[Event] {
        &self.timeline.events
    }

    pub(crate) fn prev_batch(&self) -> Option<&str> {
        self.timeline.prev_batch.as_deref()
    }

    pub(crate) fn is_limited(&self) -> bool {
        self.timeline.limited
    }

    pub(crate) fn to_update(&self, recorder: &Recorder) -> RoomUpdate {
        let set = |state: &Events| recorder.set(state.events.iter().map(Event::id));
        RoomUpdate {
            left: self.left,
            timeline: self.timeline().iter().map(Event::id).collect(),
            limited: self.timeline.limited,
            state: set(&self.state),
            state_after: self.state_after.as_ref().map(set),
            partial: self.partial,
            interim: self.interim,
            joined_count: self.summary.joined,
            withdrawn_events: self.withdrawn.events.iter().map(|id| Id::of(id)).collect(),
            withdrawn_state: self.withdrawn.state.clone(),
        }
    }
}
