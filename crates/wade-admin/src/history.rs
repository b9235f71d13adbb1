//! Searching a room's history from the newest event back. No index has senders or media, so this reads it all.

use std::ops::ControlFlow;

use ruma::api::Direction;
use wade_rooms::{Display, LogEntry, LogIndex, Result, Room, View};

/// Between two pages, other readers get a turn.
const PAGE: usize = 128;

/// Gives `visit` each event that clients are shown, until it breaks off. It adds what it finds to `found`.
pub(crate) async fn search<T, V>(room: &Room, mut found: T, visit: V) -> Result<T>
where
    T: Send + 'static,
    V: Fn(&View, &LogEntry, &mut T) -> Result<ControlFlow<()>> + Clone + Send + 'static,
{
    let mut unread_until = Some(LogIndex::MAX);
    while let Some(end) = unread_until {
        let visit = visit.clone();
        let read_page = move |view: &View| -> Result<_> {
            let page = view.log(LogIndex::MIN..end, Direction::Backward, Display::Quiet, PAGE)?;
            for entry in &page {
                if visit(view, entry, &mut found)?.is_break() {
                    return Ok((found, None));
                }
            }
            Ok((found, page.last().map(|entry| entry.log_index)))
        };
        (found, unread_until) = room.read(read_page).await?;
    }
    Ok(found)
}
