//! An event with those around it.

use std::sync::Arc;

use ruma::api::{
    Direction,
    client::{context::get_context::v3::Request, filter::RoomEventFilter},
};
use serde::Serialize;
use wade_federation::Remote;
use wade_graph::{Event, EventHash, EventIndex, Prefix, RoomState};
use wade_http::{JsonStream, Result};
use wade_index::{Indexer, Reader};
use wade_limits::reading::PAGE_EVENTS;
use wade_rooms::{
    Cut, Display, Error, HistoryIndex, LogEntry, LogIndex, Mark, Order, Room, Rooms, Scroll, View,
};
use wade_store::Store;

use super::{
    StateWait,
    excerpts::{self, Side},
    interim::FromState,
    no_such_event, not_in_room, require_access, settled,
};
use crate::{
    reading::{Bookmark, ClientEvent, Context, Listing, Token, Viewer, stream},
    session::Session,
};

/// The entries on both sides of one, each side with the nearest first.
pub(super) struct Surroundings {
    pub before: Vec<LogEntry>,
    pub after: Vec<LogEntry>,
    start: Token,
    end: Token,
}

#[derive(Serialize)]
pub(super) struct Presented {
    start: Token,
    end: Token,
    events_before: Vec<ClientEvent>,
    events_after: Vec<ClientEvent>,
}

impl Surroundings {
    /// They stay within one participation, since what came between two may not have been fetched.
    pub(super) fn of(
        viewer: &Viewer,
        place: LogIndex,
        [before, after]: [usize; 2],
        filter: &RoomEventFilter,
    ) -> Result<Self> {
        let now = viewer.view.store().latest_moment()?;
        let order = Order::new(now.position);
        let rows = LogIndex::MIN..viewer.log_end()?;
        let scroll =
            Scroll { rows, synced_until: LogIndex::MIN, synced_from: LogIndex::MAX, order };
        let side = |range, direction, limit| {
            viewer.scroll(&scroll, range, direction, filter, limit).map(|page| page.entries)
        };
        let at = viewer.view.history_index(place, order.as_of)?;
        let floor =
            |offset| HistoryIndex::before(LogIndex::floor_of(at.anchor.participation() + offset));
        let before = side(floor(0)..at, Direction::Backward, before)?;
        let after = side(at.next()..floor(1), Direction::Forward, after)?;
        let [start, last] = [&before, &after].map(|side| side.last().map_or(at, |&(it, _)| it));
        let [start, end] =
            [start, last.next()].map(|at| Token::Page(Bookmark::new(at, order), now));
        let [before, after] = [before, after].map(|side| side.into_iter().map(|it| it.1).collect());
        Ok(Self { before, after, start, end })
    }

    /// For an event that has no row. A side that cannot be fetched now is left to its token.
    async fn in_excerpt(
        parts: (&Store, &Remote, &Room),
        session: &Session,
        event: &Event,
        [before, after]: [usize; 2],
        filter: &RoomEventFilter,
    ) -> Result<Self> {
        let side = async |cut: Cut, direction, limit| match Side::of(
            parts,
            session,
            cut.clone(),
            (direction, limit),
            filter,
        )
        .await
        {
            Err(_) => Side::of(parts, session, cut, (direction, 0), filter).await,
            side => side,
        };
        let parents = Cut(event.prev_events().iter().cloned().collect());
        let before = side(parents, Direction::Backward, before).await?;
        let after = side(Cut([event.id().to_owned()].into()), Direction::Forward, after).await?;
        Ok(Self { before: before.entries, after: after.entries, start: before.end, end: after.end })
    }

    /// With the `event` in their middle, since events are presented more cheaply together.
    pub(super) fn present(
        self,
        viewer: &Viewer,
        event: Arc<Event>,
    ) -> Result<(ClientEvent, Presented)> {
        let Self { before, after, start, end } = self;
        let around = before.iter().chain(&after).map(|it| it.event.clone());
        let mut events_before =
            viewer.present_bundled([event].into_iter().chain(around), Context::Alone)?;
        let (event, events_after) =
            (events_before.remove(0), events_before.split_off(before.len()));
        Ok((event, Presented { start, end, events_before, events_after }))
    }
}

#[derive(Serialize)]
struct Response {
    event: ClientEvent,
    #[serde(flatten)]
    surroundings: Presented,
    state: Listing,
}

pub(crate) async fn context(
    (store, rooms, remote, state_wait, indexer): (Store, Rooms, Remote, StateWait, Indexer),
    session: Session,
    Request { room_id, event_id, limit, filter, .. }: Request,
) -> Result<FromState<JsonStream>> {
    let room = state_wait.find_for_reader((&rooms, &remote), &room_id, &session.user_id).await?;
    require_access(&room, &session).await?;
    let hash = EventHash::of(&event_id).ok_or_else(no_such_event)?;
    excerpts::fetch_with_sequel(&remote, &room, &session, &event_id).await?;
    let is_lazy = !filter.lazy_load_options.is_disabled();
    if !is_lazy {
        state_wait.full_state(&room).await?;
    }
    indexer.catch_up(&room).await;

    let limit = usize::try_from(limit).unwrap_or(usize::MAX).min(2 * PAGE_EVENTS);
    let (sizes, reader) = ([limit / 2, limit - limit / 2], session.clone());
    let found = room.read(move |view| -> Result<_> {
        let entry = Viewer::new(view, reader)?.find(hash)?.ok_or_else(no_such_event)?;
        Ok((
            view.log_entry(entry.event.index)?.is_some_and(|it| it.log_index == entry.log_index),
            entry,
        ))
    });
    let (has_row, entry) = found.await?;
    let mut excerpt = None;
    if !has_row {
        let parts = (&store, &remote, &room);
        excerpt =
            Some(Surroundings::in_excerpt(parts, &session, &entry.event, sizes, &filter).await?);
    }
    let response = room.read(move |view| -> Result<_> {
        let viewer = Viewer::new(view, session)?;
        let around = excerpt
            .map_or_else(|| Surroundings::of(&viewer, entry.log_index, sizes, &filter), Ok)?;
        let state = state_at(&viewer, around.end.place(view)?)?;
        let events = if is_lazy {
            let mut events =
                viewer.senders([&entry].into_iter().chain(&around.before).chain(&around.after))?;
            events.extend(events_in(view, state, Prefix::NOT_MEMBERS)?);
            events
        } else {
            state.full().ok_or(Error::PartialState)?;
            events_in(view, state, Prefix::ALL)?
        };
        let (event, surroundings) = around.present(&viewer, entry.event)?;
        Ok(Response {
            event,
            surroundings,
            state: Listing::new(&viewer, events, Context::Alone)
                .filtered(filter, Default::default()),
        })
    });
    FromState::of(&room, async { Ok(stream(response.await?)) }).await
}

/// We know the whole state at no event from before our join, nor at any until the room has full
/// state. The latest state that the user may see then stands in for it.
fn state_at(viewer: &Viewer, place: LogIndex) -> Result<RoomState> {
    let latest = viewer.reach()?.ok_or_else(not_in_room)?;
    let next =
        viewer.view.log(place..latest.log_end, Direction::Forward, Display::Hidden, 1)?.pop();
    let state = match next.filter(|next| next.log_index == place) {
        Some(next) if !next.state.is_partial() => next.state,
        Some(next) if !next.is_backfilled() && !latest.state.is_partial() => {
            match settled::of_nearest_event(&viewer.view, place) {
                Err(Error::PartialState) => return Ok(latest.state),
                settled => RoomState::Full(settled?),
            }
        }
        _ => return Ok(latest.state),
    };
    // Some events are shown whatever the history visibility, and their state is not.
    let then = Mark { log_end: place, state, ..latest };
    Ok(if viewer.may_see_state_at(then)? { then.state } else { latest.state })
}

pub(super) fn events_in(view: &View, state: RoomState, within: Prefix) -> Result<Vec<EventIndex>> {
    state.known().entries(view, within).map(|entry| Ok(entry?.event)).collect()
}
