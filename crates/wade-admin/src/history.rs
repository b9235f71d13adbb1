//! Searching a room's history from the newest event back. No index has senders or media, so this reads it all.

use std::{ops::ControlFlow, time::Duration};

use ruma::api::Direction;
use tokio::time::{Instant, sleep, timeout};
use wade_federation::{Backfill, Remote};
use wade_rooms::{Display, HistoryIndex, LogEntry, LogIndex, Result, Room, View};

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

/// Fetches what nobody has scrolled to. Says whether all of the room is here now.
pub(crate) async fn fetch(remote: &Remote, room: &Room) -> wade_http::Result<bool> {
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
    Ok(room.read(is_whole).await?)
}

/// Whether nothing of the room's state or history is still to be fetched.
pub(crate) fn is_whole(view: &View) -> Result<bool> {
    for participation in 1..=view.status().log_end.participation() {
        if view.gap(participation)?.is_some() {
            return Ok(false);
        }
    }
    let everything = HistoryIndex::before(LogIndex::MIN)..HistoryIndex::of(LogIndex::MAX);
    Ok(!view.status().state.is_partial() && view.open_gap(&everything)?.is_none())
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
