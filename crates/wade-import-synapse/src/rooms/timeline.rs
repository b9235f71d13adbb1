//! Putting one room's events in order.
//!
//! Live events keep the order in which Synapse took them in, so that its sync tokens are places in
//! our log. A backfilled event goes before the first live one that is deeper.

use std::collections::VecDeque;

use ruma::OwnedEventId;
use serde::Deserialize;
use wade_rooms::{Placement, Reception};
use wade_store::StreamPosition;

use super::{
    events::{EventRow, Events, SELECT},
    states::States,
    undelivered::Undelivered,
};
use crate::{Result, progress::Progress};

const OUTLIERS: &str = "WHERE e.room_id = $1 AND (e.outlier OR g.state_group IS NULL)
    ORDER BY e.topological_ordering, e.stream_ordering";
const LIVE: &str = "WHERE e.room_id = $1 AND NOT e.outlier AND g.state_group IS NOT NULL
    AND e.stream_ordering >= 0 ORDER BY e.stream_ordering";
/// The sum keeps a planner from using the index by stream ordering, and sorting for every page.
const BACKFILLED: &str = "WHERE e.room_id = $1 AND NOT e.outlier AND g.state_group IS NOT NULL
    AND e.stream_ordering + 0 < 0 AND (e.topological_ordering, e.stream_ordering) > ($2, $3)
    ORDER BY e.topological_ordering, e.stream_ordering LIMIT 512";

/// Gives the number of events that Synapse has in the room.
pub(super) fn copy(
    events: &mut Events<'_>,
    undelivered: &mut Undelivered<'_>,
    progress: &mut Progress<'_>,
) -> Result<u64> {
    let (source, room) = (events.source, [events.room_id.into()]);
    let mut count = 0;
    source.each(&format!("{SELECT} {OUTLIERS}"), &room, |row: EventRow| {
        count += 1;
        progress.advance();
        // Nothing has authorized such an event, so it is stored only if the room turns out to need it.
        if row.metadata.out_of_band_membership { Ok(()) } else { events.store(&row).map(drop) }
    })?;

    let (mut states, mut backfilled) = (States::new(), Backfilled::new());
    let mut place = |row: EventRow, events: &mut Events<'_>| {
        count += 1;
        progress.advance();
        append(&row, events, &mut states, undelivered)
    };
    source.each(&format!("{SELECT} {LIVE}"), &room, |row: EventRow| {
        while let Some(earlier) = backfilled.next_up_to(row.depth - 1, events)? {
            place(earlier, events)?;
        }
        place(row, events)
    })?;
    while let Some(row) = backfilled.next_up_to(i64::MAX, events)? {
        place(row, events)?;
    }
    Ok(count)
}

fn append(
    row: &EventRow,
    events: &mut Events<'_>,
    states: &mut States,
    undelivered: &mut Undelivered<'_>,
) -> Result<()> {
    let (Some(event), Some(group)) = (events.store(row)?, row.state_group) else { return Ok(()) };
    let reception = match row.stream_ordering.try_into() {
        _ if row.metadata.soft_failed => Reception::SoftFailed,
        Ok(position) => Reception::Live(Some(StreamPosition(position))),
        Err(_) => Reception::Backfilled,
    };
    let replaces = event.slot().and_then(|_| replaced(row)).map(|id| events.fetch(&id));
    let replaces = replaces.transpose()?.flatten().and_then(|replaced| replaced.entry());
    let state_after = states.of(group, events)?;
    events.room.append(&event, Placement { reception, state_after, replaces })?;
    if matches!(reception, Reception::Live(_)) && !row.is_rejected {
        undelivered.consider(row, &event);
    }
    Ok(())
}

fn replaced(row: &EventRow) -> Option<OwnedEventId> {
    #[derive(Deserialize)]
    struct Fields {
        unsigned: Unsigned,
    }
    #[derive(Deserialize)]
    struct Unsigned {
        replaces_state: OwnedEventId,
    }
    serde_json::from_str(&row.json).ok().map(|it: Fields| it.unsigned.replaces_state)
}

/// The backfilled events by depth, read a page at a time.
struct Backfilled {
    page: VecDeque<EventRow>,
    /// The depth and the stream ordering after which the next page begins, if there is one.
    read_until: Option<(i64, i64)>,
}

impl Backfilled {
    fn new() -> Self {
        Self { page: VecDeque::new(), read_until: Some((i64::MIN, i64::MIN)) }
    }

    fn next_up_to(&mut self, depth: i64, events: &Events<'_>) -> Result<Option<EventRow>> {
        if let Some((depth, ordering)) = self.read_until.filter(|_| self.page.is_empty()) {
            let params = [events.room_id.into(), depth.into(), ordering.into()];
            self.page = events.source.all(&format!("{SELECT} {BACKFILLED}"), &params)?.into();
            self.read_until = self.page.back().map(|last| (last.depth, last.stream_ordering));
        }
        Ok(self.page.pop_front_if(|next| next.depth <= depth))
    }
}
