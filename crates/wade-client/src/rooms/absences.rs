//! Fetching an [absence](wade_rooms::Absence) at once, for a member who asks for what it withholds.

use std::time::Duration;

use futures_util::future::join_all;
use ruma::{EventId, UserId};
use tokio::time::timeout;
use wade_federation::Remote;
use wade_http::Result;
use wade_rooms::{Room, Rooms, View};
use wade_store::Store;

use crate::{reading::Viewer, session::Session};

/// After this long the user is told to ask again. The fetch goes on in the background.
const PATIENCE: Duration = Duration::from_secs(5);

/// Those that withhold the event `id`.
pub(super) async fn fetch_over_event(
    remote: &Remote,
    room: &Room,
    session: &Session,
    id: &EventId,
) -> Result<()> {
    let (session, id) = (session.clone(), id.to_owned());
    let next = move |view: &View| {
        let entry = view.find(&id)?.map(|event| view.entry_of(event.index)).transpose()?;
        let Some(entry) = entry.flatten() else { return Ok(None) };
        let viewer = Viewer::new(view, session.clone())?;
        Ok(viewer.absence_over(&entry)?.filter(|_| viewer.is_joined()))
    };
    fetch(remote, room, next).await
}

/// Those that withhold anything from `user`, in all the rooms that they are in.
pub(super) async fn fetch_all_of(
    (store, rooms, remote): (&Store, &Rooms, &Remote),
    user: &UserId,
) -> Result<()> {
    let owner = user.to_owned();
    let records = store.read(move |store| store.memberships(&owner)).await?;
    let rooms = Vec::from_iter(records.iter().filter_map(|record| rooms.get(&record.room_id)));
    let user = user.to_owned();
    let next = move |view: &View| match view.is_joined(&user)? {
        true => Ok(view.absences_for(&user)?.first().map(|it| it.participation)),
        false => Ok(None),
    };
    join_all(rooms.iter().map(|room| fetch(remote, room, next.clone()))).await.into_iter().collect()
}

async fn fetch(
    remote: &Remote,
    room: &Room,
    next: impl Fn(&View) -> wade_rooms::Result<Option<u32>> + Clone + Send + 'static,
) -> Result<()> {
    if room.watch().borrow().log_end.participation() <= 1 {
        return Ok(());
    }
    Ok(timeout(PATIENCE, remote.backfill_while(room, next)).await.unwrap_or(Ok(()))?)
}
