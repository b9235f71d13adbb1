//! Finding a room from outside: its summary, and the public directory.

pub(crate) mod published;
pub(crate) mod summary;
