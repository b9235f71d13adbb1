//! Fetching the history before a participation, when a user scrolls back to it.

use std::{hash::Hash, sync::Arc, time::Duration};

use futures_util::future::join_all;
use quick_cache::sync::Cache;
use rand::seq::SliceRandom;
use ruma::{OwnedEventId, OwnedServerName};
use tokio::time::{self, Instant};
use wade_resync::{
    failure::{Failure, RemoteError, Result},
    fetch::Sources,
    peer_client::{MAX_STARTING_POINTS, PeerClient, Precedent},
};
use wade_rooms::{History, Room, Stop};
use wade_tasks::{joined, spawn};

use super::Remote;

/// How long a user waits. The work goes on for the next request to find.
const DEADLINE: Duration = Duration::from_secs(10);
const STATE_TIMEOUT: Duration = Duration::from_secs(90);

const SERVERS_TO_TRY: usize = 5;
const DRAWN_BY_LOT: usize = 20;
/// How far we read on past a page whose states the server cannot tell, to work them out ourselves.
const MAX_PAGES_AHEAD: usize = 10;
/// So many pages can reach the room's creation from this depth.
const SHORT_HISTORY: u64 = 1000;
/// A page can have a hundred authors.
const MAX_ASKED_FOR_CONTENT: usize = 12;

const FAILURES_LAST: Duration = Duration::from_mins(5);
const MAX_FAILURES: usize = 256;

/// The servers or rooms with which backfill has lately failed. Or each page would wait for them anew.
#[derive(Clone)]
pub(super) struct RecentFailures<K>(Arc<Cache<K, Instant>>);

impl<K: Eq + Hash> RecentFailures<K> {
    pub(super) fn new() -> Self {
        Self(Cache::new(MAX_FAILURES).into())
    }

    pub(super) fn insert(&self, key: K) {
        self.0.insert(key, Instant::now());
    }

    pub(super) fn includes(&self, key: &K) -> bool {
        self.0.get(key).is_some_and(|since| since.elapsed() < FAILURES_LAST)
    }
}

impl RecentFailures<OwnedServerName> {
    fn note(&self, failure: &Failure) {
        if let Failure::Peer(server, error) = failure
            && error.refusal().is_none()
        {
            self.insert(server.clone());
        }
    }
}

/// An answer has the deepest ancestors of the events named. One that is left out while the others
/// move on would later fill a whole answer with what we have already, so the longest-waiting are named.
fn starting_points(mut frontier: Vec<OwnedEventId>) -> Vec<OwnedEventId> {
    // The rest are drawn by lot, or events that nobody serves could shut out all the others.
    let waiting_longest = frontier.len().min(MAX_STARTING_POINTS - DRAWN_BY_LOT);
    frontier[waiting_longest..].shuffle(&mut rand::rng());
    frontier.truncate(MAX_STARTING_POINTS);
    frontier
}

/// What became of a gap's frontier.
#[derive(PartialEq, Eq)]
enum Frontier {
    Moved,
    /// Those who answered had none of it.
    Lost,
    OutOfReach,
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
                    let outcome = remote.fill(&room, participation, gap.frontier).await?;
                    if outcome == Frontier::Lost
                        && room.pass_lost_history(participation).await?
                        && let Some(gap) = room.read(move |view| view.gap(participation)).await?
                    {
                        remote.fill(&room, participation, gap.frontier).await?;
                    }
                    Ok::<_, Failure>(())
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
        frontier: Vec<OwnedEventId>,
    ) -> Result<Frontier> {
        let frontier = starting_points(frontier);
        let mut sources = Sources::new(&room.status());
        let mut servers = Vec::new();
        for _ in 0..SERVERS_TO_TRY {
            servers.extend(sources.next(&servers));
        }
        servers.sort_by_cached_key(|server| self.silent.includes(server));
        let mut outcome = Frontier::OutOfReach;
        for (tried, server) in servers.iter().enumerate() {
            let source = self.peer_clients.source(room, server.clone());
            match self.fill_from(&source, participation, frontier.clone()).await {
                Ok(None) => outcome = Frontier::Lost,
                Ok(Some(events)) => {
                    self.fetch_content(&source, events, &servers[tried + 1..]).await?;
                    return Ok(Frontier::Moved);
                }
                Err(failure @ Failure::Room(wade_rooms::Error::Store(_))) => return Err(failure),
                Err(failure) => tracing::debug!(room = %room.id(), "no backfill: {failure}"),
            }
            // A server's answer comes first, since it also says which events it has rejected.
            if tried == 0 && room.backfill_from_store(participation).await? {
                return Ok(Frontier::Moved);
            }
        }
        Ok(outcome)
    }

    /// Gives the events of the server's answer, if any of them has been added.
    async fn fill_from(
        &self,
        source: &PeerClient,
        participation: u32,
        frontier: Vec<OwnedEventId>,
    ) -> Result<Option<Vec<OwnedEventId>>> {
        let (room, server) = (&source.room, &source.server);
        let mut history = self.fetch_history(source, frontier).await?;
        let (mut added, mut asked, mut read_from, mut pages_ahead) = (0, None, None, 0);
        loop {
            let outcome = room.backfill(participation, history.clone()).await?;
            added += outcome.added;
            let needed = outcome.needs_state.filter(|needed| asked.as_ref() != Some(needed));
            let Some((event, stop)) = needed else {
                return Ok((added > 0).then_some(history.events));
            };
            // A short history is better than one server's word, which nobody would check (ruling 9).
            if stop == Stop::Visibility
                && room.status().join_boundary.depth <= SHORT_HISTORY
                && pages_ahead < MAX_PAGES_AHEAD
                && read_from.replace(event.clone()).as_ref() != Some(&event)
            {
                pages_ahead += 1;
                self.fetch_history(source, vec![event]).await?;
                continue;
            }
            asked = Some((event.clone(), stop));
            let state = source.learn_state(&event, &Precedent::default(), STATE_TIMEOUT).await;
            let state =
                match state.and_then(|it| it.map_err(|why| Failure::bad_answer(server, why))) {
                    Ok(state) => Some(state),
                    // Synapse tells no state at an event that it has rejected, and no server does at
                    // one from before its own join.
                    Err(failure) if failure.refusal().is_some() => None,
                    Err(failure) => return Err(failure),
                };
            match (stop, state) {
                (Stop::UnconfirmedAuth, Some(state)) => {
                    room.supply_state(&event, state, server.clone()).await?;
                }
                (Stop::UnconfirmedAuth, None) => history.disowned.push(event),
                (Stop::Visibility, state) => {
                    if state.is_none() && pages_ahead < MAX_PAGES_AHEAD {
                        pages_ahead += 1;
                        self.fetch_history(source, vec![event.clone()]).await?;
                    }
                    history.states.insert(event, state);
                }
            }
        }
    }

    async fn fetch_history(&self, source: &PeerClient, from: Vec<OwnedEventId>) -> Result<History> {
        source.fetch_history(from).await.inspect_err(|failure| self.silent.note(failure))
    }

    /// A server may lack the content of `events` that our users may read, because its own may not.
    /// So their authors are asked for it, and then the `others`.
    async fn fetch_content(
        &self,
        source: &PeerClient,
        events: Vec<OwnedEventId>,
        others: &[OwnedServerName],
    ) -> Result<()> {
        let (room, events) = (&source.room, Arc::new(events));
        let mut asked = vec![source.server.clone(), room.status().us];
        loop {
            let events = events.clone();
            let lacking = room.read(move |view| view.lacking_content(&events)).await?;
            let authors = lacking.iter().map(|event| event.sender().server_name().to_owned());
            let will_do = |server: &_| !asked.contains(server) && !self.silent.includes(server);
            let next = authors.chain(others.iter().cloned()).find(will_do);
            let Some(server) =
                next.filter(|_| !lacking.is_empty() && asked.len() < MAX_ASKED_FOR_CONTENT)
            else {
                join_all(lacking.iter().map(|event| source.note_redacted_copy(event.hash()))).await;
                return Ok(());
            };
            let from = lacking.iter().map(|event| event.id().to_owned());
            let other = self.peer_clients.source(room, server.clone());
            if let Err(failure) = self.fetch_history(&other, from.collect()).await {
                tracing::debug!(room = %room.id(), "no content for the history: {failure}");
            }
            asked.push(server);
        }
    }
}
