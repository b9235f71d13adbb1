//! Fetching an [absence](wade_rooms::Absence) at once, for a member who asks for what it withholds.

use std::time::Duration;

use futures_util::future::join_all;
use ruma::{EventId, UserId};
use tokio::time::timeout;
use wade_federation::Remote;
use wade_http::Result;
use wade_rooms::{Room, View};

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

/// Those that withhold anything from `user`, in each of the `rooms`.
pub(super) async fn fetch_all_of(
    remote: &Remote,
    rooms: impl Iterator<Item = &Room>,
    user: &UserId,
) -> Result<()> {
    let rejoined = rooms.filter(|room| was_rejoined(room));
    join_all(rejoined.map(|room| fetch_of(remote, room, user))).await.into_iter().collect()
}

fn was_rejoined(room: &Room) -> bool {
    room.watch().borrow().log_end.participation() > 1
}

/// Those that withhold anything from `user` in one room.
pub(super) async fn fetch_of(remote: &Remote, room: &Room, user: &UserId) -> Result<()> {
    let user = user.to_owned();
    let next = move |view: &View| match view.is_joined(&user)? {
        true => Ok(view.absences_for(&user)?.first().map(|it| it.participation)),
        false => Ok(None),
    };
    fetch(remote, room, next).await
}

async fn fetch(
    remote: &Remote,
    room: &Room,
    next: impl Fn(&View) -> wade_rooms::Result<Option<u32>> + Clone + Send + 'static,
) -> Result<()> {
    if !was_rejoined(room) {
        return Ok(());
    }
    Ok(timeout(PATIENCE, remote.backfill_while(room, next)).await.unwrap_or(Ok(()))?)
}
