//! The checks on a received event that need no room: format, signatures and content hash.

use std::{borrow::Cow, collections::BTreeMap};

use ruma::{
    CanonicalJsonObject, EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedServerName,
    RoomId, ServerName, UserId,
    serde::{Base64, base64::Standard},
};
use serde_json::value::{RawValue, to_raw_value};
use sha2::{Digest, Sha256};

use super::{
    irregular, redaction,
    restated::{AUTHORIZER, server_of},
    storable,
};
use crate::{
    EventHash, Identity, Membership, Pdu, RoomVersion, SignatureError, Signatures, Slot, VerifyKey,
    canonical::Object,
    escaping::{RESERVED, escape, unescape},
};

/// The specification's limit. ruma stops one byte short of it, and Synapse does not (ruling 2).
pub const MAX_PDU_BYTES: usize = 65_536;

/// The limit on an event's type, state key and sender.
pub(crate) const MAX_NAME: usize = 255;

pub(crate) const MAX_CITED: Cited = Cited { prev_events: 20, auth_events: 10 };

/// How many events one may cite.
pub(crate) struct Cited {
    pub(crate) prev_events: usize,
    pub(crate) auth_events: usize,
}

/// Why some JSON is not an event. It is dropped, not rejected: it never had an ID to reject.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("the event is too large: other servers allow {MAX_PDU_BYTES} bytes with what they add")]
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
    Redacted,
}

/// An event that a peer lists as state. It may not verify, but its hash covers the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    pub hash: EventHash,
    pub slot: Slot,
    pub membership: Option<Membership>,
}

/// A well-formed event whose signatures have not been checked.
#[derive(Clone, Debug)]
pub struct Unverified {
    version: RoomVersion,
    pdu: Pdu,
    body: Body,
    signed_bytes: String,
    required: Vec<Signatures>,
    /// Why [`Self::parse`] refuses it, if it does.
    irregularity: Option<Box<Malformed>>,
}

impl Unverified {
    /// An event that we hold, in the form in which its signatures can be looked at again.
    pub fn of_stored(version: RoomVersion, event: &Pdu) -> Result<Self, Malformed> {
        Self::parse_within(version, event.json(), irregular::MAX_CITED)
    }

    /// Checks the format, derives the ID, and redacts the event if its content hash is wrong.
    pub fn parse(version: RoomVersion, json: &RawValue) -> Result<Self, Malformed> {
        Self::parse_within(version, json, MAX_CITED)
    }

    /// The same, but a change of state may have an [irregularity](Self::irregularity).
    pub fn parse_leniently(version: RoomVersion, json: &RawValue) -> Result<Self, Malformed> {
        Self::parse(version, json).or_else(|flaw| {
            let event = Self::parse_within(version, json, irregular::MAX_CITED).ok();
            match event.or_else(|| irregular::without_odd_content(version, json)) {
                Some(event) if event.pdu.state_key().is_some() => {
                    Ok(Self { irregularity: Some(flaw.into()), ..event })
                }
                _ => Err(flaw),
            }
        })
    }

    /// What keeps it from being news, though a state or an auth chain may have it (ruling 20).
    pub fn irregularity(&self) -> Option<&Malformed> {
        self.irregularity.as_deref()
    }

    pub(super) fn parse_within(
        version: RoomVersion,
        json: &RawValue,
        most: Cited,
    ) -> Result<Self, Malformed> {
        let event = match Object::parse(json.get()) {
            Some(object) => Self::from_canonical(version, json, &object)?,
            None => {
                let json = to_raw_value(&without_unsigned(json)?)?;
                Self::from_canonical(version, &json, &members_of(&json)?)?
            }
        };
        if event.pdu.prev_events().len() > most.prev_events {
            return Err(Malformed::because("it has too many `prev_events`"));
        } else if event.pdu.auth_events().len() > most.auth_events {
            return Err(Malformed::because("it has too many `auth_events`"));
        }
        Ok(event)
    }

    pub fn from_object(
        version: RoomVersion,
        object: CanonicalJsonObject,
    ) -> Result<Self, Malformed> {
        let json = to_raw_value(&object)?;
        members_of(&json)?;
        Self::parse(version, &json)
    }

    fn from_canonical(
        version: RoomVersion,
        json: &RawValue,
        object: &Object,
    ) -> Result<Self, Malformed> {
        if let Some(mended) = storable::without_false_signatures(object) {
            return Self::parse(version, &RawValue::from_string(mended)?);
        }
        let json = match object.get("unsigned") {
            // Nobody signed it, so nobody may rely on it.
            Some(_) => RawValue::from_string(object.without(&["unsigned"]))?,
            None => json.to_owned(),
        };
        let outside = unescape(json.get());
        if outside.len() > MAX_PDU_BYTES {
            return Err(Malformed::TooLarge);
        }
        // A sender can get the reserved name past the escaping by spelling it with `\u`. Every
        // server must hold an event in the same spelling, or their states would differ.
        if outside.contains(RESERVED) && escape(&outside) != json.get() {
            return Self::parse(version, &RawValue::from_string(escape(&outside).into_owned())?);
        }
        let signed_bytes = redaction::signed_bytes(version, object)
            .ok_or_else(|| Malformed::because("it has no `type` or no `content`"))?;
        let pdu = Pdu::new(EventHash(Sha256::digest(&signed_bytes).into()), json)?;
        check_format(version, &pdu, object).map_err(Malformed::because)?;
        let body = body_of(object)?;
        // Who must sign depends on the content, so it is the copy we keep that decides.
        let pdu = match body {
            Body::Intact => pdu,
            Body::Redacted => pdu.redacted(version),
        };
        let signers = required_signers(version, &pdu)?;
        let required = signers.iter().map(|server| Signatures::of(server, object)).collect();
        Ok(Self { version, pdu, body, signed_bytes, required, irregularity: None })
    }

    /// For an event that we may come to build on. It fails if Synapse could not store this copy.
    /// If that depends on the state, it is redacted, which suits every server and keeps the state.
    pub fn make_storable(&mut self) -> Result<(), Malformed> {
        storable::check(self.version, &self.pdu)?;
        if storable::is_too_large_to_replace_state(&self.pdu) {
            let redacted = self.pdu.redacted(self.version);
            if storable::is_too_large_to_replace_state(&redacted) {
                return Err(Malformed::TooLarge);
            }
            *self = Self::parse(self.version, redacted.json())?;
        }
        Ok(())
    }

    /// For an event that others have built on. Its redacted form will do, if Synapse can store that.
    pub fn make_storable_or_redact(&mut self) -> Result<(), Malformed> {
        self.make_storable().or_else(|_| {
            let mut redacted = Self::parse(self.version, self.pdu.redacted(self.version).json())?;
            redacted.make_storable().map(|()| *self = redacted)
        })
    }

    pub fn id(&self) -> &EventId {
        self.pdu.id()
    }

    /// The ID covers them, so they are proven if a verified event cites this one.
    pub fn prev_events(&self) -> &[ruma::OwnedEventId] {
        self.pdu.prev_events()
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

    pub fn claimed_sender(&self) -> &UserId {
        self.pdu.sender()
    }

    /// What the event says. Anybody may have written it.
    pub fn claimed(&self) -> &Pdu {
        &self.pdu
    }

    /// The same event with our signature added, as invites and restricted joins need.
    pub fn countersigned(&self, version: RoomVersion, us: &Identity) -> Result<Self, Malformed> {
        Self::parse(version, self.pdu.countersigned(version, us).json())
    }

    /// What it would be in a state.
    pub fn listed(&self) -> Option<Listed> {
        self.pdu.listed()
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
        match self.check_signatures(key) {
            Ok(()) => Ok(self.into_verified()),
            Err(error) => Err((Box::new(self), error)),
        }
    }

    /// Whether [`Self::verify`] would succeed.
    pub fn is_signed(&self, key: impl Fn(&ServerName, &str) -> Option<VerifyKey>) -> bool {
        self.check_signatures(key).is_ok()
    }

    /// Whether `server` has had to sign it and has, whatever other signatures it needs.
    pub fn is_signed_by(
        &self,
        server: &ServerName,
        key: impl Fn(&str) -> Option<VerifyKey>,
    ) -> bool {
        let theirs = self.required.iter().find(|signatures| signatures.server() == server);
        theirs.is_some_and(|it| it.verify(self.signed_bytes.as_bytes(), key).is_ok())
    }

    fn check_signatures(
        &self,
        key: impl Fn(&ServerName, &str) -> Option<VerifyKey>,
    ) -> Result<(), SignatureError> {
        self.required.iter().try_for_each(|signatures| {
            signatures.verify(self.signed_bytes.as_bytes(), |id| key(signatures.server(), id))
        })
    }

    /// A cheaper [`Self::verify`] for the usual event, which has one signature and a right one.
    /// Every other comes back without a verdict.
    pub fn verify_usual(
        events: Vec<Self>,
        key: impl Fn(&Self, &ServerName, &str) -> Option<VerifyKey>,
    ) -> Vec<Result<Verified, Box<Self>>> {
        let verdicts = VerifyKey::each_verifies(events.iter().map(|event| {
            let [signatures] = &event.required[..] else { return None };
            let (id, signature) = signatures.only()?;
            Some((
                key(event, signatures.server(), id)?,
                event.signed_bytes.as_bytes(),
                &signature[..],
            ))
        }));
        let verdict = |(event, holds): (Self, _)| match holds {
            true => Ok(event.into_verified()),
            false => Err(event.into()),
        };
        events.into_iter().zip(verdicts).map(verdict).collect()
    }

    /// Lets in an old event whose key cannot be had (ruling 4). A room holds it as
    /// [unproven](Verified::is_proven).
    pub fn take_without_proof(self) -> Verified {
        Verified { is_proven: false, ..self.into_verified() }
    }

    /// Skips the signatures, for an event that the operator imports.
    pub fn take_from_operator(self) -> Verified {
        self.into_verified()
    }

    pub(crate) fn into_verified(self) -> Verified {
        Verified { pdu: self.pdu, body: self.body, is_proven: true }
    }
}

/// A copy of an event that passed every check that comes before authorization. A room takes no other.
///
/// We get one by [signing a draft](crate::Draft::sign). Every other way to make one is listed under
/// `disallowed-methods` in `clippy.toml`, and is allowed in a single place: the verifier for a
/// peer's events, the store for its own records, and the two imports for the operator's.
#[derive(Clone, Debug)]
pub struct Verified {
    pdu: Pdu,
    body: Body,
    is_proven: bool,
}

impl Verified {
    pub fn body(&self) -> Body {
        self.body
    }

    /// If not, it counts only as a part of the state at our join, or of the history before it.
    pub fn is_proven(&self) -> bool {
        self.is_proven
    }

    pub fn into_pdu(self) -> Pdu {
        self.pdu
    }

    /// Brings back a copy that was checked before it was stored.
    pub fn from_storage(pdu: Pdu, body: Body) -> Self {
        Self { pdu, body, is_proven: true }
    }

    /// See [`Pdu::countersigned`].
    pub fn countersigned(&self, version: RoomVersion, identity: &Identity) -> Self {
        Self { pdu: self.pdu.countersigned(version, identity), ..*self }
    }

    /// See [`Pdu::redacted`].
    pub fn to_redacted(&self, version: RoomVersion) -> Self {
        Self { pdu: self.pdu.redacted(version), body: Body::Redacted, ..*self }
    }

    /// For a copy of this event to which we ourselves have added a signature.
    pub(crate) fn with_json_of(&self, copy: Unverified) -> Self {
        Self { pdu: copy.pdu, ..*self }
    }

    /// This event with the signatures of `copy`, which must be the same event. Those that it needs
    /// must be unchanged, so that only signatures on which no verdict depends can be added.
    pub fn with_signatures_of(&self, version: RoomVersion, copy: Unverified) -> Option<Self> {
        let ours = Unverified::parse(version, self.json()).ok()?;
        ((ours.hash(), ours.body, &ours.required) == (copy.hash(), copy.body, &copy.required))
            .then(|| Self { pdu: copy.pdu, ..*self })
    }
}

impl Pdu {
    /// What it would be in a state.
    pub fn listed(&self) -> Option<Listed> {
        Some(Listed { hash: self.hash(), slot: self.slot()?, membership: self.membership() })
    }

    /// Whether `server` has signed it with a key that `key` knows, whether or not it had to.
    pub fn is_signed_by(
        &self,
        version: RoomVersion,
        server: &ServerName,
        key: impl Fn(&str) -> Option<VerifyKey>,
    ) -> bool {
        let Ok(object) = members_of(self.json()) else { return false };
        redaction::signed_bytes(version, &object).is_some_and(|signed| {
            Signatures::of(server, &object).verify(signed.as_bytes(), key).is_ok()
        })
    }
}

impl std::ops::Deref for Verified {
    type Target = Pdu;

    fn deref(&self) -> &Pdu {
        &self.pdu
    }
}

/// Like Synapse, we take an event whatever its `unsigned` holds, even a fraction.
fn without_unsigned(json: &RawValue) -> Result<CanonicalJsonObject, Malformed> {
    let mut members: BTreeMap<String, &RawValue> = serde_json::from_str(json.get())?;
    members.remove("unsigned");
    let json = serde_json::to_string(&members)?;
    // No escape is more than six times as long as its character, and a tree of values is costly.
    if json.len() > 7 * MAX_PDU_BYTES {
        return Err(Malformed::TooLarge);
    }
    Ok(serde_json::from_str(&json)?)
}

pub(crate) fn members_of(canonical: &RawValue) -> Result<Object<'_>, Malformed> {
    Object::parse(canonical.get()).ok_or_else(|| Malformed::because("it is nested too deeply"))
}

fn check_format(version: RoomVersion, pdu: &Pdu, object: &Object) -> Result<(), &'static str> {
    let rules = &version.rules().event_format;
    let require = |holds: bool, complaint| holds.then_some(()).ok_or(complaint);
    let is_object = |field| object.get(field).is_some_and(|value| value.starts_with('{'));
    require(is_object("signatures"), "`signatures` must be an object")?;
    require(is_object("content"), "`content` must be an object")?;
    require(object.get("state_key") != Some("null"), "`state_key` must be a string")?;
    require(object.get("event_id").is_none(), "the event ID is derived, and must not be stated")?;

    // Synapse once counted characters, so up to version 10 it keeps such an event, as rejected.
    let length = |name: &str| match version <= RoomVersion::V10 {
        true => unescape(name).chars().count(),
        false => unescape(name).len(),
    };
    require(pdu.names().all(|name| length(name) <= MAX_NAME), "a name in it is too long")?;

    if pdu.type_name() == "m.room.create" && !rules.require_room_create_room_id {
        return Ok(());
    }
    let room_id = pdu.stated_room_id().ok_or("it has no `room_id`")?;
    require(unescape(room_id.as_str()).len() <= MAX_NAME, "its `room_id` is too long")?;
    let is_create = |id: &OwnedEventId| id.as_str()[1..] == *room_id.strip_sigil();
    require(
        rules.allow_room_create_in_auth_events || !pdu.auth_events().iter().any(is_create),
        "the create event is implied, and must not be among the `auth_events`",
    )
}

pub(super) fn claimed_hash(object: &Object) -> Option<Base64<Standard>> {
    Base64::parse(&*object.object("hashes")?.string("sha256")?).ok()
}

pub(super) fn body_of(object: &Object) -> Result<Body, Malformed> {
    let claimed =
        claimed_hash(object).ok_or_else(|| Malformed::because("`hashes.sha256` is missing"))?;
    Ok(if claimed.as_bytes() == content_hash(object) { Body::Intact } else { Body::Redacted })
}

/// Server-Server API, "Calculating the content hash for an event".
pub(crate) fn content_hash(event: &Object) -> [u8; 32] {
    Sha256::digest(hashed_text(event)).into()
}

pub(super) fn hashed_text(event: &Object) -> String {
    let text = event.without(&["hashes", "signatures", "unsigned"]);
    match unescape(&text) {
        Cow::Owned(changed) => changed,
        Cow::Borrowed(_) => text,
    }
}

/// The servers that must have signed (Server-Server API, "Validating hashes and signatures on
/// received events"). ruma asks for the authorizing server's signature on any event that names
/// one; Synapse asks on joins only (ruling 2).
fn required_signers(version: RoomVersion, pdu: &Pdu) -> Result<Vec<OwnedServerName>, Malformed> {
    let sender = pdu.sender().server_name().to_owned();
    // The identity server's signature stands in for the sender's. The authorization rules ask for
    // it by this same test, so no event can be excused here and not be checked there.
    if pdu.third_party_invite().is_some() {
        return Ok(Vec::new());
    }
    let may_be_restricted = version.rules().signatures.check_join_authorised_via_users_server
        && pdu.membership() == Some(Membership::Join);
    let Some(authorizer) = may_be_restricted.then(|| pdu.content_field(AUTHORIZER)).flatten()
    else {
        return Ok(vec![sender]);
    };
    let server = authorizer.as_str().and_then(server_of);
    let server = server.ok_or_else(|| Malformed::because("its authorizing user has no server"))?;
    Ok(vec![sender, server.to_owned()])
}
