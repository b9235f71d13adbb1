//! Hashing and signing an event.
//!
//! An event's ID does not depend on its signature. So IDs, which the next event needs, are worked
//! out in sequence, and the signing, which costs several times more, is left for any thread to do.

use std::{collections::BTreeMap, fmt, mem};

use base64::{
    Engine,
    prelude::{BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD},
};
use bytes::Bytes;
use ruma::{
    CanonicalJsonObject, OwnedEventId, OwnedRoomId, OwnedUserId,
    canonical_json::redact_content_in_place, events::TimelineEventType,
    room_version_rules::RedactionRules,
};
use serde::{Serialize, Serializer};
use sha2::{Digest, Sha256};

use crate::Key;

/// An event ID of room version 4 or later: `$` and 43 characters of base64.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Id([u8; 44]);

impl Id {
    /// Stands for the ID of an event that is not finished.
    pub(crate) const UNKNOWN: Self = Self([b'$'; 44]);

    pub(crate) fn parse(id: &str) -> Option<Self> {
        id.as_bytes().try_into().ok().filter(|_| id.starts_with('$')).map(Self)
    }

    pub(crate) fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("an ID is made from a string")
    }
}

impl From<Id> for OwnedEventId {
    fn from(id: Id) -> Self {
        id.as_str().try_into().expect("a reference hash makes a valid event ID")
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

/// The fields are in alphabetical order, which makes the serialized form canonical JSON.
#[derive(Serialize)]
pub(crate) struct Pdu {
    pub(crate) auth_events: Vec<Id>,
    pub(crate) content: CanonicalJsonObject,
    pub(crate) depth: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) hashes: Option<Hashes>,
    pub(crate) origin_server_ts: u64,
    pub(crate) prev_events: Vec<Id>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) room_id: Option<OwnedRoomId>,
    pub(crate) sender: OwnedUserId,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) signatures: BTreeMap<String, BTreeMap<String, String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) state_key: Option<String>,
    #[serde(rename = "type")]
    pub(crate) event_type: TimelineEventType,
}

#[derive(Serialize)]
pub(crate) struct Hashes {
    sha256: String,
}

/// An event that has its ID and lacks only its signature.
pub(crate) struct Unsigned {
    pub(crate) id: Id,
    pub(crate) pdu: Pdu,
    redacted: Vec<u8>,
}

impl Pdu {
    pub(crate) fn hash(mut self, rules: &RedactionRules) -> Unsigned {
        let sha256 = BASE64_STANDARD_NO_PAD.encode(Sha256::digest(self.encode()));
        self.hashes = Some(Hashes { sha256 });

        let mut kept = CanonicalJsonObject::new();
        if self.state_key.is_some() {
            kept.clone_from(&self.content);
            redact_content_in_place(&mut kept, rules, self.event_type.to_string());
        }
        let content = mem::replace(&mut self.content, kept);
        let redacted = self.encode();
        self.content = content;

        let mut id = [b'$'; 44];
        BASE64_URL_SAFE_NO_PAD
            .encode_slice(Sha256::digest(&redacted), &mut id[1..])
            .expect("32 bytes make 43 characters");
        Unsigned { id: Id(id), pdu: self, redacted }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut json = Vec::with_capacity(1024);
        serde_json::to_writer(&mut json, self).expect("every key is a string");
        json
    }
}

impl Unsigned {
    pub(crate) fn sign(&mut self, key: &Key) -> Bytes {
        let signature = BTreeMap::from([(key.id().to_string(), key.signature(&self.redacted))]);
        self.pdu.signatures.insert(self.pdu.sender.server_name().to_string(), signature);
        let signed = Bytes::copy_from_slice(&self.pdu.encode());
        self.pdu.signatures.clear();
        signed
    }
}
