//! Asking which events make up the state before an event.

use std::{
    collections::{BTreeSet, HashMap},
    io::Read,
    sync::Arc,
    time::Duration,
};

use http::StatusCode;
use ruma::{EventId, OwnedEventId, api::federation::event::get_room_state_ids};
use serde::{
    Deserialize,
    de::{Error as _, IgnoredAny},
};
use tokio::time::Instant;
use wade_graph::{Event, EventHash, FullState, Graph};
use wade_keys::Route;
use wade_net::{Error::BadAnswer, Limits};
use wade_protocol::{
    Extended, Extension,
    digest::{Difference, Landmark},
    manifest::{self, Manifest},
    states::{self, SharedState},
};
use wade_rooms::{Error, StateIds, View};

use super::PeerClient;
use crate::{
    failure::{Failure, Result},
    large_answer::{MAX_EVENTS, Scanner},
    state_digest::digest_of,
};

/// A plain server may build a whole list before it sends any, and a manifest or a chunk is short.
const QUICKER_THAN_PLAIN: u32 = 5;
const BRIEF: Limits = Limits { timeout: Duration::from_secs(5), max_bytes: 4 << 20 };

/// The events whose states a server knows.
pub type Accounts = HashMap<OwnedEventId, Account>;

pub struct Account {
    /// `None` for a state that the server could not put briefly.
    pub ids: Option<Arc<StateIds>>,
    /// The server does not vouch for it.
    pub is_guess: bool,
}

impl PeerClient {
    /// The server's word on the state before `event`, which must be held.
    pub async fn state_ids(&self, event: &EventId, timeout: Duration) -> Result<Arc<StateIds>> {
        self.state_ids_beside(event, None, timeout).await
    }

    /// The same, where `second_hand` is another server's word on it, which the room has yet to be told.
    pub(crate) async fn state_ids_beside(
        &self,
        event: &EventId,
        second_hand: Option<FullState>,
        timeout: Duration,
    ) -> Result<Arc<StateIds>> {
        self.check_standing(event).await?;
        let (room, source) = (self.room.id(), &self.server);
        let (id, has_digests) = (event.to_owned(), self.has_digests());
        let near = move |view: &View| {
            let event = view.find(&id)?.ok_or(Error::Lacks(id))?;
            if !has_digests {
                return Ok(None);
            }
            // A second-hand key comes last, since a lie in it makes the answer a long one.
            let near =
                full_state_near(view, event.clone())?.or(second_hand.map(|state| (event, state)));
            near.map(|near| landmark(view, near)).transpose()
        };
        let (landmark, base) = self.room.read(near).await?.unzip();

        tracing::info!(%room, %source, %event, "asking for the state's event IDs");
        if landmark.is_none() && self.has_snapshots() && self.room.status().resync.is_some() {
            match self.first_state_ids(event, timeout / QUICKER_THAN_PLAIN).await {
                Err(Failure::Peer(_, error @ BadAnswer(_))) => {
                    tracing::warn!(%room, %source, %error, "its checkpoint is of no use");
                }
                outcome => return outcome.map(Arc::new),
            }
        }
        let answer = self.ask_for_ids(event, landmark.as_ref().map(Landmark::parameter), timeout);
        self.ids_in(answer.await?, base).map(Arc::new)
    }

    /// A plain server's list of the state before `event`, which need not be held. The caller knows that it may be asked.
    pub(crate) async fn whole_list(
        &self,
        event: &EventId,
        timeout: Duration,
    ) -> Result<Arc<StateIds>> {
        let (room, source) = (self.room.id(), &self.server);
        tracing::info!(%room, %source, %event, "asking for the state's event IDs");
        self.ids_in(self.ask_for_ids(event, None, timeout).await?, None).map(Arc::new)
    }

    /// Whether the server begins to list the state before `event` in time, and goes on. Only the list's start is read.
    pub(crate) async fn begins_to_list(&self, event: &EventId, timeout: Duration) -> bool {
        let request = get_room_state_ids::v1::Request::new(event.into(), self.room.id().into());
        let beginning = async {
            self.check_standing(event).await?;
            let answer = self.clients.bulk.begin(&self.server, request, timeout).await?;
            answer.check_flow().await.map_err(Failure::at(&self.server))
        };
        beginning.await.is_ok()
    }

    /// No server outside the room is asked for a state (ruling 9).
    pub(crate) async fn may_tell_state(&self, event: &EventId) -> Result<bool> {
        let (server, id) = (self.server.clone(), event.to_owned());
        let may_tell = move |view: &View| {
            view.may_tell_state(&server, &*view.find(&id)?.ok_or(Error::Lacks(id))?)
        };
        Ok(self.room.read(may_tell).await?)
    }

    async fn check_standing(&self, event: &EventId) -> Result<()> {
        match self.may_tell_state(event).await? {
            true => Ok(()),
            false => Err(Failure::bad_answer(&self.server, "it is not in the room")),
        }
    }

    /// Fetches a large room's members too, since their IDs alone would cost a third as much.
    async fn first_state_ids(&self, event: &EventId, timeout: Duration) -> Result<StateIds> {
        let _turn = self.whole_states().take(self.room.id().to_owned()).await;
        let asked = Instant::now();
        let mut answer = self.ask_for_ids(event, Some(manifest::PARAMETER.into()), timeout).await?;
        if let Some(depth) = answer.keyless_from {
            self.room.note_keyless_at(self.server.clone(), Some(depth)).await?;
        }
        let snapshot_route =
            if self.route == Route::StateAtJoin { Route::Snapshot } else { Route::State };
        match answer.manifest.take() {
            Some(manifest) => self.by(snapshot_route).gather(manifest, asked, timeout).await,
            None => self.ids_in(answer, None),
        }
    }

    async fn ask_for_ids(
        &self,
        event: &EventId,
        parameter: Option<String>,
        timeout: Duration,
    ) -> Result<Answer> {
        let request = get_room_state_ids::v1::Request::new(event.into(), self.room.id().into());
        let read = Answer::read;
        self.clients
            .bulk
            .spool_ids(
                &self.server,
                Extended { request, parameter, preference: None },
                timeout,
                read,
            )
            .await
    }

    fn ids_in(&self, answer: Answer, base: Option<FullState>) -> Result<StateIds> {
        let set = |ids: Vec<Id>| BTreeSet::from_iter(ids.into_iter().map(|id| id.0));
        match (answer.pdu_ids, base.zip(answer.difference)) {
            (Some(ids), _) => Ok(StateIds::Whole(self.without_forgone(ids))),
            (None, Some((base, Difference { removed, added }))) => Ok(StateIds::Relative {
                base,
                removed: set(removed),
                added: self.without_forgone(set(added)),
            }),
            (None, None) => Err(Failure::bad_answer(&self.server, "`pdu_ids` is missing")),
        }
    }

    fn without_forgone(&self, mut ids: BTreeSet<EventHash>) -> BTreeSet<EventHash> {
        self.room.status().forgone.iter().for_each(|event| _ = ids.remove(event));
        ids
    }

    fn has_snapshots(&self) -> bool {
        self.clients.keys.shares(&self.server, Extension::Snapshots)
    }

    /// A Wade server's word on the states before `events`, which must be held. `None` while the
    /// room has no full state for them to differ from, and if the server holds that we have left:
    /// it then answers only about one event at a time.
    pub(crate) async fn states_before(&self, events: &[OwnedEventId]) -> Result<Option<Accounts>> {
        let Some(id) = events.first().cloned() else { return Ok(None) };
        self.check_standing(&id).await?;
        let near = move |view: &View| {
            let near = full_state_near(view, view.find(&id)?.ok_or(Error::Lacks(id))?)?;
            near.map(|near| landmark(view, near)).transpose()
        };
        let Some((landmark, base)) = self.room.read(near).await? else { return Ok(None) };
        let (room, source, count) = (self.room.id(), &self.server, events.len());
        tracing::debug!(%room, %source, first = %events[0], count, "asking for several states");
        let request = states::Request::new(room.to_owned(), landmark, events.to_vec());
        let set = |ids: Vec<OwnedEventId>| ids.iter().filter_map(|id| EventHash::of(id)).collect();
        let mut accounts = Accounts::new();
        let answer = match self.send_within(request, BRIEF).await {
            Err(failure)
                if failure
                    .anybodys_refusal()
                    .is_some_and(|it| it.status == StatusCode::FORBIDDEN) =>
            {
                return Ok(None);
            }
            answer => answer?,
        };
        let guessed = BTreeSet::from_iter(answer.guessed);
        for SharedState { before, difference } in answer.states {
            let ids = difference.map(|Difference { removed, added }| {
                Arc::new(StateIds::Relative {
                    base,
                    removed: set(removed),
                    added: self.without_forgone(set(added)),
                })
            });
            for event in before {
                let is_guess = guessed.contains(&event);
                accounts.insert(event, Account { ids: ids.clone(), is_guess });
            }
        }
        Ok(Some(accounts))
    }

    pub fn has_digests(&self) -> bool {
        self.clients.keys.shares(&self.server, Extension::StateDigests)
    }
}

fn landmark(
    view: &View,
    (event, state): (Arc<Event>, FullState),
) -> Result<(Landmark, FullState), Error> {
    Ok((Landmark { event: event.id().to_owned(), digest: digest_of(view, state)? }, state))
}

/// Of the full states that we have, the one likeliest to be close to that before `event`.
fn full_state_near(
    view: &View,
    event: Arc<Event>,
) -> Result<Option<(Arc<Event>, FullState)>, Error> {
    let mut candidates = vec![event.clone()];
    candidates.extend(view.events_with_supplied_state()?);
    candidates.extend(view.status().heads.last().map(|&head| view.event(head)).transpose()?);
    candidates.sort_by_key(|candidate| candidate.depth().abs_diff(event.depth()));
    for candidate in candidates {
        if let Some(state) = view.meta(candidate.index)?.state_before().and_then(|s| s.full()) {
            return Ok(Some((candidate, state)));
        }
    }
    Ok(None)
}

#[derive(Default)]
pub(crate) struct Answer {
    pdu_ids: Option<BTreeSet<EventHash>>,
    difference: Option<Difference<Id>>,
    pub(crate) manifest: Option<Manifest>,
    keyless_from: Option<u64>,
}

impl Answer {
    pub(crate) fn read(file: impl Read) -> serde_json::Result<Self> {
        let (mut answer, mut json) = (Self::default(), Scanner::new(file));
        json.object(|json, name| match name {
            "pdu_ids" => {
                let mut ids = Vec::new();
                json.array(|json| match ids.len() {
                    MAX_EVENTS => Err(serde_json::Error::custom("it has too many IDs")),
                    _ => json.value().map(|Id(id)| ids.push(id)),
                })?;
                answer.pdu_ids = Some(BTreeSet::from_iter(ids));
                Ok(())
            }
            // A held event has its whole chain.
            "auth_chain_ids" => json.array(|json| json.value().map(|IgnoredAny| ())),
            "org.riverbendcommons.difference" => json.value().map(|it| answer.difference = it),
            "org.riverbendcommons.checkpoint" => json.value().map(|it| answer.manifest = it),
            "org.riverbendcommons.keyless_from" => json.value().map(|it| answer.keyless_from = it),
            _ => json.value().map(|IgnoredAny| ()),
        })?;
        json.end().map(|()| answer)
    }
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
struct Id(EventHash);

impl TryFrom<String> for Id {
    type Error = &'static str;

    fn try_from(id: String) -> Result<Self, Self::Error> {
        EventHash::parse(&id).map(Self).ok_or("not an event ID")
    }
}
