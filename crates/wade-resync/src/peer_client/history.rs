//! Fetching stretches of a room's history.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use futures_util::future::join_all;
use ruma::{EventId, OwnedEventId};
use serde_json::value::RawValue;
use wade_graph::{Body, FullState, HistoryVisibility, Pdu, RoomState, Unverified, Verified};
use wade_keys::{
    KeyNeed, Route,
    verify::{parse, usable},
};
use wade_limits::sizes;
use wade_net::Limits;
use wade_protocol::backfill;
use wade_rooms::{History, Link, View};

use super::PeerClient;
use crate::failure::{Failure, Result};

/// A server that is well gives a page within this time.
pub const PROMPT_PAGE: Duration = Duration::from_secs(5);
/// As many as Synapse serves.
pub const EVENTS_IN_A_PAGE: usize = 100;
/// They go in the URL, where they take 5 kB. Proxies allow 8.
pub const MAX_STARTING_POINTS: usize = 100;
/// An event has up to 20 parents, so a longer list of lacking events is false.
const MOST_LACKING: usize = MAX_STARTING_POINTS + 20 * EVENTS_IN_A_PAGE;

/// A peer's answer, of which nothing is verified or stored yet.
pub struct RawPage {
    events: Vec<(Unverified, Box<RawValue>)>,
    rejected: Vec<OwnedEventId>,
    /// What a Wade server says that it lacks, of the events asked for and the parents of those given.
    pub lacking: Option<Vec<OwnedEventId>>,
}

impl RawPage {
    /// For events from before our join that a peer has given in another way.
    pub fn of(events: impl Iterator<Item = Unverified>) -> Self {
        let events = events.map(|event| (event.json().to_owned(), event));
        let events = events.map(|(json, event)| (event, json)).collect();
        Self { events, rejected: Vec::new(), lacking: None }
    }

    pub fn links(&self) -> impl Iterator<Item = Link> {
        self.events.iter().map(|(event, _)| Link::of(event.claimed()))
    }

    /// Its events, of which only what their IDs cover can be relied on.
    pub fn claimed(&self) -> impl Iterator<Item = &Pdu> {
        self.events.iter().map(|(event, _)| event.claimed())
    }

    /// What a server would have given for all of `from`, out of its answers for `parts` of that.
    pub fn merge(parts: Vec<Self>, from: &[OwnedEventId]) -> Self {
        let length = parts.iter().map(|part| part.events.len()).max().unwrap_or(0);
        let mut whole = Self { events: vec![], rejected: vec![], lacking: Some(vec![]) };
        for part in parts {
            whole.events.extend(part.events);
            whole.rejected.extend(part.rejected);
            whole.lacking = whole.lacking.zip(part.lacking).map(|(a, b)| [a, b].concat());
        }
        if whole.events.len() > length {
            whole.keep_deepest(from, length);
        }
        whole
    }

    /// Makes it what its server would have given for `from`, with a limit of `length`.
    pub fn keep_deepest(&mut self, from: &[OwnedEventId], length: usize) {
        let deepest = Link::walk_back(from, self.links()).into_iter().take(length);
        let mut deepest = HashSet::<_>::from_iter(deepest.map(|link| link.id));
        self.events.retain(|(event, _)| deepest.remove(event.id()));
    }
}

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
        let page = self.ask_for_history(from.clone(), EVENTS_IN_A_PAGE, timeout).await?;
        self.store_history(from, page).await
    }

    /// Has the room store `page`, which is the answer for `from`.
    pub async fn store_history(&self, from: Vec<OwnedEventId>, page: RawPage) -> Result<History> {
        self.store_page(from, page, |_| true).await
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
        let boundary = view.has_excerpts().then(|| view.status().join_boundary.clone());
        let is_old = move |event: &Pdu| boundary.as_ref().is_some_and(|it| it.is_after(event));
        let page = self.ask_for_history(from.clone(), limit, timeout).await?;
        self.store_page(from, page, is_old).await
    }

    /// The deepest of the events `from` and their ancestors.
    pub async fn ask_for_history(
        &self,
        mut from: Vec<OwnedEventId>,
        limit: usize,
        timeout: Duration,
    ) -> Result<RawPage> {
        let (version, id) = (self.room.version(), self.room.id().to_owned());
        from.truncate(MAX_STARTING_POINTS);
        let limits = Limits { timeout, max_bytes: sizes::PAGE_ANSWER as u64 };
        let request = |limit| backfill::Request::new(id.clone(), from.clone(), limit);
        let backfill::Response { mut pdus, mut rejected, mut lacking, .. } =
            self.ask_for_page(limit, request, limits).await?;
        pdus.truncate(2 * EVENTS_IN_A_PAGE);
        rejected.truncate(pdus.len());
        lacking.take_if(|ids| ids.len() > MOST_LACKING);
        let read = move |json: Box<_>| Some((usable(parse(version, &id, &json))?, json));
        let events = self.clients.verifier.map(pdus, read).await.into_iter().flatten().collect();
        Ok(RawPage { events, rejected, lacking })
    }

    async fn store_page(
        &self,
        from: Vec<OwnedEventId>,
        page: RawPage,
        is_wanted: impl Fn(&Pdu) -> bool,
    ) -> Result<History> {
        let (source, room) = (self.by(Route::Backfill).before_our_join(), &self.room);
        let links = Vec::from_iter(page.links());
        let ids = Vec::from_iter(links.iter().map(|link| link.id.clone()));
        let boundary = room.status().join_boundary;
        let changes = page.claimed().filter(|it| it.state_key().is_some() && boundary.is_after(it));
        let changes = Vec::from_iter(changes.map(Pdu::hash));
        let (mut disowned, mut bare, mut wanted) = (page.rejected, Vec::new(), Vec::new());
        for (event, json) in page.events {
            let is_bare = event.body() == Body::Redacted && event.claimed().state_key().is_none();
            bare.extend(is_bare.then(|| event.id().to_owned()));
            wanted.extend(is_wanted(event.claimed()).then_some(json));
        }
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
        let news = verified.iter().filter(|copy| !boundary.is_after(copy));
        join_all(news.map(|copy| self.recover_content_later(copy))).await;
        verified.extend(members.into_iter().filter(|it| !has_key.contains(it.id())));
        source.hold(verified).await?;
        let unusable = room.read(move |view| unusable_ancestors(view, &from, links)).await?;
        // The page's states are asked for one by one, and each would wait anew for the key of its own.
        for change in changes.into_iter().filter(|it| unusable.contains_key(&it.event_id())) {
            self.clients.keyless_since.age(change);
        }
        let withheld = room.read(|view| held_whole(view, bare.into_iter())).await?;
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

/// See [`History::unusable`]. The `links` are those of the answer's events.
fn unusable_ancestors(
    view: &View,
    from: &[OwnedEventId],
    links: Vec<Link>,
) -> wade_rooms::Result<BTreeMap<OwnedEventId, Vec<OwnedEventId>>> {
    let mut found = BTreeMap::new();
    for Link { id, parents, .. } in Link::walk_back(from, links.into_iter()) {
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
