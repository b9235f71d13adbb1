//! An event's children, and a room's threads.

use futures_util::future::join_all;
use ruma::{
    CanonicalJsonValue, OwnedEventId, OwnedRoomId, OwnedUserId, UInt, UserId,
    api::{
        Direction,
        client::{
            relations::{
                get_relating_events::v1 as all,
                get_relating_events_with_rel_type::v1 as by_rel_type,
                get_relating_events_with_rel_type_and_event_type::v1 as by_both_types,
            },
            threads::get_threads::v1::{self as get_threads, IncludeThreads},
        },
        error::ErrorCode,
    },
};
use serde::Serialize;
use wade_federation::Remote;
use wade_graph::{Draft, EventHash};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_index::{
    Indexer, Reader,
    relations::{self, ANNOTATION, Children, RECURSION_DEPTH, Relation, THREAD, Thread},
};
use wade_rooms::{ClientTransaction, HistoryIndex, LogEntry, LogIndex, Order, Room, Rooms, View};
use wade_store::{Moment, Store, log_index::Span};

use super::{StateWait, excerpts, no_such_event, not_in_room, page_size};
use crate::{
    reading::{Bookmark, ClientEvent, Context, Token, Viewer},
    session::Session,
};

const DEFAULT_LIMIT: usize = 20;

type Parts = (Store, Rooms, Remote, StateWait, Indexer);

#[derive(Serialize)]
pub(crate) struct Chunk {
    chunk: Vec<ClientEvent>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_batch: Option<Token>,
    #[serde(skip_serializing_if = "Option::is_none")]
    prev_batch: Option<Token>,
    #[serde(skip_serializing_if = "Option::is_none")]
    recursion_depth: Option<u32>,
}

/// What the three requests for children have in common.
struct Request {
    room_id: OwnedRoomId,
    event_id: OwnedEventId,
    rel_type: Option<String>,
    event_type: Option<String>,
    from: Option<String>,
    to: Option<String>,
    dir: Direction,
    limit: Option<UInt>,
    recurse: bool,
}

pub(crate) async fn all(
    parts: Parts,
    session: Session,
    request: all::Request,
) -> Result<Json<Chunk>> {
    let all::Request { room_id, event_id, from, to, dir, limit, recurse, .. } = request;
    let (rel_type, event_type) = (None, None);
    children(
        parts,
        session,
        Request { room_id, event_id, rel_type, event_type, from, to, dir, limit, recurse },
    )
    .await
}

pub(crate) async fn by_rel_type(
    parts: Parts,
    session: Session,
    request: by_rel_type::Request,
) -> Result<Json<Chunk>> {
    let (rel_type, event_type) = (Some(request.rel_type.to_string()), None);
    let by_rel_type::Request { room_id, event_id, from, to, dir, limit, recurse, .. } = request;
    children(
        parts,
        session,
        Request { room_id, event_id, rel_type, event_type, from, to, dir, limit, recurse },
    )
    .await
}

pub(crate) async fn by_both_types(
    parts: Parts,
    session: Session,
    request: by_both_types::Request,
    raw: Incoming,
) -> Result<Json<Chunk>> {
    // ruma reads some unstable event types as their stable ones.
    let (rel_type, event_type) = (Some(request.rel_type.to_string()), Some(raw.path_arg(3)?));
    let by_both_types::Request { room_id, event_id, from, to, dir, limit, recurse, .. } = request;
    children(
        parts,
        session,
        Request { room_id, event_id, rel_type, event_type, from, to, dir, limit, recurse },
    )
    .await
}

async fn children(
    (store, rooms, remote, state_wait, indexer): Parts,
    session: Session,
    request: Request,
) -> Result<Json<Chunk>> {
    let Request { room_id, event_id, rel_type, event_type, from, to, dir, limit, recurse } =
        request;
    let (from, to) = (Token::parse(from.as_deref(), &store)?, Token::parse(to.as_deref(), &store)?);
    let room = state_wait.find_for_reader((&rooms, &remote), &room_id, &session.user_id).await?;
    excerpts::fetch_with_sequel(&remote, &room, &session, &event_id).await?;
    indexer.require_complete(&room).await?;
    room.read(move |view| {
        let viewer = Viewer::new(view, session)?;
        let parent = EventHash::of(&event_id).ok_or_else(no_such_event)?;
        viewer.for_parents().find(parent)?.ok_or_else(no_such_event)?;

        let span = span_between(view, (from, to), dir, viewer.log_end()?)?;
        let children = Children { parent, rel_type, event_type, recurse };
        let page = children.page(&viewer, &span, dir, page_size(limit, DEFAULT_LIMIT))?;
        let (events, now) =
            (page.items.into_iter().map(|entry| entry.event), store.latest_moment()?);
        Ok(Json(Chunk {
            chunk: viewer.present_bundled(events, Context::Alone)?,
            next_batch: page.next.map(|place| token_at(place, &span, now)),
            prev_batch: from,
            recursion_depth: recurse.then_some(RECURSION_DEPTH),
        }))
    })
    .await
}

pub(crate) async fn threads(
    (store, rooms, remote, state_wait, indexer): Parts,
    session: Session,
    request: get_threads::Request,
) -> Result<Json<Chunk>> {
    let wants_all = match request.include {
        IncludeThreads::All => true,
        IncludeThreads::Participated => false,
        _ => return Err(MatrixError::invalid_param("`include` must be `all` or `participated`")),
    };
    let from = Token::parse(request.from.as_deref(), &store)?;
    let room =
        state_wait.find_for_reader((&rooms, &remote), &request.room_id, &session.user_id).await?;
    indexer.require_complete(&room).await?;
    let limit = page_size(request.limit, DEFAULT_LIMIT);
    let unasked = match excerpts::may_fetch(&room, &session).await? {
        true => fetch_roots(&remote, &room, from, limit).await?,
        false => None,
    };
    room.read(move |view| {
        let viewer = Viewer::new(view, session)?;
        let reach = viewer.reach()?.ok_or_else(not_in_room)?.log_end;
        let span = threads_from(view, from, reach)?;
        let is_wanted = |thread: &Thread| wants_all || thread.has_participated;
        let root_reader = viewer.for_parents();
        let page = relations::threads(&viewer, &root_reader, &span, unasked, limit, is_wanted)?;
        // An ignored user's root is given redacted ("Querying threads in a room").
        let roots = page.items.into_iter().map(|(root, thread)| {
            match root.state_key().is_none() && viewer.ignores(root.sender()) {
                true => (view.without_content(&root), thread),
                false => (root, thread),
            }
        });
        let now = store.latest_moment()?;
        Ok(Json(Chunk {
            chunk: viewer.present_roots(roots)?,
            next_batch: page.next.map(|place| token_at(place, &span, now)),
            prev_batch: None,
            recursion_depth: None,
        }))
    })
    .await
}

/// What lies between two tokens, of the rows before `reach`. They divide history as for `/messages`.
fn span_between(
    view: &View,
    (from, to): (Option<Token>, Option<Token>),
    direction: Direction,
    reach: LogIndex,
) -> wade_rooms::Result<Span> {
    let mut span = Span { as_of: view.store().latest_moment()?.position, ..Span::until(reach) };
    let (start, end) = if direction == Direction::Forward { (from, to) } else { (to, from) };
    match start {
        Some(Token::Page(it, _)) => (span.places.start, span.rows.start) = (it.at, it.first_row),
        Some(token) => span.rows.start = token.place(view)?,
        None => {}
    }
    span.places.end = match end {
        Some(Token::Page(bookmark, _)) => bookmark.at,
        Some(Token::Place(row, _)) => HistoryIndex::of(row),
        Some(token) => HistoryIndex::before(token.place(view)?),
        None => span.places.end,
    };
    // Whoever has been passed by a row keeps their order, or would get that row twice or never.
    if let Some(Token::Page(Bookmark { at, order, .. }, _)) = from {
        let latest = view.order_from(at, direction, Order::new(order.as_of))?;
        let is_passed = latest.overtaken.iter().any(Option::is_some);
        span.as_of = if is_passed { order.as_of } else { latest.as_of };
    }
    Ok(span)
}

/// Threads are always in the latest order, since that decides which reply each is listed at.
fn threads_from(view: &View, from: Option<Token>, reach: LogIndex) -> wade_rooms::Result<Span> {
    let Span { places, .. } = span_between(view, (from, None), Direction::Backward, reach)?;
    Ok(Span { places, ..Span::until(reach) })
}

fn token_at(place: HistoryIndex, span: &Span, now: Moment) -> Token {
    let order = Order::new(span.as_of.min(now.position));
    Token::Page(Bookmark { first_row: span.rows.start, ..Bookmark::new(place, order) }, now)
}

/// Fetches the roots of up to `limit` threads that began before our join, the latest first. A root that
/// cannot be had costs only its own thread. Gives the last reply whose root is left to a later page.
async fn fetch_roots(
    remote: &Remote,
    room: &Room,
    from: Option<Token>,
    limit: usize,
) -> Result<Option<HistoryIndex>> {
    let roots = room.read(move |view| {
        relations::unfetched_roots(view, &threads_from(view, from, LogIndex::MAX)?)
    });
    let mut roots = roots.await?;
    roots.retain(|(_, root)| !remote.is_denied(room, root));
    join_all(roots.iter().take(limit).map(|(_, root)| remote.fetch_old_event(room, root))).await;
    Ok(roots.get(limit).map(|&(reply, _)| reply))
}

/// The sender of a new event, who has no session if that was delayed.
struct Sender<'a> {
    view: &'a View,
    user: OwnedUserId,
}

impl Reader for Sender<'_> {
    fn view(&self) -> &View {
        self.view
    }

    fn user(&self) -> &UserId {
        &self.user
    }

    fn ignores(&self, _: &UserId) -> bool {
        false
    }

    fn log_end(&self) -> wade_rooms::Result<LogIndex> {
        self.view.joined_until(&self.user)
    }

    fn may_see(&self, entry: &LogEntry) -> wade_rooms::Result<bool> {
        self.view.user_may_see(&self.user, self.log_end()?, entry)
    }
}

/// Refuses a reaction that the user has made already, and a thread on an event that has a relation.
/// A request that is only repeated passes, and gets the event that it made the first time.
pub(super) async fn check_new(
    indexer: &Indexer,
    room: &Room,
    draft: &Draft,
    transaction: &ClientTransaction,
) -> Result<()> {
    let relates_to = draft.content.get("m.relates_to").cloned().map(CanonicalJsonValue::into);
    let Some(relation) = relates_to.as_ref().and_then(Relation::parse) else { return Ok(()) };
    let (event_type, transaction) = (draft.kind.to_string(), transaction.clone());
    if relation.rel_type == ANNOTATION {
        indexer.catch_up(room).await;
    }
    let user = draft.sender.clone();
    room.read(move |view| {
        let viewer = Sender { view, user };
        if relation.rel_type == THREAD
            && viewer.find(relation.parent)?.is_some_and(|root| Relation::of(&root.event).is_some())
        {
            let why = "A thread cannot start from an event that has a relation";
            return Err(MatrixError::bad_request(ErrorCode::Unknown, why));
        }
        if relation.rel_type == ANNOTATION
            && let Some(earlier) = relation.sent_by(&viewer, &event_type)?
            && view.transaction_of(earlier.event.index)? != Some(transaction)
        {
            let why = "You have sent that reaction already";
            return Err(MatrixError::bad_request(ErrorCode::DuplicateAnnotation, why));
        }
        Ok(())
    })
    .await
}
