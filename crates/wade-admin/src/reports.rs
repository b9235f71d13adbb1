//! What users have reported. Synapse's paths list one kind each, and ours all kinds together.

use serde::Deserialize;
use serde_json::{Value, json};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_rooms::Rooms;
use wade_store::{
    Batch, Store,
    reports::{Report, Reported},
};

use crate::{
    admin::Admin,
    page::{Direction, Page, with_next},
    rooms::list::Details,
};

pub(crate) async fn all(parts: (Store, Rooms), _: Admin, request: Incoming) -> Result<Json<Value>> {
    list(parts, &request, "reports", |_| true).await
}

pub(crate) async fn of_events(
    parts: (Store, Rooms),
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    list(parts, &request, "event_reports", |subject| subject.event_id.is_some()).await
}

pub(crate) async fn of_users(
    parts: (Store, Rooms),
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    list(parts, &request, "user_reports", |subject| subject.room_id.is_none()).await
}

pub(crate) async fn get(
    (store, rooms): (Store, Rooms),
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    Ok(Json(describe(&rooms, named(&store, &request).await?).await?))
}

pub(crate) async fn delete(store: Store, admin: Admin, request: Incoming) -> Result<Json<Value>> {
    let ((id, _), mut batch) = (named(&store, &request).await?, Batch::default());
    batch.remove_report(id);
    store.commit(batch).await?;
    admin.did(format_args!("has dismissed report {id}"));
    Ok(Json(json!({})))
}

async fn named(store: &Store, request: &Incoming) -> Result<(u64, Report)> {
    let wanted: u64 = request.path_arg(0)?;
    let found = store.read(Store::reports).await?.into_iter().find(|(id, _)| *id == wanted);
    found.ok_or_else(|| MatrixError::not_found("No such report"))
}

async fn list(
    (store, rooms): (Store, Rooms),
    request: &Incoming,
    name: &str,
    is_wanted: fn(&Reported) -> bool,
) -> Result<Json<Value>> {
    /// Each is a part of an ID. The first is the reporter's.
    #[derive(Deserialize)]
    struct Query {
        user_id: Option<String>,
        room_id: Option<String>,
        #[serde(alias = "event_sender_user_id")]
        target_user_id: Option<String>,
    }
    let (query, mut reports): (Query, _) = (request.query()?, store.read(Store::reports).await?);
    let has = |id: Option<&str>, part: &Option<String>| {
        part.as_ref().is_none_or(|part| id.unwrap_or_default().contains(part))
    };
    reports.retain(|(_, Report { reporter, subject, .. })| {
        is_wanted(subject)
            && has(Some(reporter.as_str()), &query.user_id)
            && has(subject.room_id.as_ref().map(|it| it.as_str()), &query.room_id)
            && has(subject.user_id.as_ref().map(|it| it.as_str()), &query.target_user_id)
    });
    let Page { items, total, next, .. } = Page::of(reports, Direction::Backward, request)?;
    let mut described = Vec::new();
    for report in items {
        described.push(describe(&rooms, report).await?);
    }
    Ok(Json(with_next(json!({ name: described, "total": total }), "next_token", next)))
}

async fn describe(rooms: &Rooms, (id, report): (u64, Report)) -> Result<Value> {
    let Report {
        reporter,
        subject: Reported { room_id, event_id, user_id, edit_id },
        reason,
        time,
    } = report;
    let (mut event, mut edit, mut details) = (None, None, None);
    if let Some((room, id)) = room_id.as_ref().and_then(|id| rooms.get(id)).zip(event_id.clone()) {
        details = room.read(Details::of).await?;
        // As it was sent, until it is erased. Or its author could blank the report with a redaction.
        event = room.read(move |view| view.find(&id)).await?;
        if let Some(id) = edit_id {
            edit = room.read(move |view| view.find(&id)).await?;
        }
    }
    Ok(json!({
        "id": id,
        "received_ts": time,
        "user_id": reporter,
        "reason": reason,
        "room_id": room_id,
        "name": details.as_ref().map(|it| &it.name),
        "canonical_alias": details.as_ref().map(|it| &it.canonical_alias),
        "event_id": event_id,
        "sender": user_id,
        "target_user_id": user_id,
        "event_json": event.map(|event| event.to_object()),
        "org.riverbendcommons.edit_json": edit.map(|edit| edit.to_object()),
    }))
}
