//! Searching a room's history from the newest event back. No index has senders or media, so this reads it all.

use std::{ops::ControlFlow, time::Duration};

use futures_util::stream::FuturesUnordered;
use ruma::api::Direction;
use tokio::time::{Instant, sleep, timeout};
use wade_federation::{Backfill, Remote};
use wade_rooms::{Display, HistoryIndex, Lag, LogEntry, LogIndex, Result, Room, View};
use wade_tasks::{joined, spawn};

/// Between two pages, other readers get a turn.
const PAGE: usize = 128;
/// How long other servers may give us nothing before the admin is told, and how often they are asked.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_secs(1);

pub(crate) const INCOMPLETE: &str = "a part of the room could not be fetched from other servers, and was not searched. Try again later";

/// Whether the state is full, or has become so after a wait.
pub(crate) async fn has_full_state(room: &Room) -> bool {
    timeout(PATIENCE, room.full_state()).await.is_ok()
}

/// Whether the room has the latest events that it knows of, or has them after a wait.
async fn is_current(room: &Room) -> bool {
    let wait = async {
        room.caught_up().await;
        while is_behind(room).await.unwrap_or(true) {
            sleep(PAUSE).await;
        }
    };
    timeout(PATIENCE, wait).await.is_ok()
}

/// Gives each room as soon as it is current, and the others last. With each comes whether it is.
pub(crate) fn once_current(
    rooms: Vec<Room>,
) -> FuturesUnordered<impl Future<Output = (Room, bool)>> {
    // Each is a task, so that its time does not run out while the caller is busy with another room.
    let wait = |room: Room| {
        joined(spawn(async move {
            let is_current = is_current(&room).await;
            (room, is_current)
        }))
    };
    rooms.into_iter().map(wait).collect()
}

async fn is_behind(room: &Room) -> Result<bool> {
    let lag = room.lag().clone();
    room.read(move |view| is_catching_up(view, &lag)).await
}

/// Whether the room has lost events, or is taking in a backlog.
pub(crate) fn is_catching_up(view: &View, lag: &Lag) -> Result<bool> {
    Ok(view.status().catching_up.is_some() || lag.has_backlog(view)?)
}

/// Fetches what nobody has scrolled to. Says whether all of the room is here now.
pub(crate) async fn fetch(remote: &Remote, room: &Room) -> wade_http::Result<bool> {
    let is_current = is_current(room).await;
    // No server gives history to one that has left.
    if room.status().is_live() {
        has_full_state(room).await;
        remote.learn_of_old_heads(room).await;
        for participation in (1..=room.status().log_end.participation()).rev() {
            let mut grown_at = Instant::now();
            while room.read(move |view| view.gap(participation)).await?.is_some() {
                match remote.backfill(room, participation).await? {
                    Backfill::Grown => grown_at = Instant::now(),
                    Backfill::NotYet if grown_at.elapsed() < PATIENCE => sleep(PAUSE).await,
                    Backfill::NotYet | Backfill::Lost => break,
                }
            }
        }
    }
    Ok(is_current && room.read(is_whole).await?)
}

/// Whether nothing of the room's state or history is still to be fetched.
pub(crate) fn is_whole(view: &View) -> Result<bool> {
    for participation in 1..=view.status().log_end.participation() {
        if view.gap(participation)?.is_some() {
            return Ok(false);
        }
    }
    let everything = HistoryIndex::before(LogIndex::MIN)..HistoryIndex::of(LogIndex::MAX);
    Ok(!view.status().state.is_partial()
        && view.status().catching_up.is_none()
        && view.open_gap(&everything)?.is_none())
}

/// Gives `visit` each event that is here and not rejected, until it breaks off: other servers may
/// show one that we hide. An event can come twice. It adds what it finds to `found`.
pub(crate) async fn search<T, V>(room: &Room, mut found: T, visit: V) -> Result<T>
where
    T: Send + 'static,
    V: Fn(&View, &LogEntry, &mut T) -> Result<ControlFlow<()>> + Clone + Send + 'static,
{
    let mut unread_until = Some(LogIndex::MAX);
    while let Some(end) = unread_until {
        let visit = visit.clone();
        let read_page = move |view: &View| -> Result<_> {
            let page = view.log(LogIndex::MIN..end, Direction::Backward, Display::Hidden, PAGE)?;
            for entry in &page {
                if !view.meta(entry.event.index)?.is_rejected()
                    && visit(view, entry, &mut found)?.is_break()
                {
                    return Ok((found, None));
                }
            }
            Ok((found, page.last().map(|entry| entry.log_index)))
        };
        (found, unread_until) = room.read(read_page).await?;
    }
    Ok(found)
}
