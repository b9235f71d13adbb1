//! Paging through a room's history, and fetching what is not here when a user scrolls back to it.

use std::{
    ops::{Not, Range},
    sync::Arc,
    time::Duration,
};

use ruma::{
    UInt,
    api::{
        Direction,
        client::{message::get_message_events::v3 as messages, room::get_room_event::v3 as event},
    },
};
use serde::Serialize;
use tokio::time::{self, Instant};
use wade_federation::{Backfill, Remote, has_a_short_history};
use wade_graph::{Membership, Pdu};
use wade_http::{Incoming, Json, JsonStream, Result};
use wade_index::Indexer;
use wade_rooms::{
    Cut, HistoryIndex, HistoryPage, LogEntry, LogIndex, Order, Room, Rooms, Scroll, SynapseScroll,
    View,
};
use wade_store::{Moment, Store};

use super::{
    StateWait, absences,
    excerpts::{self, Resumed, Side},
    no_such_event, not_in_room, require_access,
};
use crate::{
    reading::{Bookmark, ClientEvent, Context, Listing, PrevBatch, Since, Token, Viewer, stream},
    session::Session,
};

const MAX_LIMIT: usize = 1000;
/// A filter may pass none of what arrives, and the client is owed an answer all the same.
const MAX_BACKFILLS: usize = 3;
/// Many clients take an empty page for the end. So one that cannot begin until the order of history is
/// known goes on for as long as that grows, and this is enough for all that [can be awaited](View::first_unplaced).
const MAX_BACKFILLS_FOR_A_FIRST_EVENT: usize = 30;
/// How long a page waits for the events that the timeline has passed, and how often it looks.
const WAIT_AT_OPEN_GAP: Duration = Duration::from_secs(5);
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// A client asks again at once after an empty page, so one that ends at a gap takes this long.
const PAUSE_AT_GAP: Duration = Duration::from_secs(2);

pub(crate) async fn event(
    (rooms, remote, indexer): (Rooms, Remote, Indexer),
    session: Session,
    request: event::Request,
) -> Result<Json<ClientEvent>> {
    rooms.check_not_lost(&request.room_id, Some(&session.user_id))?;
    let room = rooms.caught_up(&request.room_id).await.ok_or_else(no_such_event)?;
    absences::fetch_over_event(&remote, &room, &session, &request.event_id).await?;
    indexer.catch_up(&room).await;
    let read = || {
        let (session, id) = (session.clone(), request.event_id.clone());
        room.read(move |view| -> Result<_> {
            let viewer = Viewer::new(view, session)?;
            let Some(event) = view.find(&id)? else { return Ok(None) };
            let is_visible = match view.entry_of(event.index)? {
                Some(entry) if viewer.may_see(&entry)? => true,
                _ => view.log_entry(event.index)?.is_none() && is_in_state(&viewer, &event)?,
            };
            Ok(is_visible.then(|| viewer.present_one_bundled(event)).transpose()?)
        })
    };
    if let Some(event) = read().await? {
        return Ok(Json(event));
    }
    excerpts::fetch(&remote, &room, &session, &request.event_id).await?;
    read().await?.map(Json).ok_or_else(no_such_event)
}

/// The state that came with a join is in no timeline, and is no secret from members.
fn is_in_state(viewer: &Viewer, event: &Pdu) -> Result<bool> {
    let (Some(slot), Some(reach)) = (event.slot(), viewer.reach()?) else { return Ok(false) };
    let entry = reach.state.known().get(&viewer.view, slot)?;
    Ok(entry.is_some_and(|entry| entry.hash == event.hash()))
}

#[derive(Serialize)]
struct Messages {
    /// `from` exactly as it was given, with whatever a sync has added to it.
    start: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    end: Option<Token>,
    chunk: Vec<ClientEvent>,
    #[serde(skip_serializing_if = "Option::is_none")]
    state: Option<Listing>,
    /// The page passes a place where events are missing, which may yet come.
    #[serde(rename = "org.riverbendcommons.incomplete", skip_serializing_if = "Not::not")]
    is_incomplete: bool,
}

impl Messages {
    fn new(
        viewer: &Viewer,
        request: &messages::Request,
        entries: Vec<LogEntry>,
        start: String,
        end: Option<Token>,
    ) -> Result<Self> {
        let is_lazy = !request.filter.lazy_load_options.is_disabled();
        let members = is_lazy.then(|| viewer.senders(&entries)).transpose()?;
        let chunk =
            viewer.present_bundled(entries.into_iter().map(|it| it.event), Context::Alone)?;
        let state = members.map(|members| Listing::new(viewer, members, Context::Alone));
        Ok(Self { start, end, chunk, state, is_incomplete: false })
    }
}

pub(crate) async fn messages(
    (store, rooms, remote, state_wait, indexer): (Store, Rooms, Remote, StateWait, Indexer),
    session: Session,
    incoming: Incoming,
) -> Result<JsonStream> {
    // The specification requires `dir`. Synapse does not, and some clients rely on that.
    let request: messages::Request = incoming.with_default_param("dir", "f")?.parse()?;
    let (from, to, direction) = (request.from.as_deref(), request.to.as_deref(), request.dir);
    let (start, end) = if direction == Direction::Forward { (from, to) } else { (to, from) };
    let late_from = from.and_then(PrevBatch::late_from);
    let is_open_ended = direction == Direction::Backward && to.is_none_or(str::is_empty);
    let late_from = late_from.filter(|_| is_open_ended);
    let (start, end) = (Since::parse(start, &store)?, Token::parse(end, &store)?);
    let room =
        state_wait.find_for_reader((&rooms, &remote), &request.room_id, &session.user_id).await?;
    let user = session.user_id.clone();
    let start = room.read(move |view| start.map(|it| it.in_room(view, &user)).transpose()).await?;
    let (mut from, to) = if direction == Direction::Forward { (start, end) } else { (end, start) };
    if let Some(Token::Excerpt(number, _)) = from {
        require_access(&room, &session).await?;
        match excerpts::resume(&remote, &room, number, direction).await? {
            Resumed::InLog(token) => from = Some(token),
            Resumed::InExcerpt(cut) => {
                return page_of_excerpt((&store, &remote, &room), session, request, cut).await;
            }
        }
    }
    let viewer = room.read(move |view| Viewer::new(view, session)).await?;
    if direction == Direction::Backward && !matches!(from, Some(Token::Page(..))) {
        remote.learn_of_old_heads(&room).await;
        remote.backfill_what_is_owed(&room).await;
    }
    let (pager, range) = {
        let room = room.clone();
        let new = move |_: &Store| -> Result<_> {
            let (mut pager, range) = Pager::new(room, viewer, request, from, to)?;
            late_from.map(|row| pager.reach_back_to(row, &range)).transpose()?;
            Ok((pager, range))
        };
        store.read(new).await?
    };
    let (pager, first) = (Arc::new(pager), near_end(&range, direction));

    let (page, order) = match direction {
        Direction::Forward => pager.page_forward(&remote, range.clone()).await?,
        Direction::Backward => pager.page_back_to_open_gap(&remote, range.clone()).await?,
    };
    let passed = match (direction, &page.rest) {
        (_, None) => range,
        (Direction::Forward, Some(rest)) => range.start..rest.start,
        (Direction::Backward, Some(rest)) => rest.end..range.end,
    };
    let rows = pager.rows.clone();
    let is_incomplete = room.read(move |view| view.passes_a_gap(&passed, &rows, direction)).await?;
    indexer.catch_up(&room).await;
    let render = move |store: &Store| {
        let now = store.latest_moment()?;
        let messages = pager.render(Token::Place(first.anchor, now), page, order, now);
        messages.map(|messages| Messages { is_incomplete, ..messages })
    };
    Ok(stream(store.read(render).await?))
}

async fn page_of_excerpt(
    parts @ (store, remote, room): (&Store, &Remote, &Room),
    session: Session,
    request: messages::Request,
    cut: Cut,
) -> Result<JsonStream> {
    let (began, wanted) = (Instant::now(), (request.dir, limit_of(&request)));
    let Side { entries, end, has_moved } =
        Side::of(parts, &session, cut, wanted, &request.filter).await?;
    let mut end = Some(end).filter(|_| has_moved || request.dir == Direction::Forward);
    // No server has helped us forwards, so backfill must come to meet the user.
    if let Some(Token::Excerpt(number, _)) = end.take_if(|_| !has_moved)
        && let Some(gap) = room.read(View::latest_gap).await?
    {
        let outcome = remote.backfill(room, gap).await?;
        if outcome == Backfill::NotYet {
            time::sleep_until(began + PAUSE_AT_GAP).await;
        }
        let now = store.read(Store::latest_moment).await?;
        end = (outcome != Backfill::Lost).then_some(Token::Excerpt(number, now));
    }
    let render = room.read(move |view| {
        let start = request.from.clone().unwrap_or_default();
        Messages::new(&Viewer::new(view, session)?, &request, entries, start, end)
    });
    Ok(stream(render.await?))
}

fn limit_of(request: &messages::Request) -> usize {
    let limit = request.filter.limit.into_iter().fold(request.limit, Ord::min);
    limit.try_into().unwrap_or(MAX_LIMIT).min(MAX_LIMIT)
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
    /// As in [`Order`].
    newest: LogIndex,
    synapse: Option<SynapseScroll>,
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
        let synapse = match (from, request.from.as_deref().and_then(Token::synapses_depth)) {
            (Some(token @ Token::Stream(..)), Some(depth)) => Some(SynapseScroll {
                direction: request.dir,
                depth,
                row: token.place(&viewer.view)?,
            }),
            _ => None,
        };
        let resumed = synapse.map(|it| viewer.view.resume_from_synapse(it)).transpose()?;
        let now = viewer.view.store().latest_moment()?;
        let from = resumed.map(|row| Token::Place(row, now)).or(from);
        let (start, end) = match request.dir {
            Direction::Forward => (from, to),
            Direction::Backward => (to, from),
        };
        let everything = HistoryIndex::before(LogIndex::MIN);
        let (start, first_row, synced_until) = match start {
            None => (everything, LogIndex::MIN, LogIndex::MIN),
            Some(Token::Page(it, _)) => (it.at, it.first_row, it.synced_until),
            Some(token @ Token::Stream(since, _)) => {
                let place = followed_until(&viewer, token)?;
                let noticed_from = viewer.view.noticed_from(since.position)?;
                // The last sync of a user who has left does not wait for the notice.
                let untold_from = viewer.view.status().untold_from.filter(|_| !viewer.is_joined());
                let late = noticed_from.into_iter().chain(untold_from);
                (everything, late.fold(place, Ord::min), place)
            }
            Some(token) => (everything, token.place(&viewer.view)?, LogIndex::MIN),
        };
        let (end, synced_from) = match end {
            None => (HistoryIndex::before(reach), LogIndex::MAX),
            Some(Token::Page(bookmark, _)) => (bookmark.at, bookmark.synced_from),
            // What was moved to just before a timeline's first event is before the timeline too.
            Some(Token::Place(row, _)) => (HistoryIndex::of(row), row),
            Some(token) => token.place(&viewer.view).map(|it| (HistoryIndex::before(it), it))?,
        };
        let resumes = if let Some(Token::Page(bookmark, _)) = from { Some(bookmark) } else { None };
        // A row that comes while this page waits may be moved into it.
        let rows = first_row..if viewer.is_joined() { LogIndex::MAX } else { reach };
        let end = end.min(HistoryIndex::before(reach));
        let newest = row_before(end);
        let pager = Self {
            room,
            viewer,
            request,
            rows,
            synced_until,
            synced_from,
            newest,
            synapse,
            resumes,
        };
        Ok((pager, start..end))
    }

    /// The latest order that this page can have.
    async fn order(&self) -> Result<Order> {
        let (&Self { resumes, newest, synapse, .. }, direction) = (self, self.request.dir);
        let read = self.room.read(move |view| match resumes {
            Some(Bookmark { at, order, .. }) => view.order_from(at, direction, order),
            None => {
                Ok(Order { newest, synapse, ..Order::new(view.store().latest_moment()?.position) })
            }
        });
        Ok(read.await?)
    }

    fn scroll(&self, order: Order) -> Scroll {
        let Self { ref rows, synced_until, synced_from, .. } = *self;
        Scroll { rows: rows.clone(), synced_until, synced_from, order }
    }

    /// One that would begin with what an absence withholds waits for that to be fetched, and then is empty.
    async fn page(
        self: &Arc<Self>,
        remote: &Remote,
        range: Range<HistoryIndex>,
        order: Order,
        limit: usize,
    ) -> Result<HistoryPage> {
        let read = async || {
            let (pager, range) = (self.clone(), range.clone());
            let read = self.room.read(move |view| {
                // The page may have waited, and a ban may have come meanwhile.
                let (viewer, request) =
                    (Viewer::new(view, pager.viewer.session.clone())?, &pager.request);
                viewer.scroll(&pager.scroll(order), range, request.dir, &request.filter, limit)
            });
            match read.await {
                Err(wade_rooms::Error::UnfetchedAbsence) => Ok(None),
                page => page.map(Some),
            }
        };
        let began = Instant::now();
        if let Some(page) = read().await? {
            return Ok(page);
        }
        absences::fetch_of(remote, &self.room, &self.viewer.session.user_id).await?;
        if let Some(page) = read().await? {
            return Ok(page);
        }
        time::sleep_until(began + PAUSE_AT_GAP).await;
        Ok(HistoryPage { entries: Vec::new(), rest: Some(range) })
    }

    /// Raises the limit so that the page ends with the earliest of the late messages. See [`PrevBatch`].
    fn reach_back_to(&mut self, late_from: LogIndex, range: &Range<HistoryIndex>) -> Result<()> {
        let (viewer, filter) = (self.viewer.clone().without_waiting(), &self.request.filter);
        let all = self.scroll(Order::new(viewer.view.store().latest_moment()?.position));
        let late = Scroll { rows: late_from..all.rows.end, synced_until: LogIndex::MAX, ..all };
        let earliest = viewer.scroll(&late, range.clone(), Direction::Forward, filter, 1)?;
        if let Some(&(at, _)) = earliest.entries.first() {
            let page = viewer.scroll(
                &all,
                at..range.end,
                Direction::Backward,
                filter,
                PrevBatch::LONGEST_PAGE,
            )?;
            let limit = UInt::new_saturating(page.entries.len() as u64);
            self.request.limit = self.request.limit.max(limit);
        }
        Ok(())
    }

    /// A page does not pass an absence from the room, such as the time before our first join. Backfill
    /// fills that from its far end, so the user gets empty pages until it is whole or lost.
    async fn page_forward(
        self: &Arc<Self>,
        remote: &Remote,
        range: Range<HistoryIndex>,
    ) -> Result<(HistoryPage, Order)> {
        // The range of a token from a sync has all history, of which only the later rows are wanted.
        let mut passed = self.rows.start.participation();
        let began = Instant::now();
        loop {
            let ahead = range.clone();
            let absence = self.room.read(move |view| next_absence(view, passed, &ahead)).await?;
            let (order, end) = (self.order().await?, absence.map_or(range.end, edge_of));
            let HistoryPage { entries, rest } =
                self.page(remote, range.start..end, order, limit_of(&self.request)).await?;
            let Some(participation) = absence else {
                return Ok((HistoryPage { entries, rest }, order));
            };
            if entries.is_empty() && rest.is_none() {
                match remote.backfill(&self.room, participation).await? {
                    Backfill::Grown if began.elapsed() < PAUSE_AT_GAP => continue,
                    Backfill::Lost => {
                        passed = participation;
                        continue;
                    }
                    _ => time::sleep_until(began + PAUSE_AT_GAP).await,
                }
            }
            let rest = Some(rest.map_or(end, |rest| rest.start)..range.end);
            return Ok((HistoryPage { entries, rest }, order));
        }
    }

    /// A page does not pass events that are being fetched. It waits for them, and then ends there.
    async fn page_back_to_open_gap(
        self: &Arc<Self>,
        remote: &Remote,
        range: Range<HistoryIndex>,
    ) -> Result<(HistoryPage, Order)> {
        let open_gap = async || {
            let range = range.clone();
            self.room.read(move |view| view.open_gap(&range)).await
        };
        let (deadline, mut gap) = (Instant::now() + WAIT_AT_OPEN_GAP, open_gap().await?);
        loop {
            let (mut order, start) = (self.order().await?, gap.unwrap_or(range.start));
            let page = self.page_back(remote, start..range.end, &mut order).await?;
            let Some(at) = gap else { return Ok((page, order)) };
            while page.rest.is_none() && gap == Some(at) && Instant::now() < deadline {
                time::sleep(LOOK_AGAIN).await;
                gap = open_gap().await?;
            }
            if gap == Some(at) {
                let rest = range.start..page.rest.map_or(at, |rest| rest.end);
                return Ok((HistoryPage { entries: page.entries, rest: Some(rest) }, order));
            }
        }
    }

    /// Where a page ends that a newcomer need not wait for. In a long history it would wait for what lies
    /// beyond, just when the whole room calls for its key.
    async fn first_screen(&self) -> Result<Option<HistoryIndex>> {
        let status = self.room.status();
        if !status.state.is_partial()
            || status.log_end.participation() > 1
            || has_a_short_history(&self.room)
        {
            return Ok(None);
        }
        let oldest = self.room.read(View::first_screen).await?;
        Ok(oldest.filter(|&row| row < LogIndex::start_of(1)).map(HistoryIndex::of))
    }

    /// Goes back a participation at a time, since the history before each may have to be fetched.
    async fn page_back(
        self: &Arc<Self>,
        remote: &Remote,
        range: Range<HistoryIndex>,
        order: &mut Order,
    ) -> Result<HistoryPage> {
        let (mut rest, mut entries) = (range.clone(), Vec::new());
        let (mut backfills, mut passed_gaps_from) = (0, u32::MAX);
        while !rest.is_empty() {
            let participation = row_before(rest.end).participation();
            let (is_passed, first_row) = (participation >= passed_gaps_from, self.rows.start);
            let (start, fed) = (rest.end, remote.history_from_feed(&self.room));
            let gap = self.room.read(move |view| {
                let gap =
                    view.gap(participation)?.filter(|gap| !is_passed && gap.oldest > first_row);
                gap.map(|gap| view.floor_of(&gap, start)).transpose()
            });
            let gap = gap.await?;
            // Another scroll may just have lowered that floor, and moved on the rows that waited at it.
            if rest == range {
                *order = self.order().await?;
            }
            let screen = self.first_screen().await?.filter(|&it| gap.is_some() && it < rest.end);
            let floor = gap.max(screen).unwrap_or(edge_of(participation));
            let floor = floor.clamp(rest.start, rest.end);
            let limit = limit_of(&self.request) - entries.len();
            let page = self.page(remote, floor..rest.end, *order, limit).await?;
            entries.extend(page.entries);
            rest.end = page.rest.as_ref().map_or(floor, |rest| rest.end);
            let is_full = page.rest.is_some() || entries.len() == limit_of(&self.request);
            let page = entries.clone();
            let unplaced =
                self.room.read(move |view| view.first_unplaced(&page, first_row)).await?;
            if screen.is_some() && unplaced.is_none() && !entries.is_empty() {
                break;
            }
            let needs_more = gap.is_some() && !is_full && !rest.is_empty();
            let Some(to_fill) = needs_more.then_some(participation).or(unplaced.map(|it| it.1))
            else {
                if is_full {
                    break;
                }
                continue;
            };
            let most = match unplaced {
                Some((0, _)) => MAX_BACKFILLS_FOR_A_FIRST_EVENT,
                _ if entries.is_empty() && rest == range => MAX_BACKFILLS_FOR_A_FIRST_EVENT,
                _ => MAX_BACKFILLS,
            };
            backfills += 1;
            let asked = Instant::now();
            let outcome = match backfills <= most {
                true => tokio::select! {
                    biased;
                    () = fed => Some(Backfill::Grown),
                    outcome = remote.backfill(&self.room, to_fill) => Some(outcome?),
                },
                false => None,
            };
            match outcome {
                // What has come may show that some of the entries belong further back.
                Some(Backfill::Grown) => (rest, entries) = (range.clone(), Vec::new()),
                // The next request tries again, and only then passes over the gap.
                Some(Backfill::Lost) if is_full || !entries.is_empty() => break,
                // The room's creation may lie beyond it.
                Some(Backfill::Lost) => passed_gaps_from = participation,
                Some(Backfill::NotYet) | None => {
                    // What is still coming may descend from the rest of the page.
                    if let Some((first, _)) = unplaced {
                        rest.end = entries[first].0.next();
                        entries.truncate(first);
                    }
                    if entries.is_empty() && outcome.is_some() {
                        time::sleep_until(asked + PAUSE_AT_GAP).await;
                    }
                    break;
                }
            }
        }
        Ok(HistoryPage { entries, rest: Some(rest).filter(|rest| !rest.is_empty()) })
    }

    fn render(
        &self,
        first: Token,
        page: HistoryPage,
        order: Order,
        now: Moment,
    ) -> Result<Messages> {
        let (viewer, direction) = (&self.viewer, self.request.dir);
        let past = |&(last, _): &(HistoryIndex, _)| match direction {
            Direction::Forward => last.next(),
            Direction::Backward => last,
        };
        let end =
            page.rest.map(|rest| near_end(&rest, direction)).or(page.entries.last().map(past));
        let waited = self.resumes.filter(|it| Some(it.at) == end);
        let waits = waited.map_or(0, |it| it.waits.wrapping_add(1));
        let entries = Vec::from_iter(page.entries.into_iter().map(|(_, entry)| entry));
        let start = self.request.from.clone().filter(|it| !it.is_empty());
        let end = end.map(|at| Token::Page(Bookmark { waits, ..self.bookmark(at, order) }, now));
        Messages::new(viewer, &self.request, entries, start.unwrap_or(first.to_string()), end)
    }

    /// It keeps what `from` has left out, and not what `to` has: the next request may have another.
    fn bookmark(&self, at: HistoryIndex, order: Order) -> Bookmark {
        let Self { ref rows, synced_until, synced_from, .. } = *self;
        match self.request.dir {
            Direction::Forward => {
                Bookmark { first_row: rows.start, synced_until, ..Bookmark::new(at, order) }
            }
            Direction::Backward => Bookmark { synced_from, ..Bookmark::new(at, order) },
        }
    }
}

/// How far the syncs up to `token` have shown the room. They ended at a removal that seemed to stand then.
fn followed_until(viewer: &Viewer, token: Token) -> Result<LogIndex> {
    let (view, user) = (&viewer.view, &viewer.session.user_id);
    let Some(mark) = token.mark(view)? else { return Ok(LogIndex::MIN) };
    let was_out = mark.state.known_membership(view, user)? != Some(Membership::Join);
    let departure = if was_out { view.overturned_departure(user)? } else { None };
    Ok(departure.into_iter().fold(mark.log_end, Ord::min))
}

/// Where the history before `participation` begins.
fn edge_of(participation: u32) -> HistoryIndex {
    HistoryIndex::before(LogIndex::floor_of(participation))
}

/// The first participation after the one that is `passed` whose history begins in `range`, and is not whole.
fn next_absence(
    view: &View,
    passed: u32,
    range: &Range<HistoryIndex>,
) -> wade_rooms::Result<Option<u32>> {
    for participation in passed + 1..=view.status().log_end.participation() {
        if range.contains(&edge_of(participation)) && view.gap(participation)?.is_some() {
            return Ok(Some(participation));
        }
    }
    Ok(None)
}

/// The anchor of what comes just before `end`.
fn row_before(end: HistoryIndex) -> LogIndex {
    let is_within_anchor = end > HistoryIndex::before(end.anchor);
    if is_within_anchor { end.anchor } else { end.anchor.previous() }
}
