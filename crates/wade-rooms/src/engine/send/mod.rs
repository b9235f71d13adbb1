//! Our own users' events, and the servers to which they are owed.

pub(super) mod announce;
pub(super) mod conditions;
pub(super) mod departures;
pub(super) mod exits;
pub(super) mod further_joins;
pub(super) mod hole_search;
mod kicks;
mod lead_in;
pub(super) mod local;
mod lost_joins;
pub(super) mod merge;
pub(super) mod outbox;
pub(super) mod rejoin;
pub(super) mod removals;
pub(super) mod stale_templates;
