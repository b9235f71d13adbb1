//! Power levels.

use std::{cmp::Reverse, collections::HashSet};

use ruma::{
    Int, OwnedUserId, UserId,
    events::{TimelineEventType, room::power_levels::UserPowerLevel},
    state_res::{
        Event as _,
        events::{RoomCreateEvent, RoomPowerLevelsEvent, RoomPowerLevelsIntField as Level},
    },
};
use serde_json::{
    Map,
    value::{RawValue, to_raw_value},
};

use super::{AuthEvents, Unauthorized, subject::Subject};
use crate::{
    Pdu, RoomVersion,
    event::{
        level_values::{are_comparable, are_integers, is_empty_sequence, users_are_readable},
        restated::{AUTHORIZER, STAND_IN},
    },
};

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
        let is_creator = || self.creators(version).contains(user);
        let levels = self.find(&TimelineEventType::RoomPowerLevels, "");
        let excerpt = levels.and_then(|it| it.levels()?.excerpt([user.as_str()].into_iter()));
        let levels = levels.map(|event| Subject::new(event));
        let levels =
            levels.map(|it| excerpt.as_deref().map_or(it, |excerpt| it.with_content(excerpt)));
        match levels.map(RoomPowerLevelsEvent::new) {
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

    /// That is all it takes to redact one's own events.
    pub(super) fn may_send_redactions(&self, version: RoomVersion, user: &UserId) -> bool {
        self.may_send(version, user, &TimelineEventType::RoomRedaction, None)
    }

    pub fn may_change_levels(&self, version: RoomVersion, user: &UserId) -> bool {
        self.may_send(version, user, &TimelineEventType::RoomPowerLevels, Some(""))
    }

    fn may_send(
        &self,
        version: RoomVersion,
        user: &UserId,
        kind: &TimelineEventType,
        state_key: Option<&str>,
    ) -> bool {
        let rules = &version.rules().authorization;
        let needed = self.power_levels().map(|it| it.event_power_level(kind, state_key, rules));
        needed.is_none_or(|it| it.is_ok_and(|needed| self.power_of(version, user) >= needed))
    }

    pub fn may_invite(&self, version: RoomVersion, user: &UserId) -> bool {
        self.reaches(version, user, Level::Invite)
    }

    /// Whether `user` may kick or ban `target`.
    pub fn may_remove(&self, version: RoomVersion, user: &UserId, target: &UserId) -> bool {
        [Level::Kick, Level::Ban].into_iter().any(|level| self.reaches(version, user, level))
            && self.power_of(version, user) > self.power_of(version, target)
    }

    /// Whether `user` has the power to put whatever they like in the slot of `event`. Nobody has that
    /// over the power levels.
    pub fn may_overrule(&self, version: RoomVersion, user: &UserId, event: &Pdu) -> bool {
        let rules = &version.rules().authorization;
        match event.kind() {
            TimelineEventType::RoomCreate | TimelineEventType::RoomPowerLevels => false,
            TimelineEventType::RoomMember => event
                .target()
                .is_some_and(|target| target == user || self.may_remove(version, user, target)),
            kind => self.power_levels().is_none_or(|levels| {
                let needed = levels.event_power_level(kind, event.state_key(), rules);
                needed.is_ok_and(|needed| self.power_of(version, user) >= needed)
            }),
        }
    }

    /// The creators and listed users who may ban, the most powerful first.
    pub fn moderators(&self, version: RoomVersion) -> Vec<OwnedUserId> {
        self.users_who_reach(version, Level::Ban)
    }

    /// The creators and listed users who may invite, the most powerful first.
    pub fn inviters(&self, version: RoomVersion) -> Vec<OwnedUserId> {
        self.users_who_reach(version, Level::Invite)
    }

    fn users_who_reach(&self, version: RoomVersion, level: Level) -> Vec<OwnedUserId> {
        let rules = &version.rules().authorization;
        let mut users = Vec::from_iter(self.creators(version));
        let levels = self.power_levels();
        let listed = levels.as_ref().and_then(|levels| levels.users(rules).ok()?);
        let least = levels.as_ref().and_then(|levels| levels.get_as_int(level, rules).ok()?);
        let least = least.unwrap_or_else(|| level.default_value());

        // The list is parsed once, since it may name thousands.
        users.retain(|creator| self.power_of(version, creator) >= least);
        users.sort();
        let mut listed = Vec::from_iter(listed.into_iter().flatten().filter(|(_, p)| **p >= least));
        listed.retain(|(user, _)| !users.contains(user));
        listed.sort_by_key(|&(_, power)| Reverse(*power));
        users.extend(listed.into_iter().map(|(user, _)| user.clone()));
        users.retain(|user| !user.as_str().contains(STAND_IN));
        users
    }

    /// The creators, and the users whom the power levels put above the default.
    pub fn privileged(&self, version: RoomVersion) -> Vec<OwnedUserId> {
        let (rules, levels) = (&version.rules().authorization, self.power_levels());
        let listed = levels.as_ref().and_then(|levels| levels.users(rules).ok()?);
        let usual =
            levels.as_ref().and_then(|it| it.get_as_int(Level::UsersDefault, rules).ok()?);
        let usual = usual.unwrap_or_else(|| Level::UsersDefault.default_value());
        let above = listed.into_iter().flatten().filter(|&(_, &power)| power > usual);
        self.creators(version).into_iter().chain(above.map(|(user, _)| user.clone())).collect()
    }

    fn reaches(&self, version: RoomVersion, user: &UserId, level: Level) -> bool {
        let rules = &version.rules().authorization;
        let stated = self.power_levels().and_then(|levels| levels.get_as_int(level, rules).ok()?);
        self.power_of(version, user) >= stated.unwrap_or_else(|| level.default_value())
    }

    pub fn creators(&self, version: RoomVersion) -> HashSet<OwnedUserId> {
        let create = self.find(&TimelineEventType::RoomCreate, "");
        let create = create.map(|event| RoomCreateEvent::new(Subject::new(event)));
        create.and_then(|e| e.creators(&version.rules().authorization).ok()).unwrap_or_default()
    }

    fn power_levels(&self) -> Option<RoomPowerLevelsEvent<Subject<'_>>> {
        let event = self.find(&TimelineEventType::RoomPowerLevels, "")?;
        Some(RoomPowerLevelsEvent::new(Subject::new(event)))
    }

    /// All that the rules will read of the power levels for `event`, unless that may be all of it.
    pub(super) fn levels_concerning(&self, event: Subject<'_>) -> Option<Box<RawValue>> {
        let reads_others = match event.event_type() {
            TimelineEventType::RoomPowerLevels => true,
            TimelineEventType::RoomMember => event.content.get().contains(AUTHORIZER),
            _ => false,
        };
        let levels =
            self.find(&TimelineEventType::RoomPowerLevels, "").filter(|_| !reads_others)?;
        levels.levels()?.excerpt([event.sender().as_str()].into_iter().chain(event.state_key()))
    }

    /// The content, if any, that ruma must be shown in place of a power-level event's own.
    pub(super) fn as_synapse_reads_levels(
        &self,
        version: RoomVersion,
        pdu: &Pdu,
    ) -> Result<Option<Box<RawValue>>, Unauthorized> {
        if *pdu.kind() != TimelineEventType::RoomPowerLevels {
            return Ok(None);
        }
        let state_key = pdu.state_key();
        let state_key =
            state_key.ok_or_else(|| Unauthorized("power levels must have a state key".into()))?;
        let current = self.find(&TimelineEventType::RoomPowerLevels, "");
        let replaced = current.filter(|_| state_key.is_empty()).map(|event| &event.pdu);
        check_spelling_of_levels(version, pdu, replaced)?;
        if replaced.is_some() {
            return Ok(self.hiding_allowed_changes(version, pdu));
        }
        // Synapse compares the first levels with nothing, nor those with another state key.
        self.check_users(version, Subject::new(pdu)).map_err(Unauthorized)?;
        Ok(match current {
            Some(current) => Some(Subject::new(current).content.to_owned()),
            None => to_raw_value(&Map::new()).ok(),
        })
    }

    fn check_users(&self, version: RoomVersion, levels: Subject<'_>) -> Result<(), String> {
        let rules = &version.rules().authorization;
        let (levels, creators) = (RoomPowerLevelsEvent::new(levels), self.creators(version));
        let users = levels.users(rules)?.filter(|_| rules.explicitly_privilege_room_creators);
        if users.is_some_and(|users| creators.iter().any(|user| users.contains_key(user))) {
            return Err("a creator must not be given a power level".to_owned());
        }
        Ok(())
    }

    /// When a change adds or removes a level such as `ban`, ruma also holds the absent side's
    /// default against the sender, and Synapse does not (ruling 2). This gives the content in
    /// which the additions and removals that Synapse allows look like no change at all.
    fn hiding_allowed_changes(&self, version: RoomVersion, pdu: &Pdu) -> Option<Box<RawValue>> {
        let rules = &version.rules().authorization;
        let (old, new) = (self.power_levels()?, RoomPowerLevelsEvent::new(Subject::new(pdu)));
        let power = self.power_of(version, pdu.sender());
        let mut content: Map<_, _> = serde_json::from_str(new.content.get()).ok()?;
        content.retain(|field, value| field != "events" || !is_empty_sequence(value));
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

/// ruma is shown every level as an integer, so only here can a wrong spelling be refused.
fn check_spelling_of_levels(
    version: RoomVersion,
    pdu: &Pdu,
    replaced: Option<&Pdu>,
) -> Result<(), Unauthorized> {
    let holds = |pdu: &Pdu, test: fn(&_) -> bool| pdu.content_as().is_some_and(|it| test(&it));
    let is_sound = if version.rules().authorization.integer_power_levels {
        holds(pdu, are_integers)
    } else {
        holds(pdu, users_are_readable)
            && replaced.is_none_or(|old| holds(old, are_comparable) && holds(pdu, are_comparable))
    };
    is_sound.then_some(()).ok_or_else(|| Unauthorized("a power level is not a number".into()))
}
