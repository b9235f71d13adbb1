//! A chunk's events in binary: each [packed](PackedPdu), and naming others by their place.
//!
//! Event IDs are most of what does not compress, so each is spelt out once in a chunk at most, and
//! that of an event in the chunk never: the reader works it out anyway.

use std::collections::HashMap;

use ruma::RoomId;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use wade_graph::{EventHash, MAX_PDU_BYTES, PackedPdu, RoomVersion, Unverified};

use super::chunk::{Events, MAX_JSON_BYTES};
use crate::{bulk::Listing, examine::parse};

/// As many as an event may have of parents and auth events together.
const MAX_CITED: usize = 30;

/// Followed by what is left of the event, of which the names and content compress well.
#[derive(Serialize, Deserialize)]
struct Record<'a> {
    listing: Listing,
    /// How far back each is among the IDs so far, or 0 for the next of the spelt ones.
    auth: Vec<u32>,
    parents: Vec<u32>,
    rest: &'a [u8],
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Records<'a> {
    spelt: Vec<EventHash>,
    compressed: &'a [u8],
}

pub(super) fn write(events: &Events, out: Vec<u8>) -> std::io::Result<Vec<u8>> {
    let (mut places, mut count) = (HashMap::<_, u32>::new(), 0);
    let (mut spelt, mut records) = (Vec::new(), Vec::new());
    for (listing, event) in events {
        let PackedPdu { auth, parents, rest } = PackedPdu::of(event);
        let [auth, parents] = [auth, parents].map(|cited| {
            let back = |hash| {
                places.get(&hash).map(|place| count - place).unwrap_or_else(|| {
                    spelt.push(hash);
                    places.insert(hash, count);
                    count += 1;
                    0
                })
            };
            cited.into_iter().map(back).collect()
        });
        places.insert(event.hash(), count);
        count += 1;
        let record = Record { listing: *listing, auth, parents, rest: &rest };
        records = postcard::to_extend(&record, records).map_err(std::io::Error::other)?;
    }
    let compressed = &zstd::bulk::compress(&records, 1)?;
    postcard::to_extend(&Records { spelt, compressed }, out).map_err(std::io::Error::other)
}

impl Records<'_> {
    /// `None` if anything is amiss, since a teller holds nothing but well-formed events.
    pub(super) fn read(
        self,
        version: RoomVersion,
        room: &RoomId,
    ) -> Option<Vec<(Listing, Unverified)>> {
        let records = zstd::bulk::decompress(self.compressed, MAX_JSON_BYTES).ok()?;
        let (mut records, mut spelt) = (&records[..], self.spelt.into_iter());
        let (mut ids, mut events, mut room_left) = (Vec::new(), Vec::new(), MAX_JSON_BYTES);
        while !records.is_empty() {
            let Record { listing, auth, parents, rest };
            (Record { listing, auth, parents, rest }, records) =
                postcard::take_from_bytes(records).ok()?;
            if auth.len() + parents.len() > MAX_CITED || rest.len() > 2 * MAX_PDU_BYTES {
                return None;
            }
            let mut id = |back: u32| match back {
                0 => spelt.next().inspect(|&hash| ids.push(hash)),
                _ => ids.get(ids.len().checked_sub(back as usize)?).copied(),
            };
            let auth = auth.into_iter().map(&mut id).collect::<Option<_>>()?;
            let parents = parents.into_iter().map(&mut id).collect::<Option<_>>()?;
            let json = PackedPdu { auth, parents, rest: rest.to_vec() }.unpack(room)?;
            room_left = room_left.checked_sub(json.len())?;
            let event = parse(version, room, &RawValue::from_string(json).ok()?).ok()?;
            ids.push(event.hash());
            events.push((listing, event));
        }
        Some(events)
    }
}
