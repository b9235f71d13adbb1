//! Keeping a device's own events out of gaps (journal/own-events-in-gaps.md).
//!
//! A client shows what its user has sent below everything else, until a timeline gives it back. It does
//! not look for it in a gap. So where the filter sets no limit, the timeline reaches back to it.

use std::ops::Range;

use ruma::api::Direction;
use wade_rooms::{Display, HistoryIndex, LogEntry, LogIndex, Order, Result, Scroll};

use super::room::Window;

/// How many events such a timeline may have: half a minute of the busiest rooms' talk.
const MOST_EVENTS: usize = 1000;

/// The first event that the device has sent among the last live `rows`.
#[derive(Clone, Copy)]
pub(super) struct Echo {
    pub row: LogIndex,
    /// How many live rows there are from it on.
    pub rows: usize,
}

impl Echo {
    pub(super) fn first_in(window: &Window, rows: Range<LogIndex>) -> Result<Option<Self>> {
        let (view, session) = (&window.viewer.view, &window.ask.session);
        let (store, room) = (view.store(), view.number());
        let rows = store.log(room, rows, Direction::Backward, Display::Live, MOST_EVENTS)?;
        let events = || rows.iter().map(|row| row.event);
        let Some((first, last)) = events().min().zip(events().max()) else { return Ok(None) };
        let device = (&*session.user_id, &*session.device_id);
        let own = store.events_of_device(room, device, first..=last)?;
        let nth = rows.iter().rposition(|row| own.contains(&row.event));
        Ok(nth.map(|nth| Self { row: rows[nth].log_index, rows: nth + 1 }))
    }
}

/// The late messages from `start` on, each with its place. The client has seen none of the events that
/// they precede, so a timeline that must not be cut can have them in order. `None` if they are too many.
pub(super) fn late_messages(
    Window { viewer, ask, end, .. }: &Window,
    start: LogIndex,
) -> Result<Option<Vec<(HistoryIndex, LogEntry)>>> {
    let scroll = Scroll {
        rows: start..end.log_end,
        synced_until: LogIndex::MIN,
        synced_from: LogIndex::MAX,
        order: Order::new(viewer.view.store().latest_moment()?.position),
    };
    let (range, filter) =
        (HistoryIndex::of(start)..HistoryIndex::before(end.log_end), &ask.filter.room.timeline);
    let page = viewer.scroll(&scroll, range, Direction::Forward, filter, 2 * MOST_EVENTS)?;
    let mut late = Vec::new();
    for (at, entry) in page.entries {
        if entry.event.state_key().is_none() && viewer.view.live_entry(entry.event.index)?.is_none()
        {
            late.push((at, entry));
        }
    }
    Ok(page.rest.is_none().then_some(late))
}
