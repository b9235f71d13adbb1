//! A user's own join or leave, checked without being parsed (journal/what-the-state-costs.md).
//!
//! Nearly all of a large room's state is of this kind. A packing that is read here unpacks to an event that
//! [`Unverified::parse`] takes as it is, with the same ID and signed bytes. Any other is left to that.

#[cfg(test)]
mod tests;

use ruma::{Int, MilliSecondsSinceUnixEpoch, RoomId, ServerName, UInt, UserId};
use serde_json::value::RawValue;
use sha2::{Digest, Sha256};

use super::{Hashed, PackedPdu, Parts, Rest, Signatures, StateKey, phrases, push_hashes};
use crate::{
    EventHash, Listed, MAX_PDU_BYTES, Malformed, Membership, Pdu, RoomVersion, Slot, Standpoint,
    Unverified, Verified, VerifyKey,
    canonical::Object,
    escaping::RESERVED,
    event::{
        receipt::{MAX_CITED, MAX_NAME},
        restated::{self, AUTHORIZER},
    },
};

/// A well-formed and intact event whose one signature has not been checked.
pub struct OwnMembership {
    packed: PackedPdu,
    listed: Listed,
    signed_bytes: String,
    size: usize,
}

/// One whose signature is right.
pub struct VerifiedMembership(OwnMembership);

impl OwnMembership {
    /// The packing comes back if anything about it is unusual.
    pub fn read(version: RoomVersion, room: &RoomId, packed: PackedPdu) -> Result<Self, PackedPdu> {
        match read(version, room, &packed) {
            Some((listed, signed_bytes, size)) => Ok(Self { packed, listed, signed_bytes, size }),
            None => Err(packed),
        }
    }

    pub fn listed(&self) -> Listed {
        self.listed
    }

    /// The length of its JSON, but for the hash and the signature.
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn into_packed(self) -> PackedPdu {
        self.packed
    }

    /// [`Unverified::verify_usual`] for these. `key` is given a server, the ID of its key and the event's time.
    #[expect(clippy::result_large_err, reason = "it is no larger than what succeeds")]
    pub fn verify_each(
        events: Vec<Self>,
        mut key: impl FnMut(&ServerName, &str, MilliSecondsSinceUnixEpoch) -> Option<VerifyKey>,
    ) -> Vec<Result<VerifiedMembership, Self>> {
        let mut id = String::new();
        let verdicts = VerifyKey::each_verifies(events.iter().map(|event| {
            let Parts { sender, time, signatures, .. } = parts_of(&event.packed)?;
            let Signatures::Own { key_version, signature } = signatures else { return None };
            id.clear();
            id.extend(["ed25519:", key_version]);
            let time = MilliSecondsSinceUnixEpoch(UInt::new(time)?);
            let key = key(restated::server_of(sender)?, &id, time)?;
            Some((key, event.signed_bytes.as_bytes(), signature))
        }));
        let verdict =
            |(event, holds)| if holds { Ok(VerifiedMembership(event)) } else { Err(event) };
        events.into_iter().zip(verdicts).map(verdict).collect()
    }
}

impl VerifiedMembership {
    pub fn listed(&self) -> Listed {
        self.0.listed
    }

    pub fn packed(&self) -> &PackedPdu {
        &self.0.packed
    }

    /// Equal for two events that differ only in whose they are, as far as check 4 can see. `earlier`
    /// is the sender's member event among those that it cites. See [`crate::AuthEvents::treat_users_alike`].
    pub fn standpoint(&self, earlier: Option<Listed>) -> Standpoint {
        let mut cited = self.0.packed.auth.clone();
        cited.sort_unstable();
        let at = earlier.and_then(|earlier| cited.iter().position(|&it| it == earlier.hash));
        let earlier = at.map(|at| cited.remove(at)).and(earlier);
        let code = |it: Listed| it.membership.map_or(1, |membership| membership as u8 + 2);
        let start = Sha256::new().chain_update([code(self.0.listed), earlier.map_or(0, code)]);
        Standpoint(cited.iter().fold(start, |all, it| all.chain_update(it.0)).finalize().into())
    }

    /// The event itself, as [`Unverified::verify`] would have given it.
    pub fn parse(&self, version: RoomVersion, room: &RoomId) -> Result<Verified, Malformed> {
        let json = RawValue::from_string(self.0.packed.unpack(room).unwrap_or_default())?;
        Unverified::parse(version, &json).map(Unverified::into_verified)
    }

    /// Its packing, and what the rules need of it when a later event cites it.
    pub fn into_parts(self) -> (PackedPdu, CitedMembership) {
        let OwnMembership { packed, listed, signed_bytes, .. } = self.0;
        (packed, CitedMembership { listed, signed_bytes })
    }
}

/// What a signature covers of an event, which is all that the rules read of one that is cited.
pub struct CitedMembership {
    pub listed: Listed,
    signed_bytes: String,
}

impl CitedMembership {
    pub fn parse(&self) -> Result<Pdu, Malformed> {
        Pdu::from_storage(self.listed.hash, self.signed_bytes.clone())
    }
}

fn parts_of(packed: &PackedPdu) -> Option<Parts<'_>> {
    match postcard::take_from_bytes(&packed.rest).ok()? {
        (Rest::Parts(parts), []) => Some(parts),
        _ => None,
    }
}

fn read(
    version: RoomVersion,
    room: &RoomId,
    packed: &PackedPdu,
) -> Option<(Listed, String, usize)> {
    let parts = parts_of(packed)?;
    let Signatures::Own { key_version, signature } = parts.signatures else { return None };
    // The content hash is right if it is left out, since unpacking then works it out.
    let is_usual = !key_version.contains(RESERVED)
        && matches!(parts.state_key, StateKey::Sender)
        && phrases::stands_for(parts.kind, "m.room.member")
        && parts.hashes.is_none()
        && signature.len() == 64
        && [parts.sender, key_version, room.as_str()].into_iter().all(is_plain_name)
        && restated::user(parts.sender).is_none()
        && UInt::new(parts.depth).is_some()
        && Int::try_from(parts.time).is_ok()
        && packed.auth.len() <= MAX_CITED.auth_events
        && packed.parents.len() <= MAX_CITED.prev_events
        && version.implied_create(room).is_none_or(|create| !packed.auth.contains(&create));
    let hashed = is_usual.then(|| parts.hashed(room, &packed.auth, &packed.parents))?;
    let Hashed { json, content, hashes_at, origin_end, prev_state, .. } = hashed;
    // The other half is ample for the hash and the signature.
    if json.len() > MAX_PDU_BYTES / 2 || json.contains(RESERVED) {
        return None;
    }
    let membership = membership_in(&json[content.clone()])?;

    let mut signed = String::with_capacity(json.len() + 96);
    signed.extend([&json[..content.start], r#"{"membership":""#, membership.as_str(), "\"}"]);
    signed.push_str(&json[content.end..hashes_at]);
    push_hashes(&json, &mut signed);
    match version.rules().redaction.keep_origin_membership_prev_state {
        true => signed.push_str(&json[hashes_at..]),
        false => signed.extend([&json[origin_end..prev_state.start], &json[prev_state.end..]]),
    }
    let slot = Slot::member(<&UserId>::try_from(parts.sender).ok()?);
    let hash = EventHash(Sha256::digest(&signed).into());
    Some((Listed { hash, slot, membership: Some(membership) }, signed, json.len()))
}

/// Whether it is short, and the same in JSON as it is here.
fn is_plain_name(name: &str) -> bool {
    name.len() <= MAX_NAME
        && name.bytes().all(|it| it.is_ascii_graphic() && it != b'"' && it != b'\\')
}

/// `None` unless that is all that the rules read of `content`, and all that a redaction keeps. Nothing in it may
/// be nested, so it cannot be too deep either.
fn membership_in(content: &str) -> Option<Membership> {
    let object = Object::parse(content).filter(|_| !content.contains(AUTHORIZER))?;
    let is_flat = object.members().all(|member| !member.value.starts_with(['{', '[']));
    let membership = Membership::named(&object.string("membership")?)?;
    (is_flat && matches!(membership, Membership::Join | Membership::Leave)).then_some(membership)
}
