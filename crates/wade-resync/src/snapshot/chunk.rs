//! One subtree's events and their auth chains, packed and signed by the state source.
//!
//! The signature is checked without unpacking anything, so a seeder hands a chunk on the moment
//! that it has come. Event IDs alone would not do: they cover neither signatures nor content.

use std::{collections::BTreeMap, io};

use ruma::{
    MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, RoomId, UInt, signatures::KeyPair,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use wade_graph::{Digest, Identity, PackedPdu, VerifyKey};
use wade_keys::KeyNeed;
use wade_rooms::PackedEvent;

use super::records::{self, Reader, Records};
use crate::large_answer::Listing;

/// Four times what the members of a full chunk and their earlier names usually take.
pub(crate) const MAX_JSON_BYTES: usize = 16 << 20;
/// A chunk seldom has more signers than members.
const MAX_SIGNERS: usize = 4096;
/// Needs wait in memory for many chunks at once, and the state source chooses their names.
const MAX_HEADER_BYTES: usize = 256 << 10;
const SIGNATURE_BYTES: usize = 64;

/// Each after its auth events.
pub(super) type Events = Vec<(Listing, PackedEvent)>;

#[derive(Clone, Copy)]
pub(crate) struct Name<'a> {
    pub room: &'a RoomId,
    pub snapshot: u32,
    pub digest: Digest,
}

/// It follows the signature, and the [events](records) follow it.
#[derive(Default, Serialize, Deserialize)]
struct Header {
    /// The latest moment for which each server's each key is needed.
    keys: BTreeMap<(OwnedServerName, String), u64>,
}

impl Name<'_> {
    /// It does not begin with a brace, so it is no JSON that the same key might sign.
    fn statement(self, payload: &[u8]) -> Vec<u8> {
        let name = format!("org.riverbendcommons.chunk {} {} ", self.room, self.snapshot);
        [name.as_bytes(), &self.digest.0, &Sha256::digest(payload)].concat()
    }
}

pub(super) fn seal(name: Name, events: &Events, identity: &Identity) -> io::Result<Vec<u8>> {
    let mut header = Header::default();
    events.iter().for_each(|(_, event)| header.note_signer(&event.pdu));
    let mut header = postcard::to_stdvec(&header).map_err(io::Error::other)?;
    if header.len() > MAX_HEADER_BYTES {
        header = postcard::to_stdvec(&Header::default()).map_err(io::Error::other)?;
    }
    let payload = records::write(events, header)?;
    Ok([identity.key_pair.sign(&name.statement(&payload)).as_bytes(), &payload].concat())
}

/// The keys that its events need, if the owner of `key` sealed it under that name.
pub(crate) fn inspect(name: Name, sealed: &[u8], key: &VerifyKey) -> Option<Vec<KeyNeed>> {
    let (signature, payload) = sealed.split_at_checked(SIGNATURE_BYTES)?;
    key.verifies(&name.statement(payload), signature).then_some(())?;
    let header: Header =
        postcard::from_bytes(&payload[..payload.len().min(MAX_HEADER_BYTES)]).ok()?;
    let need = |((server, id), at): ((OwnedServerName, String), _)| {
        KeyNeed::new(&server, [id.as_str()], Timestamp(UInt::new_saturating(at)))
    };
    Some(header.keys.into_iter().take(MAX_SIGNERS).map(need).collect())
}

/// The events in a chunk that has passed [`inspect`].
pub(crate) fn open(sealed: &[u8]) -> Option<Reader> {
    let (_, records): (Header, Records) =
        postcard::from_bytes(sealed.get(SIGNATURE_BYTES..)?).ok()?;
    Reader::new(records)
}

impl Header {
    /// Events with several signatures are rare, and their keys are sought when they are checked.
    fn note_signer(&mut self, pdu: &PackedPdu) {
        if let Some((server, version, at)) = pdu.only_signer()
            && let Ok(server) = server.try_into()
        {
            let latest = self.keys.entry((server, format!("ed25519:{version}"))).or_default();
            *latest = at.max(*latest);
        }
    }
}

#[cfg(test)]
mod tests {
    use ruma::{owned_server_name, room_id};

    use super::*;

    #[test]
    fn a_state_source_cannot_fill_our_memory_with_the_names_of_keys() {
        let source = Identity::from_seed(owned_server_name!("source"), "1".into(), &[1; 32]);
        let name = Name { room: room_id!("!room:source"), snapshot: 1, digest: Digest::default() };
        let needs = |key_id: String| {
            let header = Header { keys: [((owned_server_name!("other"), key_id), 0)].into() };
            let payload = postcard::to_stdvec(&header).unwrap();
            let signature = source.key_pair.sign(&name.statement(&payload));
            inspect(name, &[signature.as_bytes(), &payload].concat(), &source.verify_key())
        };
        assert!(needs("ed25519:1".into()).is_some_and(|needs| needs.len() == 1));
        assert!(needs("x".repeat(1 << 20)).is_none());
    }
}
