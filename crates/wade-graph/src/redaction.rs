//! Redaction, and the signatures and event ID that rest on it.

use ruma::{
    CanonicalJsonObject, CanonicalJsonValue,
    canonical_json::{RedactingSerializer, redact_in_place},
    signatures::sign_event,
};

use crate::{Identity, Malformed, RoomVersion};

const INVITE: &str = "third_party_invite";

pub(crate) fn redact(
    version: RoomVersion,
    event: &mut CanonicalJsonObject,
) -> Result<(), Malformed> {
    take_odd_invite(event);
    redact_in_place(event, &version.rules().redaction, None).map_err(Malformed::because)
}

/// What the signatures cover, and what the event ID is the hash of.
pub(crate) fn signed_bytes(
    version: RoomVersion,
    event: &mut CanonicalJsonObject,
) -> Result<String, Malformed> {
    let serializer = RedactingSerializer::new()
        .rules(&version.rules().redaction)
        .custom_redacted_root_fields(&["signatures"]);
    Ok(without_odd_invite(event, |event| serializer.serialize(event))?)
}

pub(crate) fn sign(
    version: RoomVersion,
    event: &mut CanonicalJsonObject,
    identity: &Identity,
) -> Result<(), Malformed> {
    let (name, rules) = (identity.server_name.as_str(), &version.rules().redaction);
    without_odd_invite(event, |event| sign_event(name, &identity.key_pair, event, rules))
        .map_err(Malformed::because)
}

fn without_odd_invite<T>(
    event: &mut CanonicalJsonObject,
    action: impl FnOnce(&mut CanonicalJsonObject) -> T,
) -> T {
    let odd = take_odd_invite(event);
    let outcome = action(event);
    if let (Some(odd), Some(content)) = (odd, member_content(event)) {
        content.insert(INVITE.to_owned(), odd);
    }
    outcome
}

/// ruma's redaction keeps a `third_party_invite` that is not an object, and Synapse's does not
/// (ruling 2). The two would know the event by different IDs.
fn take_odd_invite(event: &mut CanonicalJsonObject) -> Option<CanonicalJsonValue> {
    let content = member_content(event)?;
    if content.get(INVITE)?.is_object() { None } else { content.remove(INVITE) }
}

fn member_content(event: &mut CanonicalJsonObject) -> Option<&mut CanonicalJsonObject> {
    let is_member = event.get("type")?.as_str() == Some("m.room.member");
    event.get_mut("content").filter(|_| is_member)?.as_object_mut()
}
