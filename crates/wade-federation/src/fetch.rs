//! Getting each room what it lacks: the events that others wait for, and the states at its edges.

mod sources;

pub(crate) use self::sources::Sources;
