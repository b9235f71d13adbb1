//! The newcomer's side of the [feed](wade_protocol::feed).
//!
//! It is only a short cut. Whatever it fails to bring is missed by some later event, and fetched.
//!
//! It also shows whether the resident is still there. The room hears of a join from its resident, and
//! pushes us nothing until then. So if the feed falls silent before that, we tell the room ourselves.

use std::{collections::VecDeque, mem::take, pin::pin, sync::Arc, time::Duration};

use futures_util::{
    Stream, StreamExt,
    future::{self, join_all},
    stream,
};
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName};
use serde_json::value::RawValue;
use tokio::{
    sync::{broadcast, mpsc, oneshot},
    time::{self, Instant},
};
use wade_delivery::inbound::joins::Pushers;
use wade_graph::{Body, EventHash, RoomVersion, Unverified, Verified};
use wade_keys::{
    KeyNeed, Refused, Route, WayIn,
    verify::{Outcome, Verifier, usable},
};
use wade_net::Limits;
use wade_protocol::{
    Extension,
    feed::{Page, Part, Request},
};
use wade_resync::peer_client::{PeerClients, RawPage};
use wade_rooms::{Arrival, Giver, History, HistoryEnd, Result, Room, Rooms, View};
use wade_tasks::{joined, spawn};

use super::{server_list::witnesses_with, sweep::once_parents_are_wanted};
use crate::membership::handshake::Signed;

const LIMITS: Limits = Limits { timeout: Duration::from_secs(10), max_bytes: 8 << 20 };
/// The room has heard of the join once this many pages in a row bring nothing.
const EMPTY_PAGES: u32 = 3;
const PAUSE_WHEN_EMPTY: Duration = Duration::from_millis(100);
/// Unless the resident doubts it. After a partition, each side must first take in the other's backlog.
const EMPTY_PAGES_IN_DOUBT: u32 = 20;
const LONGEST: Duration = Duration::from_secs(15);
/// A page takes one round trip. The first has twice as long, for its connection and for the join.
const SILENCE: Duration = Duration::from_secs(1);

/// Time for a cold request. A page then goes on without the events whose keys have not come, since a
/// server that is away must delay only its own.
const KEYS_WITHIN: Duration = Duration::from_millis(400);
/// How often we look whether a key has come that the first screen still lacks.
const LOOK_AGAIN: Duration = Duration::from_millis(100);

/// Most pages wait for the key of some server, and those waits must not add up.
const PAGES_AHEAD: usize = 8;

/// In place of a plain resident. The one whose first page comes first goes on, so a silent one costs nothing.
const WITNESSES_ASKED: usize = 2;

/// Pages that are being fetched and checked while the join is still under way. Dropping it ends that.
pub(super) struct Feed(oneshot::Sender<Room>);

struct Checked {
    news: Sorted,
    support: Sorted,
    history: History,
    shallow_news: Vec<OwnedEventId>,
}

#[derive(Clone, Default)]
struct Sorted {
    verified: Vec<Verified>,
    keyless: Vec<Unverified>,
}

impl FromIterator<Outcome> for Sorted {
    fn from_iter<I: IntoIterator<Item = Outcome>>(outcomes: I) -> Self {
        let mut sorted = Self::default();
        for outcome in outcomes {
            match outcome {
                Err(Refused::KeyUnavailable { event, .. }) => sorted.keyless.push(*event),
                decided => sorted.verified.extend(usable(decided)),
            }
        }
        sorted
    }
}

impl Feed {
    pub(super) fn open(
        peer_clients: PeerClients,
        rooms: Rooms,
        join: Signed,
        history_end: Option<HistoryEnd>,
        pushers: Arc<Pushers>,
        fed: broadcast::Sender<OwnedRoomId>,
    ) -> Self {
        let (sender, room) = oneshot::channel::<Room>();
        spawn(async move {
            let check = |page| {
                let way = WayIn::among(Route::JoinFeed, &rooms, join.event.room_id(), &join.server);
                let work = check(peer_clients.verifier.clone(), way, join.version, page);
                joined(spawn(work))
            };
            let (silent, mut silences) = mpsc::channel(1);
            let history = stream::iter(history_end.clone())
                .filter_map(|end| page_of_history(&peer_clients, &join, end))
                .then(&check);
            let news =
                pages(&peer_clients, join.clone(), history_end.map(Part::News), Some(silent))
                    .map(&check);
            let mut pages = Box::pin(stream::select(history, news.buffered(PAGES_AHEAD)));
            let (mut early, mut room) = (Vec::new(), room);
            let room = loop {
                tokio::select! {
                    biased;
                    room = &mut room => break room,
                    Some(page) = pages.next(), if early.len() < PAGES_AHEAD => early.push(page),
                }
            };
            let Ok(room) = room else { return };
            early.sort_by_key(|page| page.history.events.is_empty());
            let destination = Destination {
                peer_clients: peer_clients.clone(),
                room: room.clone(),
                giver: join.server.clone(),
                participation: room.status().log_end.participation(),
                fed,
            };
            let pouring = destination.pour(stream::iter(early).chain(pages));
            let telling = async {
                // In a storm the pages are merely late, and each second broadcast would make all later.
                if silences.recv().await.is_none()
                    || pushers.are_many_of(&room.status().destinations)
                {
                    return Ok(());
                }
                tracing::info!(room = %room.id(), "the resident is silent, so we push our join");
                room.push_own_join().await
            };
            let (poured, told) = tokio::join!(pouring, telling);
            if let Err(error) = poured.and(told) {
                tracing::debug!(room = %room.id(), "the feed has broken off: {error}");
            }
        });
        Self(sender)
    }

    /// The join has been made, and the room can take the events beside it.
    pub(super) fn pour_into(self, room: Room) {
        self.0.send(room).ok();
    }
}

async fn page_of_history(clients: &PeerClients, join: &Signed, end: HistoryEnd) -> Option<Page> {
    let mut request = Request::new(join.event.room_id().to_owned(), join.event.id().to_owned(), 0);
    request.part = Some(Part::History(end));
    Some(usable(clients.transport.send_within(&join.server, request, LIMITS).await)?.page)
}

/// Has a Wade witness feed us in place of the plain resident of `join`, if the room is busy. Otherwise the
/// first message waits for a round trip for each generation of its ancestors, and for their member events.
pub(super) async fn from_a_witness(
    clients: PeerClients,
    room: Room,
    join: Signed,
    fed: broadcast::Sender<OwnedRoomId>,
) -> Option<()> {
    let participation = room.status().log_end.participation();
    once_parents_are_wanted(&room).await?;
    let witnesses = witnesses_with(Extension::FastJoin, &clients, &room, &join.server).await;
    let open = |server: OwnedServerName| {
        let pages = pages(&clients, Signed { server: server.clone(), ..join.clone() }, None, None);
        async move {
            let (first, rest) = Box::pin(pages).into_future().await;
            Some((server, stream::iter([first?]).chain(rest)))
        }
    };
    let feeds = witnesses.take(WITNESSES_ASKED).map(open).buffer_unordered(WITNESSES_ASKED);
    let (giver, pages) = feeds.filter_map(future::ready).next().await?;
    // Backfill asks for history as it would have, since the witness has made no offer.
    let check = |page| {
        let way = WayIn::new(Route::JoinFeed, &room, &giver);
        let page = Page { history: Vec::new(), ..page };
        joined(spawn(check(clients.verifier.clone(), way, join.version, page)))
    };
    let pages = pages.map(check).buffered(PAGES_AHEAD);
    let (peer_clients, room, giver) = (clients.clone(), room.clone(), giver.clone());
    usable(Destination { peer_clients, room, giver, participation, fed }.pour(pages).await)
}

/// `silent` is told when a page is overdue, or does not come at all, while the join is little known.
fn pages(
    peer_clients: &PeerClients,
    join: Signed,
    part: Option<Part>,
    silent: Option<mpsc::Sender<()>>,
) -> impl Stream<Item = Page> {
    let end = Instant::now() + LONGEST;
    let next = move |(mut request, server, mut silent): (
        Request,
        OwnedServerName,
        Option<mpsc::Sender<()>>,
    )| async move {
        for empty in (1..=EMPTY_PAGES_IN_DOUBT).take_while(|_| Instant::now() < end) {
            let mut answer =
                pin!(peer_clients.transport.send_within(&server, request.clone(), LIMITS));
            let wait = if request.from == 0 { 2 * SILENCE } else { SILENCE };
            let prompt = time::timeout(wait, &mut answer).await;
            if let Some(silent) = silent.as_ref().filter(|_| !matches!(prompt, Ok(Ok(_)))) {
                silent.try_send(()).ok();
            }
            let page = match prompt {
                Ok(answer) => usable(answer)?.page,
                Err(_overdue) => usable(answer.await)?.page,
            };
            request.from = page.next;
            silent.take_if(|_| !page.is_little_known);
            if !page.news.is_empty() || !page.support.is_empty() {
                return Some((page, (request, server.clone(), silent)));
            } else if empty >= EMPTY_PAGES && !page.is_little_known {
                break;
            }
            time::sleep(PAUSE_WHEN_EMPTY).await;
        }
        None
    };
    let mut request = Request::new(join.event.room_id().to_owned(), join.event.id().to_owned(), 0);
    request.part = part;
    stream::unfold((request, join.server, silent), next)
}

async fn check(verifier: Verifier, way: WayIn, version: RoomVersion, page: Page) -> Checked {
    let way = way.waiting_at_most(KEYS_WITHIN);
    tracing::debug!(
        news = page.news.len(),
        history = page.history.len(),
        "a page of the feed is here"
    );
    let sort = async |events: Vec<Box<RawValue>>| {
        let outcomes = verifier.parse_and_verify(&way, version, events).await;
        outcomes.into_iter().map(|(_, outcome)| outcome).collect()
    };
    let (news, support) = tokio::join!(sort(page.news), sort(page.support));
    let history = History {
        events: page.history,
        disowned: page.rejected,
        giver: Giver::Feed,
        ..History::default()
    };
    Checked { news, support, history, shallow_news: page.shallow_news }
}

/// Where checked pages go.
#[derive(Clone)]
struct Destination {
    peer_clients: PeerClients,
    room: Room,
    giver: OwnedServerName,
    participation: u32,
    fed: broadcast::Sender<OwnedRoomId>,
}

impl Destination {
    async fn pour(self, mut pages: impl Stream<Item = Checked> + Unpin) -> Result<()> {
        let (mut finishing, mut events, mut bare) = (VecDeque::new(), 0, Vec::new());
        while let Some(mut page) = pages.next().await {
            let (news, support) = (take(&mut page.news.verified), take(&mut page.support.verified));
            events += news.len() + support.len();
            tracing::debug!(news = news.len(), support = support.len(), "a page of the feed");
            bare.extend(bare_messages(&support));
            let shallow_news = take(&mut page.shallow_news);
            let noted = async {
                if shallow_news.is_empty() {
                    Ok(())
                } else {
                    self.room.note_news(shallow_news).await
                }
            };
            let (noted, unstored) = tokio::join!(biased; noted, self.give(news, support));
            page.support.verified = noted.and(unstored)?;
            if finishing.len() == PAGES_AHEAD
                && let Some(oldest) = finishing.pop_front()
            {
                bare.extend(joined(oldest).await?);
            }
            finishing.push_back(spawn(self.clone().finish(page)));
        }
        for task in finishing {
            bare.extend(joined(task).await?);
        }
        tracing::info!(room = %self.room.id(), giver = %self.giver, events, "the feed has ended");
        self.seek_content(bare).await;
        Ok(())
    }

    /// The resident may lack content that our user may read, as one who was invited. Any of these
    /// may be shown later, whether or not it is history yet.
    async fn seek_content(&self, bare: Vec<EventHash>) {
        let source = self.peer_clients.source(&self.room, self.giver.clone());
        join_all(bare.iter().map(|&message| source.note_redacted_copy(message))).await;
        source.forget_rooms_notes(bare).await;
    }

    /// Waits longer for the keys that a page lacked, and then shows its history. Returns the
    /// [bare](bare_messages) ones among the late events.
    async fn finish(
        self,
        Checked { news, mut support, history, .. }: Checked,
    ) -> Result<Vec<EventHash>> {
        let mut bare = Vec::new();
        if !news.keyless.is_empty() || !support.keyless.is_empty() {
            let way = WayIn::new(Route::JoinFeed, &self.room, &self.giver);
            if !history.events.is_empty() {
                spawn(self.clone().show_as_backfill(support.clone(), history.clone()));
            }
            let (news, mut late) =
                tokio::join!(self.verify(&way, news.keyless), self.verify(&way, support.keyless));
            bare.extend(bare_messages(&late.verified));
            late.verified.extend(support.verified);
            support = Sorted { verified: self.give(news.verified, late.verified).await?, ..late };
        }
        if !history.events.is_empty() {
            self.show(history.clone()).await?;
            if !support.keyless.is_empty() && self.room.read(View::first_screen).await?.is_some() {
                spawn(async move { usable(self.complete_first_screen(support, history).await) });
            }
        }
        Ok(bare)
    }

    /// The feed takes no second-hand key, since it brings news too. For history one will do (ruling 32), so
    /// a sender that stalls need not keep the first screen waiting while backfill fetches these events again.
    async fn show_as_backfill(
        self,
        Sorted { verified: mut unstored, mut keyless }: Sorted,
        mut history: History,
    ) -> Option<()> {
        let boundary = self.room.status().join_boundary;
        // Backfill alone goes on to ask others for the content of a redacted message.
        let is_bare =
            |it: &Unverified| it.body() == Body::Redacted && it.claimed().state_key().is_none();
        keyless.retain(|event| boundary.is_after(event.claimed()) && !is_bare(event));
        if keyless.is_empty() {
            return None;
        }
        // In a page these would be changes of state, and wait for their owners' keys.
        let is_only_cited = |it: &mut Unverified| {
            it.claimed().membership().is_some() && history.events.iter().all(|id| id != it.id())
        };
        let members = Vec::from_iter(keyless.extract_if(.., is_only_cited));
        let way = WayIn::new(Route::Backfill, &self.room, &self.giver).before_our_join();
        let needs = keyless.iter().flat_map(KeyNeed::of).collect();
        let (members, ()) = tokio::join!(
            self.verify(&way, members),
            self.peer_clients.verifier.find_keys(&way, needs)
        );
        usable(self.room.read(View::first_screen).await)??;
        unstored.extend(members.verified);
        usable(self.room.store_outliers(unstored).await)?;
        let source = self.peer_clients.source(&self.room, self.giver.clone());
        let page = RawPage::of(keyless.into_iter());
        let stored = usable(source.store_history(Vec::new(), page).await)?;
        history.disowned.extend(stored.disowned);
        usable(self.show(history).await)
    }

    /// That screen ends before an event whose key is late, and the rest of it is here already. The search
    /// for the key runs on, so nobody is asked again, and no later page waits.
    async fn complete_first_screen(self, mut support: Sorted, history: History) -> Result<()> {
        let end = Instant::now() + LONGEST;
        while !support.keyless.is_empty() && Instant::now() < end {
            time::sleep(LOOK_AGAIN).await;
            let way = WayIn::new(Route::JoinFeed, &self.room, &self.giver).without_waiting();
            let Sorted { verified, keyless } = self.verify(&way, support.keyless).await;
            support.keyless = keyless;
            if !verified.is_empty() {
                let bare = Vec::from_iter(bare_messages(&verified));
                support.verified.extend(verified);
                support.verified = self.room.store_outliers(support.verified).await?;
                self.show(history.clone()).await?;
                self.seek_content(bare).await;
            }
        }
        Ok(())
    }

    async fn verify(&self, way: &WayIn, events: Vec<Unverified>) -> Sorted {
        self.peer_clients.verifier.verify(way, events).await.into_iter().collect()
    }

    async fn show(&self, history: History) -> Result<()> {
        let added = self.room.backfill(self.participation, history).await?.added;
        tracing::debug!(added, "the feed has added history");
        self.fed.send(self.room.id().to_owned()).ok();
        Ok(())
    }

    /// Returns the part of `support` that could not be stored for want of its auth events.
    async fn give(&self, news: Vec<Verified>, support: Vec<Verified>) -> Result<Vec<Verified>> {
        // Where history is not shared they are all redacted, and the join must not wait for
        // authors.
        let source = self.peer_clients.source(&self.room, self.giver.clone());
        join_all(news.iter().map(|copy| source.recover_content_later(copy))).await;
        let unstored = self.room.store_outliers(support).await?;
        if !news.is_empty() {
            self.room.receive(news, self.giver.clone(), Arrival::Pushed).await?;
        }
        Ok(unstored)
    }
}

/// The messages that came without their content.
fn bare_messages(events: &[Verified]) -> impl Iterator<Item = EventHash> {
    let is_bare = |it: &&Verified| it.body() == Body::Redacted && it.state_key().is_none();
    events.iter().filter(is_bare).map(|message| message.hash())
}
