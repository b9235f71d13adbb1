//! Forgetting a room's oldest events, which leaves it as if this server had joined later
//! (journal/retention.md).
//!
//! [`horizon`] says how much has expired, and [the judge](crate::engine::judge::expired) keeps it from
//! coming back. [`sweep`] then takes it off
//! the disk, [`states`] does the same for the states that nothing names any more, and [`erasure`] for
//! the content of redacted events.

pub(super) mod branches;
mod erasure;
mod horizon;
mod states;
mod sweep;
