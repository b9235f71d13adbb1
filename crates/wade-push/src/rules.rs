//! A user's push rules, which are kept in their `m.push_rules` account data.

use ruma::{
    UserId,
    events::GlobalAccountDataEventType,
    push::{PushCondition, Ruleset},
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use wade_account_data::{AccountData, Key, parse_or_default};
use wade_http::{MatrixError, Result};
use wade_store::Store;

/// Each of these searches a value of every event that the user has not read.
const MAX_SEARCHES: usize = 100;
const MAX_PATTERN_BYTES: usize = 512;

/// The content of `m.push_rules`.
#[derive(Default, Serialize, Deserialize)]
pub struct PushRulesContent {
    pub global: Ruleset,
}

impl PushRulesContent {
    pub const TYPE: GlobalAccountDataEventType = GlobalAccountDataEventType::PushRules;

    /// What is stored, if anything is, brought up to date with this version's default rules.
    pub fn new(user: &UserId, stored: Option<&RawValue>) -> Self {
        let mut content: Self = parse_or_default(stored);
        content.global.update_with_server_default(Ruleset::server_default(user));
        content
    }

    /// This blocks.
    pub(crate) fn stored(
        store: &Store,
        user: &UserId,
    ) -> wade_store::Result<Option<Box<RawValue>>> {
        store.account_data(user, None, &Self::TYPE.to_string())
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct PushRules(AccountData);

impl PushRules {
    pub fn new(account_data: AccountData) -> Self {
        Self(account_data)
    }

    pub async fn get(&self, user: &UserId) -> Result<Ruleset> {
        let stored = self.0.get(&Key::global(user, PushRulesContent::TYPE)).await?;
        Ok(PushRulesContent::new(user, stored.as_deref()).global)
    }

    pub async fn edit(
        &self,
        user: &UserId,
        edit: impl FnOnce(&mut Ruleset) -> Result<()>,
    ) -> Result<()> {
        let change = |PushRulesContent { global }: &mut PushRulesContent| {
            global.update_with_server_default(Ruleset::server_default(user));
            edit(global)?;
            require_cheap(global)
        };
        self.0.update(&Key::global(user, PushRulesContent::TYPE), change).await
    }
}

/// Rules that only compare, such as those that mute a room, are bounded by account data's limits.
pub fn require_cheap(rules: &Ruleset) -> Result<()> {
    let mut searches = Vec::from_iter(rules.content.iter().map(|rule| rule.pattern.as_str()));
    for condition in rules.override_.iter().chain(&rules.underride).flat_map(|it| &it.conditions) {
        match condition {
            PushCondition::EventMatch(it)
                if it.key != "content.body" && !it.pattern.contains(['*', '?']) => {}
            PushCondition::EventMatch(it) => searches.push(&it.pattern),
            PushCondition::EventPropertyIs(_) | PushCondition::RoomMemberCount(_) => {}
            other => searches.push(other.kind()),
        }
    }
    if searches.len() > MAX_SEARCHES || searches.iter().any(|it| it.len() > MAX_PATTERN_BYTES) {
        let why =
            format!("At most {MAX_SEARCHES} patterns of {MAX_PATTERN_BYTES} bytes are allowed");
        return Err(MatrixError::invalid_param(why));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use ruma::{push::RuleKind, user_id};
    use serde_json::{json, value::to_raw_value};

    use super::PushRulesContent;

    #[test]
    fn the_mention_rules_that_the_specification_has_removed_are_dropped_from_what_is_stored() {
        let rule = |id| {
            json!({ "rule_id": id, "default": true, "enabled": true, "conditions": [],
                    "pattern": "bob", "actions": ["notify"] })
        };
        let stored = json!({ "global": {
            "override": [rule(".m.rule.contains_display_name"), rule(".m.rule.roomnotif")],
            "content": [rule(".m.rule.contains_user_name")],
        } });
        let (user, stored) = (user_id!("@bob:a.test"), to_raw_value(&stored).unwrap());

        for stored in [None, Some(&*stored)] {
            let rules = json!(PushRulesContent::new(user, stored)).to_string();
            assert!(!rules.contains(".m.rule.contains_") && !rules.contains("roomnotif"));
        }
    }

    #[test]
    fn a_stored_rule_that_is_nested_too_deeply_costs_no_other() {
        let value = (0..130).fold(json!({}), |inner, _| json!({ "a": inner }));
        let stored = json!({ "global": {
            "override": [{
                "rule_id": "odd", "default": false, "enabled": true, "conditions": [],
                "actions": [{ "set_tweak": "x", "value": value }],
            }],
            "content": [{
                "rule_id": "pump", "default": false, "enabled": true, "pattern": "pump",
                "actions": ["notify"],
            }],
        } });
        let stored = to_raw_value(&stored).unwrap();

        let content = PushRulesContent::new(user_id!("@bob:a.test"), Some(&stored));

        assert!(content.global.get(RuleKind::Content, "pump").is_some());
        assert!(content.global.get(RuleKind::Override, "odd").is_some());
        let edited = serde_json::to_string(&content).unwrap();
        assert!(serde_json::from_str::<PushRulesContent>(&edited).is_ok(), "it can be edited");
    }
}
