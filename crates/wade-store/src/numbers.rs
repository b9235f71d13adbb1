//! The numbers by which the store knows commits, rooms and events.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use wade_graph::{EventHash, EventIndex};

use crate::value::column_type;

/// A place in the order of commits, which is the order that clients see. It only grows.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct StreamPosition(pub u64);

column_type!(StreamPosition as Integer:
    |position| position.0.try_into().unwrap_or(i64::MAX), |n| n.try_into().ok().map(Self));

/// A key is a room's number, followed by this many bits for a number within the room.
pub(crate) const KEY_BITS: u32 = 40;

/// A room's number on this server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoomNumber(pub u32);

column_type!(RoomNumber as Integer: |room| room.0.into(), |n| n.try_into().ok().map(Self));
column_type!(EventIndex as Integer: |index| index.0.into(), |n| n.try_into().ok().map(Self));
column_type!(EventHash as Blob: |hash| hash.0.into(), |bytes| bytes.try_into().ok().map(Self));

impl RoomNumber {
    pub(crate) fn key(self, within: impl Into<u64>) -> u64 {
        u64::from(self.0) << KEY_BITS | within.into()
    }

    pub(crate) fn keys(self) -> Range<u64> {
        self.key(0_u64)..self.key(0_u64) + (1 << KEY_BITS)
    }

    pub(crate) fn of_key(key: u64) -> Self {
        Self((key >> KEY_BITS) as u32)
    }
}

/// The low half of an event's key.
pub(crate) fn index_of(key: u64) -> EventIndex {
    EventIndex(key as u32)
}
