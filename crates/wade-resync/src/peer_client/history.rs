//! Fetching stretches of a room's history.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use futures_util::future::join_all;
use ruma::{EventId, OwnedEventId};
use serde_json::value::RawValue;
use wade_graph::{Body, FullState, HistoryVisibility, Pdu, RoomState, Verified};
use wade_keys::{
    KeyNeed, Route,
    verify::{parse, usable},
};
use wade_limits::sizes;
use wade_net::Limits;
use wade_protocol::backfill;
use wade_rooms::{History, View};

use super::PeerClient;
use crate::failure::{Failure, Result};

/// A server that is well gives a page within this time.
pub const PROMPT_PAGE: Duration = Duration::from_secs(5);
/// As many as Synapse serves.
pub const EVENTS_IN_A_PAGE: usize = 100;
/// They go in the URL, where they take 5 kB. Proxies allow 8.
pub const MAX_STARTING_POINTS: usize = 100;

impl PeerClient {
    /// A witness's key alone proves no change of state in history. But one that we lack is taken if it
    /// would be as a new event: its server is out of reach, and the key fits that server's others.
    async fn sift_history(&self, page: Vec<Box<RawValue>>) -> Result<Vec<Verified>> {
        let (room, verifier) = (&self.room, &self.clients.verifier);
        let mut verified = verifier.sift(&self.way_in(), room, page.clone()).await?;
        // A scroll passes what is left out here, so a key that is only late is waited for.
        let missing = self.missing_keys(&page, &verified).await;
        if !missing.is_empty() {
            self.clients.keys.await_sources(missing, &self.server).await;
            verified = verifier.sift(&self.way_in().without_waiting(), room, page.clone()).await?;
        }
        let unproven = verified.iter().filter(|event| !event.is_proven());
        let unproven = HashSet::<_>::from_iter(unproven.map(|event| event.id().to_owned()));
        if unproven.is_empty() {
            return Ok(verified);
        }
        let view = room.view();
        let if_lacking = move |json: Box<RawValue>| {
            let event = parse(view.version(), view.id(), &json).ok()?;
            (unproven.contains(event.id()) && view.find(event.id()).ok()?.is_none()).then_some(json)
        };
        let lacking = verifier.map(page, if_lacking).await.into_iter().flatten().collect();
        let proven = verifier.sift(&self.by(Route::MissingEvents).way_in(), room, lacking).await?;
        verified.retain(|event| proven.iter().all(|better| better.id() != event.id()));
        verified.extend(proven);
        Ok(verified)
    }

    /// The keys that we lack for the events of `page` that are neither held nor `verified`.
    async fn missing_keys(&self, page: &[Box<RawValue>], verified: &[Verified]) -> Vec<KeyNeed> {
        if verified.len() == page.len() {
            return Vec::new();
        }
        let (view, verifier, way) = (self.room.view(), &self.clients.verifier, self.way_in());
        let needs = move |json: Box<RawValue>| {
            let event = parse(view.version(), view.id(), &json).ok()?;
            view.find(event.id()).ok()?.is_none().then(|| Vec::from_iter(KeyNeed::of(&event)))
        };
        let needs = verifier.map(page.to_vec(), needs).await.into_iter().flatten().flatten();
        needs.filter(|need| !verifier.has_key(&way, need)).collect()
    }

    /// Has the room store a page of the events `from` and their ancestors.
    pub async fn fetch_history(
        &self,
        from: Vec<OwnedEventId>,
        timeout: Duration,
    ) -> Result<History> {
        self.fetch_page(from, EVENTS_IN_A_PAGE, timeout, |_| true).await
    }

    /// The same for an excerpt. A user can name any event, and one that is news must come as news.
    /// So what does not seem old is not stored, and counts as [unusable](History::unusable).
    pub async fn fetch_excerpt(
        &self,
        from: Vec<OwnedEventId>,
        limit: usize,
        timeout: Duration,
    ) -> Result<History> {
        let view = self.room.view();
        let boundary = view.has_excerpts().then_some(view.status().join_boundary);
        let is_old = move |event: &Pdu| boundary.is_some_and(|it| it.is_after(event));
        self.fetch_page(from, limit, timeout, is_old).await
    }

    async fn fetch_page(
        &self,
        mut from: Vec<OwnedEventId>,
        limit: usize,
        timeout: Duration,
        is_wanted: impl Fn(&Pdu) -> bool + Clone + Send + Sync + 'static,
    ) -> Result<History> {
        let (source, room, verifier) =
            (self.by(Route::Backfill), &self.room, &self.clients.verifier);
        from.truncate(MAX_STARTING_POINTS);
        let limits = Limits { timeout, max_bytes: sizes::PAGE_ANSWER as u64 };
        let request = |limit| backfill::Request::new(room.id().into(), from.clone(), limit);
        let backfill::Response { pdus: mut events, rejected: mut disowned, .. } =
            self.ask_for_page(limit, request, limits).await?;
        events.truncate(2 * EVENTS_IN_A_PAGE);
        disowned.truncate(events.len());

        let (version, id) = (room.version(), room.id().to_owned());
        let link = move |json: Box<_>| {
            let event = usable(parse(version, &id, &json))?;
            let link = (event.id().to_owned(), event.prev_events().to_vec());
            let is_bare = event.body() == Body::Redacted && event.claimed().state_key().is_none();
            let bare = is_bare.then(|| event.id().to_owned());
            Some((link, bare, is_wanted(event.claimed()).then_some(json)))
        };
        let (links, bare, wanted): (Vec<_>, Vec<_>, Vec<_>) =
            verifier.map(events, link).await.into_iter().flatten().collect();
        let ids = Vec::from_iter(links.iter().map(|(id, _)| id.clone()));
        let wanted = Vec::from_iter(wanted.into_iter().flatten());
        tracing::debug!(events = wanted.len(), "a page of the history has come");
        let (verified, members) =
            tokio::join!(source.sift_history(wanted.clone()), source.members_cited_by(wanted));
        let mut verified = verified?;
        tracing::debug!(
            new = verified.len(),
            members = members.len(),
            "a page of the history is verified"
        );
        let has_key = HashSet::<_>::from_iter(verified.iter().map(|event| event.id().to_owned()));
        let others = Vec::from_iter(ids.iter().filter(|&id| !has_key.contains(id)).cloned());
        disowned.extend(room.read(move |view| held_on_nobodys_word(view, others)).await?);
        // What is no history may yet be added as a missing parent, and nobody then asks for it.
        let boundary = room.status().join_boundary;
        let news = verified.iter().filter(|copy| !boundary.is_after(copy));
        join_all(news.map(|copy| self.recover_content_later(copy))).await;
        verified.extend(members.into_iter().filter(|it| !has_key.contains(it.id())));
        source.hold(verified).await?;
        let unusable = room.read(move |view| unusable_ancestors(view, from, links)).await?;
        let withheld = room.read(|view| held_whole(view, bare.into_iter().flatten())).await?;
        Ok(History { events: ids, disowned, withheld, unusable, ..History::default() })
    }

    /// The server's word on the state before `event`, if that closes history to later members.
    /// Usually its list has the setting of the state at `participation`, and no event need be fetched.
    pub async fn strict_state_before(
        &self,
        event: &EventId,
        participation: u32,
        timeout: Duration,
    ) -> Result<Option<FullState>> {
        if !self.may_tell_state(event).await? {
            return Ok(None);
        }
        let ids = self.state_ids(event, timeout).await?;
        let listed = ids.clone();
        if self.room.read(move |view| view.has_setting_of(participation, &listed)).await? {
            return Ok(None);
        }
        let state = self.assemble(event, &ids, timeout).await?;
        let state = state.map_err(|why| Failure::bad_answer(&self.server, why))?;
        let setting = move |view: &View| HistoryVisibility::in_state(view, RoomState::Full(state));
        Ok((self.room.read(setting).await? < HistoryVisibility::Shared).then_some(state))
    }
}

/// See [`History::unusable`]. The `links` are the answer's events, each with its parents.
fn unusable_ancestors(
    view: &View,
    mut unvisited: Vec<OwnedEventId>,
    links: Vec<(OwnedEventId, Vec<OwnedEventId>)>,
) -> wade_rooms::Result<BTreeMap<OwnedEventId, Vec<OwnedEventId>>> {
    let (mut links, mut found) = (BTreeMap::from_iter(links), BTreeMap::new());
    while let Some(id) = unvisited.pop() {
        let Some(parents) = links.remove(&id) else { continue };
        unvisited.extend_from_slice(&parents);
        if view.find(&id)?.is_none() {
            found.insert(id, parents);
        }
    }
    Ok(found)
}

fn held_whole(
    view: &View,
    events: impl Iterator<Item = OwnedEventId>,
) -> wade_rooms::Result<Vec<OwnedEventId>> {
    events.filter_map(|id| view.has_intact(&id).map(|is| is.then_some(id)).transpose()).collect()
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
