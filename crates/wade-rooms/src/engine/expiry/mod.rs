//! Forgetting a room's oldest events, which leaves it as if this server had joined later
//! (journal/retention.md).
//!
//! [`horizon`] says how much has expired, and keeps it from coming back. [`sweep`] then takes it off
//! the disk, [`states`] does the same for the states that nothing names any more, and [`erasure`] for
//! the content of redacted events.

pub(super) mod branches;
pub(crate) mod erasure;
pub(crate) mod horizon;
pub(crate) mod states;
pub(crate) mod sweep;
