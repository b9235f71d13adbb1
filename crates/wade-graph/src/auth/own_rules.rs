//! The two rules that we check ourselves, since no wording makes ruma's agree with Synapse's.

use ruma::{
    CanonicalJsonObject, CanonicalJsonValue as Json,
    events::TimelineEventType,
    serde::{Base64, base64::Standard},
    signatures::to_canonical_json_string_for_signing,
    third_party_invite::IdentityServerBase64PublicKey,
};

use super::{AuthEvents, Unauthorized};
use crate::{Membership, Pdu, VerifyKey, escaping::unescape};

impl AuthEvents {
    /// Anything but `true` closes a room, and other servers' users cannot even be invited to it.
    pub(super) fn check_federation(&self, pdu: &Pdu) -> Result<(), Unauthorized> {
        let Some(create) = self.find(&TimelineEventType::RoomCreate, "") else { return Ok(()) };
        let home = Some(create.sender().server_name().as_str());
        let target = pdu.state_key().filter(|_| *pdu.kind() == TimelineEventType::RoomMember);
        let mut users = target.into_iter().chain([pdu.sender().as_str()]);
        if users.any(|user| user.split_once(':').map(|(_, server)| server) != home)
            && is_closed(create)
        {
            return Err(Unauthorized("the room is closed to other servers".to_owned()));
        }
        Ok(())
    }

    /// `None` unless `pdu` is an invite by way of an identity server.
    pub(super) fn check_third_party_invite(&self, pdu: &Pdu) -> Option<Result<(), Unauthorized>> {
        let allowed = self.allows_third_party_invite(pdu, &pdu.third_party_invite()?);
        Some(allowed.ok_or_else(|| Unauthorized("the third-party invite is not valid".to_owned())))
    }

    fn allows_third_party_invite(&self, pdu: &Pdu, invite: &Json) -> Option<()> {
        let signed = invite.as_object()?.get("signed")?.as_object()?;
        let token = signed.get("token")?.as_str()?;
        let invitation = self.find(&TimelineEventType::RoomThirdPartyInvite, token)?;
        let target = pdu.state_key().filter(|target| target.contains(':'))?;
        let member = self.find(&TimelineEventType::RoomMember, target);
        if invitation.sender() != pdu.sender()
            || signed.get("mxid")?.as_str() != Some(target)
            || member.is_some_and(|member| member.membership() == Some(Membership::Ban))
        {
            return None;
        }

        let message = to_canonical_json_string_for_signing(signed).ok()?;
        let signature = first_signature(signed)?;
        // Synapse gives up at the first key that it cannot read.
        for key in public_keys(invitation)? {
            let key = IdentityServerBase64PublicKey(key?.as_str()?.to_owned()).decode().ok()?;
            let key = VerifyKey::from_bytes(&<[u8; 32]>::try_from(key).ok()?);
            if key.is_some_and(|key| key.verifies(unescape(&message).as_bytes(), &signature)) {
                return Some(());
            }
        }
        None
    }
}

pub(super) fn is_closed(create: &Pdu) -> bool {
    create.content_field("m.federate").is_some_and(|open| open != Json::Bool(true))
}

/// The only one that Synapse tries.
fn first_signature(signed: &CanonicalJsonObject) -> Option<Vec<u8>> {
    for by_key_id in signed.get("signatures")?.as_object()?.values() {
        let first = by_key_id.as_object()?.iter().find(|(id, _)| id.starts_with("ed25519:"));
        if let Some((_, signature)) = first {
            return Some(Base64::<Standard>::parse(signature.as_str()?).ok()?.into_inner());
        }
    }
    None
}

fn public_keys(invitation: &Pdu) -> Option<impl Iterator<Item = Option<Json>>> {
    let listed = match invitation.content_field("public_keys") {
        Some(Json::Array(listed)) => listed,
        // Python can iterate over these, so they do not spoil the key that comes before.
        None | Some(Json::String(_) | Json::Object(_)) => Vec::new(),
        Some(_) => return None,
    };
    let listed = listed.into_iter().map(|entry| entry.as_object()?.get("public_key").cloned());
    Some(invitation.content_field("public_key").map(Some).into_iter().chain(listed))
}
