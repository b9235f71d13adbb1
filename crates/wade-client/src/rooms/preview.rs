//! Looking into a room without joining it (Client-Server API, "Room Previews").
//!
//! Clients try this when their user follows a link, and offer to join if it is refused.

use std::{collections::HashSet, ops::Range, time::Duration};

use ruma::{
    OwnedRoomId,
    api::{
        Direction,
        client::{
            filter::RoomEventFilter,
            peeking::{get_current_state::v3 as initial_sync, listen_to_new_events::v3 as events},
            room::Visibility,
        },
    },
};
use serde::Serialize;
use tokio::time::timeout;
use wade_directory::Directory;
use wade_graph::{EventIndex, Prefix, RoomState, Slot};
use wade_http::{Json, JsonStream, Result};
use wade_rooms::{Display, LogEntry, LogIndex, Rooms};
use wade_store::Store;

use super::{find, not_in_room};
use crate::{
    reading::{ClientEvent, Context, Listing, Page, Scan, Token, Viewer, stream},
    session::Session,
};

const MAX_EVENTS: usize = 20;
/// In a room with more members than this, a preview has only those who speak in it. Following a
/// link must not cost the download of a whole member list.
const MAX_MEMBERS: u32 = 1000;
const MAX_TIMEOUT: Duration = Duration::from_mins(1);

#[derive(Serialize)]
struct Preview {
    room_id: OwnedRoomId,
    #[serde(skip_serializing_if = "Option::is_none")]
    membership: Option<&'static str>,
    visibility: Visibility,
    messages: Chunk,
    state: Listing,
    /// Not in the specification, but matrix-js-sdk expects it.
    presence: [(); 0],
    #[serde(rename = "org.riverbendcommons.partial_state")]
    #[serde(skip_serializing_if = "Option::is_none")]
    partial_state: Option<bool>,
}

#[derive(Serialize)]
pub(crate) struct Chunk {
    start: Token,
    end: Token,
    chunk: Vec<ClientEvent>,
}

impl Chunk {
    fn new(
        store: &Store,
        viewer: &Viewer,
        range: Range<LogIndex>,
        entries: Vec<LogEntry>,
    ) -> Result<Self> {
        let now = store.latest_moment()?;
        let events = entries.into_iter().map(|entry| entry.event);
        let chunk = viewer.present_bundled(events, Context::Alone)?;
        Ok(Self { start: Token::Place(range.start, now), end: Token::Place(range.end, now), chunk })
    }
}

pub(crate) async fn initial_sync(
    (store, rooms, directory): (Store, Rooms, Directory),
    session: Session,
    initial_sync::Request { room_id, .. }: initial_sync::Request,
) -> Result<JsonStream> {
    let room = find(&rooms, &room_id).await?;
    let is_published = directory.is_published(&room_id).await?;
    let preview = room.read(move |view| -> Result<_> {
        let membership = view.membership(&session.user_id)?.map(|record| record.membership);
        let viewer = Viewer::new(view, session)?;
        let reach = viewer.reach()?.ok_or_else(not_in_room)?;
        let mut entries = scan(&viewer, LogIndex::MIN..reach.log_end, Direction::Backward)?.entries;
        entries.reverse();
        let start = entries.first().map_or(reach.log_end, |first| first.log_index);
        Ok(Preview {
            room_id,
            membership: membership.map(|membership| membership.as_str()),
            visibility: if is_published { Visibility::Public } else { Visibility::Private },
            state: Listing::new(
                &viewer,
                state_to_show(&viewer, reach.state, &entries)?,
                Context::Alone,
            ),
            messages: Chunk::new(&store, &viewer, start..reach.log_end, entries)?,
            presence: [],
            partial_state: reach.state.is_partial().then_some(true),
        })
    });
    Ok(stream(preview.await?))
}

fn state_to_show(
    viewer: &Viewer,
    state: RoomState,
    timeline: &[LogEntry],
) -> Result<Vec<EventIndex>> {
    let (view, state) = (&viewer.view, state.known());
    let is_small = state.tally(view, Prefix::MEMBERS)?.entries <= MAX_MEMBERS;
    let within = if is_small { Prefix::ALL } else { Prefix::NOT_MEMBERS };
    let mut entries = state.entries(view, within).collect::<Result<Vec<_>, _>>()?;
    let senders = timeline.iter().map(|entry| entry.event.sender());
    for user in senders.chain([&*viewer.session.user_id]).collect::<HashSet<_>>() {
        entries.extend(state.get(view, Slot::member(user))?);
    }
    Ok(entries.into_iter().map(|entry| entry.event).collect())
}

pub(crate) async fn events(
    (store, rooms): (Store, Rooms),
    session: Session,
    request: events::Request,
) -> Result<Json<Chunk>> {
    let room = find(&rooms, &request.room_id).await?;
    let (from, reader) = (Token::parse(request.from.as_deref(), &store)?, session.clone());
    let start = room.read(move |view| -> Result<_> {
        let reach = Viewer::new(view, reader)?.reach()?.ok_or_else(not_in_room)?;
        Ok(from.map_or(Ok(reach.log_end), |from| from.place(view))?)
    });
    let (start, wait) = (start.await?, request.timeout.unwrap_or_default().min(MAX_TIMEOUT));
    timeout(wait, room.until(|status| status.log_end > start)).await.ok();
    room.read(move |view| {
        let viewer = Viewer::new(view, session)?;
        let reach = viewer.reach()?.ok_or_else(not_in_room)?.log_end.max(start);
        let Page { entries, rest } = scan(&viewer, start..reach, Direction::Forward)?;
        let end = rest.map_or(reach, |rest| rest.start);
        Ok(Json(Chunk::new(&store, &viewer, start..end, entries)?))
    })
    .await
}

fn scan(viewer: &Viewer, range: Range<LogIndex>, direction: Direction) -> Result<Page> {
    let filter = &RoomEventFilter::default();
    Ok(viewer.page(range, Scan { direction, display: Display::Live, filter, limit: MAX_EVENTS })?)
}
