//! A room's share of the disk (journal/a-rooms-share-of-the-disk.md).
//!
//! A member can make a room as large as it likes. So a room is measured against the space that is still
//! free: the largest is held back first, and leaves the rest of the disk to the others.

use std::time::Duration;

use crate::{KIB, MIB, Quota, Rate};

/// A room that is alone on its disk gets there when that is 80% full.
const SLOWED_AT_TIMES_FREE: u64 = 4;
/// And there when it is 94% full.
const STOPPED_AT_TIMES_FREE: u64 = 16;

/// Bytes of events that a slowed room takes, by server. It is enough for people to talk, since
/// a Synapse that is refused one room's events sends nothing for other rooms either.
pub const SLOWED_ROOM_BYTES: Rate = Rate {
    quota: Quota { name: "slowed_room_bytes", each: MIB, light: 128 * KIB, total: 8 * MIB },
    period: Duration::from_hours(1),
};

/// How a room takes other servers' events.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Growth {
    Free,
    Slowed,
    Stopped,
}

impl Growth {
    pub fn of(room_bytes: u64, free_bytes: u64) -> Self {
        match room_bytes / free_bytes.max(1) {
            ..SLOWED_AT_TIMES_FREE => Self::Free,
            SLOWED_AT_TIMES_FREE..STOPPED_AT_TIMES_FREE => Self::Slowed,
            _ => Self::Stopped,
        }
    }
}
