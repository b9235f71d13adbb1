//! Depths that go on growing in a room that has reached the greatest.
//!
//! Any member can take a room there, and some public rooms have been there for years. All later
//! events then state the same depth, and only their times tell them apart.

/// The greatest depth that an event can state.
pub const GREATEST_DEPTH: u64 = (1 << 53) - 1;

/// The `stated` depth, or at the greatest, that and the milliseconds of the `time`.
pub fn extended_depth(stated: u64, time: u64) -> u64 {
    if stated < GREATEST_DEPTH { stated } else { GREATEST_DEPTH + time.min(GREATEST_DEPTH) }
}
