//! The event nearest to a date.

use ruma::api::federation::event::get_event_by_timestamp::v1::{Request, Response};
use wade_http::{MatrixError, Result};
use wade_index::{Indexer, dates};
use wade_rooms::{Rooms, View};

use super::{
    gate::read_as_member,
    peer::Peer,
    read_limiter::{ReadKind, ReadLimiter},
};

pub(crate) async fn nearest_event(
    (rooms, indexer, read_limiter): (Rooms, Indexer, ReadLimiter),
    Peer(origin): Peer,
    Request { room_id, ts, dir, .. }: Request,
) -> Result<Response> {
    let room = rooms.get(&room_id).filter(|room| room.status().destinations.contains(&origin));
    if let Some(room) = room {
        indexer.catch_up(&room).await;
    }
    let read = move |view: &View, server: &_| {
        let time = ts.get().into();
        // Where our own history has a gap, the nearest event that we hold would mislead.
        Ok(match dates::gap_around(view, time)? {
            Some(_) => None,
            None => dates::nearest(view, time, dir, |entry| {
                Ok(view.readable_copy_for(server, entry.event.clone())?.is_some())
            })?,
        })
    };
    let read = read_as_member(&rooms, &room_id, &origin, read);
    let entry = read_limiter.in_turn(ReadKind::Small, read).await?;
    let event = entry.ok_or_else(|| MatrixError::not_found("No event is known there"))?.event;
    Ok(Response::new(event.id().to_owned(), event.origin_server_ts()))
}
