//! The newcomer's side of the [feed](wade_protocol::feed).
//!
//! It is only a short cut. Whatever it fails to bring is missed by some later event, and fetched.
//!
//! It also shows whether the resident is still there. The room hears of a join from its resident, and
//! pushes us nothing until then. So if the feed falls silent, we tell the room ourselves.

use std::{pin::pin, time::Duration};

use futures_util::{Stream, StreamExt, future::join_all, stream};
use ruma::OwnedServerName;
use serde_json::value::RawValue;
use tokio::{
    sync::{mpsc, oneshot},
    time::{self, Instant},
};
use wade_graph::{Body, RoomVersion, Verified};
use wade_keys::{
    Route, WayIn,
    verify::{Verifier, usable},
};
use wade_net::Limits;
use wade_protocol::feed::{Page, Request};
use wade_resync::peer_client::PeerClients;
use wade_rooms::{Arrival, History, Room, Rooms};
use wade_tasks::{joined, spawn};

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

/// Most pages wait for the key of some server, and those waits must not add up.
const PAGES_AHEAD: usize = 8;

/// Pages that are being fetched and checked while the join is still under way. Dropping it ends that.
pub(super) struct Feed(oneshot::Sender<Room>);

struct Checked {
    news: Vec<Verified>,
    support: Vec<Verified>,
    history: History,
}

impl Feed {
    pub(super) fn open(peer_clients: PeerClients, rooms: Rooms, join: Signed) -> Self {
        let (sender, room) = oneshot::channel();
        spawn(async move {
            let check = |page| {
                let way = WayIn::among(Route::JoinFeed, &rooms, join.event.room_id(), &join.server);
                let work = check(peer_clients.verifier.clone(), way, join.version, page);
                joined(spawn(work))
            };
            let (silent, mut silences) = mpsc::channel(1);
            let pages = pages(&peer_clients, &join, silent).map(check);
            let mut pages = Box::pin(pages.buffered(PAGES_AHEAD));
            let (mut early, mut room) = (Vec::new(), room);
            let room = loop {
                tokio::select! {
                    biased;
                    room = &mut room => break room,
                    Some(page) = pages.next(), if early.len() < PAGES_AHEAD => early.push(page),
                }
            };
            let Ok(room) = room else { return };
            let pouring =
                pour(stream::iter(early).chain(pages), &peer_clients, &room, &join.server);
            let telling = async {
                let Some(()) = silences.recv().await else { return Ok(()) };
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

/// `silent` is told when a page is overdue, or does not come at all.
fn pages<'a>(
    peer_clients: &'a PeerClients,
    join: &'a Signed,
    silent: mpsc::Sender<()>,
) -> impl Stream<Item = Page> + 'a {
    let Signed { server, event, .. } = join;
    let end = Instant::now() + LONGEST;
    let next = move |(mut from, silent): (usize, mpsc::Sender<()>)| async move {
        for empty in (1..=EMPTY_PAGES_IN_DOUBT).take_while(|_| Instant::now() < end) {
            let request = Request::new(event.room_id().to_owned(), event.id().to_owned(), from);
            let mut answer = pin!(peer_clients.transport.send_within(server, request, LIMITS));
            let wait = if from == 0 { 2 * SILENCE } else { SILENCE };
            let prompt = time::timeout(wait, &mut answer).await;
            if !matches!(prompt, Ok(Ok(_))) {
                silent.try_send(()).ok();
            }
            let page = match prompt {
                Ok(answer) => usable(answer)?.page,
                Err(_overdue) => usable(answer.await)?.page,
            };
            from = page.next;
            if !page.news.is_empty() || !page.support.is_empty() {
                return Some((page, (from, silent)));
            } else if empty >= EMPTY_PAGES && !page.is_little_known {
                break;
            }
            time::sleep(PAUSE_WHEN_EMPTY).await;
        }
        None
    };
    stream::unfold((0, silent), next)
}

async fn check(verifier: Verifier, way: WayIn, version: RoomVersion, page: Page) -> Checked {
    let verified = async |events: Vec<Box<RawValue>>| {
        let outcomes = verifier.parse_and_verify(&way, version, events).await;
        outcomes.into_iter().filter_map(|(_, outcome)| usable(outcome)).collect()
    };
    let (news, support) = tokio::join!(verified(page.news), verified(page.support));
    let history = History { events: page.history, disowned: page.rejected, ..History::default() };
    Checked { news, support, history }
}

async fn pour(
    mut pages: impl Stream<Item = Checked> + Unpin,
    peer_clients: &PeerClients,
    room: &Room,
    resident: &OwnedServerName,
) -> wade_rooms::Result<()> {
    let (participation, mut events) = (room.status().log_end.participation(), 0);
    let (source, mut bare) = (peer_clients.source(room, resident.clone()), Vec::new());
    while let Some(Checked { news, support, history }) = pages.next().await {
        events += news.len() + support.len();
        tracing::debug!(news = news.len(), support = support.len(), "a page of the feed");
        // Where history is not shared they are all redacted, and the join must not wait for
        // authors.
        join_all(news.iter().map(|copy| source.recover_content_later(copy))).await;
        let is_bare = |it: &&Verified| it.body() == Body::Redacted && it.state_key().is_none();
        bare.extend(support.iter().filter(is_bare).map(|message| message.hash()));
        room.store_outliers(support).await?;
        room.receive(news, resident.clone(), Arrival::Pushed).await?;
        if !history.events.is_empty() {
            room.backfill(participation, history).await?;
        }
    }
    tracing::info!(room = %room.id(), %resident, events, "the feed has ended");
    // The resident may lack content that our user may read, as one who was invited. Any of these
    // may be shown later, whether or not it is history yet.
    join_all(bare.into_iter().map(|message| source.note_redacted_copy(message))).await;
    Ok(())
}
