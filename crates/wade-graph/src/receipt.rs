//! The checks on a received event that need no room: format, signatures and content hash.

use ruma::{
    CanonicalJsonObject, EventId, MilliSecondsSinceUnixEpoch, OwnedServerName, RoomId, ServerName,
    serde::{Base64, base64::Standard},
    signatures::content_hash,
    state_res::check_pdu_format,
};
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};

use crate::{
    EventHash, Membership, Pdu, RoomVersion, SignatureError, Signatures, Slot, VerifyKey,
    auth::AUTHORIZER, redaction,
};

/// The specification's limit. ruma stops one byte short of it, and Synapse does not (ruling 2).
pub const MAX_PDU_BYTES: usize = 65_536;

/// The limit on an event's type, state key and sender.
pub(crate) const MAX_NAME: usize = 255;

/// Why some JSON is not an event. It is dropped, not rejected: it never had an ID to reject.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("the event is larger than {MAX_PDU_BYTES} bytes")]
    TooLarge,
    #[error("the event is malformed: {0}")]
    Invalid(String),
}

impl Malformed {
    pub(crate) fn because(reason: impl ToString) -> Self {
        Self::Invalid(reason.to_string())
    }
}

impl From<serde_json::Error> for Malformed {
    fn from(error: serde_json::Error) -> Self {
        Self::because(error)
    }
}

/// Whether a copy of an event has the content that its hash promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Body {
    Intact,
    /// Redacted, by the sending server or by us. A later copy may still bring the content.
    Stripped,
}

/// A well-formed event whose signatures have not been checked.
#[derive(Clone, Debug)]
pub struct Unverified {
    pdu: Pdu,
    body: Body,
    signed_bytes: String,
    required: Vec<Signatures>,
}

impl Unverified {
    /// Checks the format, derives the ID, and redacts the event if its content hash is wrong.
    pub fn parse(version: RoomVersion, json: &RawValue) -> Result<Self, Malformed> {
        Self::from_object(version, serde_json::from_str(json.get())?)
    }

    pub fn from_object(
        version: RoomVersion,
        mut object: CanonicalJsonObject,
    ) -> Result<Self, Malformed> {
        // Nobody signed it, so nobody may rely on it.
        object.remove("unsigned");
        let signed_bytes = redaction::signed_bytes(version, &mut object)?;
        let pdu = Pdu::from_object(EventHash(Sha256::digest(&signed_bytes).into()), &object)?;
        if pdu.json().get().len() > MAX_PDU_BYTES {
            return Err(Malformed::TooLarge);
        }
        check_format(version, &mut object)?;
        let body = body_of(&object)?;
        // Who must sign depends on the content, so it is the copy we keep that decides.
        let (pdu, object) = match body {
            Body::Intact => (pdu, object),
            Body::Stripped => {
                let redacted = pdu.redacted(version);
                let object = redacted.to_object();
                (redacted, object)
            }
        };
        let signers = required_signers(&pdu, &object)?;
        let required = signers.iter().map(|server| Signatures::of(server, &object)).collect();
        Ok(Self { pdu, body, signed_bytes, required })
    }

    pub fn id(&self) -> &EventId {
        self.pdu.id()
    }

    pub fn hash(&self) -> EventHash {
        self.pdu.hash()
    }

    pub fn room_id(&self) -> &RoomId {
        self.pdu.room_id()
    }

    pub fn body(&self) -> Body {
        self.body
    }

    /// The copy to keep while a key is missing.
    pub fn json(&self) -> &RawValue {
        self.pdu.json()
    }

    /// Where it would go in the state.
    pub fn claimed_slot(&self) -> Option<Slot> {
        self.pdu.slot()
    }

    /// The moment at which the signing keys must have been valid.
    pub fn origin_server_ts(&self) -> MilliSecondsSinceUnixEpoch {
        self.pdu.origin_server_ts()
    }

    /// The servers that must have signed, with the keys they claim to have used.
    pub fn required_signatures(&self) -> &[Signatures] {
        &self.required
    }

    /// Checks the signatures. `key` must give only keys valid at [`Self::origin_server_ts`].
    ///
    /// On failure the event comes back, since an unknown key may turn up later.
    pub fn verify(
        self,
        key: impl Fn(&ServerName, &str) -> Option<VerifyKey>,
    ) -> Result<Verified, (Box<Self>, SignatureError)> {
        let checked = self.required.iter().try_for_each(|signatures| {
            signatures.verify(self.signed_bytes.as_bytes(), |id| key(signatures.server(), id))
        });
        match checked {
            Ok(()) => Ok(self.vouch()),
            Err(error) => Err((Box::new(self), error)),
        }
    }

    /// Skips the signatures, for an event that we signed or that the operator imports.
    pub fn vouch(self) -> Verified {
        Verified { pdu: self.pdu, body: self.body }
    }
}

/// A copy of an event that passed every check that needs no room.
#[derive(Clone, Debug)]
pub struct Verified {
    pdu: Pdu,
    body: Body,
}

impl Verified {
    pub fn body(&self) -> Body {
        self.body
    }

    pub fn into_pdu(self) -> Pdu {
        self.pdu
    }

    /// Brings back a copy that was checked before it was stored.
    pub fn from_storage(pdu: Pdu, body: Body) -> Self {
        Self { pdu, body }
    }

    /// See [`Pdu::countersigned`].
    pub fn countersigned(&self, version: RoomVersion, identity: &crate::Identity) -> Self {
        Self { pdu: self.pdu.countersigned(version, identity), body: self.body }
    }
}

impl std::ops::Deref for Verified {
    type Target = Pdu;

    fn deref(&self) -> &Pdu {
        &self.pdu
    }
}

fn check_format(version: RoomVersion, object: &mut CanonicalJsonObject) -> Result<(), Malformed> {
    if ["signatures", "content"].iter().any(|&f| object.get(f).is_none_or(|v| !v.is_object())) {
        return Err(Malformed::because("`signatures` and `content` must be objects"));
    }
    if object.get("state_key").is_some_and(|key| key.as_str().is_none()) {
        return Err(Malformed::because("`state_key` must be a string"));
    }
    if object.contains_key("event_id") {
        return Err(Malformed::because("the event ID is derived, and must not be stated"));
    }
    // Without its signatures, an event that is within our size limit is within ruma's too.
    let signatures = object.remove_entry("signatures");
    // Synapse once counted characters, so in version 10 it keeps such an event, as rejected.
    let mut overlong = Vec::new();
    for field in ["type", "state_key", "sender"].into_iter().filter(|_| version == RoomVersion::V10)
    {
        let name = object.get(field).and_then(|name| name.as_str()).unwrap_or_default();
        if name.len() > MAX_NAME && name.chars().count() <= MAX_NAME {
            overlong.extend(
                object.insert(field.to_owned(), "".into()).map(|name| (field.to_owned(), name)),
            );
        }
    }
    let checked = check_pdu_format(object, &version.rules().event_format);
    object.extend(signatures.into_iter().chain(overlong));
    checked.map_err(Malformed::Invalid)
}

fn body_of(object: &CanonicalJsonObject) -> Result<Body, Malformed> {
    let claimed = object
        .get("hashes")
        .and_then(|hashes| hashes.as_object()?.get("sha256")?.as_str())
        .and_then(|hash| Base64::<Standard>::parse(hash).ok())
        .ok_or_else(|| Malformed::because("`hashes.sha256` is missing"))?;
    let actual = content_hash(object).map_err(Malformed::because)?;
    Ok(if claimed.as_bytes() == actual.as_bytes() { Body::Intact } else { Body::Stripped })
}

/// The servers that must have signed. ruma asks for the authorizing server's signature on
/// any event that names one; Synapse asks on joins only (ruling 2).
fn required_signers(
    pdu: &Pdu,
    object: &CanonicalJsonObject,
) -> Result<Vec<OwnedServerName>, Malformed> {
    let content = |field| object.get("content")?.as_object()?.get(field);
    let sender = pdu.sender().server_name().to_owned();
    Ok(match (pdu.membership(), content(AUTHORIZER)) {
        (Some(Membership::Invite), _) if content("third_party_invite").is_some() => vec![],
        (Some(Membership::Join), Some(authorizer)) => {
            let (_, server) = authorizer.as_str().and_then(|user| user.split_once(':')).unzip();
            vec![sender, server.unwrap_or_default().try_into().map_err(Malformed::because)?]
        }
        _ => vec![sender],
    })
}
