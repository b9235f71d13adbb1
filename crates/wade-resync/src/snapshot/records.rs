//! A chunk's events in binary: each [packed](PackedPdu), and naming others by their place.
//!
//! Event IDs are most of what does not compress, so each is spelt out once in a chunk at most, and
//! that of an event in the chunk never: the reader works it out anyway.

use std::{collections::HashMap, io, vec};

use ruma::RoomId;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;
use wade_graph::{
    EventHash, Listed, MAX_PDU_BYTES, OwnMembership, PackedPdu, RoomVersion, Unverified,
};
use wade_keys::verify::parse;

use super::chunk::{Events, MAX_JSON_BYTES};
use crate::large_answer::Listing;

/// As many as an event may have of parents and auth events together.
const MAX_CITED: usize = 30;

#[derive(Serialize, Deserialize)]
struct Record<'a> {
    listing: Listing,
    /// How far back each is among the IDs so far, or 0 for the next of the spelt ones.
    auth: Vec<u32>,
    parents: Vec<u32>,
    #[serde(serialize_with = "all_at_once")]
    rest: &'a [u8],
}

#[derive(Serialize, Deserialize)]
pub(super) struct Records<'a> {
    /// Apart from the rest, since they would only spoil its compression.
    spelt: Vec<EventHash>,
    #[serde(serialize_with = "all_at_once")]
    compressed: &'a [u8],
}

/// serde would write the same bytes one by one.
fn all_at_once<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

pub(super) fn write(events: &Events, out: Vec<u8>) -> io::Result<Vec<u8>> {
    let (mut places, mut count) = (HashMap::<_, u32>::with_capacity(3 * events.len()), 0);
    let (mut spelt, mut records) = (Vec::new(), Vec::new());
    for (listing, event) in events {
        let PackedPdu { auth, parents, rest } = &event.pdu;
        let [auth, parents] = [auth, parents].map(|cited| {
            let back = |hash| {
                places.get(&hash).map(|place| count - place).unwrap_or_else(|| {
                    spelt.push(hash);
                    places.insert(hash, count);
                    count += 1;
                    0
                })
            };
            cited.iter().copied().map(back).collect()
        });
        places.insert(event.hash, count);
        count += 1;
        let record = Record { listing: *listing, auth, parents, rest };
        records = postcard::to_extend(&record, records).map_err(io::Error::other)?;
    }
    let compressed = &zstd::bulk::compress(&records, 1)?;
    postcard::to_extend(&Records { spelt, compressed }, out).map_err(io::Error::other)
}

/// An event of a chunk.
pub enum Read {
    Own(OwnMembership),
    Parsed(Parsed),
}

/// An event, with its packing unless we hold the event in another spelling than that gives.
pub(crate) type Parsed = (Unverified, Option<PackedPdu>);

impl Read {
    pub fn listed(&self) -> Option<Listed> {
        match self {
            Self::Own(own) => Some(own.listed()),
            Self::Parsed((event, _)) => event.listed(),
        }
    }
}

pub(crate) fn unpack(version: RoomVersion, room: &RoomId, packed: PackedPdu) -> Option<Parsed> {
    let json = RawValue::from_string(packed.unpack(room)?).ok()?;
    let event = parse(version, room, &json).ok()?;
    let packed = (event.json().get() == json.get()).then_some(packed);
    Some((event, packed))
}

/// A parsed event takes twenty times the memory of its record, so they are read a few at a time.
pub struct Reader {
    records: Vec<u8>,
    at: usize,
    spelt: vec::IntoIter<EventHash>,
    ids: Vec<EventHash>,
    json_bytes: usize,
}

impl Reader {
    pub(super) fn new(Records { spelt, compressed }: Records) -> Option<Self> {
        let records = zstd::bulk::decompress(compressed, MAX_JSON_BYTES).ok()?;
        Some(Self { records, at: 0, spelt: spelt.into_iter(), ids: Vec::new(), json_bytes: 0 })
    }

    pub fn has_more(&self) -> bool {
        self.at < self.records.len()
    }

    /// `None` if anything is amiss, since a state source holds nothing but well-formed events.
    pub fn next(&mut self, version: RoomVersion, room: &RoomId) -> Option<(Listing, Read)> {
        let (Record { listing, auth, parents, rest }, after) =
            postcard::take_from_bytes(&self.records[self.at..]).ok()?;
        self.at = self.records.len() - after.len();
        if auth.len() + parents.len() > MAX_CITED || rest.len() > 2 * MAX_PDU_BYTES {
            return None;
        }
        let mut id = |back: u32| match back {
            0 => self.spelt.next().inspect(|&hash| self.ids.push(hash)),
            _ => self.ids.get(self.ids.len().checked_sub(back as usize)?).copied(),
        };
        let auth = auth.into_iter().map(&mut id).collect::<Option<_>>()?;
        let parents = parents.into_iter().map(&mut id).collect::<Option<_>>()?;
        let packed = PackedPdu { auth, parents, rest: rest.to_vec() };
        let (hash, bytes, event) = match OwnMembership::read(version, room, packed) {
            Ok(own) => (own.listed().hash, own.size(), Read::Own(own)),
            Err(packed) => {
                let (event, packed) = unpack(version, room, packed)?;
                (event.hash(), event.json().get().len(), Read::Parsed((event, packed)))
            }
        };
        self.json_bytes = Some(self.json_bytes + bytes).filter(|&n| n <= MAX_JSON_BYTES)?;
        self.ids.push(hash);
        Some((listing, event))
    }
}
