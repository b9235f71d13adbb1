//! A room's summary as another server gives it, in its directory or in a space.

use ruma::{
    OwnedRoomAliasId, OwnedRoomId, RoomVersionId, UInt,
    room::{JoinRuleKind, JoinRuleSummary, RestrictedSummary, RoomSummary},
};
use serde::Deserialize;
use wade_limits::directory::ALLOWED_ROOMS;
use wade_net::{Tolerant, WellFormed};

use crate::Summary;

/// The server repeats whatever a room's members have put in its settings, so an odd field is left out.
#[derive(Deserialize)]
pub(crate) struct Listed {
    room_id: OwnedRoomId,
    name: Tolerant<String>,
    topic: Tolerant<String>,
    avatar_url: Tolerant<String>,
    canonical_alias: Tolerant<OwnedRoomAliasId>,
    num_joined_members: Tolerant<UInt>,
    world_readable: Tolerant<bool>,
    guest_can_join: Tolerant<bool>,
    /// Its absence means `public`.
    join_rule: Option<Tolerant<JoinRuleKind>>,
    allowed_room_ids: WellFormed<OwnedRoomId>,
    room_type: Tolerant<String>,
    encryption: Tolerant<String>,
    room_version: Tolerant<RoomVersionId>,
}

impl From<Listed> for Summary {
    fn from(mut listed: Listed) -> Self {
        listed.allowed_room_ids.0.truncate(ALLOWED_ROOMS);
        let allowed = RestrictedSummary::new(listed.allowed_room_ids.0);
        let join_rule = match listed.join_rule.map_or(Some(JoinRuleKind::Public), |rule| rule.0) {
            Some(JoinRuleKind::Restricted) => JoinRuleSummary::Restricted(allowed),
            Some(JoinRuleKind::KnockRestricted) => JoinRuleSummary::KnockRestricted(allowed),
            rule => rule.unwrap_or(JoinRuleKind::Invite).into(),
        };
        let mut room = RoomSummary::new(
            listed.room_id,
            join_rule,
            listed.guest_can_join.0.unwrap_or(false),
            listed.num_joined_members.0.unwrap_or_default(),
            listed.world_readable.0.unwrap_or(false),
        );
        let text = |field: Tolerant<String>| field.0.filter(|text| !text.is_empty());
        (room.name, room.topic) = (text(listed.name), text(listed.topic));
        room.avatar_url = text(listed.avatar_url).map(Into::into);
        room.room_type = text(listed.room_type).map(Into::into);
        room.encryption = text(listed.encryption).map(Into::into);
        (room.canonical_alias, room.room_version) =
            (listed.canonical_alias.0, listed.room_version.0);
        room.into()
    }
}
