//! Finding rooms and users from outside: summaries, spaces and the two directories.

pub(crate) mod published;
pub(crate) mod spaces;
pub(crate) mod summary;
pub(crate) mod users;
