//! Finding files, putting them in quarantine, and deleting them.

use std::{collections::BTreeSet, ops::ControlFlow};

use http::StatusCode;
use ruma::api::error::ErrorCode;
use serde_json::{Value, json};
use wade_federation::Remote;
use wade_graph::Prefix;
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_media::{Media, MediaUri};
use wade_rooms::{LogEntry, Room, Rooms, View};
use wade_store::{
    Store,
    media::{MediaRecord, MediaUsage},
};

use crate::{
    admin::Admin,
    history,
    page::{Direction, Page, sorted_by, with_next},
    rooms, users,
};

pub(crate) async fn of_user(
    (store, media): (Store, Media),
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let uploads = uploads(&store, &request).await?;
    let Page { items, total, next, .. } = Page::of(uploads, Direction::Backward, &request)?;
    let mut files = Vec::new();
    for record in items {
        files.push(json!({
            "media_id": record.key.media_id,
            "media_type": record.content_type,
            "media_length": record.size,
            "upload_name": record.filename,
            "created_ts": record.last_used,
            "last_access_ts": null,
            "quarantined": media.is_quarantined(&uri_of(&record)?).await?,
        }));
    }
    Ok(Json(with_next(json!({ "media": files, "total": total }), "next_token", next)))
}

/// How much each user has uploaded.
pub(crate) async fn statistics(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    #[derive(serde::Deserialize)]
    struct Query {
        #[serde(default)]
        search_term: String,
        order_by: Option<String>,
    }
    let Query { search_term, order_by } = request.query()?;
    let count = move |store: &Store| -> Result<_> {
        let mut users = Vec::new();
        for account in store.account_summaries(None)? {
            let (id, name) = (account.user_id, account.profile.displayname.unwrap_or_default());
            let MediaUsage { files, bytes } = store.uploaded_media_usage(&id)?;
            if files > 0 && [id.as_str(), &name].iter().any(|it| it.contains(&search_term)) {
                users.push(json!({
                    "user_id": id, "displayname": name, "media_count": files, "media_length": bytes,
                }));
            }
        }
        Ok(users)
    };
    let users = sorted_by(store.read(count).await?, order_by.as_deref().unwrap_or("user_id"))?;
    let Page { items, total, next, .. } = Page::of(users, Direction::Forward, &request)?;
    Ok(Json(with_next(json!({ "users": items, "total": total }), "next_token", next)))
}

pub(crate) async fn in_room(
    (rooms, media): (Rooms, Media),
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let room = rooms::named(&rooms, &request).await?;
    let is_partial = room.status().state.is_partial();
    let (is_whole, uris) = (room.read(history::is_whole).await?, mentioned_in(&room).await?);
    let (local, remote) = uris.iter().partition(|uri| uri.server_name() == media.server_name());
    let [local, remote] =
        [local, remote].map(|uris: Vec<_>| Vec::from_iter(uris.into_iter().map(MediaUri::to_mxc)));
    let mut answer = json!({ "local": local, "remote": remote });
    // Merely looking at a room fetches nothing.
    if !is_whole {
        answer["incomplete"] = true.into();
    }
    if is_partial {
        answer["org.riverbendcommons.partial_state"] = true.into();
    }
    Ok(Json(answer))
}

pub(crate) async fn quarantine(
    media: Media,
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let uri = named(&request)?;
    if !media.may_exist(&uri).await? {
        return Err(no_such_file());
    }
    media.set_quarantined(std::slice::from_ref(&uri), true).await?;
    admin.did(format_args!("has put {} in quarantine", uri.to_mxc()));
    Ok(Json(json!({})))
}

pub(crate) async fn unquarantine(
    media: Media,
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let uri = named(&request)?;
    media.set_quarantined(std::slice::from_ref(&uri), false).await?;
    admin.did(format_args!("has taken {} out of quarantine", uri.to_mxc()));
    Ok(Json(json!({})))
}

pub(crate) async fn quarantine_of_user(
    (store, media): (Store, Media),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let user = users::named(&store, &request).await?.user_id;
    let uris = media.uploads().begun_by(&user).await?;
    quarantine_all(&media, &admin, &request, uris).await
}

/// What is here goes first, since fetching the rest can take long.
pub(crate) async fn quarantine_in_room(
    (rooms, remote, media): (Rooms, Remote, Media),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let room = rooms::named(&rooms, &request).await?;
    quarantine_all(&media, &admin, &request, mentioned_in(&room).await?).await?;
    let is_whole = history::fetch(&remote, &room).await?;
    let uris = Vec::from_iter(mentioned_in(&room).await?);
    media.set_quarantined(&uris, true).await?;
    if !is_whole {
        let why = format!("Files put in quarantine: {}. But {}", uris.len(), history::INCOMPLETE);
        let error = match room.status().state.is_partial() {
            true => wade_rooms::Error::PartialState.into(),
            false => MatrixError::new(StatusCode::BAD_GATEWAY, ErrorCode::Unknown, why),
        };
        return Err(error.with_field("num_quarantined", uris.len()));
    }
    Ok(Json(json!({ "num_quarantined": uris.len() })))
}

pub(crate) async fn delete(media: Media, admin: Admin, request: Incoming) -> Result<Json<Value>> {
    let uri = named(&request)?;
    if !media.delete(&uri).await? {
        return Err(no_such_file());
    }
    admin.did(format_args!("has deleted {}", uri.to_mxc()));
    Ok(Json(json!({ "deleted_media": [request.path_args()[1]], "total": 1 })))
}

async fn quarantine_all(
    media: &Media,
    admin: &Admin,
    request: &Incoming,
    uris: BTreeSet<MediaUri>,
) -> Result<Json<Value>> {
    let uris = Vec::from_iter(uris);
    media.set_quarantined(&uris, true).await?;
    admin.did(format_args!("has put the files of {} in quarantine", request.path_args()[0]));
    Ok(Json(json!({ "num_quarantined": uris.len() })))
}

fn named(request: &Incoming) -> Result<MediaUri> {
    MediaUri::new(request.path_arg(0)?, request.path_arg(1)?)
}

fn no_such_file() -> MatrixError {
    MatrixError::not_found("This server has no such file")
}

fn uri_of(record: &MediaRecord) -> Result<MediaUri> {
    MediaUri::new(record.key.server_name.clone(), record.key.media_id.clone())
}

async fn uploads(store: &Store, request: &Incoming) -> Result<Vec<MediaRecord>> {
    let user = users::named(store, request).await?.user_id;
    Ok(store.read(move |store| store.uploads_of(&user)).await?)
}

/// Those that the room's unencrypted events name. Its state may be older than its history.
async fn mentioned_in(room: &Room) -> Result<BTreeSet<MediaUri>> {
    let in_state = room.read(|view| -> wade_rooms::Result<_> {
        let entries = view.status().state.known().entries(view, Prefix::ALL);
        let mut events = entries.map(|it| Ok(it?.event)).collect::<wade_rooms::Result<Vec<_>>>()?;
        events.sort_unstable();
        let mut found = BTreeSet::new();
        view.visit_shown(events, |shown| -> wade_rooms::Result<_> {
            found.extend(MediaUri::all_in(shown.event.content().get()));
            Ok(())
        })?;
        Ok(found)
    });
    let visit = |_: &View, entry: &LogEntry, found: &mut BTreeSet<_>| {
        found.extend(MediaUri::all_in(entry.event.content().get()));
        Ok(ControlFlow::Continue(()))
    };
    Ok(history::search(room, in_state.await?, visit).await?)
}
