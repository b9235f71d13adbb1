//! The state at a place that the log reached during partial state. A mark from then stays partial, but
//! the events beside it have been settled since.

use std::collections::HashSet;

use ruma::api::Direction;
use wade_graph::{FullState, Resolution, resolve};
use wade_rooms::{Display, Error, LogIndex, Result, View};

const ROWS_AT_ONCE: usize = 512;

/// What the room's current state would have been. It reads all the events from our join to `place`.
pub(super) fn of_all_heads(view: &View, place: LogIndex) -> Result<Resolution> {
    let (store, room) = (view.store(), view.number());
    let mut unread =
        LogIndex::start_of(place.participation()).max(view.status().horizon.shown_from)..place;
    let (mut heads, mut cited) = (Vec::new(), HashSet::new());
    loop {
        let rows =
            store.log(room, unread.clone(), Direction::Backward, Display::Hidden, ROWS_AT_ONCE)?;
        let Some(oldest) = rows.last() else { break };
        unread.end = oldest.log_index;
        let events =
            store.events(room, view.id(), &Vec::from_iter(rows.iter().map(|row| row.event)))?;
        for (row, event) in rows.iter().zip(events) {
            if !cited.contains(event.id()) {
                if row.display == Display::Hidden {
                    continue;
                }
                heads.push((event.id().to_owned(), row.event));
            }
            cited.extend(event.prev_events().iter().cloned());
        }
    }
    let mut states = Vec::new();
    // An event can come after its children.
    for (_, head) in heads.into_iter().filter(|(id, _)| !cited.contains(id)) {
        states.extend(view.meta(head)?.full_states().map(|(_, after)| after.state()));
    }
    if states.is_empty() {
        states.push(of_nearest_event(view, place)?.state());
    }
    resolve(view, view.version(), &states)
}

pub(super) fn of_nearest_event(view: &View, place: LogIndex) -> Result<FullState> {
    let settled = |range, direction| -> Result<_, Error> {
        let Some(entry) = view.log(range, direction, Display::Live, 1)?.pop() else {
            return Ok(None);
        };
        Ok(view.meta(entry.event.index)?.full_states())
    };
    // The state of a later participation is not for a user who was gone by then.
    let end = LogIndex::floor_of(place.participation().saturating_add(1));
    let state = match settled(LogIndex::MIN..place, Direction::Backward)? {
        Some((_, after)) => Some(after),
        None => settled(place..end, Direction::Forward)?.map(|(before, _)| before),
    };
    state.ok_or(Error::PartialState)
}
