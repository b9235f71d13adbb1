//! What the writer records, so that a view can tell who may read an event.

pub(super) mod attested;
mod grounds;
pub(super) mod held_restrictions;
pub(super) mod known_ancestors;
pub(super) mod withheld;
