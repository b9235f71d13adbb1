//! Redaction, and the signatures and event ID that rest on it.

use std::borrow::Cow;

use ruma::{
    CanonicalJsonObject, CanonicalJsonValue,
    canonical_json::{redact_content_in_place, redact_in_place},
};
use serde_json::value::to_raw_value;

use super::{receipt::members_of, restated::AUTHORIZER};
use crate::{Identity, Malformed, RoomVersion, canonical::Object, escaping::unescape};

const INVITE: &str = "third_party_invite";

pub(crate) fn redact(
    version: RoomVersion,
    event: &mut CanonicalJsonObject,
) -> Result<(), Malformed> {
    take_odd_invite(event);
    redact_in_place(event, &version.rules().redaction, None).map_err(Malformed::because)
}

/// What the signatures cover, and what the event ID is the hash of.
pub(crate) fn signed_bytes(version: RoomVersion, event: &Object) -> Option<String> {
    let keeps_old_fields = version.rules().redaction.keep_origin_membership_prev_state;
    let content = redacted_content(version, &event.string("type")?, event.get("content")?)?;
    let content = [r#""content":"#, &content].concat();
    let signed = event.rewritten(|member| match &*member.key {
        "content" => Some(&content),
        "auth_events" | "depth" | "hashes" | "origin_server_ts" | "prev_events" | "room_id"
        | "sender" | "state_key" | "type" => Some(member.text),
        "membership" | "origin" | "prev_state" if keeps_old_fields => Some(member.text),
        _ => None,
    });
    Some(match unescape(&signed) {
        Cow::Owned(unescaped) => unescaped,
        Cow::Borrowed(_) => signed,
    })
}

/// Messages and ordinary memberships are cut from the text. The rest are rare, and left to ruma.
fn redacted_content(version: RoomVersion, kind: &str, content: &str) -> Option<Cow<'static, str>> {
    if !kind.starts_with("m.room.") || ["m.room.message", "m.room.encrypted"].contains(&kind) {
        return Some("{}".into());
    }
    let (content, is_member) = (Object::parse(content)?, kind == "m.room.member");
    if is_member && content.get(INVITE).is_none_or(|invite| !invite.starts_with('{')) {
        let keeps_authorizer =
            version.rules().redaction.keep_room_member_join_authorised_via_users_server;
        let is_kept = |key: &str| key == "membership" || keeps_authorizer && key == AUTHORIZER;
        return Some(
            content.rewritten(|member| is_kept(&member.key).then_some(member.text)).into(),
        );
    }
    let mut content = content.to_tree()?;
    redact_content_in_place(&mut content, &version.rules().redaction, kind);
    serde_json::to_string(&content).ok().map(Cow::from)
}

/// Adds `identity`'s signature, in place of whatever stood under its name (Server-Server API,
/// "Adding hashes and signatures to outgoing events").
pub(crate) fn sign(
    version: RoomVersion,
    event: &mut CanonicalJsonObject,
    identity: &Identity,
) -> Result<(), Malformed> {
    let signed = signed_bytes(version, &members_of(&to_raw_value(event)?)?);
    let signed = signed.ok_or_else(|| Malformed::because("it has no `type` or no `content`"))?;
    identity.put_signature(event, signed.as_bytes());
    Ok(())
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
