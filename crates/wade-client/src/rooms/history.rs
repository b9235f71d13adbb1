//! Paging through a room's history, and fetching what is not here when a user scrolls back to it.

use std::{ops::Range, sync::Arc};

use ruma::api::{
    Direction,
    client::{message::get_message_events::v3 as messages, room::get_room_event::v3 as event},
};
use serde::Serialize;
use wade_federation::Remote;
use wade_graph::Pdu;
use wade_http::{Incoming, Json, JsonStream, Result};
use wade_index::Indexer;
use wade_rooms::{HistoryIndex, HistoryPage, LogIndex, Room, Rooms, Scroll};
use wade_store::{Moment, Store, StreamPosition};

use super::{StateWait, no_such_event, not_in_room};
use crate::{
    reading::{Bookmark, ClientEvent, Context, Listing, Token, Viewer, stream},
    session::Session,
};

const MAX_LIMIT: usize = 1000;
/// A filter may pass none of what arrives, and the client is owed an answer all the same.
const MAX_BACKFILLS: usize = 3;

pub(crate) async fn event(
    (rooms, indexer): (Rooms, Indexer),
    session: Session,
    request: event::Request,
) -> Result<Json<ClientEvent>> {
    let room = rooms.caught_up(&request.room_id).await.ok_or_else(no_such_event)?;
    indexer.catch_up(&room).await;
    room.read(move |view| {
        let viewer = Viewer::new(view, session)?;
        let event = view.find(&request.event_id)?.ok_or_else(no_such_event)?;
        let is_visible = match view.log_entry(event.index)? {
            Some(entry) => viewer.may_see(&entry)?,
            None => is_in_state(&viewer, &event)?,
        };
        is_visible.then_some(()).ok_or_else(no_such_event)?;
        Ok(Json(viewer.present_one_bundled(event)?))
    })
    .await
}

/// The state that came with a join is in no timeline, and is no secret from members.
fn is_in_state(viewer: &Viewer, event: &Pdu) -> Result<bool> {
    let (Some(slot), Some(reach)) = (event.slot(), viewer.reach()?) else { return Ok(false) };
    let entry = reach.state.known().get(&viewer.view, slot)?;
    Ok(entry.is_some_and(|entry| entry.hash == event.hash()))
}

#[derive(Serialize)]
struct Messages {
    start: Token,
    #[serde(skip_serializing_if = "Option::is_none")]
    end: Option<Token>,
    chunk: Vec<ClientEvent>,
    #[serde(skip_serializing_if = "Option::is_none")]
    state: Option<Listing>,
}

pub(crate) async fn messages(
    (store, rooms, remote, state_wait, indexer): (Store, Rooms, Remote, StateWait, Indexer),
    session: Session,
    incoming: Incoming,
) -> Result<JsonStream> {
    // The specification requires `dir`. Synapse does not, and some clients rely on that.
    let request: messages::Request = incoming.with_default_param("dir", "f")?.parse()?;
    let from = Token::parse(request.from.as_deref(), &store)?;
    let (to, direction) = (Token::parse(request.to.as_deref(), &store)?, request.dir);
    let room = state_wait.find(&rooms, &request.room_id, &session.user_id).await?;
    let viewer = room.read(move |view| Viewer::new(view, session)).await?;
    if direction == Direction::Backward && !matches!(from, Some(Token::Page(..))) {
        remote.backfill_what_is_owed(&room).await;
    }
    let (pager, range) = {
        let room = room.clone();
        store.read(move |_| Pager::new(room, viewer, request, from, to)).await?
    };
    let (pager, first) = (Arc::new(pager), near_end(&range, direction));

    let mut as_of = pager.order().await?;
    let page = match direction {
        Direction::Forward => pager.page(range, as_of, pager.limit()).await?,
        Direction::Backward => pager.page_back(&remote, range, &mut as_of).await?,
    };
    indexer.catch_up(&room).await;
    let render = move |store: &Store| {
        let now = store.latest_moment()?;
        pager.render(from.unwrap_or(Token::Place(first.anchor, now)), page, as_of, now)
    };
    Ok(stream(store.read(render).await?))
}

/// Where a scan of `range` begins.
fn near_end(range: &Range<HistoryIndex>, direction: Direction) -> HistoryIndex {
    match direction {
        Direction::Forward => range.start,
        Direction::Backward => range.end,
    }
}

struct Pager {
    room: Room,
    viewer: Viewer,
    request: messages::Request,
    /// As in [`Scroll`].
    rows: Range<LogIndex>,
    synced_until: LogIndex,
    synced_from: LogIndex,
    /// Where the page before ended.
    resumes: Option<Bookmark>,
}

impl Pager {
    /// Also gives the range between the tokens. A token from a sync divides events by when they came,
    /// so one that came after it and belongs before it is on both sides, unless a sync has it.
    /// So is one that came before it, if the sync that was `limited` for it came later.
    fn new(
        room: Room,
        viewer: Viewer,
        request: messages::Request,
        from: Option<Token>,
        to: Option<Token>,
    ) -> Result<(Self, Range<HistoryIndex>)> {
        let reach = viewer.reach()?.ok_or_else(not_in_room)?.log_end;
        let (start, end) = match request.dir {
            Direction::Forward => (from, to),
            Direction::Backward => (to, from),
        };
        let everything = HistoryIndex::before(LogIndex::MIN);
        let (start, first_row, synced_until) = match start {
            None => (everything, LogIndex::MIN, LogIndex::MIN),
            Some(Token::Page(it, _)) => (it.at, it.first_row, it.synced_until),
            Some(token @ Token::Stream(since, _)) => {
                let place = token.place(&viewer.view)?;
                let noticed_from = viewer.view.noticed_from(since.position)?;
                (everything, noticed_from.map_or(place, |row| row.min(place)), place)
            }
            Some(token) => (everything, token.place(&viewer.view)?, LogIndex::MIN),
        };
        let (end, synced_from) = match end {
            None => (HistoryIndex::before(reach), LogIndex::MAX),
            Some(Token::Page(bookmark, _)) => (bookmark.at, bookmark.synced_from),
            Some(token) => token.place(&viewer.view).map(|it| (HistoryIndex::before(it), it))?,
        };
        let resumes = if let Some(Token::Page(bookmark, _)) = from { Some(bookmark) } else { None };
        let rows = first_row..reach;
        let pager = Self { room, viewer, request, rows, synced_until, synced_from, resumes };
        Ok((pager, start..end.min(HistoryIndex::before(reach))))
    }

    /// The latest moment whose order this page can have.
    async fn order(&self) -> Result<StreamPosition> {
        let resumes = self.resumes;
        let read = self.room.read(move |view| match resumes {
            Some(Bookmark { at, as_of, .. }) => view.order_from(at, as_of),
            None => Ok(view.store().latest_moment()?.position),
        });
        Ok(read.await?)
    }

    fn limit(&self) -> usize {
        let limit = self.request.filter.limit.into_iter().fold(self.request.limit, Ord::min);
        limit.try_into().unwrap_or(MAX_LIMIT).min(MAX_LIMIT)
    }

    async fn page(
        self: &Arc<Self>,
        range: Range<HistoryIndex>,
        as_of: StreamPosition,
        limit: usize,
    ) -> Result<HistoryPage> {
        let pager = self.clone();
        let read = self.room.read(move |_| {
            let Self { ref viewer, ref request, ref rows, synced_until, synced_from, .. } = *pager;
            let scroll = Scroll { rows: rows.clone(), synced_until, synced_from, as_of };
            viewer.scroll(&scroll, range, request.dir, &request.filter, limit)
        });
        Ok(read.await?)
    }

    /// Goes back a participation at a time, since the history before each may have to be fetched.
    async fn page_back(
        self: &Arc<Self>,
        remote: &Remote,
        range: Range<HistoryIndex>,
        as_of: &mut StreamPosition,
    ) -> Result<HistoryPage> {
        let (mut rest, mut entries) = (range.clone(), Vec::new());
        let (mut backfills, mut passed_gaps_from) = (0, u32::MAX);
        while !rest.is_empty() {
            let participation = participation_before(rest.end);
            let gap = self.room.read(move |view| view.gap(participation)).await?;
            let gap =
                gap.filter(|gap| participation < passed_gaps_from && gap.oldest > self.rows.start);
            let floor = gap.as_ref().map_or(LogIndex::floor_of(participation), |gap| gap.oldest);
            let floor = HistoryIndex::before(floor).clamp(rest.start, rest.end);
            let page = self.page(floor..rest.end, *as_of, self.limit() - entries.len()).await?;
            entries.extend(page.entries);
            rest.end = page.rest.as_ref().map_or(floor, |rest| rest.end);
            if page.rest.is_some() || entries.len() == self.limit() {
                break;
            } else if gap.is_none() || rest.is_empty() {
                continue;
            } else if backfills == MAX_BACKFILLS {
                break;
            }
            backfills += 1;
            if remote.backfill(&self.room, participation).await? {
                // What has come may show that some of the entries belong further back.
                (rest, entries, *as_of) = (range.clone(), Vec::new(), self.order().await?);
            } else if entries.is_empty() {
                // The room's creation may lie beyond it.
                passed_gaps_from = participation;
            } else {
                // The next request tries again, and only then passes over the gap.
                break;
            }
        }
        Ok(HistoryPage { entries, rest: Some(rest).filter(|rest| !rest.is_empty()) })
    }

    fn render(
        &self,
        start: Token,
        page: HistoryPage,
        as_of: StreamPosition,
        now: Moment,
    ) -> Result<Messages> {
        let (viewer, direction) = (&self.viewer, self.request.dir);
        let past = |&(last, _): &(HistoryIndex, _)| match direction {
            Direction::Forward => last.next(),
            Direction::Backward => last,
        };
        let end =
            page.rest.map(|rest| near_end(&rest, direction)).or(page.entries.last().map(past));
        let entries = Vec::from_iter(page.entries.into_iter().map(|(_, entry)| entry));
        let is_lazy = !self.request.filter.lazy_load_options.is_disabled();
        let members = is_lazy.then(|| viewer.senders(&entries)).transpose()?;
        let events = entries.into_iter().map(|entry| entry.event);
        Ok(Messages {
            start,
            end: end.map(|at| Token::Page(self.bookmark(at, as_of), now)),
            chunk: viewer.present_bundled(events, Context::Alone)?,
            state: members.map(|members| Listing::new(&viewer.view, members, Context::Alone)),
        })
    }

    /// It keeps what `from` has left out, and not what `to` has: the next request may have another.
    fn bookmark(&self, at: HistoryIndex, as_of: StreamPosition) -> Bookmark {
        let Self { ref rows, synced_until, synced_from, .. } = *self;
        match self.request.dir {
            Direction::Forward => {
                Bookmark { first_row: rows.start, synced_until, ..Bookmark::new(at, as_of) }
            }
            Direction::Backward => Bookmark { synced_from, ..Bookmark::new(at, as_of) },
        }
    }
}

/// The participation of what comes just before `end`.
fn participation_before(end: HistoryIndex) -> u32 {
    let is_within_anchor = end > HistoryIndex::before(end.anchor);
    if is_within_anchor { end.anchor } else { end.anchor.previous() }.participation()
}
