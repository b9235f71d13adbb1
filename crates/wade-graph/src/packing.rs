//! An event in about a third of the bytes of its JSON, and back again to the very same bytes.
//!
//! What is left out is what the keeper knows anyway: the names of the fields, the room, the content
//! hash, and the IDs of other events, for which it has numbers. Every packing is unpacked and
//! compared before it is used, and an event that does not come back is kept as it is.

pub(crate) mod glance;
pub(crate) mod own_membership;
mod phrases;

use std::{fmt::Write, ops::Range};

use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD};
use ruma::{RoomId, ServerName};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{EventHash, Pdu, Slot};

const BYTES_LEFT_OUT: usize = 640;
const BYTES_PER_ID: usize = 48;

pub struct PackedPdu {
    /// Its `auth_events` and `prev_events`, unless `rest` has them.
    pub auth: Vec<EventHash>,
    pub parents: Vec<EventHash>,
    pub rest: Vec<u8>,
}

/// Its layout is part of the schema.
#[derive(Serialize, Deserialize)]
enum Rest<'a> {
    Json(&'a str),
    Parts(#[serde(borrow)] Parts<'a>),
}

#[derive(Serialize, Deserialize)]
struct Parts<'a> {
    /// This and `content` are [shortened](phrases).
    kind: &'a str,
    sender: &'a str,
    state_key: StateKey<'a>,
    content: &'a str,
    depth: u64,
    time: u64,
    /// The `hashes`, if they are not those of this copy.
    hashes: Option<&'a str>,
    /// Fields that older servers still send.
    has_origin: bool,
    has_prev_state: bool,
    signatures: Signatures<'a>,
}

#[derive(Serialize, Deserialize)]
enum StateKey<'a> {
    None,
    Sender,
    Other(&'a str),
}

#[derive(Serialize, Deserialize)]
enum Signatures<'a> {
    /// One, by the sender's server.
    Own {
        key_version: &'a str,
        signature: &'a [u8],
    },
    Json(&'a str),
}

impl PackedPdu {
    pub fn of(pdu: &Pdu) -> Self {
        Self::in_parts(pdu).unwrap_or_else(|| Self::whole(pdu))
    }

    /// With nothing left out, for a keeper that has no number for some event that it names.
    pub fn whole(pdu: &Pdu) -> Self {
        let rest = Rest::Json(pdu.json().get()).to_bytes();
        Self { auth: Vec::new(), parents: Vec::new(), rest }
    }

    fn in_parts(pdu: &Pdu) -> Option<Self> {
        let (json, content, sender) = (pdu.json().get(), pdu.content().get(), pdu.stated_sender());
        let auth: Vec<_> =
            pdu.auth_events().iter().map(|id| EventHash::of(id)).collect::<Option<_>>()?;
        let parents: Vec<_> =
            pdu.prev_events().iter().map(|id| EventHash::of(id)).collect::<Option<_>>()?;
        let after_content =
            json.get(json.find(']')? + r#"],"content":"#.len() + content.len()..)?;
        let (hashes, after_hashes) = object_at(after_content, r#""hashes":"#, "}")?;
        let (signatures, _) = object_at(after_hashes, r#""signatures":"#, "}}")?;
        let own = only_signature(signatures, server_of(sender));

        let (kind, content) = (phrases::shorten(pdu.type_name()), phrases::shorten(content));
        let mut parts = Parts {
            kind: &kind,
            sender,
            state_key: match pdu.state_key() {
                None => StateKey::None,
                Some(key) if key == sender => StateKey::Sender,
                Some(key) => StateKey::Other(key),
            },
            content: &content,
            depth: pdu.stated_depth(),
            time: pdu.origin_server_ts().0.into(),
            hashes: None,
            has_origin: after_hashes.starts_with(r#","origin":"#),
            has_prev_state: after_hashes.contains(r#""prev_state":"#),
            signatures: own.as_ref().map_or(
                Signatures::Json(signatures),
                |(key_version, signature)| Signatures::Own { key_version, signature },
            ),
        };
        let comes_back = [None, Some(hashes)].into_iter().any(|hashes| {
            parts.hashes = hashes;
            parts.json(pdu.room_id(), &auth, &parents) == json
        });
        comes_back.then(|| Self { auth, parents, rest: Rest::Parts(parts).to_bytes() })
    }

    /// The event's JSON. `None`, here and below, if `rest` is not a packing.
    pub fn unpack(&self, room: &RoomId) -> Option<String> {
        Some(match postcard::from_bytes(&self.rest).ok()? {
            Rest::Json(json) => json.to_owned(),
            Rest::Parts(parts) => parts.json(room, &self.auth, &self.parents),
        })
    }

    /// Whether what is read from a peer's packing without unpacking it is true of `pdu`, whose JSON it gave.
    /// A name with a quote or an escape in it would be read in two ways.
    pub fn has_the_names_of(&self, pdu: &Pdu) -> bool {
        let Ok((Rest::Parts(parts), [])) = postcard::take_from_bytes(&self.rest) else {
            return false;
        };
        matches!(parts.signatures, Signatures::Own { key_version, .. } if !key_version.contains('"'))
            && (parts.sender, parts.state_key()) == (pdu.stated_sender(), pdu.state_key())
            && parts.kind() == pdu.type_name()
    }

    /// [`Pdu::slot`], which needs no other event.
    pub fn slot(rest: &[u8]) -> Option<Option<Slot>> {
        #[derive(Deserialize)]
        struct Names {
            r#type: String,
            state_key: Option<String>,
        }
        Some(match postcard::from_bytes(rest).ok()? {
            Rest::Json(json) => {
                let names: Names = serde_json::from_str(json).ok()?;
                names.state_key.map(|key| Slot::new(&names.r#type, &key))
            }
            Rest::Parts(parts) => parts.state_key().map(|key| Slot::new(&parts.kind(), key)),
        })
    }

    /// The sender's server, the version of its key and the time, if that is the only signature.
    pub fn only_signer(&self) -> Option<(&str, &str, u64)> {
        match postcard::from_bytes(&self.rest).ok()? {
            Rest::Parts(Parts {
                sender,
                time,
                signatures: Signatures::Own { key_version, .. },
                ..
            }) => Some((server_of(sender), key_version, time)),
            _ => None,
        }
    }

    /// About how long its JSON is.
    pub fn json_bytes(&self) -> usize {
        BYTES_LEFT_OUT + self.rest.len() + BYTES_PER_ID * (self.auth.len() + self.parents.len())
    }

    /// False only if the event bears no signature of `server`.
    pub fn may_be_signed_by(rest: &[u8], server: &ServerName) -> Option<bool> {
        Some(match postcard::from_bytes(rest).ok()? {
            Rest::Json(json) | Rest::Parts(Parts { signatures: Signatures::Json(json), .. }) => {
                json.contains(&format!(r#""{server}":{{"#))
            }
            Rest::Parts(parts) => server_of(parts.sender) == server,
        })
    }
}

impl Rest<'_> {
    fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, Vec::with_capacity(256)).expect("it is plain data")
    }
}

/// The JSON that an event's content hash covers, and where some things are in it.
struct Hashed {
    json: String,
    content: Range<usize>,
    /// Where `hashes` and `signatures` belong. Any `origin` begins at the first.
    hashes_at: usize,
    signatures_at: usize,
    origin_end: usize,
    prev_state: Range<usize>,
}

impl Parts<'_> {
    fn kind(&self) -> String {
        let mut kind = String::new();
        phrases::expand(self.kind, &mut kind);
        kind
    }

    fn state_key(&self) -> Option<&str> {
        match self.state_key {
            StateKey::None => None,
            StateKey::Sender => Some(self.sender),
            StateKey::Other(key) => Some(key),
        }
    }

    fn hashed(&self, room: &RoomId, auth: &[EventHash], parents: &[EventHash]) -> Hashed {
        let ids = auth.len() + parents.len();
        let mut json =
            String::with_capacity(BYTES_LEFT_OUT + self.content.len() + BYTES_PER_ID * ids);
        json.push_str(r#"{"auth_events":"#);
        push_ids(auth, &mut json);
        json.push_str(r#","content":"#);
        let content_at = json.len();
        phrases::expand(self.content, &mut json);
        let content = content_at..json.len();
        // Writing to a string cannot fail.
        let _ = write!(json, r#","depth":{}"#, self.depth);
        let hashes_at = json.len();
        if self.has_origin {
            json.extend([r#","origin":""#, server_of(self.sender), "\""]);
        }
        let origin_end = json.len();
        let _ = write!(json, r#","origin_server_ts":{},"prev_events":"#, self.time);
        push_ids(parents, &mut json);
        let parents_end = json.len();
        json.extend(self.has_prev_state.then_some(r#","prev_state":[]"#));
        let prev_state = parents_end..json.len();
        json.extend([r#","room_id":""#, room.as_str(), r#"","sender":""#, self.sender, "\""]);
        let signatures_at = json.len();
        json.extend(self.state_key().into_iter().flat_map(|key| [r#","state_key":""#, key, "\""]));
        json.push_str(r#","type":""#);
        phrases::expand(self.kind, &mut json);
        json.push_str(r#""}"#);
        Hashed { json, content, hashes_at, signatures_at, origin_end, prev_state }
    }

    /// First all that the content hash covers, and then the two fields that it does not.
    fn json(&self, room: &RoomId, auth: &[EventHash], parents: &[EventHash]) -> String {
        let Hashed { mut json, hashes_at, signatures_at, .. } = self.hashed(room, auth, parents);
        let mut fields = String::with_capacity(256);
        match self.hashes {
            Some(hashes) => fields.extend([r#","hashes":"#, hashes]),
            None => push_hashes(&json, &mut fields),
        }
        let hashes_end = fields.len();
        fields.push_str(r#","signatures":"#);
        match self.signatures {
            Signatures::Json(signatures) => fields.push_str(signatures),
            Signatures::Own { key_version, signature } => {
                let server = server_of(self.sender);
                fields.extend(["{\"", server, r#"":{"ed25519:"#, key_version, r#"":""#]);
                STANDARD_NO_PAD.encode_string(signature, &mut fields);
                fields.push_str("\"}}");
            }
        }
        json.insert_str(signatures_at, &fields[hashes_end..]);
        json.insert_str(hashes_at, &fields[..hashes_end]);
        json
    }
}

/// Adds the field that has the content hash of `hashed`.
fn push_hashes(hashed: &str, json: &mut String) {
    json.push_str(r#","hashes":{"sha256":""#);
    STANDARD_NO_PAD.encode_string(Sha256::digest(hashed), json);
    json.push_str("\"}");
}

fn push_ids(events: &[EventHash], json: &mut String) {
    json.push('[');
    for (n, id) in events.iter().map(EventHash::spelt).enumerate() {
        let id = str::from_utf8(&id).expect("base64 is text");
        json.extend([if n == 0 { "\"" } else { ",\"" }, id, "\""]);
    }
    json.push(']');
}

fn server_of(user: &str) -> &str {
    user.split_once(':').map_or("", |(_, server)| server)
}

/// What lies between `name` and the next `end`, inclusive, and what follows. It is only a guess at
/// the field, which the comparison then tests.
fn object_at<'a>(json: &'a str, name: &str, end: &str) -> Option<(&'a str, &'a str)> {
    let (_, value) = json.split_once(name)?;
    Some(value.split_at(value.find(end)? + end.len()))
}

fn only_signature<'a>(signatures: &'a str, server: &str) -> Option<(&'a str, Vec<u8>)> {
    let rest = signatures.strip_prefix("{\"")?.strip_prefix(server)?;
    let (key_version, rest) = rest.strip_prefix(r#"":{"ed25519:"#)?.split_once('"')?;
    let signature = rest.strip_prefix(":\"")?.strip_suffix("\"}}")?;
    Some((key_version, STANDARD_NO_PAD.decode(signature).ok()?))
}

#[cfg(test)]
mod tests {
    use ruma::room_id;

    use super::*;

    #[test]
    fn a_peers_packing_is_not_kept_if_a_name_in_it_reads_in_two_ways() {
        let is_kept = |kind, state_key, key_version| {
            let parts = Parts {
                kind,
                sender: "@ada:hub",
                state_key: StateKey::Other(state_key),
                content: "{}",
                depth: 1,
                time: 1,
                hashes: None,
                has_origin: false,
                has_prev_state: false,
                signatures: Signatures::Own { key_version, signature: &[] },
            };
            let packed = PackedPdu {
                auth: Vec::new(),
                parents: Vec::new(),
                rest: Rest::Parts(parts).to_bytes(),
            };
            let json = packed.unpack(room_id!("!room:hub")).unwrap();
            packed.has_the_names_of(&Pdu::from_storage(EventHash([0; 32]), json).unwrap())
        };

        assert!(is_kept("m.room.member", "@bo:far", "a"));
        assert!(!is_kept("m.room.member", r#"@bo:far","t":""#, "a"));
        assert!(!is_kept("m.room.member", r"@b\\o:far", "a"));
        assert!(!is_kept(r#"m.room.member","u":""#, "@bo:far", "a"));
        assert!(!is_kept("m.room.member", "@bo:far", r#"a":""},"other":{"ed25519:a"#));
    }
}
