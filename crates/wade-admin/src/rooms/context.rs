//! An event and those around it, for an admin who looks into a report and is not in the room.

use ruma::{OwnedEventId, api::Direction};
use serde::Deserialize;
use serde_json::{Value, json};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_limits::reading::PAGE_EVENTS;
use wade_rooms::{Display, LogIndex, Rooms};

use super::{named, state::describe};
use crate::admin::Admin;

#[derive(Deserialize)]
struct Query {
    limit: Option<usize>,
}

pub(crate) async fn get(rooms: Rooms, admin: Admin, request: Incoming) -> Result<Json<Value>> {
    let (room, id): (_, OwnedEventId) = (named(&rooms, &request).await?, request.path_arg(1)?);
    let each_side = request.query::<Query>()?.limit.unwrap_or(10).min(PAGE_EVENTS).div_ceil(2);
    admin.did(format_args!("has read around {id:?} in {}", room.id()));
    room.read(move |view| {
        let entry = view.find(&id)?.map(|event| view.entry_of(event.index)).transpose()?.flatten();
        let entry =
            entry.ok_or_else(|| MatrixError::not_found("This server does not have that event"))?;
        let shown = |event| view.shown(event).map(|it| describe(&it.event));
        let side = |rows, direction| -> wade_rooms::Result<Vec<_>> {
            let entries = view.log(rows, direction, Display::Quiet, each_side)?;
            entries.into_iter().map(|it| shown(it.event)).collect()
        };
        Ok(Json(json!({
            "events_before": side(LogIndex::MIN..entry.log_index, Direction::Backward)?,
            "events_after": side(entry.log_index.next()..LogIndex::MAX, Direction::Forward)?,
            "event": shown(entry.event)?,
        })))
    })
    .await
}
