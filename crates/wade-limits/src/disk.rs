//! The shares of the disk of rooms, and of [`Writers`] (journal/a-rooms-share-of-the-disk.md).
//!
//! A member can make a room as large as it likes. So a room is measured against the space that is still
//! free: the largest is held back first, and leaves the rest of the disk to the others.

mod writers;

use std::time::Duration;

use ruma::{OwnedServerName, OwnedUserId};

pub use self::writers::Writers;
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

/// What one of our users' events takes beside its content, and what a request takes beside its text.
pub const BYTES_BESIDE_CONTENT: usize = KIB;
pub const BYTES_BESIDE_A_REQUEST: usize = 128;

/// The end of a disk of `size`, which is for those who write little.
fn reserve(size: u64) -> u64 {
    (size / 16).min(1024 * MIB as u64)
}

/// What writers are measured against, of the `free` bytes of a disk of `size`. A sixteenth of the
/// reserve counts, or ordinary users would be stopped while there is room for months of their talk.
pub fn spare(free: u64, size: u64) -> u64 {
    free.saturating_sub(reserve(size)).max(free / 16)
}

/// Uploads leave two reserves, so that they are refused long before messages are.
pub fn spare_for_uploads(free: u64, size: u64) -> u64 {
    free.saturating_sub(2 * reserve(size))
}

/// Whether a room may fetch the state and the history that our users ask for. Once only the reserve is
/// left, a room gets no more than is [spare], or a few rooms in turn would take it all.
pub fn may_fetch(room_bytes: u64, free: u64, spare: u64) -> bool {
    Growth::of(room_bytes, free) != Growth::Stopped && (spare > free / 16 || room_bytes <= spare)
}

/// Those who write by request.
#[derive(Default)]
pub struct Shares {
    /// Our own, for all that they have us store but uploads.
    pub users: Writers<OwnedUserId>,
    /// For their messages to our users' devices.
    pub servers: Writers<OwnedServerName>,
}

impl Shares {
    /// See [`spare`].
    pub fn spare(&self) -> u64 {
        self.servers.spare()
    }

    pub fn set_spare(&self, bytes: u64) {
        self.users.set_spare(bytes);
        self.servers.set_spare(bytes);
    }
}

/// How a room takes other servers' events, or how a writer may write.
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
