//! Reporting an event, a room or a user to the operator.

use ruma::{
    ID_MAX_BYTES, MilliSecondsSinceUnixEpoch,
    api::client::{
        reporting::report_user::v3 as user,
        room::{report_content::v3 as event, report_room::v3 as room},
    },
};
use wade_directory::{Asker, Directory};
use wade_graph::EventHash;
use wade_http::{MatrixError, Result};
use wade_index::{Indexer, Reader, relations::latest_edit};
use wade_limits::users::{REPORT_REASON_BYTES, REPORTS};
use wade_rooms::{Rooms, View};
use wade_store::{
    Batch, Store,
    reports::{Report, Reported},
};

use crate::{reading::Viewer, session::Session};

pub(crate) async fn event(
    (store, rooms, indexer): (Store, Rooms, Indexer),
    session: Session,
    event::Request { room_id, event_id, reason, .. }: event::Request,
) -> Result<event::Response> {
    let unknown = || MatrixError::not_found("No such event, or you may not see it");
    rooms.check_not_lost(&room_id, Some(&session.user_id))?;
    let (room, hash) = rooms.get(&room_id).zip(EventHash::of(&event_id)).ok_or_else(unknown)?;
    let reporter = session.clone();
    indexer.catch_up(&room).await;
    let find = move |view: &View| -> Result<_> {
        // People often ignore a sender first, and report them afterwards.
        let viewer = Viewer::new(view, reporter)?.ignoring_nobody();
        let event = viewer.find(hash)?.ok_or_else(unknown)?.event;
        let edit = latest_edit(&viewer, &event)?;
        Ok((Some(event.sender().to_owned()), edit.map(|it| it.id().to_owned())))
    };
    let (user_id, edit_id) = room.read(find).await?;
    let subject = Reported { room_id: Some(room_id), event_id: Some(event_id), user_id, edit_id };
    save(&store, session, subject, reason.unwrap_or_default()).await?;
    Ok(event::Response::new())
}

/// A user may report a room that they have had to do with, as by an invite, or that they may preview.
pub(crate) async fn room(
    (store, directory): (Store, Directory),
    session: Session,
    room::Request { room_id, reason, .. }: room::Request,
) -> Result<room::Response> {
    let asker = Asker::User(session.user_id.clone());
    if directory.membership(&asker, &room_id).await?.is_none() {
        directory.summary(&room_id, &[], &asker).await?;
    }
    save(&store, session, Reported { room_id: Some(room_id), ..Reported::default() }, reason)
        .await?;
    Ok(room::Response::new())
}

/// The answer does not say whether the user exists.
pub(crate) async fn user(
    store: Store,
    session: Session,
    user::Request { user_id, reason, .. }: user::Request,
) -> Result<user::Response> {
    if user_id.as_str().len() > ID_MAX_BYTES {
        return Err(MatrixError::invalid_param("That is not a user ID"));
    }
    save(&store, session, Reported { user_id: Some(user_id), ..Reported::default() }, reason)
        .await?;
    Ok(user::Response::new())
}

async fn save(
    store: &Store,
    session: Session,
    subject: Reported,
    mut reason: String,
) -> Result<()> {
    let reporter = session.user_id.clone();
    if store.read(move |store| store.count_reports_by(&reporter)).await? >= REPORTS {
        return Err(MatrixError::forbidden("Too many of your reports are waiting to be read"));
    }
    reason.truncate(reason.floor_char_boundary(REPORT_REASON_BYTES));
    let (mut batch, time) = (Batch::default(), MilliSecondsSinceUnixEpoch::now().get().into());
    tracing::info!(reporter = %session.user_id, ?subject, "a user has made a report");
    batch.add_report(Report { reporter: session.user_id, subject, reason, time });
    Ok(store.commit(batch).await.map(drop)?)
}
