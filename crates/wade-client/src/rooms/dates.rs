//! Jumping to a date.

use ruma::api::client::room::get_event_by_timestamp::v1::{Request, Response};
use wade_federation::Remote;
use wade_graph::HistoryVisibility;
use wade_http::{MatrixError, Result};
use wade_index::{Indexer, dates};
use wade_rooms::Rooms;

use super::{StateWait, require_access};
use crate::{reading::Viewer, session::Session};

/// If the date lies in history that we have not fetched, we fetch some, so that the client can then
/// show the event. If that does not reach it, other servers are asked.
pub(crate) async fn nearest_event(
    (rooms, remote, state_wait, indexer): (Rooms, Remote, StateWait, Indexer),
    session: Session,
    Request { room_id, ts, dir, .. }: Request,
) -> Result<Response> {
    let room = state_wait.find_for_reader((&rooms, &remote), &room_id, &session.user_id).await?;
    require_access(&room, &session).await?;
    let time = ts.get().into();
    let gap = || room.read(move |view| dates::gap_around(view, time));
    remote.backfill_while(&room, move |view| dates::gap_around(view, time)).await?;

    let visibility = room.read(|view| HistoryVisibility::in_state(view, view.status().state));
    if gap().await?.is_some()
        && visibility.await? >= HistoryVisibility::Shared
        && let Some(theirs) = remote.nearest_event(&room, ts, dir).await
    {
        return Ok(Response::new(theirs.event_id, theirs.origin_server_ts));
    }
    indexer.catch_up(&room).await;
    room.read(move |view| {
        let viewer = Viewer::new(view, session)?;
        let entry = dates::nearest(view, time, dir, |entry| viewer.may_see(entry))?;
        let event = entry.ok_or_else(|| MatrixError::not_found("No event is known there"))?.event;
        Ok(Response::new(event.id().to_owned(), event.origin_server_ts()))
    })
    .await
}
