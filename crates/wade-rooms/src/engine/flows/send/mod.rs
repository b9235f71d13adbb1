//! Making our own users' events.

pub(super) mod conditions;
mod lead_in;
pub(super) mod local;
mod merge;
