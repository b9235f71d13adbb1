//! Power levels.

use std::cmp::Reverse;

use ruma::{
    Int, OwnedUserId, UserId,
    events::{TimelineEventType, room::power_levels::UserPowerLevel},
    state_res::events::{RoomCreateEvent, RoomPowerLevelsEvent, RoomPowerLevelsIntField as Level},
};
use serde_json::value::{RawValue, to_raw_value};

use super::{AuthEvents, subject::Subject};
use crate::{Pdu, RoomVersion};

const LEVELS: [Level; 7] = [
    Level::UsersDefault,
    Level::EventsDefault,
    Level::StateDefault,
    Level::Ban,
    Level::Redact,
    Level::Kick,
    Level::Invite,
];

impl AuthEvents {
    /// `user`'s power under these events.
    pub fn power_of(&self, version: RoomVersion, user: &UserId) -> UserPowerLevel {
        let rules = &version.rules().authorization;
        let is_creator = || {
            let create = self.find(&TimelineEventType::RoomCreate, "");
            let creators = create.map(|e| RoomCreateEvent::new(Subject::new(e)).creators(rules));
            creators.is_some_and(|creators| creators.is_ok_and(|all| all.contains(user)))
        };
        match self.power_levels() {
            _ if rules.explicitly_privilege_room_creators && is_creator() => {
                UserPowerLevel::Infinite
            }
            Some(levels) => levels.user_power_level(user, rules).unwrap_or_default().into(),
            None => Int::from(if is_creator() { 100 } else { 0 }).into(),
        }
    }

    /// Whether `user` may redact other servers' events.
    pub fn may_redact(&self, version: RoomVersion, user: &UserId) -> bool {
        self.reaches(version, user, Level::Redact)
    }

    pub fn may_invite(&self, version: RoomVersion, user: &UserId) -> bool {
        self.reaches(version, user, Level::Invite)
    }

    /// The creators and listed users who may ban, the most powerful first.
    pub fn moderators(&self, version: RoomVersion) -> Vec<OwnedUserId> {
        let rules = &version.rules().authorization;
        let create = self.find(&TimelineEventType::RoomCreate, "");
        let creators =
            create.and_then(|e| RoomCreateEvent::new(Subject::new(e)).creators(rules).ok());
        let mut users = Vec::from_iter(creators.into_iter().flatten());
        let levels = self.power_levels();
        let listed = levels.as_ref().and_then(|levels| levels.users(rules).ok()?);
        let ban = levels.as_ref().and_then(|levels| levels.get_as_int(Level::Ban, rules).ok()?);
        let ban = ban.unwrap_or_else(|| Level::Ban.default_value());

        // The list is parsed once, since it may name thousands.
        users.retain(|creator| self.power_of(version, creator) >= ban);
        users.sort();
        let mut listed = Vec::from_iter(listed.into_iter().flatten().filter(|(_, p)| **p >= ban));
        listed.retain(|(user, _)| !users.contains(user));
        listed.sort_by_key(|&(_, power)| Reverse(*power));
        users.extend(listed.into_iter().map(|(user, _)| user.clone()));
        users
    }

    fn reaches(&self, version: RoomVersion, user: &UserId, level: Level) -> bool {
        let rules = &version.rules().authorization;
        let stated = self.power_levels().and_then(|levels| levels.get_as_int(level, rules).ok()?);
        self.power_of(version, user) >= stated.unwrap_or_else(|| level.default_value())
    }

    fn power_levels(&self) -> Option<RoomPowerLevelsEvent<Subject<'_>>> {
        let event = self.find(&TimelineEventType::RoomPowerLevels, "")?;
        Some(RoomPowerLevelsEvent::new(Subject::new(event)))
    }

    /// When a change adds or removes a level such as `ban`, ruma also holds the absent side's
    /// default against the sender, and Synapse does not (ruling 2). This gives the content in
    /// which the additions and removals that Synapse allows look like no change at all.
    pub(super) fn as_synapse_reads_levels(
        &self,
        version: RoomVersion,
        pdu: &Pdu,
    ) -> Option<Box<RawValue>> {
        if *pdu.kind() != TimelineEventType::RoomPowerLevels {
            return None;
        }
        let rules = &version.rules().authorization;
        let (old, new) = (self.power_levels()?, RoomPowerLevelsEvent::new(Subject::new(pdu)));
        let power = self.power_of(version, pdu.sender());
        let mut content: serde_json::Map<_, _> = pdu.content_as()?;
        for level in LEVELS {
            match (old.get_as_int(level, rules).ok()?, new.get_as_int(level, rules).ok()?) {
                (None, Some(added)) if power >= added => content.remove(level.as_str()),
                (Some(removed), None) if power >= removed => {
                    content.insert(level.to_string(), i64::from(removed).into())
                }
                _ => None,
            };
        }
        to_raw_value(&content).ok()
    }
}
