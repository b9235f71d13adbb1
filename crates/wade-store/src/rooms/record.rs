//! How one event lies on its shelf: packed, with numbers for the events that it names.

use std::collections::BTreeMap;

use ruma::RoomId;
use serde::{Deserialize, Serialize};
use wade_graph::{Body, Event, EventHash, EventIndex, Membership, PackedPdu, Pdu, Slot};

use crate::{Error, Result, value::pack};

/// A parent is named by its number only if that is at most so much lower. So whoever removes an event
/// knows where to look for those that need its hash.
pub(super) const NEAR: u32 = 1024;

/// What can be known of an event without parsing it.
#[derive(Clone, Debug)]
pub struct Summary {
    pub auth: Vec<EventIndex>,
    pub slot: Option<Slot>,
    pub membership: Option<Membership>,
    pub intact: bool,
}

/// Which events the numbers in [`Event::auth`] are those of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AuthNumbers {
    /// Those that it names, whose IDs therefore need not be stored with it.
    AsCited,
    /// Others stand in for some that it names.
    WithSubstitutes,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Record<'a> {
    intact: bool,
    membership: Option<Membership>,
    auth: Vec<EventIndex>,
    /// How many of `auth` the packing needs: not the create event that a room ID implies.
    cited: usize,
    parents: Vec<Parent>,
    pub(super) rest: &'a [u8],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Parent {
    /// Its number is so much below the event's.
    Back(u32),
    Unheld(EventHash),
}

impl Record<'_> {
    /// `parents` has the numbers of those of its `prev_events` that are stored, in their order.
    pub(super) fn pack(
        event: &Event,
        body: Body,
        numbers: AuthNumbers,
        parents: &[Option<EventIndex>],
    ) -> Vec<u8> {
        let packed = match numbers {
            AuthNumbers::AsCited => PackedPdu::of(event),
            AuthNumbers::WithSubstitutes => PackedPdu::whole(event),
        };
        let (index, hash, auth) = (event.index, event.hash(), event.auth.clone());
        Self::of_packed(
            &PackedEvent { index, hash, auth, pdu: packed },
            body,
            event.membership(),
            parents,
        )
    }

    pub(super) fn of_packed(
        event: &PackedEvent,
        body: Body,
        membership: Option<Membership>,
        parents: &[Option<EventIndex>],
    ) -> Vec<u8> {
        let packed = &event.pdu;
        let parent = |(n, &hash): (usize, _)| match parents.get(n).copied().flatten() {
            Some(parent) if parent < event.index && event.index.0 - parent.0 <= NEAR => {
                Parent::Back(event.index.0 - parent.0)
            }
            _ => Parent::Unheld(hash),
        };
        pack(&Record {
            intact: body == Body::Intact,
            membership,
            auth: event.auth.clone(),
            cited: packed.auth.len(),
            parents: packed.parents.iter().enumerate().map(parent).collect(),
            rest: &packed.rest,
        })
    }

    pub(super) fn summary(self) -> Result<Summary> {
        let Self { intact, membership, auth, rest, .. } = self;
        Ok(Summary { auth, slot: PackedPdu::slot(rest).ok_or_else(garbled)?, membership, intact })
    }

    /// The events whose hashes it takes to bring back this one, `index`.
    pub(super) fn mentions(&self, index: EventIndex) -> impl Iterator<Item = EventIndex> {
        let parents = self.parents.iter().filter_map(move |parent| match parent {
            Parent::Back(distance) => Some(EventIndex(index.0.wrapping_sub(*distance))),
            Parent::Unheld(_) => None,
        });
        self.auth.iter().copied().take(self.cited).chain(parents).chain([index])
    }

    /// The parents that it names by their numbers though they are not [`NEAR`], as builds before expiry did.
    pub(super) fn far_parents(&self, index: EventIndex) -> impl Iterator<Item = EventIndex> {
        self.parents.iter().filter_map(move |parent| match *parent {
            Parent::Back(distance) if distance > NEAR => {
                index.0.checked_sub(distance).map(EventIndex)
            }
            _ => None,
        })
    }

    /// The record with hashes in place of the numbers of `removed` parents, if it has any of them.
    pub(super) fn apart_from(mut self, index: EventIndex, removed: &Hashes) -> Option<Vec<u8>> {
        let mut has_changed = false;
        for parent in &mut self.parents {
            if let Parent::Back(distance) = *parent
                && let Some(&hash) = removed.0.get(&EventIndex(index.0.wrapping_sub(distance)))
            {
                (*parent, has_changed) = (Parent::Unheld(hash), true);
            }
        }
        has_changed.then(|| pack(&self))
    }

    pub(super) fn packed(
        self,
        index: EventIndex,
        hash_of: impl Fn(EventIndex) -> Result<EventHash>,
    ) -> Result<PackedEvent> {
        let parent = |parent: &Parent| match *parent {
            Parent::Back(distance) => hash_of(EventIndex(index.0.wrapping_sub(distance))),
            Parent::Unheld(hash) => Ok(hash),
        };
        let pdu = PackedPdu {
            auth: self
                .auth
                .iter()
                .take(self.cited)
                .map(|&cited| hash_of(cited))
                .collect::<Result<_>>()?,
            parents: self.parents.iter().map(parent).collect::<Result<_>>()?,
            rest: self.rest.to_vec(),
        };
        Ok(PackedEvent { index, hash: hash_of(index)?, auth: self.auth, pdu })
    }
}

/// An [`Event`] for passing on, which nothing has had to parse.
pub struct PackedEvent {
    pub index: EventIndex,
    pub hash: EventHash,
    pub auth: Vec<EventIndex>,
    pub pdu: PackedPdu,
}

impl PackedEvent {
    pub fn unpack(&self, room: &RoomId) -> Result<Event> {
        let json = self.pdu.unpack(room).ok_or_else(garbled)?;
        let pdu = Pdu::from_storage(self.hash, json).map_err(Error::damaged)?;
        Ok(Event::new(self.index, pdu, self.auth.clone()))
    }
}

pub(super) struct Hashes(pub(super) BTreeMap<EventIndex, EventHash>);

impl Hashes {
    pub(super) fn hash(&self, index: EventIndex) -> Result<EventHash> {
        self.0.get(&index).copied().ok_or_else(gone)
    }
}

pub(super) fn gone() -> Error {
    Error::damaged("an event is gone")
}

pub(super) fn garbled() -> Error {
    Error::damaged("an event cannot be unpacked")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Batch, rooms::RoomNumber, tables::Table, tests::TestDatabase, value::unpack};

    #[test]
    fn an_event_of_an_earlier_build_stays_readable_when_its_far_parent_expires() {
        let (database, room) = (TestDatabase::sqlite(), RoomNumber(1));
        let (store, parent, child) = (database.open(), EventIndex(1), EventIndex(NEAR + 2));
        let (auth, parents) = (Vec::new(), vec![Parent::Back(NEAR + 1)]);
        let record = Record { intact: true, membership: None, auth, cited: 0, parents, rest: &[] };
        let mut batch = Batch::default();
        batch.changes.put(Table::Hashes, room, parent.0.into(), vec![7; 32]);
        batch.changes.put(Table::Events, room, child.0.into(), pack(&record));
        store.commit_blocking(batch).unwrap();

        let mut batch = Batch::default();
        store.remove_events(room, &[parent].into(), &mut batch).unwrap();
        store.commit_blocking(batch).unwrap();

        let bytes = store.record(Table::Events, room, child.0.into()).unwrap().unwrap();
        assert_eq!(Vec::from_iter(unpack::<Record<'_>>(&bytes).unwrap().mentions(child)), [child]);
    }
}
