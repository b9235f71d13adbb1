//! Fetching an old event by its ID, and those around it, without the history that lies between it and
//! our join (journal/old-events-by-id.md).

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedServerName, UInt, api::Direction,
};
use tokio::time::{self, Instant};
use wade_limits::reading::BACKFILLS;
use wade_resync::{
    failure::{Failure, RemoteError, Result},
    peer_client::{EVENTS_IN_A_PAGE, MAX_STARTING_POINTS, PROMPT_PAGE},
};
use wade_rooms::{Cut, Excerpt, History, Links, Room, View};
use wade_tasks::{joined, spawn};

use super::{
    Backfill, Remote,
    backfill::{Purpose, is_denial},
};

const DRAWN_BY_LOT: usize = 20;
/// After this long the next server is asked too.
const HEAD_START: Duration = Duration::from_millis(700);
/// How long a user waits for one event. The work goes on for the next request to find.
const DEADLINE: Duration = Duration::from_secs(5);
/// How many pages are fetched for one side of a cut.
const MOST_PAGES: usize = 10;
/// Going forwards, we aim this many events ahead.
const STRIDE: usize = 32;
/// An event that is more generations ahead than this is not worth walking back from.
const LONGEST_STRIDE: u64 = 200;

/// Whether the room's servers have an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Existence {
    /// It may be no old event, or not for our users to read.
    Possible,
    Denied,
    /// No server has answered in time.
    Unheard,
}

impl Remote {
    /// Fetches the event `id`, if it may be from history that we lack.
    pub async fn fetch_old_event(
        &self,
        room: &Room,
        id: &EventId,
    ) -> Result<Existence, RemoteError> {
        let is_wanted = async || {
            let id = id.to_owned();
            room.read(move |view| view.may_be_unfetched(&id)).await
        };
        if !is_wanted().await? {
            return Ok(Existence::Possible);
        } else if self.is_denied(room, id) {
            return Ok(Existence::Denied);
        }
        let (remote, ours, wanted) = (self.clone(), room.clone(), id.to_owned());
        let work = spawn(async move {
            if remote.fetch_excerpt(&ours, vec![wanted.clone()], 1).await?.is_some() {
                return Ok(Existence::Possible);
            }
            Ok::<_, Failure>(Existence::Denied)
        });
        // It may be news that is on its way, which must not wait for a slow server.
        let arrival = async {
            while is_wanted().await? {
                time::sleep(HEAD_START / 10).await;
            }
            Ok(Existence::Possible)
        };
        tokio::select! {
            outcome = joined(work) => match outcome {
                Err(Failure::Peer(..)) => Ok(Existence::Unheard),
                outcome => Ok(outcome?),
            },
            outcome = arrival => outcome,
            () = time::sleep(DEADLINE) => Ok(Existence::Unheard),
        }
    }

    /// Whether all the servers that were lately asked for `id` have said that they lack it.
    pub fn is_denied(&self, room: &Room, id: &EventId) -> bool {
        self.denied.includes(&(room.id().to_owned(), id.to_owned()))
    }

    /// Has backfill reach `id` if that is near, so that it and all that follows it have rows.
    pub async fn backfill_if_near(&self, room: &Room, id: &EventId) -> Result<(), RemoteError> {
        let id = id.to_owned();
        self.backfill_while(room, move |view| view.gap_near(&id)).await
    }

    /// Fetches a bounded number of pages, each in the gap before the participation that `next` gives.
    pub async fn backfill_while(
        &self,
        room: &Room,
        next: impl Fn(&View) -> wade_rooms::Result<Option<u32>> + Clone + Send + 'static,
    ) -> Result<(), RemoteError> {
        for _ in 0..BACKFILLS {
            match room.read(next.clone()).await? {
                Some(gap) if self.backfill(room, gap).await? == Backfill::Grown => {}
                _ => break,
            }
        }
        Ok(())
    }

    /// Up to `limit` events before `cut`. Where no server has any, history ends.
    pub async fn excerpt_before(
        &self,
        room: &Room,
        cut: &Cut,
        limit: usize,
    ) -> Result<Excerpt, RemoteError> {
        let cut = cut.clone();
        self.completed(room, move |view, links| view.excerpt_before(&cut, links, limit)).await
    }

    /// See [`View::excerpt_beside`]. If some is still lacking, the next call goes on fetching.
    pub async fn excerpt_beside(
        &self,
        room: &Room,
        cut: &Cut,
        limit: usize,
    ) -> Result<Excerpt, RemoteError> {
        let cut = cut.clone();
        self.completed(room, move |view, links| view.excerpt_beside(&cut, links, limit)).await
    }

    /// What `walk` gives once a few pages of what it lacks have been fetched.
    async fn completed(
        &self,
        room: &Room,
        walk: impl Fn(&View, &Links) -> wade_rooms::Result<Excerpt> + Clone + Send + 'static,
    ) -> Result<Excerpt, RemoteError> {
        let read = move |links: Links| {
            let walk = walk.clone();
            room.read(move |view| walk(view, &links))
        };
        let mut links = Links::new();
        for _ in 0..MOST_PAGES {
            let excerpt = read(links.clone()).await?;
            if excerpt.lacking.is_empty() {
                return Ok(excerpt);
            }
            self.fetch_lacking(room, excerpt.lacking, &mut links).await?;
        }
        Ok(read(links).await?)
    }

    /// Up to `limit` events after `cut`, unless no server helps us find them.
    ///
    /// No request gives an event's children. So we ask for an event by a slightly later date, and walk
    /// back from that. If it is too far ahead, we try a nearer date.
    pub async fn excerpt_after(
        &self,
        room: &Room,
        cut: &Cut,
        limit: usize,
    ) -> Result<Option<Excerpt>, RemoteError> {
        let beside = self.excerpt_beside(room, cut, limit).await?;
        if !beside.lacking.is_empty() {
            return Ok(None);
        } else if !beside.events.is_empty() {
            return Ok(Some(beside));
        }
        let last = self.excerpt_before(room, cut, STRIDE).await?.events;
        let Some(too_deep) = last.first().map(|event| event.depth_after(LONGEST_STRIDE)) else {
            return Ok(None);
        };
        let mut times = Vec::from_iter(last.iter().map(|it| u64::from(it.origin_server_ts().0)));
        let oldest = times[times.len() - 1];
        // One wrong clock does not move the median.
        times.truncate(3);
        times.sort_unstable();
        let mut since = times[times.len() / 2];
        let (mut span, mut links) = (since.saturating_sub(oldest), Links::new());
        let mut pages = 0..MOST_PAGES;
        for _ in 0..MOST_PAGES {
            let date = MilliSecondsSinceUnixEpoch(UInt::new_saturating(since + span + 1));
            let Some(later) = self.nearest_event(room, date, Direction::Forward).await else {
                if std::mem::take(&mut span) == 0 {
                    break;
                }
                continue;
            };
            let mut is_too_far = true;
            loop {
                let (cut, id, known) = (cut.clone(), later.event_id.clone(), links.clone());
                let read = room.read(move |view| match view.find(&id)? {
                    Some(event) if event.depth() > too_deep => Ok(None),
                    _ => view.excerpt_after(&cut, &id, &known, limit).map(Some),
                });
                match read.await? {
                    Some(excerpt) if excerpt.lacking.is_empty() && excerpt.events.is_empty() => {
                        is_too_far = links.contains_key(&later.event_id);
                        break;
                    }
                    Some(excerpt) if excerpt.lacking.is_empty() => return Ok(Some(excerpt)),
                    Some(excerpt) if pages.next().is_some() => {
                        self.fetch_lacking(room, excerpt.lacking, &mut links).await?;
                    }
                    _ => break,
                }
            }
            match is_too_far && span > 0 {
                true => span /= STRIDE as u64,
                false => since = later.origin_server_ts.0.into(),
            }
        }
        Ok(None)
    }

    /// Adds to `links` what a walk must go through or do without from now on.
    async fn fetch_lacking(
        &self,
        room: &Room,
        lacking: Vec<OwnedEventId>,
        links: &mut Links,
    ) -> Result<()> {
        let from = starting_points(lacking);
        match self.fetch_excerpt(room, from.clone(), EVENTS_IN_A_PAGE).await? {
            Some(unusable) => links.extend(unusable),
            None => links.extend(from.into_iter().map(|lost| (lost, Vec::new()))),
        }
        Ok(())
    }

    /// Has the room judge up to `limit` of the events `from` and their ancestors, and gives those among
    /// them that it cannot. `None` if no server has any, or none but those that have been
    /// [out of reach for minutes](super::stuck_gaps).
    async fn fetch_excerpt(
        &self,
        room: &Room,
        from: Vec<OwnedEventId>,
        limit: usize,
    ) -> Result<Option<Links>> {
        room.check_space_to_fetch()?;
        let servers = self.history_sources(room, Vec::new()).await?;
        let ask = |server: OwnedServerName| {
            let (source, from) = (self.peer_clients.source(room, server), from.clone());
            async move {
                let work = async {
                    let mut page = source.fetch_excerpt(from, limit, PROMPT_PAGE).await?;
                    let History { unusable, .. } = page.clone();
                    let judged = self.fill_from(&source, Purpose::Excerpt, &mut page);
                    Ok((judged.await?.is_some() || !unusable.is_empty()).then_some(unusable))
                };
                (work.await, source.server)
            }
        };
        let (mut unasked, mut asking) = (servers.clone().into_iter(), FuturesUnordered::new());
        let (mut unheard, mut last_failure, began) = (servers.clone(), None, Instant::now());
        let is_given_up = |server: &OwnedServerName| self.stuck.is_given_up(room.id(), server);
        loop {
            asking.extend(unasked.next().map(ask));
            let is_any_denial = unheard.len() < servers.len();
            match time::timeout(HEAD_START, asking.next()).await {
                Ok(None) => break,
                Err(_) if is_any_denial && unheard.iter().all(is_given_up) => break,
                Err(_) => {}
                Ok(Some((Err(failure), _))) if !is_denial(&failure) => {
                    self.silent.note(&failure);
                    last_failure = Some(failure);
                }
                Ok(Some((outcome, server))) => {
                    self.stuck.record_answer(room.id(), &server);
                    if let Ok(Some(unusable)) = outcome {
                        return Ok(Some(unusable));
                    }
                    unheard.retain(|it| *it != server);
                }
            }
        }
        if unheard.is_empty() {
            from.iter().for_each(|id| self.denied.insert((room.id().to_owned(), id.clone())));
        }
        unheard.iter().for_each(|server| self.stuck.record_silence(room.id(), server, began));
        let is_lost = unheard.len() < servers.len() && unheard.iter().all(is_given_up);
        last_failure.filter(|_| !is_lost).map_or(Ok(None), Err)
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
