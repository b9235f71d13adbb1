//! Finding the push rule that an event matches (Client-Server API, "Push Rules").
//!
//! ruma has an evaluator, but it flattens the event and compiles each pattern anew for every user
//! and event. Here an event is parsed once for all users, and rules are compiled once for all events.

mod body;
mod common;
mod condition;
mod content;
mod glob;
mod parsed_event;
#[cfg(test)]
mod tests;

use std::{
    collections::HashMap,
    ops::RangeBounds,
    sync::{Arc, LazyLock},
};

use ruma::{
    RoomId, UInt,
    push::{Action, AnyPushRuleRef, PushCondition, RoomMemberCountIs, Ruleset},
    user_id,
};
use wade_index::words::Query;
use wade_rooms::Result;

use self::{common::Common, condition::Condition};
pub(crate) use self::{
    condition::RoomContext, content::Content, glob::Glob, parsed_event::ParsedEvent,
};

/// One user's enabled rules, from the highest priority to the lowest.
pub(crate) struct CompiledRules {
    rules: Vec<Arc<Rule>>,
    /// The indexes of the rules that can apply in any room.
    everywhere: Vec<usize>,
    /// The indexes of those for one room, which a user may have by the thousand. Keys are lowercase.
    by_room: HashMap<String, Vec<usize>>,
    /// What any of them asks about the number of members.
    member_counts: Vec<RoomMemberCountIs>,
}

pub(crate) struct Rule {
    /// Its conditions are split into those that are decided once for all users, and the rest.
    common: Common,
    conditions: Vec<Condition>,
    pub actions: Arc<[Action]>,
    pub notifies: bool,
    pub highlights: bool,
    /// The words by which its events are sought in a backlog that is too long to evaluate.
    keywords: Option<Query>,
}

/// The rules that can apply in one room.
pub(crate) struct RoomRules<'r>(Vec<&'r Rule>);

/// The default rules by their JSON. Users share those that they have not changed and that do not name them.
static DEFAULTS: LazyLock<HashMap<String, Arc<Rule>>> = LazyLock::new(|| {
    let defaults = Ruleset::server_default(user_id!("@someone:example.org"));
    defaults.iter().filter_map(|rule| Some((json_of(rule)?, Rule::new(rule).into()))).collect()
});

fn json_of(rule: AnyPushRuleRef) -> Option<String> {
    match rule {
        AnyPushRuleRef::Override(rule) | AnyPushRuleRef::Underride(rule) if rule.default => {
            serde_json::to_string(rule).ok()
        }
        _ => None,
    }
}

impl Rule {
    fn new(rule: AnyPushRuleRef) -> Self {
        let (common, mut conditions) = conditions_of(rule);
        // This one reads the room's power levels, so it is asked last.
        conditions.sort_by_key(|it| matches!(it, Condition::SenderMayNotify(_)));
        Self {
            keywords: keywords_of(rule, &conditions),
            common,
            conditions,
            actions: rule.actions().into(),
            notifies: rule.triggers_notification(),
            highlights: rule.triggers_highlight(),
        }
    }
}

impl CompiledRules {
    pub(crate) fn new(ruleset: &Ruleset) -> Self {
        let (rules, everywhere, by_room, member_counts) = Default::default();
        let mut all = Self { rules, everywhere, by_room, member_counts };
        for rule in ruleset.iter().filter(|rule| rule.enabled()) {
            if let AnyPushRuleRef::Override(rule) | AnyPushRuleRef::Underride(rule) = rule {
                all.member_counts.extend(rule.conditions.iter().filter_map(|it| match it {
                    PushCondition::RoomMemberCount(count) => Some(count.is),
                    _ => None,
                }));
            }
            let shared = json_of(rule).and_then(|json| DEFAULTS.get(&json).cloned());
            let rule = shared.unwrap_or_else(|| Rule::new(rule).into());
            match rule.conditions.iter().find_map(Condition::only_room) {
                Some(room) => all.by_room.entry(room.to_owned()).or_default().push(all.rules.len()),
                None => all.everywhere.push(all.rules.len()),
            }
            all.rules.push(rule);
        }
        all
    }

    /// Whether a condition on the number of members may hold in a room that has `fewest` or more.
    pub(crate) fn may_match_size_from(&self, fewest: UInt) -> bool {
        self.member_counts.iter().any(|it| it.count >= fewest || it.contains(&fewest))
    }

    pub(crate) fn in_room(&self, room: &RoomId) -> RoomRules<'_> {
        let mut indexes = self.everywhere.clone();
        indexes.extend(self.by_room.get(&room.as_str().to_lowercase()).into_iter().flatten());
        indexes.sort_unstable();
        RoomRules(indexes.into_iter().map(|index| &*self.rules[index]).collect())
    }
}

impl<'r> RoomRules<'r> {
    pub(crate) fn keywords(&self) -> impl Iterator<Item = &Query> {
        self.0.iter().filter_map(|rule| rule.keywords.as_ref())
    }

    /// The first rule that the event matches, if that rule notifies.
    pub(crate) fn notifying(
        &self,
        event: &ParsedEvent,
        room: &RoomContext,
    ) -> Result<Option<&'r Rule>> {
        let common = Common::of_event(event, room)?;
        'rules: for rule in self.0.iter().filter(|rule| common.includes(rule.common)) {
            for condition in &rule.conditions {
                if !condition.holds(event, room)? {
                    continue 'rules;
                }
            }
            return Ok(Some(*rule).filter(|rule| rule.notifies));
        }
        Ok(None)
    }
}

/// The index files what the default rules highlight. Of the user's own, those are sought that have a
/// keyword or highlight.
fn keywords_of(rule: AnyPushRuleRef, conditions: &[Condition]) -> Option<Query> {
    if rule.is_server_default() || !rule.triggers_notification() {
        return None;
    }
    let in_body = conditions.iter().find_map(|condition| match condition {
        Condition::BodyHas(glob) => Some(glob.query()),
        // The name changes, so any row may have it.
        Condition::BodyHasDisplayName => Some(Query::new("")),
        _ => None,
    });
    in_body.or_else(|| rule.triggers_highlight().then(|| Query::new("")))
}

fn conditions_of(rule: AnyPushRuleRef) -> (Common, Vec<Condition>) {
    let only = match rule {
        AnyPushRuleRef::Override(rule) | AnyPushRuleRef::Underride(rule) => {
            return split(&rule.conditions);
        }
        AnyPushRuleRef::Content(rule) => Condition::BodyHas(Glob::new(&rule.pattern)),
        AnyPushRuleRef::Room(rule) => Condition::equals("room_id", rule.rule_id.as_str()),
        AnyPushRuleRef::Sender(rule) => Condition::equals("sender", rule.rule_id.as_str()),
        _ => Condition::Never,
    };
    (Common::default(), vec![only])
}

fn split(conditions: &[PushCondition]) -> (Common, Vec<Condition>) {
    let (mut common, mut rest) = (Common::default(), Vec::new());
    for condition in conditions {
        match Common::of_condition(condition) {
            Some(known) => common.add(known),
            None => rest.push(Condition::new(condition)),
        }
        if matches!(condition, PushCondition::EventPropertyContains(it) if it.key == r"content.m\.mentions.user_ids")
        {
            common.add(Common::MENTIONS_USERS);
        }
    }
    (common, rest)
}
