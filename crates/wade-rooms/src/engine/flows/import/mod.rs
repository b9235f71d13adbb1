//! Building a room from events that come from a file or from another homeserver's database.

pub(super) mod copying;
pub(super) mod loader;
