//! Which rooms, users and devices have changed since a position.
//!
//! Each write names what it [touches](crate::Batch::touch), and the commit records that here before its
//! position becomes visible. So whoever has read [`ChangeIndex::head`] finds every change up to it.
//!
//! The index is in memory and only saves work. Asked about a time that it does not cover, because
//! of a restart or its bound, it answers that everything may have changed, and the caller reads the
//! tables. It may thus report a change that did not happen, and never misses one.

mod recency;

use std::collections::{BTreeMap, HashSet};

use parking_lot::RwLock;
use ruma::{DeviceId, OwnedDeviceId, OwnedRoomId, OwnedUserId, RoomId, UserId};
use tokio::sync::watch;

use self::recency::Recency;
use crate::StreamPosition;

/// Whom a change concerns. A sync waits on its device, its user and the user's rooms.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Room(OwnedRoomId),
    User(OwnedUserId),
    Device(OwnedUserId, OwnedDeviceId),
}

impl From<&RoomId> for Subject {
    fn from(room: &RoomId) -> Self {
        Self::Room(room.to_owned())
    }
}

impl From<&UserId> for Subject {
    fn from(user: &UserId) -> Self {
        Self::User(user.to_owned())
    }
}

impl From<(&UserId, &DeviceId)> for Subject {
    fn from((user, device): (&UserId, &DeviceId)) -> Self {
        Self::Device(user.to_owned(), device.to_owned())
    }
}

/// What changed about a [`Subject`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// A room's log, state or withdrawals.
    Events,
    /// Which rooms a user has to do with.
    Memberships,
    /// A user's account data, global or for a room.
    AccountData,
    /// A room's public receipts, or a user's private ones.
    Receipts,
    /// The devices or cross-signing keys of a user, or of some member of a room.
    DeviceLists,
    /// The messages that wait for a device.
    ToDevice,
    /// A device's one-time and fallback keys.
    OneTimeKeys,
    /// A user's pushers.
    Pushers,
    /// A user's display name, or whether their account is in use.
    Listing,
    /// Who is typing in a room. This is only in memory.
    Typing,
    /// The presence of a user, or of some member of a room. This is only in memory.
    Presence,
    /// A user's unread counts, or those in a room, with no new event or receipt. This is only in memory.
    Counts,
}

impl Kind {
    const DURABLE: &[Self] = &[
        Self::Events,
        Self::Memberships,
        Self::AccountData,
        Self::Receipts,
        Self::DeviceLists,
        Self::ToDevice,
        Self::OneTimeKeys,
        Self::Pushers,
        Self::Listing,
    ];
    const IN_MEMORY: &[Self] = &[Self::Typing, Self::Presence, Self::Counts];
    const COUNT: usize = Self::DURABLE.len() + Self::IN_MEMORY.len();
}

/// A set of [`Kind`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Kinds(u16);

impl Kinds {
    pub const ALL: Self = Self(u16::MAX);

    pub fn has(self, kind: Kind) -> bool {
        self.0 & 1 << kind as u16 != 0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl Extend<Kind> for Kinds {
    fn extend<I: IntoIterator<Item = Kind>>(&mut self, kinds: I) {
        kinds.into_iter().for_each(|kind| self.0 |= 1 << kind as u16);
    }
}

/// How far a reader has come, both on disk and in what is only in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    pub position: StreamPosition,
    pub memory: MemoryPosition,
}

/// A place in the order of the changes that are only in memory. The default is before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryPosition {
    /// The run of the process whose memory it was.
    pub run: u64,
    /// Counts from 1 in each run.
    pub serial: u64,
}

pub struct ChangeIndex {
    run: u64,
    orders: RwLock<Orders>,
    head: watch::Sender<Cursor>,
}

struct Orders {
    durable: Recency,
    in_memory: Recency,
}

impl ChangeIndex {
    pub(crate) fn new(position: StreamPosition, run: u64) -> Self {
        let orders = Orders {
            durable: Recency::new(Kind::DURABLE, position.0),
            in_memory: Recency::new(Kind::IN_MEMORY, 0),
        };
        let head = Cursor { position, memory: MemoryPosition::default() };
        Self { run, orders: orders.into(), head: watch::Sender::new(head) }
    }

    /// Every change up to here is in the index, and can be read where it is kept.
    pub fn head(&self) -> Cursor {
        *self.head.borrow()
    }

    /// Waits until the head is no longer `cursor`, and returns it.
    pub async fn head_after(&self, cursor: Cursor) -> Cursor {
        let mut heads = self.head.subscribe();
        *heads.wait_for(|head| *head != cursor).await.expect("`self` has the sender")
    }

    /// Records a commit.
    pub(crate) fn record(&self, position: StreamPosition, touched: HashSet<(Subject, Kind)>) {
        let mut orders = self.orders.write();
        touched.into_iter().for_each(|(who, kind)| orders.durable.record(who, kind, position.0));
        self.head.send_modify(|head| head.position = position);
    }

    /// Records a change that is only in memory, and returns its serial number. The caller must
    /// hold the lock on what it changes, so that a reader who learns of the change also finds it.
    pub fn touch_in_memory(&self, subjects: impl IntoIterator<Item = Subject>, kind: Kind) -> u64 {
        let mut orders = self.orders.write();
        let serial = self.head().memory.serial + 1;
        subjects.into_iter().for_each(|subject| orders.in_memory.record(subject, kind, serial));
        self.head.send_modify(|head| head.memory = MemoryPosition { run: self.run, serial });
        serial
    }

    /// How far `cursor` has come in this run's memory. `None` if its holder was shown an earlier
    /// run's memory, all of which may since have become untrue.
    pub fn serial_of(&self, cursor: Cursor) -> Option<u64> {
        let MemoryPosition { run, serial } = cursor.memory;
        (run == self.run || serial == 0).then_some(serial)
    }

    /// What may have changed about one subject after `since`.
    pub fn changed(&self, subject: &Subject, since: Cursor) -> Kinds {
        self.orders.read().kinds(subject, since.position, self.serial_of(since))
    }

    /// Those of `subjects` that may have changed after `since`. The cost is that of the subjects
    /// or that of the server's changes, whichever are fewer.
    pub fn changed_among(
        &self,
        subjects: &HashSet<Subject>,
        since: Cursor,
    ) -> BTreeMap<Subject, Kinds> {
        let (orders, serial) = (self.orders.read(), self.serial_of(since));
        let with_kinds = |subject: &Subject| {
            let kinds = orders.kinds(subject, since.position, serial);
            (!kinds.is_empty()).then(|| (subject.clone(), kinds))
        };
        match orders.subjects(since.position, serial, subjects.len()) {
            Some(all) => {
                all.into_iter().filter(|s| subjects.contains(s)).filter_map(with_kinds).collect()
            }
            None => subjects.iter().filter_map(with_kinds).collect(),
        }
    }

    /// Everything that changed after `since`, or `None` if the index does not go back so far.
    pub fn all_changed(&self, since: Cursor) -> Option<BTreeMap<Subject, Kinds>> {
        let (orders, serial) = (self.orders.read(), self.serial_of(since));
        let subjects = orders.subjects(since.position, serial, usize::MAX)?.into_iter();
        Some(subjects.map(|s| (s.clone(), orders.kinds(s, since.position, serial))).collect())
    }
}

impl Orders {
    fn kinds(&self, subject: &Subject, position: StreamPosition, serial: Option<u64>) -> Kinds {
        let mut kinds = Kinds::default();
        kinds.extend(self.durable.kinds_after(subject, position.0));
        match serial {
            Some(serial) => kinds.extend(self.in_memory.kinds_after(subject, serial)),
            None => kinds.extend(Kind::IN_MEMORY.iter().copied()),
        }
        kinds
    }

    /// `None` if they are not all known, or are more than `limit`.
    fn subjects(
        &self,
        position: StreamPosition,
        serial: Option<u64>,
        limit: usize,
    ) -> Option<Vec<&Subject>> {
        let (durable, in_memory) =
            (self.durable.after(position.0)?, self.in_memory.after(serial?)?);
        let subjects = Vec::from_iter(durable.chain(in_memory).take(limit.saturating_add(1)));
        (subjects.len() <= limit).then_some(subjects)
    }
}

#[cfg(test)]
mod tests;
