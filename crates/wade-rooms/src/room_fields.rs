//! The saved fields of a room that the writer sets and the view reads: their names, and what they hold.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{OwnedEventId, ServerName};
use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, RoomState};
use wade_store::rooms::LogIndex;

use crate::{Result, cache::ReadCache};

pub(crate) const SUPPLIED_FIELD: &str = "supplied states";

/// The events whose state a peer supplied. All other states derive from those.
pub(crate) type SuppliedAt = BTreeSet<EventIndex>;

pub(crate) const OPEN_GAPS_FIELD: &str = "open gaps";

pub(crate) const STALLED_GAPS_FIELD: &str = "stalled gaps";

/// The rows that follow a gap, each with its message.
pub(crate) type AfterGaps = BTreeMap<LogIndex, OwnedEventId>;

pub(crate) const READINGS_FIELD: &str = "readings of the present";

/// The field that marks a message which some sync may have passed over, or given blank. It stays, for those who fill that gap.
pub(crate) fn withheld_field(message: EventIndex) -> String {
    format!("early readers {}", message.0)
}

/// Whether the last commit left that mark on `message`.
pub(crate) fn was_withheld(cache: &ReadCache, message: EventIndex) -> Result<bool> {
    Ok(cache.store.room_field::<()>(cache.number, &withheld_field(message))?.is_some())
}

/// What has been found out about an event of an excerpt. A row for the event overrules it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Excerpted {
    V1 {
        /// The one in which it was judged.
        participation: u32,
        was_partial: bool,
        /// As in a row that backfill has added.
        state: RoomState,
        is_shown: bool,
    },
}

pub(crate) fn excerpted_field(event: EventIndex) -> String {
    format!("excerpted {}", event.0)
}

/// The field with the number that the next event had when `server` last entered the room. Partial state
/// may omit its members, so this says which of our own events were signed with it on the list.
pub(crate) fn entry_index_field(server: &ServerName) -> String {
    format!("events before the entry of {server}")
}

/// The field with the last participation in which a witness's list of the room's servers lacked `server`.
pub(crate) fn unlisted_field(server: &ServerName) -> String {
    format!("participation whose witness lacked {server}")
}

/// The field with the events that we stored while the ban or the denial of `server` was pending.
pub(crate) fn held_field(server: &ServerName) -> String {
    format!("events while held {server}")
}

pub(crate) fn hole_search_field(server: &ServerName) -> String {
    format!("searched for holes {server}")
}

/// One record of flags covers many events.
pub(crate) const EVENTS_PER_RECORD: u32 = 1024;

pub(crate) fn flags_field(name: &str, event: EventIndex) -> String {
    format!("{name} {}", event.0 / EVENTS_PER_RECORD)
}

/// Which events have been [set aside as coming from outside the room](crate::engine::heads::non_members).
///
/// An event keeps its mark when it comes to count. A mark says only that the event may never have
/// taken its parents' place among the heads.
pub(crate) const OUTSIDE: &str = "outside";

/// The name of the saved field that has `event` if it is marked as [`OUTSIDE`].
pub(crate) fn outside_field(event: EventIndex) -> String {
    flags_field(OUTSIDE, event)
}
