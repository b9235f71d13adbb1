//! Fetching the history before a participation, when a user scrolls back to it.

use std::{collections::HashSet, sync::Arc, time::Duration};

use quick_cache::sync::Cache;
use rand::seq::SliceRandom;
use ruma::{OwnedEventId, OwnedServerName, UInt};
use tokio::time::{self, Instant};
use wade_keys::{
    Route, WayIn,
    verify::{parse, usable},
};
use wade_net::Limits;
use wade_protocol::backfill;
use wade_resync::{
    failure::{Failure, RemoteError, Result},
    fetch::Sources,
    peer_client::Precedent,
};
use wade_rooms::{History, Room, Stop, View};
use wade_tasks::{joined, spawn};

use super::Remote;

/// How long a user waits. The work goes on for the next request to find.
const DEADLINE: Duration = Duration::from_secs(10);
const STATE_TIMEOUT: Duration = Duration::from_secs(90);
const LIMITS: Limits = Limits { timeout: Duration::from_secs(5), max_bytes: 8 << 20 };

/// As many as Synapse serves.
const EVENTS: u32 = 100;
/// They go in the URL.
const MAX_STARTING_POINTS: usize = 10;
const SERVERS_TO_TRY: usize = 5;

const ASKED_LAST_FOR: Duration = Duration::from_mins(5);
const MAX_SILENT: usize = 256;

/// The servers that have lately given no answer. Or each page would wait for a dead resident anew.
#[derive(Clone)]
pub(super) struct Silent(Arc<Cache<OwnedServerName, Instant>>);

impl Silent {
    pub(super) fn new() -> Self {
        Self(Cache::new(MAX_SILENT).into())
    }

    fn note(&self, server: &OwnedServerName, error: &wade_net::Error) {
        if error.refusal().is_none() {
            self.0.insert(server.clone(), Instant::now());
        }
    }

    fn includes(&self, server: &OwnedServerName) -> bool {
        self.0.get(server).is_some_and(|since| since.elapsed() < ASKED_LAST_FOR)
    }
}

impl Remote {
    /// Tries to extend the history before `participation`, and says whether it has grown. When no server
    /// helps it has not, which is no error: the gap stays open for another try.
    pub async fn backfill(&self, room: &Room, participation: u32) -> Result<bool, RemoteError> {
        let oldest =
            || room.read(move |view| view.gap(participation).map(|gap| gap.map(|gap| gap.oldest)));
        let Some(before) = oldest().await? else { return Ok(false) };
        let (remote, room) = (self.clone(), room.clone());
        let work = spawn(async move {
            let _turn = remote.backfills.take(room.id()).await;
            match room.read(move |view| view.gap(participation)).await? {
                Some(gap) if gap.oldest == before => {
                    remote.fill(&room, participation, gap.frontier).await
                }
                // Whoever had the turn before did it for us.
                _ => Ok(()),
            }
        });
        time::timeout(DEADLINE, joined(work)).await.unwrap_or(Ok(()))?;
        Ok(oldest().await? != Some(before))
    }

    async fn fill(
        &self,
        room: &Room,
        participation: u32,
        mut frontier: Vec<OwnedEventId>,
    ) -> Result<()> {
        // Half are drawn by lot, or a few events that nobody serves could shut out all the rest.
        let less_promising = frontier.len().saturating_sub(MAX_STARTING_POINTS / 2);
        frontier[..less_promising].shuffle(&mut rand::rng());
        frontier.drain(..frontier.len().saturating_sub(MAX_STARTING_POINTS));
        let mut sources = Sources::new(&room.status());
        let mut servers = Vec::new();
        for _ in 0..SERVERS_TO_TRY {
            servers.extend(sources.next(&servers));
        }
        servers.sort_by_cached_key(|server| self.silent.includes(server));
        for server in servers {
            match self.fill_from(room, participation, frontier.clone(), &server).await {
                Ok(0) => {}
                Ok(_) => break,
                Err(failure @ Failure::Room(wade_rooms::Error::Store(_))) => return Err(failure),
                Err(failure) => tracing::debug!(room = %room.id(), "no backfill: {failure}"),
            }
        }
        Ok(())
    }

    /// Gives the number of events that were added.
    async fn fill_from(
        &self,
        room: &Room,
        participation: u32,
        frontier: Vec<OwnedEventId>,
        server: &OwnedServerName,
    ) -> Result<usize> {
        let (transport, verifier) = (&self.peer_clients.transport, &self.peer_clients.verifier);
        let request = backfill::Request::new(room.id().into(), frontier, UInt::from(EVENTS));
        let answer = transport.send_within(server, request, LIMITS).await;
        let answer = answer.inspect_err(|error| self.silent.note(server, error));
        let backfill::Response { pdus: mut events, rejected: mut disowned, .. } =
            answer.map_err(Failure::at(server))?;
        events.truncate(2 * EVENTS as usize);
        disowned.truncate(events.len());

        let (version, id) = (room.version(), room.id().to_owned());
        let name = move |json: Box<_>| Some(usable(parse(version, &id, &json))?.id().to_owned());
        let ids = Vec::from_iter(verifier.map(events.clone(), name).await.into_iter().flatten());
        let way = WayIn::new(Route::Backfill, room, server);
        let verified = verifier.sift(&way, room, events).await?;
        let has_key = HashSet::<_>::from_iter(verified.iter().map(|event| event.id().to_owned()));
        let others = Vec::from_iter(ids.iter().filter(|&id| !has_key.contains(id)).cloned());
        disowned.extend(room.read(move |view| held_on_nobodys_word(view, others)).await?);
        let mut history = History { events: ids, disowned };
        let source = self.peer_clients.source(room, server.clone());
        source.by(Route::Backfill).hold(verified).await?;

        let (mut added, mut asked) = (0, None);
        loop {
            let outcome = room.backfill(participation, history.clone()).await?;
            added += outcome.added;
            let Some((event, stop)) = outcome.needs_state else { return Ok(added) };
            if asked.replace((event.clone(), stop)) == Some((event.clone(), stop)) {
                return Ok(added);
            }
            let state = source.learn_state(&event, &Precedent::default(), STATE_TIMEOUT).await;
            match state.and_then(|state| state.map_err(|why| Failure::bad_answer(server, why))) {
                Ok(state) => room.supply_state(&event, state, server.clone()).await?,
                // Synapse gives no state at an event that it has rejected.
                Err(failure) if stop == Stop::UnconfirmedAuth && failure.refusal().is_some() => {
                    history.disowned.push(event);
                }
                Err(failure) => return Err(failure),
            }
        }
    }
}

/// Those of `events` that are held without proof, and that the state at our join does not rest on.
/// A resident can slip in anything that way, in anybody's name, and no witness is asked about it.
fn held_on_nobodys_word(
    view: &View,
    events: Vec<OwnedEventId>,
) -> wade_rooms::Result<Vec<OwnedEventId>> {
    let (unlisted, mut found) = (view.status().unproven.unlisted(), Vec::new());
    for id in events {
        if !unlisted.is_empty() && view.find(&id)?.is_some_and(|it| unlisted.contains(&it.index)) {
            found.push(id);
        }
    }
    Ok(found)
}
